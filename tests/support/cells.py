"""A root and two other cells, whose every command and every frame a test decides."""

import itertools
from types import SimpleNamespace

from deterministic.invariants import validate_cells
from msgspec.structs import replace
from support.scenario import WORKER, Scenario

from lomara.core import commands
from lomara.core.context import Context
from lomara.core.observer import StateObserver
from lomara.core.rounds.packed_parts import list_entries
from lomara.core.state import ClusterState
from lomara.leadership.cells.links import CellLinks
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import link
from lomara.protocol.box import Hello


class Cell(Scenario):
    """It has no scheduler, so only the rules of its state machine and of its links run."""

    def __init__(self, number):
        self.number, self.site = number, f"site{number}"
        self.state = ClusterState(copy_count=2, cell=number)
        self.context = Context(self.state, StateObserver())
        self.session, self.counter = "session", itertools.count(1 + number * 10**6)
        guard = SimpleNamespace(scheduler=None)
        self.links = CellLinks(self.state, self.context.box_table, guard, self.apply)
        self.apply(commands.StartEpoch(1, "node0"))
        self.advance(1000 * number)  # Each log has its own clock.
        info = link.WorkerInfo(WORKER, "node0", "", "", "", 10**9)
        self.apply(commands.StartSession(info, self.session))

    def train(self, boxes, task="task"):
        leases = [self.grant(box, task) for box in boxes]
        for lease in leases:
            assert self.upload(lease).acknowledged == [lease]
        return leases

    def declare(self, box, site=None, **keys):
        """Reconnect the box, without its leases, with these changes of its capacity."""
        record = self.state.boxes[box]
        hello = Hello(1, box, site or record.site, replace(record.capacity, **keys), [], [])
        return self.report(link.BoxJoined(2, hello))

    def compact_parts(self):
        for job in self.state.jobs.values():
            if (sealed := job.sealed_round) and not sealed.is_sent:
                self.report(
                    link.SumsCompacted(sealed.id, sealed.sums[-1].end_index, self.create_blob())
                )


class Cells:
    """The root has boxes a, b and c, the first cell d, e and f, and the second g, h and i."""

    def __init__(self):
        self.root, self.first, self.second = self.cells = [Cell(number) for number in range(3)]
        for cell in self.cells[1:]:
            self.root.apply(commands.AddCell(cell.number))
            self.root.apply(commands.AssignSite(cell.site, cell.number))
            self.reconnect(cell)
        self.exchange()
        for cell, boxes in zip(self.cells, ("abc", "def", "ghi"), strict=True):
            for box in boxes:
                cell.join(box)

    def reconnect(self, cell):
        self.root.links.connect(cell.number)
        cell.links.connect(0)

    def exchange(self, *cut_off_cells):
        """Deliver frames until nothing changes. That takes under 1 s of each log's time."""
        for _ in range(6):
            for cell in self.cells:
                cell.advance(0.1)
                cell.links.plan_counts()
                for number, frame in cell.links.take_frames().items():
                    peer = self.cells[number]
                    if cell in cut_off_cells or peer in cut_off_cells:
                        self.reconnect(peer if cell is self.root else cell)
                    else:
                        peer.links.receive(cell.number, frame)
                validate_cells([other.state for other in self.cells])
        for cell in self.cells:
            assert decode_snapshot(encode_snapshot(cell.state, b""))[0] == cell.state

    def advance(self, seconds, *cut_off_cells):
        for cell in self.cells:
            cell.advance(seconds)
        self.exchange(*cut_off_cells)

    def submit(self, name="task", **keys):
        self.root.submit(name, **keys)
        self.exchange()

    def apply(self, command):
        self.root.apply(command)
        self.exchange()

    def collect_parts(self, task="task"):
        """Return the root's sealed round, or None if it has none."""
        self.exchange()
        for cell in self.cells[1:]:
            cell.compact_parts()
        self.exchange()
        return self.root.get_job(task).sealed_round

    def aggregate(self, task="task"):
        """Publish the sealed round, and return its manifest's lease IDs, sorted."""
        sealed = self.collect_parts(task)
        assert not sealed.awaited_cells
        self.root.report(self.root.create_aggregation_report(task))
        self.exchange()
        return sorted(entry.lease for entry in list_entries(sealed))

    def publish(self, task="task"):
        self.exchange()
        self.advance(60)
        return self.aggregate(task)

    def list_versions(self, task="task"):
        """Return the number of each cell's latest version."""
        return [cell.state.tasks[task].versions[-1].number for cell in self.cells]

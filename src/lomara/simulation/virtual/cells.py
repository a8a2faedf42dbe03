"""One log of a virtual run: its leader, its worker, and its links to the other logs."""

from msgspec.structs import replace

from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.simulation.virtual.exchange import CellExchange
from lomara.simulation.virtual.worker import COPY_COUNT, NODE_NAMES, WORKER_INFO, VirtualWorker


class VirtualCell:
    """Every command commits at once."""

    def __init__(
        self,
        number: int,
        worker: VirtualWorker,
        spool_bytes: int,
        credits: link.Credits,
        exchange: CellExchange | None = None,
    ) -> None:
        """With `exchange`, the other cells are in other processes."""
        self._exchange = exchange
        self.number = number
        self.worker = worker
        self.controller = Controller(ClusterState(COPY_COUNT, cell=number))
        self.controller.start_epoch(1, NODE_NAMES[number % len(NODE_NAMES)])
        info = replace(WORKER_INFO, spool_bytes=spool_bytes)
        self._session = self.controller.connect(link.LinkHello(info, None, 0.0))
        self._sequence = 0
        # They cause no batch of their own. Without them, every blob would be due for repair.
        self.inventories: list[link.Inventory] = []
        self._credits = credits
        self._inbox: list[tuple[int, bytes]] = []  # Frames in flight, with their senders.

    def connect(self, peer: int) -> None:
        """Replace this end of the link to `peer`, which loses its frames in flight."""
        self._inbox = [item for item in self._inbox if item[0] != peer]
        if self._exchange:
            self._exchange.discard_frame(peer)
        self.controller.cells.connect(peer)

    def receive_frames(self) -> None:
        reports = [*self.worker.reports, *self.inventories]
        self.worker.reports, self.inventories = [], []
        self._sequence += bool(reports)
        frame = link.ReportFrame(self._sequence, reports, self._credits)
        self.controller.receive(WORKER_INFO.name, self._session, frame)
        frames, self._inbox = self._inbox, []
        if self._exchange:
            frames = self._exchange.take_frames()
        for sender, data in frames:
            self.controller.cells.receive(sender, data)

    def send_frames(self, cells: list["VirtualCell"], *, is_answered: bool = True) -> None:
        frames = self.controller.cells.take_frames()
        if self._exchange:
            self._exchange.send_frames(frames, is_answered=is_answered)
            return
        for number, data in frames.items():
            cells[number]._inbox.append((self.number, data))

    def fail_over(self) -> None:
        """The next node leads. The caller connects it to its peers."""
        state = self.controller.state
        self.controller = Controller.load(self.controller.save())
        self.controller.start_epoch(state.epoch + 1, get_next_node(state.leader))


def get_next_node(node: str) -> str:
    return NODE_NAMES[(NODE_NAMES.index(node) + 1) % len(NODE_NAMES)]

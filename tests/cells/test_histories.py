"""A restore or a forced recovery renumbers the leases of boxes that are between two cells."""

import itertools

import pytest
from support.cells import Cells
from support.task_changes import get_terms

from lomara.core import commands
from lomara.core.boxes.connections import remove_boxes
from lomara.core.boxes.receipts import get_recorded_answer
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Hello, Receipt
from lomara.protocol.identifiers import COUNTER_RANGE, compute_history_id, get_history_id
from lomara.protocol.values import parse_lease_id

EARLIER_ID, HISTORY_ID = 9_000_000, 2_000_000


def start_history(cells, *history_ids):
    """Several IDs are one for each cell. A leader of 0.5.0 drew all but HISTORY_ID."""
    is_shared = len(history_ids) == 1
    for cell, history_id in zip(cells.cells, itertools.cycle(history_ids)):
        info = cell.state.workers[next(iter(cell.state.workers))].info
        cell.apply(commands.RestoreBackup(history_id))
        cell.apply(commands.StartSession(info, cell.session))
        cell.links.has_shared_history = is_shared or history_id == HISTORY_ID
    for cell in cells.cells[1:]:
        cells.reconnect(cell)


def move_site(cells, source, target, *cut_off_cells):
    cells.root.apply(commands.AssignSite(source.site, target.number))
    cells.exchange(*cut_off_cells)


@pytest.mark.parametrize("cluster_version", [4, 5])
@pytest.mark.parametrize(("source_index", "target_index"), [(0, 1), (1, 2)])
def test_box_in_transit_continues_in_the_new_history(source_index, target_index, cluster_version):
    cells = Cells()
    source, target = cells.cells[source_index], cells.cells[target_index]
    for cell in cells.cells:
        cell.state.cluster_version = cluster_version
    box = next(iter(source.state.boxes))
    cells.submit()
    start_history(cells, EARLIER_ID)
    source.declare(box)
    (old_lease,) = source.train(box)
    move_site(cells, source, target, target)
    assert not any(box in cell.state.boxes for cell in cells.cells)

    start_history(cells, HISTORY_ID)
    cells.exchange()

    assert get_history_id(target.state.boxes[box].next_sequence) == HISTORY_ID
    assert get_history_id(target.state.sequence_floor) == HISTORY_ID
    assert get_recorded_answer(target.state, old_lease) == Receipt(old_lease)
    lost_lease = f"{box}:{parse_lease_id(old_lease)[1] + 1}"
    assert get_recorded_answer(target.state, lost_lease).code == "not_found"


def test_move_within_a_history_keeps_the_sequence():
    cells = Cells()
    cells.submit()
    start_history(cells, HISTORY_ID)
    cells.first.declare("d")
    (lease,) = cells.first.train("d")
    move_site(cells, cells.first, cells.second)
    assert cells.second.state.boxes["d"].next_sequence == parse_lease_id(lease)[1] + 1


def test_move_reuses_no_lease_id_after_a_leader_of_0_5_0_imported_a_site():
    cells = Cells()
    cells.submit()
    start_history(cells, EARLIER_ID, HISTORY_ID, EARLIER_ID)
    cells.root.declare("a")
    (lease,) = cells.root.train("a")
    cells.first.links.has_shared_history = False
    move_site(cells, cells.second, cells.first)
    cells.first.links.has_shared_history = True

    move_site(cells, cells.root, cells.first)

    assert cells.first.state.boxes["a"].next_sequence == parse_lease_id(lease)[1] + 1


def test_renumbered_box_continues_after_its_archived_receipts():
    cells = Cells()
    cells.submit()
    start_history(cells, EARLIER_ID, HISTORY_ID, HISTORY_ID)
    move_site(cells, cells.first, cells.root)
    cells.root.declare("d")
    (lease,) = cells.root.train("d")
    assert get_history_id(parse_lease_id(lease)[1]) == HISTORY_ID
    cells.root.declare("d")
    hello = Hello(1, "d", cells.first.site, cells.root.state.boxes["d"].capacity, [], [])
    cells.root.report(link.BoxLeft("d", 2, 0.0))
    remove_boxes(cells.root.context, ["d"])
    cells.root.report(link.BoxJoined(3, hello))
    assert cells.root.state.boxes["d"].next_sequence == EARLIER_ID * COUNTER_RANGE + 1

    move_site(cells, cells.first, cells.second)

    assert cells.second.state.boxes["d"].next_sequence == parse_lease_id(lease)[1] + 1


def test_site_keeps_the_name_of_its_residuals_until_the_next_history():
    def get_members(cell, box):
        cell.declare(box)
        return get_terms(cell, writers[cell], cell.grant(box)).members

    cells = Cells()
    writers = {cell: GrantWriter(cell.state) for cell in cells.cells}
    cells.submit(encoding="bfloat16")
    start_history(cells, EARLIER_ID, EARLIER_ID + 1, HISTORY_ID)
    expected = get_members(cells.first, "d")
    own_members = {cells.root: get_members(cells.root, "a")}
    own_members[cells.second] = get_members(cells.second, "g")
    source = cells.first
    for target, own_box in ((cells.root, "a"), (cells.second, "g")):
        source.declare("d")
        move_site(cells, cells.first, target)
        assert get_members(target, "d") == expected
        assert get_members(target, own_box) == own_members[target] != expected
        source = target

    start_history(cells, HISTORY_ID + 1)

    assert get_members(cells.second, "d") == get_members(cells.second, "g") != expected


def test_history_id_depends_on_the_cluster_and_the_number():
    keys = [(cluster_id, 1_800_000_000 + index) for cluster_id in "ab" for index in range(100)]
    history_ids = {compute_history_id(*key) for key in keys}
    assert len(history_ids) == len(keys)
    assert all(get_history_id(x * 10**9 + 1) == x for x in history_ids)

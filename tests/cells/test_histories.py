"""A restore or a forced recovery renumbers the leases of boxes that are between two cells."""

import pytest
from support.cells import Cells

from lomara.core import commands
from lomara.core.boxes.receipts import get_recorded_answer
from lomara.protocol.box import Receipt
from lomara.protocol.identifiers import compute_history_id, get_history_id
from lomara.protocol.values import parse_lease_id

EARLIER_ID, HISTORY_ID = 9_000_000, 2_000_000


def start_history(cells, history_id):
    for cell in cells.cells:
        info = cell.state.workers[next(iter(cell.state.workers))].info
        cell.apply(commands.RestoreBackup(history_id))
        cell.apply(commands.StartSession(info, cell.session))
        cell.links.has_shared_history = True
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


def test_history_id_depends_on_the_cluster_and_the_number():
    keys = [(cluster_id, 1_800_000_000 + index) for cluster_id in "ab" for index in range(100)]
    history_ids = {compute_history_id(*key) for key in keys}
    assert len(history_ids) == len(keys)
    assert all(get_history_id(x * 10**9 + 1) == x for x in history_ids)

"""Which cell owns a site, the root's rules for it, and its move."""

import pytest
from support.cells import Cell, Cells
from support.evaluations import list_pending, run_evaluation_lease

from lomara.core import commands
from lomara.core.leases.lifecycle import get_answer
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Receipt, Rejection, Release, Resolve
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import SiteRules

MOVES = [(0, 1), (1, 0), (1, 2)]


@pytest.fixture
def cells():
    cells = Cells()
    cells.submit()
    return cells


def join_moved_box(cell, box, site):
    own_site, cell.site = cell.site, site
    orders = cell.join(box)
    cell.site = own_site
    return orders


def test_cell_refuses_a_box_of_another_site(cells):
    assert join_moved_box(cells.first, "z", "site2") == [link.DisconnectBox("z", 1)]
    assert "z" not in cells.first.state.boxes


@pytest.mark.parametrize(
    "command",
    [
        commands.SetRevoked("box", "d"),
        commands.SetRevoked("site", "site1"),
        commands.SetSiteRules("site1", SiteRules(is_paused=True)),
    ],
)
def test_restriction_reaches_a_cell_that_was_cut_off(cells, command):
    lease = cells.first.grant("d")

    cells.root.apply(command)
    positions = cells.root.links.get_positions()
    cells.exchange(cells.first)
    assert cells.root.links.list_lagging_cells(positions) == [1]
    cells.exchange()

    assert cells.root.links.list_lagging_cells(positions) == []
    assert cells.first.upload(lease).acknowledged == []
    assert all(not peer.outbox for cell in cells.cells for peer in cell.state.peers.values())


def test_cell_without_a_site_delays_no_round_and_joins_during_one(cells):
    third = Cell(3)
    cells.root.apply(commands.AddCell(3))
    cells.first.train("d")
    cells.publish()
    leases = cells.first.train("d")
    cells.advance(60)

    cells.root.apply(commands.AssignSite("site3", 3))
    cells.cells.append(third)
    cells.reconnect(third)
    cells.exchange()
    third.join("j")
    later_leases = third.train("j")

    assert cells.aggregate() == leases
    assert cells.publish() == later_leases


@pytest.mark.parametrize(("source_number", "target_number"), MOVES)
def test_move_waits_for_the_leases_and_keeps_their_answers(cells, source_number, target_number):
    source, target = cells.cells[source_number], cells.cells[target_number]
    first_box, second_box, third_box = source.state.boxes
    acknowledged, failed = source.grant(first_box), source.grant(second_box)
    source.report(link.BoxSent(Release(failed, "failed")))

    cells.apply(commands.AssignSite(source.site, target_number))
    with pytest.raises(LomaraError, match="lacks the dataset"):
        source.grant(third_box)
    assert [cell.state.get_site_cell(source.site) for cell in cells.cells] == [source_number] * 3
    source.upload(acknowledged)
    cells.exchange()

    assert [cell.state.get_site_cell(source.site) for cell in cells.cells] == [target_number] * 3
    assert (source.state.boxes, cells.root.state.site_moves) == ({}, {})
    for cell in (source, target):
        assert isinstance(get_answer(cell.state, acknowledged), Receipt)
        assert isinstance(get_answer(cell.state, failed), Rejection)
    for box in (first_box, second_box):
        join_moved_box(target, box, source.site)
    with pytest.raises(LomaraError, match="has contributed"):
        target.grant(first_box)
    [repeated] = target.train(second_box)
    assert repeated != failed
    assert cells.publish() == [acknowledged, repeated]


def test_previous_cell_gives_no_answer_on_a_later_lease(cells):
    cells.apply(commands.EnrolBox("d", "site1"))
    cells.apply(commands.AssignSite("site1", 2))
    join_moved_box(cells.second, "d", "site1")
    [lease] = cells.second.train("d")

    assert cells.first.report(link.BoxSent(Resolve(lease))) == []


def test_box_with_an_update_in_two_cells_counts_once():
    cells = Cells()
    cells.submit(min_updates=2)
    stale = cells.first.grant("d")
    cells.root.train("ab")
    cells.publish()
    cells.first.upload(stale)
    cells.apply(commands.AssignSite("site1", 2))
    join_moved_box(cells.second, "d", "site1")
    leases = [stale, *cells.second.train("d")]

    cells.advance(60)
    assert cells.collect_parts() is None
    serial = cells.root.get_job().open_round.serial
    cells.advance(60)
    assert cells.root.get_job().open_round.serial == serial  # It is not sealed again.
    leases += cells.second.train("g")

    assert cells.aggregate() == leases


def test_disconnection_of_a_moved_box_is_repeated_until_it_has_left(cells):
    source = cells.first
    [worker] = source.state.workers.values()
    connections = {box.connection: name for name, box in source.state.boxes.items()}
    expected = [link.DisconnectBox(name, number) for number, name in connections.items()]

    cells.apply(commands.AssignSite(source.site, 2))

    assert GrantWriter(source.state).create_repeated_orders(worker, 0.0) == expected
    for number, name in connections.items():
        source.report(link.BoxLeft(name, number, 0.0))
    assert GrantWriter(source.state).create_repeated_orders(worker, 0.0) == []


def test_moved_box_evaluates_no_version_twice():
    cells = Cells()
    cells.submit(evaluation_box_count=9)
    cells.advance(1)
    run_evaluation_lease(cells.first, "d", 1.0)

    cells.apply(commands.AssignSite("site1", 2))
    for box in "def":
        join_moved_box(cells.second, box, "site1")
    for _ in range(3):
        cells.advance(6)

    assert sorted(list_pending(cells.second)) == ["e", "f", "g", "h", "i"]


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        (commands.AssignSite("site1", 7), r"cell 7 does not exist; the cluster has \[0, 1, 2\]"),
        (commands.AssignSite("site1", 0), "is moving to cell 2"),
        (commands.AddCell(32), "must be from 1 to 31"),
    ],
)
def test_invalid_assignment_is_refused(cells, command, expected_message):
    cells.first.grant("d")
    cells.apply(commands.AssignSite("site1", 2))

    with pytest.raises(LomaraError, match=expected_message):
        cells.root.apply(command)


def test_frame_of_another_history_is_refused(cells):
    empty = Cell(1)
    empty.links.connect(0)

    with pytest.raises(LomaraError, match="of different histories"):
        empty.links.receive(0, cells.root.links.take_frames()[1])

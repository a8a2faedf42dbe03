"""Moving a site whose gateway holds updates for min_sum_size."""

import pytest
from support.cells import Cells
from support.evaluations import send_release
from support.replicas import Replicas

from lomara.core import commands
from lomara.core.boxes.site_rules import get_declared_capacity, set_declared_capacity
from lomara.core.cells.state import SiteMove
from lomara.core.leases.lifecycle import find_lease


def start_move(boxes, *, is_reserved=False):
    cells = Cells()
    cells.submit()
    source = cells.first
    leases = [source.grant(box) for box in boxes]
    for lease in leases:
        send_release(source, lease, "uploaded")
        if is_reserved:
            find_lease(source.state, lease).apply_result_event("reserve")
            find_lease(source.state, lease).sum_id = "0" * 32
    source.state.gateway_sites[source.site] = 2
    cells.apply(commands.AssignSite(source.site, 2))
    return cells


def test_move_does_not_wait_for_an_update_that_can_get_no_partner():
    cells = start_move("d")

    assert cells.root.state.get_site_cell(cells.first.site) == 2


@pytest.mark.parametrize("is_reserved", [False, True])
def test_move_waits_for_a_possible_sum_until_a_round_after_its_deadline(is_reserved):
    cells = start_move("de", is_reserved=is_reserved)
    cells.advance(200)
    assert cells.root.state.get_site_cell(cells.first.site) == 1

    cells.advance(60)

    assert cells.root.state.get_site_cell(cells.first.site) == (1 if is_reserved else 2)


def test_status_names_the_move_as_the_cause():
    replicas = Replicas()
    leader = replicas.leader
    replicas.submit_task("task")
    for box in leader.state.boxes.values():
        leader.state.site_moves[box.site] = SiteMove(0, 1)
        set_declared_capacity(leader._context, box, get_declared_capacity(box))
        leader._context.observer.on_box_changed(box)

    assert list(leader.explain_share("task").unavailable_box_counts) == ["moving"]

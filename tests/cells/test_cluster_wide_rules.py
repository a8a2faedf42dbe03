"""Rules that need the state of all cells. Each control has one cell."""

import pytest
from msgspec.structs import replace
from support.cells import Cells
from support.scenario import FAMILY
from support.scheduling import create_boxes, create_task, create_workload

from lomara.core import commands
from lomara.core.cells.state import Quota
from lomara.core.jobs.families import JOIN_SECONDS
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.simulation.population import Population
from lomara.simulation.virtual import simulator
from lomara.verification import history


def test_lowered_max_leases_limits_the_sum_of_the_cells():
    cells = Cells()
    cells.submit(max_leases=6)
    quotas = {number: {"task": Quota(2.0, 3.0, 1 / 3, True, 2)} for number in range(3)}
    cells.apply(commands.SetQuotas(quotas))
    cells.apply(commands.UpdateTask("task", {"max_leases": 2}, from_version=2))
    cells.first.train("d")

    cells.publish()

    assert sum(cell.get_job().lease_limit for cell in cells.cells) <= 2


@pytest.mark.parametrize("cell_count", [1, 2])
def test_site_that_only_evaluates_gets_a_lease_of_a_task_with_max_leases(monkeypatch, cell_count):
    task = create_task("task", train_seconds=5, round_seconds=10, max_leases=4)
    workload = create_workload([create_boxes(24)], [task], seconds=120, site_count=2)
    held_out, training = Population(workload).sites
    spec = simulator.create_task_spec(workload, task)
    spec = replace(spec, sites=(training,), evaluation_sites=(held_out,), evaluation_box_count=2)
    monkeypatch.setattr(simulator, "create_task_spec", lambda *_: spec)
    run = simulator.Simulator(workload, cell_count=cell_count)

    run.run_until(100)

    assert any(
        version.evaluation_count for version in run.controller.state.tasks["task"].versions[3:]
    )


@pytest.mark.parametrize("cell_count", [1, 2])
def test_both_sites_train_a_task_with_one_lease(cell_count):
    task = create_task("task", train_seconds=1, round_seconds=3600, max_leases=1, target_updates=2)
    workload = create_workload([create_boxes(6)], [task], seconds=200, site_count=2)

    events = simulator.Simulator(workload, cell_count=cell_count).run()

    boxes = [event.box for event in events if isinstance(event, history.LeaseStart)]
    sites = {event.box: event.site for event in events if isinstance(event, history.BoxUp)}
    assert len({sites[box] for box in boxes[len(boxes) // 3 :]}) == 2


@pytest.mark.parametrize("is_divided", [False, True])
def test_merged_update_counts_if_its_empty_member_has_samples_elsewhere(is_divided):
    cells = Cells()
    for name in "xy":
        cells.submit(name, **FAMILY)
    cells.root.compose("x")
    cells.advance(JOIN_SECONDS)

    def store_update(cell, box, empty_member):
        lease, members = cell.grant(box, "x"), {empty_member: link.MemberWeight(0, 0.0)}
        cell.report(link.BoxSent(Release(lease, "uploaded")))
        update = link.Update(lease, 10, 10, 1.0, {}, members=members)
        cell.report(link.SumStored(cell.create_blob(), [update]))
        cells.exchange()

    for boxes in ("dg", "eh", "fi") if is_divided else ("de", "fe"):
        for box, empty_member in zip(boxes, "xy", strict=True):
            cell = cells.first if box in "def" else cells.second
            if box not in cell.get_job("x").contributors:
                store_update(cell, box, empty_member)
    cells.advance(60)

    assert cells.root.get_job("x").sealed_round is not None


@pytest.mark.parametrize("has_moved", [False, True])
def test_box_whose_update_a_recovery_discarded_may_train_again(has_moved):
    cells = Cells()
    cells.submit(min_updates=2)
    cells.first.train("d")
    [item] = cells.first.get_job().open_round.sums
    if has_moved:
        cells.apply(commands.AssignSite(cells.first.site, 2))
    cells.first.apply(commands.SetUnreadableBlobs([item.blob_id], []))
    cells.advance(1)

    cells.apply(commands.RecoverTask("task"))

    assert not any("d" in cell.get_job().contributors for cell in cells.cells)


def test_release_of_a_contributor_follows_its_site_through_two_moves():
    cells = Cells()
    cells.submit(min_updates=3)
    cells.first.train("d")
    [item] = cells.first.get_job().open_round.sums
    cells.apply(commands.AssignSite(cells.first.site, 2))
    cells.first.apply(commands.SetUnreadableBlobs([item.blob_id], []))
    cells.advance(1)

    cells.root.apply(commands.AssignSite(cells.first.site, 0))
    cells.root.apply(commands.RecoverTask("task"))
    cells.exchange(cells.second)  # The release is queued behind the order to export the site.
    cells.exchange()

    assert "d" in cells.root.state.boxes
    assert not any("d" in cell.get_job().contributors for cell in cells.cells)


def test_moved_box_whose_update_a_recovery_keeps_does_not_train_again():
    cells = Cells()
    cells.submit(min_updates=3)
    cells.first.train("de")
    lost_sum, _ = cells.first.get_job().open_round.sums
    cells.apply(commands.AssignSite(cells.first.site, 2))
    cells.first.apply(commands.SetUnreadableBlobs([lost_sum.blob_id], []))
    cells.advance(1)

    cells.apply(commands.RecoverTask("task"))

    assert cells.second.get_job().contributors == {"e"}

"""A round whose updates several cells hold."""

import math

import pytest
from support.cells import Cells

from lomara.coordinator.api.stalls import describe_stall
from lomara.core import commands
from lomara.core.evaluations.ranking import find_decided_best
from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.rounds.statistics import plan_statistics
from lomara.core.tasks.privacy import compute_noise_deviation
from lomara.core.tasks.recovery import plan_recovery
from lomara.core.updates.limits import create_limits
from lomara.core.updates.metrics import compute_means
from lomara.protocol import link
from lomara.protocol.box import CLIPPING_FEATURE, PrivacyRules, Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, PrivacyBudget, PrivacySpec, TaskSpec


@pytest.fixture
def cells():
    return Cells()


def store_update(cell, box, sample_count=10, norm=1.0, scalars=None):
    lease = cell.grant(box)
    cell.report(link.BoxSent(Release(lease, "uploaded")))
    update = link.Update(lease, sample_count, sample_count, norm, scalars or {})
    cell.report(link.SumStored(cell.create_blob(), [update]))
    return lease


def test_minimum_counts_the_boxes_of_all_cells(cells):
    cells.submit(min_updates=4)
    leases = cells.root.train("a") + cells.first.train("de")
    cells.advance(60)
    assert cells.root.get_job().sealed_round is None
    assert [cell.get_job().open_round.box_count for cell in cells.cells] == [3, 3, 3]

    leases += cells.second.train("g")

    assert cells.aggregate() == leases
    assert cells.list_versions() == [1, 1, 1]


def test_part_is_one_sum_and_every_blob_is_released_after_the_version(cells):
    cells.submit(retain_versions=1)
    cells.first.train("def")
    cells.advance(60)

    sealed = cells.collect_parts()
    assert [(x.update_count, x.weight) for x in sealed.sums] == [(3, 30)]
    assert sealed.total_weight == 30
    cells.aggregate()

    assert cells.first.state.blobs == cells.root.state.remote_blobs == {}
    assert len(cells.root.state.blobs) == 2  # The model and its manifest.


def test_cell_adds_to_a_version_until_it_learns_of_the_seal(cells):
    cells.submit()
    leases = cells.root.train("a")
    cells.advance(60, cells.first)
    assert cells.root.get_job().sealed_round.awaited_cells == (1,)

    leases += cells.first.train("d")
    cells.exchange()
    later_leases = cells.first.train("e")

    assert [entry.staleness for entry in cells.collect_parts().entries] == [0, 0]
    assert cells.aggregate() == leases
    assert cells.publish() == later_leases


def test_no_version_is_published_without_every_part(cells):
    cells.submit()
    cells.root.train("a")
    cells.advance(60, cells.second)

    cells.root.report(cells.root.create_aggregation_report())

    assert cells.list_versions() == [0, 0, 0]
    cells.advance(61, cells.second)
    stall = describe_stall(cells.root.state, cells.root.state.tasks["task"], None)
    assert "version 1, which lacks the updates of the cells [2], has waited" in stall


def test_root_keeps_a_model_that_another_cell_has_leased(cells):
    cells.submit(retain_versions=1)
    model_id, lease = cells.root.get_job().model_id, cells.first.grant("d")
    cells.root.train("a")
    cells.publish()
    assert model_id in cells.root.state.blobs

    cells.first.upload(lease)
    cells.exchange()

    assert model_id not in cells.root.state.blobs
    [entry] = cells.first.get_job().open_round.entries
    assert (entry.staleness, entry.weight) == (1, pytest.approx(10 / math.sqrt(2)))


def test_aggregation_stores_the_statistics_of_each_base_that_another_cell_may_use(cells):
    cells.submit(max_staleness=2)
    for _ in range(2):
        cells.root.train("a")
        cells.publish()
    cells.root.train("a")
    cells.advance(60)
    job = cells.root.get_job()
    job.may_have_statistics = True

    sealed = cells.collect_parts()
    plan = plan_statistics(cells.root.state, job, sealed, HeadWeights(sealed, job.tasks))

    assert plan.kept_versions == (1, 2)


def test_version_has_the_metrics_of_all_sites(cells):
    cells.submit()
    for cell, box, count, loss in ((cells.root, "a", 10, 1.0), (cells.second, "g", 30, 3.0)):
        store_update(cell, box, count, scalars={"task": {"loss": loss}})

    cells.publish()

    version = cells.root.state.tasks["task"].versions[1]
    assert compute_means(version.metrics) == {"loss": 2.5}
    site_losses = {site: compute_means(x.means)["loss"] for site, x in version.site_metrics.items()}
    assert site_losses == {"site0": 1.0, "site2": 3.0}


def test_round_is_reopened_if_a_late_update_raises_min_boxes(cells):
    """The root lowers min_updates and seals, while the cell acknowledges under the old value."""
    cells.first.declare("d", privacy=PrivacyRules(min_boxes=3))
    cells.submit(min_updates=3)
    leases = cells.root.train("a")
    cells.advance(60)
    cells.root.apply(commands.UpdateTask("task", {"min_updates": 1}))
    assert cells.root.get_job().sealed_round is not None
    leases += cells.first.train("d")

    assert cells.collect_parts() is None
    cells.advance(60)
    assert cells.root.get_job().sealed_round is None
    leases += cells.second.train("g")

    assert [(x.staleness, x.weight) for x in cells.collect_parts().entries] == [(0, 10)] * 3
    assert cells.aggregate() == leases


def test_reopened_round_has_the_metrics_of_each_update_once(cells):
    cells.first.declare("d", privacy=PrivacyRules(min_boxes=4))
    cells.submit(min_updates=4)
    store_update(cells.root, "a", scalars={"task": {"loss": 1.0}})
    cells.advance(60)
    cells.root.apply(commands.UpdateTask("task", {"min_updates": 1}))
    store_update(cells.first, "d", scalars={"task": {"loss": 10.0}})
    store_update(cells.root, "b", scalars={"task": {"loss": 100.0}})  # After the seal.
    assert cells.collect_parts() is None
    store_update(cells.second, "g", scalars={"task": {"loss": 1000.0}})

    cells.publish()

    version = cells.root.state.tasks["task"].versions[1]
    assert compute_means(version.metrics) == {"loss": 1111 / 4}
    assert {site: x.report_count for site, x in version.site_metrics.items()} == {
        "site0": 2,
        "site2": 1,
    }


def test_recovery_keeps_the_metrics_of_the_cells_that_lost_no_sum(cells):
    cells.submit()
    for cell, box, loss in zip(cells.cells, "adg", (1.0, 100.0, 3.0), strict=True):
        store_update(cell, box, scalars={"task": {"loss": loss}})
    [item] = cells.first.get_job().open_round.sums
    cells.advance(60)
    cells.first.apply(commands.SetUnreadableBlobs([item.blob_id], []))
    cells.advance(1)

    cells.apply(commands.RecoverTask("task"))
    cells.publish()

    assert compute_means(cells.root.state.tasks["task"].versions[1].metrics) == {"loss": 2.0}


def test_recovery_keeps_the_metrics_of_the_other_sums_of_a_cell(cells):
    cells.submit()
    for box, loss in zip("de", (100.0, 3.0), strict=True):
        store_update(cells.first, box, scalars={"task": {"loss": loss}})
    store_update(cells.root, "a", scalars={"task": {"loss": 1.0}})
    lost_sum, _ = cells.first.get_job().open_round.sums
    cells.first.apply(commands.SetUnreadableBlobs([lost_sum.blob_id], []))
    cells.advance(1)

    cells.apply(commands.RecoverTask("task"))
    cells.publish()

    assert compute_means(cells.root.state.tasks["task"].versions[1].metrics) == {"loss": 2.0}


def test_recovery_keeps_the_metrics_of_a_compacted_sum(cells):
    cells.submit()
    for box, loss in zip("def", (1.0, 3.0, 100.0), strict=True):
        store_update(cells.first, box, scalars={"task": {"loss": loss}})
    current = cells.first.get_job().open_round
    cells.first.report(link.SumsCompacted(current.id, 2, cells.first.create_blob()))
    _, lost_sum = current.sums
    cells.first.apply(commands.SetUnreadableBlobs([lost_sum.blob_id], []))
    cells.advance(1)

    cells.apply(commands.RecoverTask("task"))
    cells.publish()

    assert compute_means(cells.root.state.tasks["task"].versions[1].metrics) == {"loss": 2.0}


def test_non_finite_metrics_are_paired_across_cells(cells):
    """11.7. Box e is always NaN, and box d becomes so in the last round."""
    cells.submit(best_metric="loss")
    non_finite = {"not_finite.loss": 1.0}
    for reports in (
        {"d": {"loss": 3.0}, "f": {"loss": 3.0}},
        {"d": {"loss": 2.0}, "e": non_finite},
        {"d": non_finite, "f": {"loss": 1.0}},
    ):
        for box, scalars in reports.items():
            store_update(cells.first, box, scalars={"task": scalars})
        cells.publish()

    assert find_decided_best(cells.root.state.tasks["task"]).number == 2


def test_abort_revokes_the_leases_of_every_cell_and_keeps_the_updates(cells):
    cells.submit(min_updates=2, abort_seconds=70)
    leases, running = cells.first.train("d"), cells.second.grant("g")

    cells.advance(71)

    assert not cells.second.state.boxes["g"].leases[running].running
    assert [cell.get_job().abort_count for cell in cells.cells] == [1, 1, 1]
    leases += cells.second.train("h")
    assert cells.publish() == leases


def test_cancelled_task_waits_for_the_upload_in_another_cell(cells):
    cells.submit()
    leases, running = [*cells.root.train("a"), cells.first.grant("d")], cells.first.grant("e")
    cells.first.report(link.BoxSent(Release(leases[1], "uploaded")))

    cells.apply(commands.ChangeTask("task", "cancel"))
    assert cells.root.get_job().sealed_round is None
    assert not cells.first.state.boxes["e"].leases[running].running
    cells.first.store_sum(leases[1])
    cells.advance(1)

    assert cells.aggregate() == leases


def test_deletion_removes_the_task_and_its_blobs_everywhere(cells):
    cells.submit(min_updates=5)
    cells.first.train("de")

    for action in ("cancel", "delete"):
        cells.apply(commands.ChangeTask("task", action))

    for cell in cells.cells:
        assert (cell.state.tasks, cell.state.blobs, cell.state.remote_blobs) == ({}, {}, {})


def test_delay_of_one_cell_holds_the_seal_until_its_last_lease_ends(cells):
    cells.submit(max_staleness=0)
    leases, current = (
        [*cells.root.train("a"), cells.first.grant("d")],
        cells.first.get_job().open_round,
    )
    cells.first.apply(commands.DelayRound("task", current.open_time + 100))
    cells.exchange()

    cells.advance(70)
    assert cells.root.get_job().sealed_round is None
    delays = [cell.get_job().open_round.delayed_seconds for cell in cells.cells]
    assert delays == pytest.approx([100] * 3)
    cells.first.upload(leases[1])

    assert cells.aggregate() == leases


def test_change_revokes_the_leases_of_the_previous_settings_in_every_cell(cells):
    cells.submit()
    lease = cells.first.grant("d")

    cells.apply(commands.UpdateTask("task", {"config": {"rate": 2}}))

    assert cells.first.upload(lease).acknowledged == []
    assert cells.first.get_job().spec.config == {"rate": 2}


@pytest.mark.parametrize(
    ("changes", "from_version"), [({"config": {"rate": 2}}, 1), ({"max_versions": 0}, None)]
)
def test_change_that_depends_on_the_open_round_needs_idle_cells(cells, changes, from_version):
    cells.submit(evaluation_box_count=1)
    command = commands.UpdateTask("task", changes, from_version)
    with pytest.raises(LomaraError, match="other cells may be adding updates to version 1"):
        cells.root.apply(command)

    cells.apply(commands.ChangeTask("task", "pause"))
    cells.apply(command)

    assert cells.first.state.tasks["task"].spec == cells.root.state.tasks["task"].spec


def test_limit_on_norms_follows_the_majority_of_all_cells(cells):
    """A cell's own boxes agree on a far greater norm."""
    cells.submit(min_updates=9)
    for cell, boxes, norm in zip(cells.cells, ("abc", "def", "ghi"), (0.2, 900, 0.3), strict=True):
        for box in boxes:
            store_update(cell, box, norm=norm)
    cells.advance(1)
    cells.advance(1)

    for cell in cells.cells:
        job = cell.get_job()
        limit = create_limits(cell.state, job, [job.spec]).relative_limit
        assert limit == pytest.approx(0.3 * job.spec.max_norm_ratio)


def test_noise_covers_a_box_with_two_updates_in_another_cell(cells):
    keys = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=2.0, delta=1e-5, noise_multiplier=1.0)
    spec = TaskSpec(name="task", train_seconds=10, round_seconds=60, privacy=privacy, **keys)
    info = ModelInfo(100, 25, 1.0, privacy=PrivacyBudget(1.0, [(1, 1.0), (2, 2.0)], 2))
    for box in "de":
        cells.first.declare(box, features=(CLIPPING_FEATURE,))
    cells.apply(commands.SubmitTask(spec, info, cells.root.create_blob()))
    stale = cells.first.grant("d")
    store_update(cells.first, "e", sample_count=1)
    cells.publish()
    cells.first.report(link.BoxSent(Release(stale, "uploaded")))
    cells.first.store_sum(stale, sample_count=1)
    store_update(cells.first, "d", sample_count=1)
    cells.advance(60)

    sealed = cells.collect_parts()

    deviation = compute_noise_deviation(cells.root.state, cells.root.get_job(), sealed)
    assert deviation == pytest.approx(1 + 1 / math.sqrt(2))
    cells.aggregate()
    assert [cell.state.tasks["task"].status for cell in cells.cells] == ["finished"] * 3


@pytest.mark.parametrize("is_sealed", [False, True])
def test_recovery_discards_only_the_lost_sum_of_another_cell(cells, is_sealed):
    cells.submit(min_updates=2)
    kept, lost = cells.root.train("a") + cells.second.train("g"), cells.first.train("d")
    [item] = cells.first.get_job().open_round.sums
    cells.advance(60 if is_sealed else 1)
    cells.first.apply(commands.SetUnreadableBlobs([item.blob_id], []))
    cells.advance(1)
    assert [cell.get_job().demand for cell in cells.cells] == ["none"] * 3

    [group] = plan_recovery(cells.root.state, cells.root.state.tasks["task"])
    cells.apply(commands.RecoverTask("task"))

    assert (group.lost_leases, group.kept_update_count) == (lost, 2)
    assert [cell.get_job().demand for cell in cells.cells] == ["train"] * 3
    assert "d" not in cells.first.get_job().contributors
    assert cells.publish() == kept


def test_rollback_discards_the_updates_and_leases_of_every_cell(cells):
    cells.submit()
    cells.first.train("d")
    cells.publish()
    pending, running = cells.first.train("d"), cells.second.grant("g")
    cells.apply(commands.SetUnreadableBlobs([cells.root.get_job().model_id], []))

    [group] = plan_recovery(cells.root.state, cells.root.state.tasks["task"])
    cells.apply(commands.RecoverTask("task"))

    assert (group.lost_leases, cells.list_versions()) == (pending, [2, 2, 2])
    assert cells.second.upload(running).acknowledged == []
    leases = cells.first.train("d")
    assert cells.publish() == leases


def test_restore_of_all_logs_publishes_a_sealed_round_once(cells):
    cells.submit()
    leases = cells.first.train("de") + cells.second.train("g")
    cells.advance(60)

    for cell in cells.cells:
        info = cell.state.workers["node0/0"].info
        cell.apply(commands.RestoreBackup(10**6 + cell.number))
        cell.apply(commands.StartSession(info, cell.session))

    assert cells.aggregate() == leases
    assert cells.list_versions() == [1, 1, 1]


def test_recovery_waits_for_the_updates_of_a_cell_that_is_cut_off(cells):
    """Otherwise it would discard updates that its preview has not listed."""
    cells.submit()
    cells.first.train("d")
    cells.publish()
    cells.first.train("d")
    cells.root.apply(commands.SetUnreadableBlobs([cells.root.get_job().model_id], []))
    cells.exchange(cells.first)

    with pytest.raises(LomaraError, match="not every cell has listed"):
        cells.root.apply(commands.RecoverTask("task"))

"""A job's keyframe in the replicated state, its grants and the scheduler's estimates."""

import pytest
from msgspec.structs import replace
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.blobs import get_blob
from lomara.core.jobs.patches import list_lease_patches
from lomara.core.leases.lifecycle import find_lease
from lomara.leadership.round_orders import create_aggregation
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.patches import KEYFRAME_BASE, MIN_KEYFRAME_MODEL_BYTES
from lomara.scheduling.downloads import DownloadEstimates

PATCH_BYTES = MIN_KEYFRAME_MODEL_BYTES // 5


class LargeModelScenario(Scenario):
    def create_blob(self, nodes=("node0", "node1")):
        return replace(super().create_blob(nodes), size=MIN_KEYFRAME_MODEL_BYTES)

    def create_composition(self):
        job, version = self.get_job(), self.state.tasks["task"].versions[0]
        report = link.JobComposed(
            job.name, job.open_round.id, get_blob(self.state, version.model_id)
        )
        patch = replace(self.create_blob(), size=PATCH_BYTES)
        report.keyframe = link.StoredKeyframe(self.create_blob(), patch)
        return report

    def grant_lease(self, box):
        return find_lease(self.state, self.grant(box))


@pytest.fixture
def scenario():
    scenario = LargeModelScenario()
    scenario.submit(encoding="quantized")
    assert scenario.get_job().demand == "none"
    scenario.report(report := scenario.create_composition())
    scenario.keyframe = report.keyframe
    return scenario


@pytest.mark.parametrize("keys", [{}, {"encoding": "quantized", "max_versions": 1}])
def test_native_task_and_task_of_one_version_lease_their_exact_model(keys):
    scenario = LargeModelScenario()
    scenario.submit(**keys)

    assert scenario.grant_lease("a").model_id == scenario.state.tasks["task"].versions[0].model_id


def test_chain_starts_with_the_keyframe_whose_model_is_released_with_its_leases(scenario):
    lease = scenario.grant_lease("a")
    assert lease.model_id == scenario.keyframe.model.id
    assert scenario.get_job().model_id == scenario.state.tasks["task"].versions[0].model_id
    scenario.upload(lease.id)
    scenario.advance(60)
    report = scenario.create_aggregation_report()
    report.patch = replace(scenario.create_blob(), size=PATCH_BYTES)
    scenario.report(report)

    chain = list_lease_patches(scenario.state, scenario.get_job(), scenario.grant_lease("b"))
    assert [patch.base_id for patch in chain] == [KEYFRAME_BASE, scenario.keyframe.model.id]
    assert scenario.keyframe.model.id not in scenario.state.blobs


def test_unreadable_keyframe_is_replaced_by_the_exact_model(scenario):
    scenario.apply(commands.SetUnreadableBlobs([scenario.keyframe.model.id], []))

    lease = scenario.grant_lease("a")
    assert lease.model_id == scenario.state.tasks["task"].versions[0].model_id
    assert list_lease_patches(scenario.state, scenario.get_job(), lease) == ()


def test_repeated_composition_is_discarded_but_not_the_version(scenario):
    scenario.report(report := scenario.create_composition())

    assert report.keyframe.model.id not in scenario.state.blobs
    assert report.model.id in scenario.state.blobs
    assert scenario.grant_lease("a").model_id == scenario.keyframe.model.id


def test_first_download_is_planned_as_a_keyframe_and_proves_no_cache(scenario):
    estimates = DownloadEstimates(scenario.get_job())
    estimates.update_chain(scenario.state, scenario.get_job())
    lease = scenario.grant_lease("a")
    estimates.record_release(lease, Release(lease.id, "uploaded", download_bytes=PATCH_BYTES))

    assert estimates.estimate_seconds("a", downlink_mbps=8) == pytest.approx(PATCH_BYTES / 1e6)


@pytest.mark.parametrize(
    ("cluster_version", "error_type", "is_dropped"),
    [(5, "invalid_tensors", True), (5, "no_samples", False), (4, "invalid_tensors", False)],
)
def test_keyframe_that_trains_to_invalid_tensors_is_replaced_by_the_exact_model(
    scenario, cluster_version, error_type, is_dropped
):
    scenario.state.cluster_version = cluster_version
    lease = scenario.grant_lease("a")

    scenario.report(link.BoxSent(Release(lease.id, "failed", error_type=error_type)))

    exact_id = scenario.state.tasks["task"].versions[0].model_id
    expected_id = exact_id if is_dropped else scenario.keyframe.model.id
    assert scenario.grant_lease("b").model_id == expected_id


@pytest.mark.parametrize("cluster_version", [4, 5])
def test_only_version_5_copies_the_first_version_as_a_patch_of_the_keyframe(
    scenario, cluster_version
):
    scenario.state.cluster_version = cluster_version
    scenario.upload(scenario.grant("a"))
    job = scenario.get_job()

    order = create_aggregation(scenario.state, job, job.open_round)

    expected = (scenario.keyframe.model, True) if cluster_version == 5 else (None, False)
    assert (order.patch_base, order.packs_residuals) == expected


def report_exception(scenario, lease):
    scenario.report(link.BoxSent(Release(lease.id, "failed", error_type="LinAlgError")))


def report_rejection(scenario, lease):
    scenario.report(link.UpdateRejected(lease.id, "invalid", "its norm exceeds the limit"))


@pytest.mark.parametrize("report_failure", [report_exception, report_rejection])
@pytest.mark.parametrize(
    ("cluster_version", "seconds", "update_count", "is_dropped"),
    [(5, 120, 1, True), (5, 110, 1, False), (5, 120, 2, False), (4, 120, 1, False)],
)
def test_any_failure_drops_the_keyframe_of_an_overdue_round_under_its_minimum(
    report_failure, cluster_version, seconds, update_count, is_dropped
):
    scenario = LargeModelScenario()
    scenario.state.cluster_version = cluster_version
    scenario.submit(encoding="quantized", min_updates=2, target_updates=3, abort_seconds=100)
    scenario.report(scenario.create_composition())
    scenario.get_job().open_round.open_time += seconds  # As after an abort.
    scenario.advance(seconds)
    for box in "ab"[:update_count]:
        scenario.upload(scenario.grant(box))

    report_failure(scenario, scenario.grant_lease("c"))

    assert (scenario.get_job().keyframe_id is None) == is_dropped

"""A job's chain of patches in the replicated state, its grants and the scheduler's estimates."""

import pytest
from msgspec.structs import replace
from support.scenario import FAMILY, Scenario

from lomara.core import commands
from lomara.core.jobs.patches import list_lease_patches, plan_patch_bits
from lomara.core.leases.lifecycle import find_lease
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.patches import DOWNLOAD_BITS, MAX_PATCH_COUNT, MIN_PATCH_BITS
from lomara.scheduling.downloads import DownloadEstimates

MODEL_BYTES = 100


@pytest.fixture
def scenario():
    scenario = Scenario()
    scenario.submit(encoding="quantized")
    return scenario


def seal_round(scenario):
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)


def publish_patch(scenario, size=10):
    """Return the patch's blob ID. With a size of None, the version has no patch."""
    seal_round(scenario)
    report = scenario.create_aggregation_report()
    report.patch = size and replace(scenario.create_blob(), size=size)
    scenario.report(report)
    return report.patch and report.patch.id


def list_granted_ids(scenario, lease_id):
    lease = find_lease(scenario.state, lease_id)
    return [x.blob.id for x in list_lease_patches(scenario.state, scenario.get_job(), lease)]


def test_grant_has_the_chain_that_ends_with_its_own_model(scenario):
    first = publish_patch(scenario)
    early_lease = scenario.grant("b")
    second = publish_patch(scenario)

    assert list_granted_ids(scenario, early_lease) == [first]
    assert list_granted_ids(scenario, scenario.grant("c")) == [first, second]


@pytest.mark.parametrize(("size", "kept_count"), [(1, MAX_PATCH_COUNT), (10, 5), (51, 0)])
def test_job_keeps_a_bounded_chain(scenario, size, kept_count):
    patch_ids = [publish_patch(scenario, size) for _ in range(40)]

    assert [key for key in patch_ids if key in scenario.state.blobs] == patch_ids[40 - kept_count :]


def test_version_without_a_patch_ends_the_chain(scenario):
    publish_patch(scenario)
    publish_patch(scenario, None)
    last = publish_patch(scenario)

    assert list_granted_ids(scenario, scenario.grant("b")) == [last]


def test_unreadable_patch_is_dropped_and_stalls_nothing(scenario):
    _, second, third = (publish_patch(scenario) for _ in range(3))

    scenario.apply(commands.SetUnreadableBlobs([second], []))

    assert list_granted_ids(scenario, scenario.grant("b")) == [third]
    assert second not in scenario.state.blobs


def test_patch_with_too_few_copies_publishes_nothing(scenario):
    seal_round(scenario)
    report = scenario.create_aggregation_report()
    report.patch = scenario.create_blob(nodes=["node0"])

    scenario.report(report)

    assert scenario.state.tasks["task"].versions[-1].number == 0


def test_deleted_task_leaves_no_patch(scenario):
    publish_patch(scenario)
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("task", action))

    assert scenario.state.blobs == {}


def test_split_releases_the_merged_models_patches():
    scenario = Scenario()
    for name in ("task", "other"):
        scenario.submit(name, encoding="quantized", **FAMILY)
    scenario.compose("task")
    patch_id = publish_patch(scenario)

    scenario.apply(commands.SplitJob([["task"], ["other"]]))

    assert patch_id not in scenario.state.blobs
    assert list_granted_ids(scenario, scenario.grant("b")) == []


@pytest.mark.parametrize(
    ("keys", "is_rounded"),
    [
        ({"encoding": "quantized", "max_versions": 2}, True),
        ({"encoding": "quantized", "max_versions": 1}, False),
        ({"encoding": "int8"}, False),
    ],
)
def test_only_a_quantized_tasks_earlier_versions_are_rounded(keys, is_rounded):
    scenario = Scenario()
    scenario.submit(**keys)
    seal_round(scenario)

    assert (plan_patch_bits(scenario.state, scenario.get_job()) is not None) == is_rounded


@pytest.mark.parametrize(
    ("patch_count", "bits"), [(1, DOWNLOAD_BITS), (4, DOWNLOAD_BITS / 4), (10**9, MIN_PATCH_BITS)]
)
def test_patch_size_follows_the_chains_that_boxes_download(scenario, patch_count, bits):
    for _ in range(150):
        release = Release(scenario.grant("a"), "revoked", patch_count=patch_count)
        scenario.report(link.BoxSent(release))

    assert plan_patch_bits(scenario.state, scenario.get_job()) == pytest.approx(bits, rel=0.02)


@pytest.mark.parametrize(("reported", "expected"), [(None, 100), (7, 7), (10**9, 100)])
def test_usage_counts_the_bytes_that_the_box_downloaded(scenario, reported, expected):
    scenario.apply(commands.SetWallTime(1.8e9))
    release = Release(scenario.grant("a"), "uploaded", download_bytes=reported)
    scenario.report(link.BoxSent(release))

    ((record,),) = scenario.state.task_records.values()
    assert [sites["site"].download_bytes for sites in record.usage.values()] == [expected]


def test_scheduler_plans_with_patches_only_after_a_cache_hit(scenario):
    job, lease = scenario.get_job(), find_lease(scenario.state, scenario.grant("b"))
    estimates = DownloadEstimates(job)
    publish_patch(scenario, 10)
    publish_patch(scenario, 20)
    estimates.update_chain(scenario.state, job)

    def estimate_bytes(outcome, **fields):
        estimates.record_release(lease, Release(lease.id, outcome, **fields))
        return round(estimates.estimate_seconds("b", 8e-6))

    assert estimate_bytes("uploaded") == MODEL_BYTES
    assert estimate_bytes("uploaded", download_bytes=MODEL_BYTES) == MODEL_BYTES
    assert estimate_bytes("uploaded", download_bytes=5, patch_count=1) == 30
    assert estimate_bytes("expired", download_bytes=40) == MODEL_BYTES

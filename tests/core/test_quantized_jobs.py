"""A `quantized` job's rate and sizes in the state machine, the scheduler and submission."""

import pytest
from msgspec.structs import replace
from support.scenario import FAMILY, WORKER, Scenario
from support.scheduled_scenario import ScheduledScenario
from support.task_changes import get_terms

from lomara.core import commands
from lomara.core.leases.lifecycle import find_lease
from lomara.leadership.encoding_advice import advise_encoding
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Capacity, Hello, Release
from lomara.protocol.eligibility import find_unmet_condition
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, QuantizedSize, TaskSpec
from lomara.protocol.validation import convert_table
from lomara.scheduling.work import create_offer

KEYS = {
    "name": "task",
    "tenant": "tenant",
    "dataset": "data",
    "trainer": "trainer",
    "train_seconds": 10,
    "round_seconds": 300,
    "min_updates": 50,
}
LARGE_INFO = ModelInfo(200_000_000, 50_000_000, 1.0, quantized_size=QuantizedSize(50_000_000, 0))


def publish_round(scenario, sample_counts):
    for index, count in enumerate(sample_counts):
        scenario.join(f"box{index}")
        lease_id = scenario.grant(f"box{index}")
        scenario.report(link.BoxSent(Release(lease_id, "uploaded")))
        scenario.store_sum(lease_id, sample_count=count)
    scenario.publish()
    return scenario.get_job().quantization


def get_granted_quantization(scenario, lease_id):
    [(_, order)] = GrantWriter(scenario.state).create_orders([find_lease(scenario.state, lease_id)])
    return order.terms.quantization


def test_default_rate_follows_the_published_rounds():
    scenario = Scenario()
    scenario.submit(encoding="quantized")
    assert scenario.get_job().quantization.bits_per_parameter == 4

    large = publish_round(scenario, [10, 30] * 12)
    small = publish_round(scenario, [40] * 8)

    assert (large.bits_per_parameter, large.mean_weight) == (0.5, 20)
    assert (small.bits_per_parameter, small.mean_weight) == (2, 30)
    assert scenario.get_job().upload_bytes == small.max_bytes > small.expected_bytes


@pytest.mark.parametrize("reported_bytes", [7, None, 10**9])
def test_held_update_reserves_only_its_reported_size(reported_bytes):
    scenario = Scenario()
    scenario.submit(encoding="quantized")
    scenario.join("box")
    lease_id, worker = scenario.grant("box"), scenario.state.workers[WORKER]
    max_bytes = scenario.get_job().quantization.max_bytes
    assert worker.reserved_bytes == max_bytes

    scenario.report(link.BoxSent(Release(lease_id, "uploaded", upload_bytes=reported_bytes)))

    assert scenario.state.workers[WORKER].reserved_bytes == min(reported_bytes or 10**9, max_bytes)
    scenario.store_sum(lease_id)
    assert scenario.state.workers[WORKER].reserved_bytes == 0


def test_lease_keeps_its_rate_when_the_task_changes():
    scenario = Scenario()
    scenario.submit(encoding="quantized", bits_per_parameter=8.0)
    earlier_id = scenario.grant("a")

    scenario.apply(commands.UpdateTask("task", {"bits_per_parameter": 0.5}, None))

    later_id = scenario.grant("b")
    rates = [
        get_granted_quantization(scenario, x).bits_per_parameter for x in (earlier_id, later_id)
    ]
    assert rates == [8, 0.5]
    assert scenario.upload(earlier_id).acknowledged == [earlier_id]


def test_site_with_min_sum_size_gets_a_finer_rate_and_its_spool_space():
    scenario = Scenario()
    scenario.submit(encoding="quantized", bits_per_parameter=0.25)
    scenario.state.gateway_sites["site"] = 3

    quantization = get_granted_quantization(scenario, scenario.grant("a"))

    assert (quantization.compute_bits(10), quantization.compute_sum_bits([10])) == pytest.approx(
        (4, 0.25)
    )
    assert scenario.state.workers[WORKER].reserved_bytes == quantization.max_bytes
    assert quantization.max_bytes > scenario.get_job().upload_bytes


def test_merged_job_takes_the_size_of_its_composed_model():
    scenario = Scenario()
    for name in ("task", "other"):
        scenario.submit(name, encoding="quantized", bits_per_parameter=8.0, **FAMILY)
    job = scenario.get_job()
    assert job.expected_upload_bytes == 30 + 15

    size = QuantizedSize(30, 100)
    scenario.report(link.JobComposed(job.name, job.open_round.id, scenario.create_blob(), 0, size))

    assert job.expected_upload_bytes == 130


def test_box_without_the_feature_is_not_eligible():
    capacity = Capacity(1, 1, 1, 1, ("data",), ("trainer",))
    spec = TaskSpec(**KEYS, encoding="quantized")

    assert "too old for encoding" in find_unmet_condition(capacity, spec)
    assert find_unmet_condition(replace(capacity, features=("quantized",)), spec) is None


@pytest.mark.parametrize(
    "keys", [{"bits_per_parameter": 1}, {"encoding": "quantized", "bits_per_parameter": 0}]
)
def test_unusable_rate_is_refused_by_name(keys):
    with pytest.raises(LomaraError, match="bits_per_parameter"):
        convert_table(KEYS | keys, TaskSpec, "task.toml")


def test_scheduler_plans_with_the_size_that_each_box_has_sent():
    scenario = ScheduledScenario((4, 4, 4))
    for box in "abc":
        capacity = Capacity(2, 4, 10.0, 50.0, ("data",), ("trainer",), features=("quantized",))
        scenario.report(link.BoxJoined(2, Hello(1, box, "site", capacity, [], [])))
    spec = TaskSpec(**KEYS | {"min_updates": 1}, encoding="quantized", bits_per_parameter=0.25)
    scenario.apply(commands.SubmitTask(spec, LARGE_INFO, scenario.create_blob()))
    job, scheduler = scenario.get_job(), scenario.controller.scheduler
    job.quantization = replace(job.quantization, max_bytes=10 * job.expected_upload_bytes)
    scenario.run_second()

    for box, factor in (("a", 5), ("b", 1)):
        lease_id = job.leases.get(box) or scenario.grant(box)
        release = Release(lease_id, "uploaded", upload_bytes=factor * job.expected_upload_bytes)
        scenario.report(link.BoxSent(release))

    boxes, now = scheduler.fleet.boxes, scenario.state.time
    offers = [create_offer(boxes[name], scheduler.jobs["task"], now) for name in "ab"]
    assert [offer.megabits for offer in offers] == pytest.approx([62.5, 12.5])


@pytest.mark.parametrize(
    ("keys", "expected_texts"),
    [
        ({}, ["take 192 s of a lease's 202 s", "would take 13 s", "15.6 times", "= 20 too"]),
        ({"encoding": "int8", "target_updates": 50}, ["would take 13 s"]),
        ({"train_seconds": 200}, []),
        ({"encoding": "quantized"}, []),
        ({"dataset": "absent"}, []),
    ],
)
def test_advice_is_given_only_if_transfers_dominate(keys, expected_texts):
    scheduler = ScheduledScenario((4, 4, 4)).controller.scheduler

    advice = "".join(advise_encoding(scheduler, TaskSpec(**KEYS | keys), LARGE_INFO, 200_000_000))

    assert bool(advice) == bool(expected_texts)
    assert all(text in advice for text in expected_texts), advice
    assert ("round_seconds" in advice) == (keys == {})


@pytest.mark.parametrize(("cluster_version", "expected"), [(4, False), (5, True)])
def test_exact_statistics_of_int8_wait_until_every_worker_accepts_them(cluster_version, expected):
    scenario = Scenario()
    scenario.state.cluster_version = cluster_version
    scenario.submit(encoding="int8")

    terms = get_terms(scenario, GrantWriter(scenario.state), scenario.grant("a"))

    assert terms.has_exact_statistics is expected
    assert terms.has_slice_scales is expected
    assert terms.accepts_fractional_counts is expected

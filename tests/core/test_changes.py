"""Changes of a spec, retention and private rounds, on the state machine alone."""

import math

import pytest
from scipy.stats import norm
from support.scenario import FAMILY, Scenario
from support.task_changes import change_task, get_terms, set_capacity

from lomara.coordinator.api.accountant import compute_epsilon, plan_budget
from lomara.core import commands
from lomara.core.tasks import retention
from lomara.core.tasks.privacy import compute_noise_deviation
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import PrivacyRules
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, PrivacySpec, TaskSpec


@pytest.fixture
def scenario():
    return Scenario()


def test_change_during_an_aggregation_leaves_the_sealed_round_alone(scenario):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    with pytest.raises(LomaraError, match="at least 2"):
        change_task(scenario, from_version=1, min_updates=2)
    change_task(scenario, min_updates=2, config={"rate": 2})
    earlier = scenario.grant("b")
    assert scenario.get_job().spec.min_updates == 1

    scenario.report(scenario.create_aggregation_report())
    writer = GrantWriter(scenario.state)
    assert scenario.get_job().spec.min_updates == 2
    assert get_terms(scenario, writer, earlier).configs == [{}]
    assert get_terms(scenario, writer, scenario.grant("c")).configs == [{"rate": 2}]


def test_immediate_change_revokes_leases_and_keeps_acknowledged_updates(scenario):
    scenario.submit(min_updates=2)
    writer, acknowledged, running = GrantWriter(scenario.state), *map(scenario.grant, "ab")
    assert get_terms(scenario, writer, running).configs == [{}]
    scenario.upload(acknowledged)
    with pytest.raises(LomaraError, match="already has 1 updates"):
        change_task(scenario, from_version=1, config={"rate": 2})
    change_task(scenario, config={"rate": 2})

    fresh = scenario.grant("c")
    assert get_terms(scenario, writer, fresh).configs == [{"rate": 2}]
    assert scenario.upload(running).rejected
    scenario.upload(fresh)
    assert scenario.publish() == [acknowledged, fresh]


def test_change_may_not_invalidate_a_pending_one(scenario):
    scenario.submit(scalars=("auc",))
    change_task(scenario, from_version=5, best_metric="auc", best_mode="max")

    with pytest.raises(LomaraError, match="best_metric"):
        change_task(scenario, scalars=[])


def test_merged_tasks_change_shared_keys_together(scenario):
    for name in "xy":
        scenario.submit(name, max_versions=1, **FAMILY)
    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.publish("x")
    change_task(scenario, "x", max_versions=2, config={"rate": 2})

    x, y = scenario.state.tasks.values()
    assert (x.status, y.status, y.spec.max_versions, y.spec.config) == ("running", "running", 2, {})
    scenario.upload(scenario.grant("a", "x"))
    scenario.publish("x")
    assert (x.status, y.status) == ("finished", "finished")


def test_pinned_version_outlives_the_records(scenario, monkeypatch):
    monkeypatch.setattr(retention, "MAX_VERSION_RECORD_COUNT", 2)
    scenario.submit(retain_versions=1)
    scenario.apply(commands.PinVersion("task", 0, True))
    for _ in range(4):
        scenario.upload(scenario.grant("a"))
        scenario.publish()

    task = scenario.state.tasks["task"]
    assert [version.number for version in retention.list_versions(task)] == [0, 3, 4]
    assert retention.get_retained_version(task, 0).is_pinned
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("task", action))
    assert not scenario.state.blobs


def test_lowering_min_updates_cannot_publish_one_box_of_a_strict_site(scenario):
    set_capacity(scenario, "a", privacy=PrivacyRules(min_boxes=3))
    scenario.submit(min_updates=3)
    lease = scenario.grant("a")
    change_task(scenario, min_updates=1)
    scenario.upload(lease)
    scenario.upload(scenario.grant("b"))
    scenario.advance(600)
    assert scenario.get_job().sealed_round is None

    scenario.upload(scenario.grant("c"))
    assert len(scenario.publish()) == 3


def submit_private_task(scenario, **keys):
    for box in "abc":
        set_capacity(scenario, box, features=("clipping",))
    privacy = PrivacySpec(clip_norm=2.0, max_epsilon=8.0, noise_multiplier=5.0)
    keys |= {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "privacy": privacy}
    spec = TaskSpec(name="task", train_seconds=10, round_seconds=60, min_updates=1, **keys)
    info = ModelInfo(100, 25, 1.0, privacy=plan_budget(privacy, None))
    scenario.apply(commands.SubmitTask(spec, info, scenario.create_blob()))


def publish_with_noise(scenario):
    scenario.report(scenario.create_aggregation_report())


def test_noise_covers_a_box_with_two_updates_in_a_version(scenario):
    submit_private_task(scenario)
    scenario.store_sum(scenario.grant("a"), sample_count=1)
    scenario.advance(60)
    for _ in range(2):  # On version 0 while version 1 is aggregated, and then on version 1.
        lease = scenario.grant("b")
        scenario.report(link.BoxSent(link.Release(lease, "uploaded")))
        scenario.store_sum(lease, sample_count=1)
        if scenario.get_job().sealed_round:
            publish_with_noise(scenario)
    scenario.advance(60)

    job = scenario.get_job()
    deviation = compute_noise_deviation(scenario.state, job, job.sealed_round)
    assert deviation == pytest.approx(5.0 * 2.0 * (1 + 2**-0.5))


def test_only_the_first_aggregation_with_noise_is_published(scenario):
    submit_private_task(scenario)
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    first, second = (scenario.create_aggregation_report() for _ in range(2))
    for report in (first, second):
        scenario.report(report)

    assert [version.model_id for version in scenario.state.tasks["task"].versions[1:]] == [
        first.model.id
    ]
    assert second.model.id not in scenario.state.blobs


def test_restore_spends_the_budget_and_aggregates_no_sum_again(scenario):
    submit_private_task(scenario)
    sealed = scenario.grant("a")
    scenario.upload(sealed)
    scenario.advance(60)
    scenario.upload(pending := scenario.grant("b"))
    scenario.apply(commands.RestoreBackup(7))
    scenario.advance(600)

    job = scenario.get_job()
    assert (job.sealed_round, job.demand) == (None, "none")
    assert [entry.lease for entry in job.open_round.entries] == [sealed, pending]
    with pytest.raises(LomaraError, match="privacy budget"):
        change_task(scenario, max_versions=2)
    change_task(scenario, retain_versions=3)
    assert scenario.state.tasks["task"].status == "finished"


@pytest.mark.parametrize(("noise_multiplier", "count"), [(1.0, 1), (10.0, 50), (300.0, 2000)])
def test_epsilon_bounds_the_exact_gaussian_mechanism_closely(noise_multiplier, count):
    def compute_delta(epsilon):
        shift = 2 * math.sqrt(count) / noise_multiplier
        tails = norm.cdf(shift / 2 - epsilon / shift), norm.cdf(-shift / 2 - epsilon / shift)
        return tails[0] - math.exp(epsilon) * tails[1]

    epsilon = compute_epsilon(noise_multiplier, count, 1e-6)
    assert compute_delta(epsilon) <= 1e-6 < compute_delta(0.85 * epsilon)


@pytest.mark.slow
def test_noise_too_small_for_one_version_is_refused():
    with pytest.raises(LomaraError, match=r"above privacy\.max_epsilon=8"):
        plan_budget(PrivacySpec(1.0, 8.0, noise_multiplier=0.001), None)


def test_calibrated_noise_spends_the_budget_at_max_versions():
    budget = plan_budget(PrivacySpec(1.0, 3.0), 777)

    assert budget.last_version == 777
    assert 2.999 < budget.get_epsilon(777) <= 3.0
    exact = compute_epsilon(budget.noise_multiplier, 500, 1e-6)
    assert exact <= budget.get_epsilon(500) < 1.02 * exact

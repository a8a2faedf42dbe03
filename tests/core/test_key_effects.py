"""Each key of a task is classified, and a change of it has the effects of its class."""

from unittest import mock

import msgspec
import pytest
from support.api_calls import create_call
from support.cells import Cells
from support.evaluations import grant_evaluation, run_evaluation_lease, send_release
from support.lease_states import plan_orders
from support.panels import PanelScenario
from support.scenario import Scenario

from lomara.client import Client
from lomara.client.comparison import compare_tasks
from lomara.client.session import Session
from lomara.coordinator.api.operations.statistics import list_results
from lomara.core import commands
from lomara.core.blobs import release_blob
from lomara.core.context import Context
from lomara.core.leases.lifecycle import get_answer
from lomara.core.tasks.changes import plan_change
from lomara.core.tasks.forks import create_fork_spec
from lomara.core.updates.metrics import compute_means
from lomara.protocol import link, routes
from lomara.protocol.box import Evaluation, Receipt, Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import find_earlier_spec
from lomara.protocol.quota_api import QuotaRequest
from lomara.protocol.statistics_api import TaskResultList
from lomara.protocol.tasks import OptimizerSpec, TaskSpec

MODEL_BYTES = 100  # Of each blob of a Scenario.


def publish_version(scenario, loss=1.0, task="task"):
    """Return the ID of the version's optimizer state."""
    lease = scenario.grant("a", task)
    scenario.report(link.BoxSent(Release(lease, "uploaded")))
    update = link.Update(lease, 10, 10, 1.0, {task: {"loss": loss}})
    scenario.report(link.SumStored(scenario.create_blob(), [update]))
    scenario.advance(60)
    report = scenario.create_aggregation_report(task)
    report.optimizer_state = scenario.create_blob()
    scenario.report(report)
    return report.optimizer_state.id


def update_task(scenario, from_version=None, **changes):
    scenario.apply(commands.UpdateTask("task", changes, from_version))


def fork_task(scenario, reset_optimizer=False, **changes):
    spec = create_fork_spec(scenario.state.tasks["task"], "fork", changes)
    scenario.apply(commands.ForkTask("task", 1, spec, "fork-id", reset_optimizer))


def compare_all_tasks(scenario):
    content = msgspec.json.encode(list_results(create_call(scenario, "")))
    client = mock.Mock(Client, session=mock.Mock())
    client.session.call.return_value = msgspec.json.decode(content, type=TaskResultList)
    return compare_tasks(client, [], None, None, "best")


def test_every_key_is_classified():
    from lomara.protocol.key_effects import KEY_EFFECTS

    assert KEY_EFFECTS.keys() == set(TaskSpec.__struct_fields__)


@pytest.mark.parametrize("is_stale", [False, True])
def test_change_of_sites_counts_the_excluded_sites_updates_as_earlier(is_stale):
    scenario = Scenario()
    scenario.submit()
    lease = scenario.grant("b")
    if is_stale:
        publish_version(scenario)
    scenario.upload(lease)
    state, task, number = scenario.state, scenario.state.tasks["task"], 1 + is_stale

    assert plan_change(state, task, {"sites": ["!site"]}, None).earlier_update_count == 1
    assert plan_change(state, task, {"sites": ["!other"]}, number).earlier_update_count == 0
    with pytest.raises(LomaraError, match="already has 1 updates"):
        update_task(scenario, number, sites=["!site"])


def test_excluded_site_enters_no_round_that_opens_during_an_aggregation():
    scenario = Scenario()
    scenario.submit()
    lease = scenario.grant("b")
    scenario.upload(scenario.grant("a"))
    update_task(scenario, 2, sites=["!site"])
    scenario.advance(60)

    scenario.upload(lease)

    assert get_answer(scenario.state, lease) != Receipt(lease)
    assert not scenario.get_job().open_round.entries


def seal_quantized_round(scheduled_changes):
    scenario = Scenario()
    scenario.submit(encoding="quantized", max_versions=9)
    if scenario.get_job().model_id is None:
        scenario.compose("task")
    if scheduled_changes:
        update_task(scenario, 2, **scheduled_changes)
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    return scenario


def test_version_that_is_being_rounded_cannot_become_the_last():
    scenario = seal_quantized_round({})

    with pytest.raises(LomaraError, match="use max_versions=2"):
        update_task(scenario, max_versions=1)
    update_task(scenario, max_versions=2)


@pytest.mark.parametrize(("max_versions", "is_exact"), [(1, True), (2, False)])
def test_version_that_a_scheduled_change_makes_the_last_is_exact(max_versions, is_exact):
    [order] = plan_orders(seal_quantized_round({"max_versions": max_versions}))

    assert (order.patch_bits is None) == is_exact


def test_fork_that_first_only_evaluates_keeps_its_optimizer_state():
    scenario = Scenario()
    scenario.submit(optimizer=OptimizerSpec("fedavgm"))
    state_id = publish_version(scenario)

    fork_task(scenario, max_versions=0, evaluation_box_count=1)

    assert scenario.get_job("fork").optimizer_state_id == state_id


@pytest.mark.parametrize("reset_optimizer", [False, True])
def test_repeated_fork_must_treat_the_optimizer_alike(reset_optimizer):
    scenario = Scenario()
    scenario.submit(optimizer=OptimizerSpec("fedavgm"))
    publish_version(scenario)
    for _ in range(2):
        fork_task(scenario, reset_optimizer)

    with pytest.raises(LomaraError, match="exists"):
        fork_task(scenario, not reset_optimizer)


def test_continuing_an_early_stopped_task_needs_its_quota():
    scenario = Scenario()
    scenario.submit(best_metric="loss", early_stopping_versions=1)
    for loss in (1.0, 2.0):
        publish_version(scenario, loss)
    assert scenario.state.tasks["task"].status == "finished"
    scenario.apply(commands.SetStorageQuota("tenant", 12 * MODEL_BYTES))

    with pytest.raises(LomaraError, match="storage quota"):
        update_task(scenario, early_stopping_versions=60, retain_versions=100)
    update_task(scenario, early_stopping_versions=60)


def test_each_ranking_reserves_a_model():
    scenario = Scenario()
    scenario.apply(commands.SetStorageQuota("tenant", 3 * MODEL_BYTES))
    scenario.submit(best_metric="loss", retain_versions=1)
    update_task(scenario, best_metric="accuracy")

    with pytest.raises(LomaraError, match="storage quota"):
        update_task(scenario, best_mode="min")
    update_task(scenario, best_metric="loss")


@pytest.mark.parametrize("value", [float("nan"), float("inf")])
def test_request_with_a_number_that_json_lacks_is_not_sent(value):
    session = Session.__new__(Session)
    session.send = mock.Mock()

    with pytest.raises(LomaraError, match="storage_bytes"):
        session.call(routes.SET_QUOTA, QuotaRequest(value), tenant="tenant")


@pytest.mark.parametrize(("cluster_version", "expected"), [(5, 0.1), (4, 0.9)])
def test_comparison_lists_the_settings_that_trained_each_version(cluster_version, expected):
    scenario = Scenario()
    scenario.state.cluster_version = cluster_version
    for name, rate, loss in (("task", 0.1, 1.0), ("other", 0.5, 2.0)):
        scenario.submit(name, best_metric="loss", config={"rate": rate})
        publish_version(scenario, loss, name)
    update_task(scenario, config={"rate": 0.9, "added": 1})
    publish_version(scenario, 3.0)

    comparison = compare_all_tasks(scenario)

    first = comparison.tasks[0]
    assert (first.task, first.version, first.settings["config.rate"]) == ("task", 1, expected)
    assert ("config.added" in first.settings) == (cluster_version == 4)
    assert any("config" in warning for warning in comparison.warnings) == (cluster_version == 4)


def test_comparison_lists_the_settings_that_evaluated_version_0():
    scenario, keys = Scenario(), {"max_versions": 0, "evaluation_box_count": 3}
    for name, threshold in (("task", 70), ("other", 0.5)):
        scenario.submit(name, best_metric="loss", config={"threshold": threshold}, **keys)
    update_task(scenario, config={"threshold": 0.7})
    for box in "abc":
        run_evaluation_lease(scenario, box, 1.0)
        run_evaluation_lease(scenario, box, 2.0, task="other")
    update_task(scenario, config={"threshold": 0.9})

    comparison = compare_all_tasks(scenario)

    assert [row.settings["config.threshold"] for row in comparison.tasks] == [0.7, 0.5]
    assert comparison.warnings == []


@pytest.mark.parametrize("has_rows", [True, False])
def test_comparison_counts_only_the_results_in_a_mean(has_rows):
    """Box b0 has no rows, or it evaluates the best version of `task` only for a comparison."""
    sites = ("a",) if has_rows else None
    scenario = PanelScenario("a0 b0", [1, 2], evaluation_box_count=2, evaluation_sites=sites)
    if not has_rows:
        send_release(scenario, grant_evaluation(scenario, "b0"), "failed", "evaluate.no_samples")
    scenario.run_evaluations()
    if has_rows:
        scenario.update_task(evaluation_sites=None)
        scenario.publish_versions(1)
    scenario.submit("other", best_metric="loss", evaluation_box_count=2)
    for box in ("a0", "b0"):
        run_evaluation_lease(scenario, box, 1.0, task="other")

    assert scenario.task.versions[0].results.keys() == {"a0", "b0"}
    assert any("different sites" in warning for warning in compare_all_tasks(scenario).warnings)


@pytest.mark.parametrize("earlier_count", [0, 1, 2])
def test_comparison_warns_of_a_mean_that_two_configs_made(earlier_count):
    scenario = Scenario()
    scenario.submit(max_versions=0, evaluation_box_count=2, best_metric="loss")
    for box in "ab"[:earlier_count]:
        run_evaluation_lease(scenario, box, 1.0)
    update_task(scenario, config={"threshold": 0.7})
    for box in "ab"[earlier_count:]:
        run_evaluation_lease(scenario, box, 2.0)

    warnings = compare_all_tasks(scenario).warnings

    assert ["before and after a change" in x for x in warnings] == [True] * (earlier_count == 1)


@pytest.mark.parametrize("cluster_version", [4, 5])
def test_fork_from_before_a_change_of_the_optimizer_starts_at_zero(cluster_version):
    scenario = Scenario()
    scenario.submit()
    publish_version(scenario)
    update_task(scenario, optimizer={"name": "fedadam"})
    publish_version(scenario)
    scenario.state.cluster_version = cluster_version

    if cluster_version == 4:
        with pytest.raises(LomaraError, match="trained with another optimizer"):
            fork_task(scenario)
    else:
        fork_task(scenario)
        assert scenario.get_job("fork").optimizer_state_id is None


def test_fork_back_to_a_versions_optimizer_does_not_silently_lose_its_state():
    scenario = Scenario()
    scenario.submit(optimizer=OptimizerSpec("fedadam"))
    publish_version(scenario)
    update_task(scenario, optimizer={"name": "fedavg"})
    publish_version(scenario)
    version = scenario.state.tasks["task"].versions[1]
    release_blob(Context(scenario.state, mock.Mock()), version.optimizer_state_id)
    version.optimizer_state_id = None  # As for a merged job.

    with pytest.raises(LomaraError, match="no readable fedadam state"):
        fork_task(scenario, optimizer={"name": "fedadam"})


def test_scalar_that_is_added_before_a_task_stops_training_gets_no_partial_mean():
    scenario = Scenario()
    scenario.submit(max_versions=5, evaluation_box_count=2)
    run_evaluation_lease(scenario, next(iter(scenario.state.tasks["task"].panel.members)), 1.0)
    update_task(scenario, scalars=["auc"])
    update_task(scenario, max_versions=0)
    scenario.advance(61)
    (box,) = scenario.get_job("task").pending_evaluations
    scalars = {"task": {"loss": 2.0, "auc": 0.9}}
    scenario.report(link.BoxSent(Evaluation(grant_evaluation(scenario, box), 10, scalars)))

    assert compute_means(scenario.state.tasks["task"].versions[0].evaluation) == {"loss": 1.5}


@pytest.mark.parametrize("max_versions", [0, 5])
@pytest.mark.parametrize("is_in_flight", [False, True])
def test_first_result_is_listed_under_its_own_config(max_versions, is_in_flight):
    cells = Cells()
    keys = {"evaluation_box_count": 1, "evaluation_sites": ("site1",), "config": {"x": 1}}
    cells.submit(max_versions=max_versions, best_metric="loss", **keys)
    for _ in range(3):
        cells.advance(61)
    (box,) = cells.first.get_job("task").pending_evaluations
    if is_in_flight:
        run_evaluation_lease(cells.first, box, 1.0)
    update_task(cells.root, config={"x": 2})
    update_task(cells.root, config={"x": 3})
    for _ in range(3):
        cells.advance(1)
    if not is_in_flight:
        run_evaluation_lease(cells.first, box, 3.0)
        cells.advance(1)

    task = cells.root.state.tasks["task"]
    spec, unknown_keys = find_earlier_spec(task.spec, task.changes, 0)
    assert (spec.config["x"], unknown_keys) == (1 if is_in_flight else 3, [])
    assert compute_means(task.versions[0].evaluation) == {"loss": spec.config["x"]}

"""Forks keep their blobs and share one budget, and early stopping strands no update."""

import pytest
from msgspec.structs import replace
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.tasks.forks import count_spent_versions, create_fork_spec
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import OptimizerSpec, PrivacyBudget


def upload_loss(scenario, task, loss, box="a"):
    lease = scenario.grant(box, task)
    update = link.Update(lease, 10, 10, 1.0, {task: {"loss": loss}})
    scenario.report(link.BoxSent(Release(lease, "uploaded")))
    scenario.report(link.SumStored(scenario.create_blob(), [update]))


def publish_version(scenario, task="task", loss=1.0, before_publication=lambda: None):
    """Return the ID of the version's optimizer state."""
    upload_loss(scenario, task, loss)
    scenario.advance(60)
    before_publication()
    report = scenario.create_aggregation_report(task)
    report.optimizer_state = scenario.create_blob()
    scenario.report(report)
    return report.optimizer_state.id


def fork_task(scenario, name, version, parent="task", **changes):
    spec = create_fork_spec(scenario.state.tasks[parent], name, changes)
    scenario.apply(commands.ForkTask(parent, version, spec, f"{name}-id"))
    return scenario.state.tasks[name]


def delete_task(scenario, name):
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask(name, action))


def test_fork_keeps_an_earlier_state_after_its_parent_is_deleted():
    scenario = Scenario()
    scenario.submit(optimizer=OptimizerSpec("fedadam"), retain_versions=2)
    state_ids = [publish_version(scenario) for _ in range(3)]

    fork = fork_task(scenario, "fork", 2)
    fork_task(scenario, "fork", 2)
    delete_task(scenario, "task")

    assert scenario.get_job("fork").optimizer_state_id == state_ids[1]
    assert scenario.state.blobs.keys() == {state_ids[1], fork.versions[0].model_id}
    assert (fork.parent.task, fork.parent.version) == ("task", 2)


@pytest.mark.parametrize("version", [1, 2])
def test_fork_of_a_fedavg_version_has_no_residual_even_if_it_is_the_latest(version):
    """Bug 16.51."""
    scenario = Scenario()
    scenario.submit(retain_versions=2)
    for _ in range(2):
        publish_version(scenario)

    fork_task(scenario, "fork", version, optimizer={"name": "fedavgm"})

    assert scenario.get_job("fork").optimizer_state_id is None


def test_fork_is_refused_without_its_version_or_its_state():
    scenario = Scenario()
    scenario.submit(optimizer=OptimizerSpec("fedavgm"), retain_versions=2)
    state_ids = [publish_version(scenario) for _ in range(3)]
    scenario.apply(commands.SetUnreadableBlobs([state_ids[1]], []))

    with pytest.raises(LomaraError, match="retain_versions=2"):
        fork_task(scenario, "fork", 1)
    with pytest.raises(LomaraError, match="--reset-optimizer"):
        fork_task(scenario, "fork", 2)
    with pytest.raises(LomaraError, match="`tenant` cannot change"):
        fork_task(scenario, "fork", 3, tenant="other")
    with pytest.raises(LomaraError, match="another name"):
        fork_task(scenario, "task", 3)
    scenario.apply(commands.RecoverTask("task"))
    assert state_ids[1] not in scenario.state.blobs


def test_forks_of_all_generations_share_one_budget():
    scenario = Scenario()
    scenario.submit(max_versions=4)
    parent = scenario.state.tasks["task"]
    parent.info = replace(parent.info, privacy=PrivacyBudget(1.0, [(10, 8.0)], 10))
    publish_version(scenario)

    with pytest.raises(LomaraError, match=r"has 6 free versions.*reserves 3 further"):
        fork_task(scenario, "first", 1, max_versions=7)
    first = fork_task(scenario, "first", 1, max_versions=6)
    with pytest.raises(LomaraError, match="has 0 free versions"):
        fork_task(scenario, "second", 1, max_versions=1)
    with pytest.raises(LomaraError, match="ends at version 4"):
        scenario.apply(commands.UpdateTask("task", {"max_versions": 5}))
    publish_version(scenario, "first")
    scenario.apply(commands.ChangeTask("first", "cancel"))
    grandchild = fork_task(scenario, "grandchild", 1, "first", max_versions=5)

    assert grandchild.parent.version_offset == 2
    assert count_spent_versions(scenario.state, parent) == 2
    with pytest.raises(LomaraError, match="has spent its privacy budget"):
        scenario.apply(commands.ChangeTask("first", "resume"))
    assert sum(x.info.privacy.last_version for x in (parent, first, grandchild)) == 10
    delete_task(scenario, "grandchild")
    assert count_spent_versions(scenario.state, parent) == 7


def test_fork_leaves_its_parent_the_version_of_acknowledged_updates():
    scenario = Scenario()
    scenario.submit()
    parent = scenario.state.tasks["task"]
    parent.info = replace(parent.info, privacy=PrivacyBudget(1.0, [(3, 8.0)], 3))
    upload_loss(scenario, "task", 1.0)

    with pytest.raises(LomaraError, match="has 2 free versions"):
        fork_task(scenario, "fork", 0, max_versions=3)
    fork_task(scenario, "fork", 0, max_versions=2)

    assert len(scenario.publish()) == 1
    assert parent.status == "finished"


def test_task_stops_after_versions_without_improvement_and_can_continue():
    scenario = Scenario()
    scenario.submit(best_metric="loss", early_stopping_versions=2)
    task = scenario.state.tasks["task"]
    for loss in (5.0, 6.0, 4.0, 4.0):
        publish_version(scenario, loss=loss)
    assert task.status == "running"

    publish_version(scenario, loss=4.5)

    assert (task.status, task.stop_version, task.panel.candidate_numbers) == ("finished", 5, [3])
    scenario.apply(commands.UpdateTask("task", {"max_versions": 100}))
    publish_version(scenario, loss=9.0)
    assert task.status == "running"
    publish_version(scenario, loss=9.0)
    assert task.stop_version == 7


def test_early_stop_publishes_the_updates_of_the_open_round():
    scenario = Scenario()
    scenario.submit(best_metric="loss", early_stopping_versions=1)
    publish_version(scenario, loss=1.0)

    publish_version(scenario, "task", 2.0, lambda: upload_loss(scenario, "task", 3.0, "b"))

    task = scenario.state.tasks["task"]
    assert (task.status, task.stop_version) == ("running", 3)
    assert len(scenario.publish()) == 1
    assert task.status == "finished"

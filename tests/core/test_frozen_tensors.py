"""The blobs of frozen tensors in the replicated state."""

import pytest
from support.scenario import FAMILY, Scenario

from lomara.coordinator.api.operations.recovery import describe_unreadable_inputs
from lomara.core import commands
from lomara.protocol import link
from lomara.protocol.box import FROZEN_TENSORS_FEATURE, Capacity
from lomara.protocol.eligibility import find_unmet_condition
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import FrozenInfo, ModelInfo, TaskSpec
from lomara.protocol.values import FileInfo


@pytest.fixture
def scenario():
    scenario = Scenario()
    info = link.WorkerInfo("node1/0", "node1", "", "", "", 10**9)
    scenario.apply(commands.StartSession(info, "second"))
    return scenario


def submit_task(scenario, name, sha256="base", tenant="tenant", nodes=("node0", "node1"), **keys):
    """Return the ID of the submitted blob of frozen tensors."""
    keys |= {"dataset": "data", "trainer": "trainer", "min_updates": 1, "frozen_tensors": ("*",)}
    spec = TaskSpec(name=name, tenant=tenant, train_seconds=10, round_seconds=60, **keys)
    info = ModelInfo(100, 25, 1.0, 80, "trunk", content_digest="content")
    info.frozen, frozen = FrozenInfo(sha256, 5000, 100), scenario.create_blob(nodes)
    command = commands.SubmitTask(spec, info, scenario.create_blob())
    command.frozen, command.whole_model = frozen, FileInfo("whole", 5100)
    scenario.apply(command)
    return frozen.id


def delete_task(scenario, name):
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask(name, action))


def test_tenant_stores_equal_tensors_once_until_its_last_task_is_deleted(scenario):
    shared, repeated = submit_task(scenario, "a"), submit_task(scenario, "b")
    others = {submit_task(scenario, "c", "other"), submit_task(scenario, "d", tenant="other")}

    assert repeated not in scenario.state.blobs
    delete_task(scenario, "a")
    assert set(scenario.state.frozen_blob_ids.values()) == {shared, *others}
    delete_task(scenario, "b")
    assert set(scenario.state.frozen_blob_ids.values()) == others


def test_version_describes_the_whole_model_and_the_job_only_the_rest(scenario):
    submit_task(scenario, "task")

    version, job = scenario.state.tasks["task"].versions[0], scenario.get_job()
    assert (version.digest, version.size) == ("whole", 5100)
    assert (job.download_bytes, job.frozen_bytes) == (100, 5000)


def test_frozen_tensors_need_their_copies(scenario):
    with pytest.raises(LomaraError, match="not stored on 2 nodes"):
        submit_task(scenario, "task", nodes=["node0"])


@pytest.mark.parametrize("name", ["task", "another"])
def test_submission_repairs_lost_frozen_tensors(scenario, name):
    lost_id = submit_task(scenario, "task")
    scenario.apply(commands.SetUnreadableBlobs([lost_id], []))
    reason = describe_unreadable_inputs(scenario.state, scenario.state.tasks["task"])

    assert scenario.get_job().demand == "none"
    assert "its frozen tensors" in reason and "submit it again" in reason
    assert "task recover" not in reason
    new_id = submit_task(scenario, name)
    assert scenario.get_job().demand == "train"
    assert list(scenario.state.frozen_blob_ids.values()) == [new_id]


def test_family_needs_equal_frozen_tensors(scenario):
    submit_task(scenario, "a", **FAMILY)

    with pytest.raises(LomaraError, match="frozen_tensors differ"):
        submit_task(scenario, "b", "other", **FAMILY)
    with pytest.raises(LomaraError, match="frozen_tensors differ"):
        scenario.submit("c", **FAMILY)


def test_task_needs_an_agent_with_the_feature(scenario):
    submit_task(scenario, "task")
    spec, fields = scenario.get_job().spec, (2, 4.0, 10.0, 50.0, ("data",), ("trainer",))

    assert "too old for `frozen_tensors`" in find_unmet_condition(Capacity(*fields), spec)
    assert find_unmet_condition(Capacity(*fields, features=(FROZEN_TENSORS_FEATURE,)), spec) is None

"""A version's metrics describe only that version's model and the updates in its mean."""

import numpy as np
import pytest
from core.test_state_machine import FAMILY, Scenario

from lomara.core import commands
from lomara.core.jobs import split_job
from lomara.core.leases import find_lease
from lomara.protocol import link
from lomara.protocol.box import Evaluation
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import describe_model, serialize_tensors


def submit_family(**trunk_values):
    scenario = Scenario()
    keys = {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
    keys |= {"train_seconds": 10, "round_seconds": 60, "evaluation_box_count": 1, **FAMILY}
    for index, (name, value) in enumerate(trunk_values.items()):
        model = serialize_tensors({"trunk": np.full(2, value), "head.w": np.full(2, index + 0.5)})
        spec = TaskSpec(name=name, **keys)
        info = describe_model(model, spec)
        scenario.apply(commands.SubmitTask(spec, info, scenario.create_blob()))
    scenario.compose("first")
    return scenario


def list_evaluated_tasks(scenario, lease):
    """Send the lease's evaluation, and return the tasks whose version 0 has one."""
    scalars = {name: {"loss": 1.0} for name in find_lease(scenario.state, lease).tasks}
    scenario.report(link.BoxSent(Evaluation(lease, 10, scalars)))
    return [name for name, task in scenario.state.tasks.items() if task.versions[0].evaluation]


@pytest.mark.parametrize("is_split", [False, True])
def test_version_0_gets_no_evaluation_of_another_trunk(is_split):
    scenario = submit_family(first=1.0, same=1.0, different=2.0)
    lease = scenario.grant("a", "first")
    if is_split:
        split_job(scenario.context, scenario.get_job("first"), [["first"], ["different", "same"]])

    assert list_evaluated_tasks(scenario, lease) == ["first", "same"]

    assert not find_lease(scenario.state, scenario.grant("b", "first")).evaluate
    assert not scenario.state.tasks["different"].error_counts


def test_member_that_keeps_its_trunk_is_evaluated():
    scenario = submit_family(first=1.0, different=2.0)
    split_job(scenario.context, scenario.get_job("first"), [["first"], ["different"]])

    assert list_evaluated_tasks(scenario, scenario.grant("a", "different")) == ["different"]

"""A version's metrics describe only that version's model and the updates in its mean."""

import numpy as np
import pytest
from core.test_outliers import OutlierScenario
from core.test_state_machine import FAMILY, Scenario

from lomara.core import commands
from lomara.core.jobs import split_job
from lomara.core.leases import find_lease
from lomara.core.metrics import compute_means
from lomara.protocol import link
from lomara.protocol.box import Evaluation
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import describe_model, serialize_tensors
from lomara.protocol.values import get_non_finite_marker

MARKER = get_non_finite_marker("loss")


@pytest.mark.parametrize("outlier_box", ["a", "c"])
@pytest.mark.parametrize(("sample_count", "norm"), [(10, 1e6), (10**9, 1.0)])
def test_training_metrics_omit_an_outlier(outlier_box, sample_count, norm):
    scenario, losses = OutlierScenario(), iter([1.0, 3.0])
    for box, lease in [(box, scenario.grant(box)) for box in "abc"]:
        values = (sample_count, norm, 500.0) if box == outlier_box else (10, 1.0, next(losses))
        count, box_norm, loss = values
        update = link.Update(lease, count, count, box_norm, {"task": {"loss": loss}})
        scenario.upload_updates([update])

    assert len(scenario.publish()) == 3

    assert compute_means(scenario.state.tasks["task"].versions[1].metrics) == {"loss": 2.0}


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


@pytest.mark.parametrize("diverged_box", ["a", "c"])
@pytest.mark.parametrize(("norm", "expected_count"), [(1e6, 0), (1.0, 1)])
def test_non_finite_count_omits_an_outlier(diverged_box, norm, expected_count):
    scenario = OutlierScenario()
    for box, lease in [(box, scenario.grant(box)) for box in "abc"]:
        box_norm, name = (norm, MARKER) if box == diverged_box else (1.0, "loss")
        scenario.upload_updates([link.Update(lease, 10, 10, box_norm, {"task": {name: 1.0}})])

    assert len(scenario.publish()) == 3

    version = scenario.state.tasks["task"].versions[1]
    assert version.metrics["loss"].non_finite_count == expected_count

"""The best version by a training metric, on the state machine alone."""

import math

import pytest
from support.evaluations import create_scalars, list_pending, run_evaluation_lease, send_release
from support.scenario import Scenario
from support.task_changes import change_task, get_terms

from lomara.core import commands
from lomara.core.tasks.retention import find_best_version
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link

RANKED = {"best_metric": "loss", "retain_versions": 1, "max_staleness": 0}


@pytest.fixture
def scenario():
    return Scenario()


def run_training_round(scenario, *losses):
    for box, loss in zip("abc", losses, strict=False):
        send_release(scenario, lease := scenario.grant(box), "uploaded")
        update = link.Update(lease, 10, 10, 1.0, create_scalars(loss))
        scenario.report(link.SumStored(scenario.create_blob(), [update]))
    scenario.publish()


def get_best_number(scenario):
    return find_best_version(scenario.state.tasks["task"]).number


@pytest.mark.parametrize(
    "patch", [{"evaluation_box_count": 1}, {"best_metric": "accuracy"}, {"best_mode": "max"}]
)
def test_change_of_the_ranking_keeps_the_best_model(scenario, patch):
    scenario.submit(**RANKED)
    for loss in (3.0, 1.0, 2.0, 4.0):
        run_training_round(scenario, loss)
    change_task(scenario, **patch)
    for box in list_pending(scenario):
        run_evaluation_lease(scenario, box, 7.0)
    scenario.upload(scenario.grant("a"))
    scenario.publish()
    change_task(scenario, **dict.fromkeys(patch) | {"best_metric": "loss"})
    assert get_best_number(scenario) == 2

    change_task(scenario, best_metric=None)
    assert [x.number for x in scenario.state.tasks["task"].versions if x.model_id] == [5]


def test_lower_retain_versions_keeps_the_best_model_of_a_waiting_change(scenario):
    scenario.submit()
    for loss in (1.0, 2.0, 3.0):
        run_training_round(scenario, loss)
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    change_task(scenario, retain_versions=1, best_metric="loss")
    scenario.publish()

    assert get_best_number(scenario) == 1


def test_non_finite_training_metric_is_no_advantage(scenario):
    scenario.submit(**RANKED)
    run_training_round(scenario, 2.0, 0.5)
    run_training_round(scenario, math.inf, 0.5)

    assert get_best_number(scenario) == 1
    assert scenario.state.tasks["task"].error_counts == {"not_finite": 1}
    terms = get_terms(scenario, GrantWriter(scenario.state), scenario.grant("a"))
    assert "not_finite.loss" in terms.scalars


def test_non_finite_training_metric_is_no_advantage_for_a_later_best_metric(scenario):
    scenario.submit(**RANKED | {"best_metric": None, "retain_versions": 10})
    run_training_round(scenario, 2.0, 0.5)
    run_training_round(scenario, math.inf, 0.5)
    terms = get_terms(scenario, GrantWriter(scenario.state), scenario.grant("a"))
    scenario.apply(commands.UpdateTask("task", {"best_metric": "loss"}, None))

    assert get_best_number(scenario) == 1
    assert "not_finite.loss" in terms.scalars

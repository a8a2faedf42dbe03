"""Stored best versions and evaluation means survive the conversion to format 4."""

import pytest
from msgspec.structs import replace
from support.stored_state import get_frozen_state, replay_format_3_log

from lomara.core.cluster.upgrade import raise_cluster_version
from lomara.core.context import Context
from lomara.core.evaluations.panels import (
    add_results,
    create_results,
    list_missing_boxes,
    refresh_panel,
)
from lomara.core.evaluations.record import list_requested_numbers
from lomara.core.jobs.demand import refresh_evaluations
from lomara.core.observer import StateObserver
from lomara.core.tasks.retention import apply_retention, find_best_version
from lomara.core.updates.metrics import compute_means
from lomara.migration.frozen.core.ranking import get_ranking, select_best
from lomara.protocol.box import Evaluation
from lomara.protocol.versions import MAX_CLUSTER_VERSION


def convert_state(best_mode):
    log = replay_format_3_log()
    stored = get_frozen_state(log)
    for task in stored.tasks.values():
        task.spec = replace(task.spec, best_metric="loss", best_mode=best_mode, retain_versions=1)
    return stored, log.replica.convert_state()[0]


def list_means(task):
    return [(compute_means(x.evaluation), x.evaluation_count) for x in task.versions]


@pytest.mark.parametrize("best_mode", ["min", "max"])
def test_best_version_and_means_are_unchanged(best_mode):
    stored, state = convert_state(best_mode)
    for name in ("evaluated", "final", "left", "right"):
        task = state.tasks[name]
        expected = select_best(stored.tasks[name].versions, get_ranking(task.spec)).number
        assert find_best_version(task).number == expected
        apply_retention(Context(state, StateObserver()), task)
        assert find_best_version(task).number == expected
        assert list_means(task) == list_means(stored.tasks[name])


def test_stored_versions_are_compared_on_new_results_that_no_mean_counts_twice():
    stored, state = convert_state("min")
    task, context = state.tasks["evaluated"], Context(state, StateObserver())
    best, latest = find_best_version(task), task.versions[-1]
    assert (best is not latest, latest.evaluation_count) == (True, 2)
    refresh_panel(context, task, ())
    apply_retention(context, task)
    raise_cluster_version(context, MAX_CLUSTER_VERSION)
    assert list_requested_numbers(state, task) == [best.number, latest.number]

    for version, loss in ((best, 7.0), (latest, 6.0)):
        box_names = list_missing_boxes(state, task, version, is_requested=True)
        assert box_names == ["a", "b", "c"]
        for name in box_names:
            evaluation = Evaluation(f"{name}:1", 10, {"evaluated": {"loss": loss}})
            add_results(state, task, version, create_results(state, task, version, [evaluation]))
    refresh_evaluations(context, state.jobs[task.job])

    assert (find_best_version(task), latest.evaluation_count) == (latest, 3)
    assert list_means(task)[:-1] == list_means(stored.tasks["evaluated"])[:-1]

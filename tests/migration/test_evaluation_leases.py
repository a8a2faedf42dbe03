"""Evaluations that were pending in a cluster of commit 9d0441e."""

import pytest
from support.evaluations import run_evaluation_lease, send_evaluation
from support.scenario import WORKER, Scenario
from support.stored_state import get_frozen_state, replay_format_3_log

from lomara.core import commands
from lomara.core.context import Context
from lomara.core.evaluations.state import MAX_FAILURE_COUNT
from lomara.protocol import link
from lomara.protocol.box import Hello


def continue_cluster():
    """Boxes a to c reconnect with the leases that they had."""
    scenario = Scenario()
    info = scenario.state.workers[WORKER].info
    scenario.state = replay_format_3_log().replica.convert_state()[0]
    scenario.context = Context(scenario.state, scenario.context.observer)
    scenario.apply(commands.StartSession(info, scenario.session))
    for box in map(scenario.state.boxes.get, "abc"):
        hello = Hello(1, box.name, box.site, box.capacity, list(box.leases), [])
        scenario.report(link.BoxJoined(1, hello))
    scenario.advance(1)
    return scenario


def test_lease_of_both_kinds_trains_and_its_evaluation_is_leased_again():
    scenario = continue_cluster()
    lease = scenario.get_job("evaluated").leases["c"]
    version = scenario.state.tasks["evaluated"].versions[2]

    send_evaluation(scenario, lease, 100.0, task="evaluated")
    assert scenario.upload(lease).acknowledged == [lease]
    assert version.evaluation_count == 2

    run_evaluation_lease(scenario, "c", 1.0, task="evaluated", version=2)
    assert version.evaluation_count == 3


def test_last_version_gets_its_missing_result():
    scenario = continue_cluster()
    assert scenario.state.tasks["final"].versions[-1].evaluation_count == 2

    run_evaluation_lease(scenario, "c", 1.0, task="final")
    assert scenario.state.tasks["final"].versions[-1].evaluation_count == 3


@pytest.mark.parametrize(
    ("status", "due_time", "expected_attempt_counts"),
    [("leased", None, []), ("reported", 1.0, [0]), ("failed", 1.0, [MAX_FAILURE_COUNT])],
)
def test_mean_that_may_have_left_keeps_its_boxes(status, due_time, expected_attempt_counts):
    log = replay_format_3_log()
    [pool] = [x for x in get_frozen_state(log).evaluation_pools.values() if x.boxes]
    pool.boxes["e"], pool.due_time = status, due_time

    means = log.replica.convert_state()[0].tasks["pooled"].versions[1].reserved_means

    expected = [({"d", "e"}, count) for count in expected_attempt_counts]
    assert [(set(mean.boxes), mean.attempt_count) for mean in means] == expected

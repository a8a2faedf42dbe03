"""After a recovery, each update has the weight that the version which publishes it prescribes."""

import math

import pytest
from support.scenario import FAMILY, Scenario

from lomara.core import commands
from lomara.protocol import link
from lomara.protocol.tasks import OptimizerSpec


def create_pending_rounds(scenario, task="task"):
    """Seal version 2 with boxes a and d. The open round has b of version 0 and c of version 1."""
    scenario.join("d")
    oldest = scenario.grant("b", task)
    scenario.upload(scenario.grant("a", task))
    stale = scenario.grant("d", task)
    scenario.publish(task)
    scenario.upload(scenario.grant("a", task))
    scenario.upload(stale)
    scenario.advance(60)
    scenario.upload(oldest)
    scenario.upload(scenario.grant("c", task))
    return scenario.get_job(task)


def recover_without_first_sum(scenario, task="task"):
    blob_id = scenario.get_job(task).sealed_round.sums[0].blob_id
    scenario.apply(commands.SetUnreadableBlobs([blob_id], []))
    scenario.apply(commands.RecoverTask(task))


def check_weights(sealed):
    expected_discounts = [1 / math.sqrt(2), 1 / math.sqrt(2), 1]
    assert [(x.lease[0], x.base_version, x.staleness) for x in sealed.entries] == [
        ("d", 0, 1),
        ("b", 0, 1),
        ("c", 1, 0),
    ]
    assert [entry.weight / 10 for entry in sealed.entries] == pytest.approx(expected_discounts)
    assert [item.scale for item in sealed.sums] == pytest.approx(expected_discounts)
    assert sealed.total_weight == 30


def test_updates_of_the_open_round_are_one_version_less_stale():
    scenario = Scenario()
    scenario.submit()
    job = create_pending_rounds(scenario)

    recover_without_first_sum(scenario)

    check_weights(job.sealed_round)


def test_recovery_of_one_group_changes_no_weight_of_another():
    scenario = Scenario()
    for name in "xy":
        scenario.submit(name, merge_size=2, **FAMILY)
    scenario.compose("x")
    create_pending_rounds(scenario, "x")
    scenario.apply(commands.SplitJob([["x"], ["y"]]))

    recover_without_first_sum(scenario, "x")
    assert [entry.staleness for entry in scenario.get_job("y").open_round.entries] == [2, 1]
    recover_without_first_sum(scenario, "y")

    for name in "xy":
        check_weights(scenario.get_job(name).sealed_round)


def test_round_that_a_recovery_reopened_does_not_lower_the_learning_rate():
    scenario = Scenario()
    scenario.submit(optimizer=OptimizerSpec("fedavgm"))
    stale = scenario.grant("b")
    scenario.upload(scenario.grant("a"))
    scenario.publish()
    scenario.upload(stale)
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)

    recover_without_first_sum(scenario)
    scenario.publish()

    assert scenario.get_job().recent_staleness == 0


def test_round_after_a_sealed_one_is_not_compacted():
    """Its total would mix two discounts, which a recovery could not replace."""
    scenario = Scenario()
    scenario.submit()
    job = create_pending_rounds(scenario)

    scenario.report(link.SumsCompacted(job.open_round.id, 2, scenario.create_blob()))
    recover_without_first_sum(scenario)

    check_weights(job.sealed_round)

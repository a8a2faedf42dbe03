"""The leader sends overloaded workers fewer orders."""

from collections import Counter
from uuid import uuid4

import pytest
from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import GrantLease, SubmitTask
from lomara.leadership.merging import (
    HINT_INTERVAL_SECONDS,
    MAX_OVERLOAD_MERGE_COUNT,
    OVERLOAD_FACTOR,
)
from lomara.leadership.overload import MIN_BEHIND_SECONDS, MIN_SOURCE_COUNT, OVERLOAD_WINDOW_SECONDS
from lomara.leadership.sessions import UNRESPONSIVE_SECONDS
from lomara.protocol import link
from lomara.protocol.values import Blob

JOB_COUNT = 24


class BusyLeader(Leader):
    """Many jobs with an update each, whose rounds are due together."""

    def __init__(self):
        super().__init__()
        task = self.controller.state.tasks["task"]
        for index in range(1, JOB_COUNT):
            spec = replace(task.spec, name=f"task-{index}")
            self.controller.apply(SubmitTask(spec, task.info, self.create_blob()))
        for job_name in self.controller.state.jobs:
            self.add_sum(job_name)

    def create_blob(self):
        return Blob(f"{self.controller.state.time:.0f}-{uuid4().hex}", "digest", 1000, ["a", "b"])

    def add_sum(self, job_name):
        box, deadline = uuid4().hex, self.controller.state.time + 10
        self.join_box(box)
        self.controller.apply(GrantLease(box, job_name, 1, 1.0, 1.0, deadline, 1.0, "c/0"))
        update = link.Update(f"{box}:1", 1, 1.0, 1.0, {})
        self.report("c", link.SumStored(self.create_blob(), [update]), link.BoxLeft(box, 1, 0.0))

    def fail_merges(self, deliveries):
        for node, order in deliveries:
            self.report(node, link.OrderFailed(order.inputs.round_id, "a timeout"))

    def finish_merge(self, node, order):
        inputs, model, manifest = order.inputs, self.create_blob(), self.create_blob()
        report = link.RoundMerged(inputs.job, inputs.round_id, model, 1.0, [], manifest, None)
        self.report(node, report)

    def report_slow_workers(self):
        self.collect_during_silence(link.MergeRound, "abc", UNRESPONSIVE_SECONDS + 0.5)

    def is_new_box_leased(self):
        box = uuid4().hex
        self.join_box(box)
        self.collect_orders(link.GrantLeases, 3)
        return bool(self.controller.state.boxes[box].leases)


@pytest.fixture
def leader():
    return BusyLeader()


def test_failed_merges_are_repeated_a_few_at_a_time_until_all_publish(leader):
    deliveries = leader.collect_deliveries(link.MergeRound, 61)
    assert len(deliveries) == JOB_COUNT

    leader.fail_merges(deliveries)

    while deliveries := leader.collect_deliveries(link.MergeRound, 1):
        assert max(Counter(node for node, _ in deliveries).values()) <= MAX_OVERLOAD_MERGE_COUNT
        for node, order in deliveries:
            leader.finish_merge(node, order)
    assert all(task.versions[-1].number == 1 for task in leader.controller.state.tasks.values())


def test_rounds_that_always_fail_do_not_keep_the_others_waiting(leader):
    deliveries = leader.collect_deliveries(link.MergeRound, 61)
    healthy_job = deliveries[-1][1].inputs.job

    for _ in range(JOB_COUNT):
        leader.fail_merges(deliveries)
        deliveries = leader.collect_deliveries(link.MergeRound, 1)
        if any(order.inputs.job == healthy_job for _, order in deliveries):
            return
    pytest.fail(f"the merge of {healthy_job} was not ordered again")


def test_failures_of_few_jobs_are_no_overload(leader):
    deliveries = leader.collect_deliveries(link.MergeRound, 61)[: MIN_SOURCE_COUNT - 1]

    for _ in range(5):
        leader.fail_merges(deliveries)
        deliveries = leader.collect_deliveries(link.MergeRound, 1)
        assert len(deliveries) == MIN_SOURCE_COUNT - 1


def test_hints_are_rarer_during_an_overload(leader):
    def count_hints(seconds):
        hints = []
        for _ in range(round(seconds)):
            leader.add_sum(job_name)
            hints += leader.collect_orders(link.AccumulateSums, 1)
        return sum(hint.inputs.job == job_name for hint in hints)

    deliveries = leader.collect_deliveries(link.MergeRound, 61)
    leader.finish_merge(*deliveries[0])
    job_name = deliveries[0][1].inputs.job
    seconds = 2 * OVERLOAD_FACTOR * HINT_INTERVAL_SECONDS
    assert count_hints(seconds) == 2 * OVERLOAD_FACTOR

    leader.fail_merges(deliveries[1:])

    assert count_hints(seconds) == 2


def test_slow_workers_suspend_grants_only_while_many_jobs_are_behind(leader):
    deliveries = leader.collect_deliveries(link.MergeRound, 61)
    leader.report_slow_workers()
    assert leader.is_new_box_leased()

    leader.collect_orders(link.MergeRound, MIN_BEHIND_SECONDS - 10)
    leader.report_slow_workers()
    leader.collect_orders(link.MergeRound, 10)
    assert not leader.is_new_box_leased()

    for node, order in deliveries[1:]:
        leader.finish_merge(node, order)
    assert leader.is_new_box_leased()
    assert all(box.leases for box in leader.controller.state.boxes.values() if box.worker)


def test_failing_rounds_do_not_suspend_grants_once_the_workers_are_responsive(leader):
    leader.collect_orders(link.MergeRound, 61 + MIN_BEHIND_SECONDS - 5)
    leader.report_slow_workers()
    leader.collect_orders(link.MergeRound, 5)
    assert not leader.is_new_box_leased()

    for _ in range(round(OVERLOAD_WINDOW_SECONDS)):
        for node in "abc":
            leader.connect(node)
        leader.fail_merges(leader.collect_deliveries(link.MergeRound, 1))

    assert leader.is_new_box_leased()

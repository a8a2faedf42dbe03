"""A worker gets no more aggregations at once than its credits allow."""

from collections import Counter
from uuid import uuid4

import pytest
from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import GrantLease, SubmitTask
from lomara.leadership import aggregation
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.values import Blob

JOB_COUNT = 24
AGGREGATION_COUNT = 2


class PublishingLeader(Leader):
    def create_blob(self):
        return Blob(f"{self.controller.state.time:.0f}-{uuid4().hex}", "digest", 1000, ["a", "b"])

    def finish_aggregation(self, node, order):
        inputs, model, manifest = order.inputs, self.create_blob(), self.create_blob()
        report = link.RoundAggregated(inputs.job, inputs.round_id, model, 1.0, [], manifest, None)
        self.report(node, report)


class BusyLeader(PublishingLeader):
    """Many jobs with an update each, whose rounds are due together."""

    def __init__(self):
        super().__init__()
        self.credits = link.Credits(1e6, 1e12, AGGREGATION_COUNT)
        task = self.controller.state.tasks["task"]
        for index in range(1, JOB_COUNT):
            spec = replace(task.spec, name=f"task-{index}")
            self.controller.apply(SubmitTask(spec, task.info, self.create_blob()))
        for job_name in self.controller.state.jobs:
            self.add_sum(job_name)

    def add_sum(self, job_name):
        box, deadline = uuid4().hex, self.controller.state.time + 10
        self.join_box(box)
        self.controller.apply(GrantLease(box, job_name, 1, 1.0, 1.0, deadline, 1.0, "c/0"))
        update = link.Update(f"{box}:1", 1, 1.0, 1.0, {})
        self.report("c", link.SumStored(self.create_blob(), [update]), link.BoxLeft(box, 1, 0.0))


@pytest.fixture
def leader():
    return BusyLeader()


def test_one_plan_lists_a_bounded_number_of_sums_and_updates(leader, monkeypatch):
    monkeypatch.setattr(aggregation, "MAX_FINAL_ITEM_COUNT", 10)
    leader.credits = link.Credits(1e6, 1e12, JOB_COUNT)

    assert not leader.collect_orders(link.AggregateRound, 59.75)
    counts = [len(leader.collect_orders(link.AggregateRound, 0.25)) for _ in range(6)]

    assert counts == [5, 5, 5, 5, 4, 0]
    assert leader.controller.get_server_limit() is None


def test_aggregations_start_a_few_at_a_time_until_all_publish(leader):
    deliveries = leader.collect_deliveries(link.AggregateRound, 61)
    assert leader.controller.get_server_limit() == "aggregations"

    while deliveries:
        assert max(Counter(node for node, _ in deliveries).values()) <= AGGREGATION_COUNT
        for node, order in deliveries:
            leader.finish_aggregation(node, order)
        deliveries = leader.collect_deliveries(link.AggregateRound, 1)

    assert all(task.versions[-1].number == 1 for task in leader.controller.state.tasks.values())
    assert leader.controller.get_server_limit() is None


def test_rounds_that_always_fail_do_not_keep_the_others_waiting(leader):
    deliveries = leader.collect_deliveries(link.AggregateRound, 61)
    ordered_jobs = set()

    for _ in range(JOB_COUNT):
        for node, order in deliveries:
            ordered_jobs.add(order.inputs.job)
            leader.report(node, link.OrderFailed(order.inputs.round_id, "a timeout"))
        deliveries = leader.collect_deliveries(link.AggregateRound, 1)

    assert len(ordered_jobs) == JOB_COUNT


def test_rounds_that_never_publish_do_not_stop_grants(leader):
    leader.collect_orders(link.AggregateRound, 200)

    leader.join_box("new")

    assert leader.collect_orders(link.GrantLeases, 3)


def test_late_publication_stops_the_grants_to_boxes_that_have_contributed():
    """So the updates that wait behind a round are bounded by the fleet's size."""
    leader = PublishingLeader()
    leader.join_box("box")
    aggregations, lease_ids = [], []

    def serve_leases(seconds):
        for _ in range(seconds):
            for node, order in leader.collect_deliveries(link.GrantLeases | link.AggregateRound, 1):
                if isinstance(order, link.AggregateRound):
                    aggregations.append((node, order))
                    continue
                lease_ids.append(lease_id := order.leases[0].lease)
                stored = link.SumStored(
                    leader.create_blob(), [link.Update(lease_id, 1, 1.0, 1.0, {})]
                )
                leader.report("c", link.BoxSent(Release(lease_id, "uploaded")), stored)

    serve_leases(300)
    assert aggregations and lease_ids == ["box:1"]

    leader.finish_aggregation(*aggregations[-1])
    serve_leases(60)
    assert lease_ids == ["box:1", "box:2"]

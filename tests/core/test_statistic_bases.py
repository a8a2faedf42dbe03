"""Every update's own base reaches the aggregation: from the state machine's orders to tensors."""

import asyncio
from collections import defaultdict
from unittest import mock

import msgspec
import numpy as np
import pytest
from support.scenario import FAMILY, Scenario

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregator.rounds import RoundAggregator
from lomara.core import commands
from lomara.core.blobs import release_blob
from lomara.core.leases.lifecycle import find_lease
from lomara.core.state import ClusterState
from lomara.leadership.aggregation import AggregationDispatcher
from lomara.leadership.credits import CreditLedger
from lomara.protocol import api, link
from lomara.protocol.box import Release
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import encode_update, parse_layout, serialize_tensors, view_tensors

TRUNK, HEAD = "norm.running_mean", "head.running_mean"


def add_terms(model, terms, members=()):
    total = bytearray(get_sum_layout(parse_layout(model)).size)
    accumulate_terms(total, parse_layout(model), terms, members=members)
    return total


class TensorScenario(Scenario):
    """A production RoundAggregator executes the orders, on blobs in memory."""

    def __init__(self, task_names="x", tensor_names=(TRUNK, HEAD), **keys):
        super().__init__()
        self.contents, self.loaded_ids = {}, []
        for name in task_names:
            self.submit(name, **{"retain_versions": 1} | keys)
            model = serialize_tensors({x: np.zeros(1, np.float32) for x in tensor_names})
            self.contents[self.state.tasks[name].versions[0].model_id] = model
        self.run_orders()

    def store_blob(self, data, *_, **__):
        blob = self.create_blob()
        self.contents[blob.id] = bytes(data)
        return blob

    def load_blob(self, blob, *_, **__):
        assert blob.id in self.state.blobs
        self.loaded_ids.append(blob.id)
        return self.contents[blob.id]

    def compute_total(self, inputs):
        terms = [Term(self.contents[x.blob.id], x.scale, x.members) for x in inputs.sums]
        return add_terms(self.contents[inputs.model.id], terms, inputs.members)

    def upload_value(self, lease_id, value, **member_counts):
        """The box has 10 samples, and sets every tensor to `value`."""
        model = self.contents[find_lease(self.state, lease_id).model_id]
        update = link.Update(lease_id, 10, 10, 1.0, {})
        update.members = {x: link.MemberWeight(n, n) for x, n in member_counts.items()} or None
        delta = encode_update(model, dict.fromkeys(view_tensors(model), np.float32([value]))).data
        total = add_terms(model, [Term(delta, 10, head_factors=update.head_weights)])
        self.report(link.BoxSent(Release(lease_id, "uploaded")))
        self.report(link.SumStored(self.store_blob(total), [update]))

    def run_orders(self):
        """Each order comes from a new leader, which has only a snapshot, to a new worker."""
        while True:
            state = msgspec.msgpack.decode(msgspec.msgpack.encode(self.state), type=ClusterState)
            orders = defaultdict(list)
            AggregationDispatcher(state, orders, CreditLedger(state)).plan(state.workers, set())
            types = link.AggregateRound | link.ComposeJob
            selected = [x for items in orders.values() for x in items if isinstance(x, types)]
            if not selected:
                return
            self.last_order = selected[0]
            asyncio.run(self.create_aggregator()._run_order(self.last_order))

    def create_aggregator(self):
        context = mock.MagicMock(cluster_clock=REAL_TIME_CLOCK)
        context.get_memory_share.return_value = 10**9
        context.buffers.allocate = lambda size: memoryview(bytearray(size))
        context.compute_threads.run = asyncio.to_thread
        context.blobs.load = mock.AsyncMock(side_effect=self.load_blob)
        context.blobs.store = mock.AsyncMock(side_effect=self.store_blob)
        context.link.send_report = self.report
        context.link.get_cluster_time.return_value = self.state.time
        aggregator = RoundAggregator(context, mock.Mock())
        aggregator._reducer.compute_total = mock.AsyncMock(side_effect=self.compute_total)
        return aggregator

    def publish_round(self):
        self.advance(60)
        self.run_orders()

    def publish_value(self, value, task="x"):
        self.upload_value(self.grant("a", task), value)
        self.publish_round()

    def create_stale_leases(self):
        """Publish 100 and 200, and return leases on version 0 and on version 1."""
        oldest = self.grant("b", "x")
        self.publish_value(100)
        older = self.grant("c", "x")
        self.publish_value(200)
        return oldest, older

    def get_value(self, task="x", name=TRUNK):
        return view_tensors(self.contents[self.state.tasks[task].versions[-1].model_id])[name][0]

    def get_manifest(self, task="x"):
        manifest_id = self.state.tasks[task].versions[-1].manifest_id
        return msgspec.json.decode(self.contents[manifest_id], type=api.Manifest)

    def discard_optimizer_state(self):
        job = self.get_job("x")
        release_blob(self.context, job.optimizer_state_id)
        job.optimizer_state_id = None


def approximate_mean(values, stalenesses, counts=1):
    return pytest.approx(np.average(values, weights=counts / np.sqrt(np.add(stalenesses, 1))), 1e-5)


def test_deleted_bases_are_read_from_the_optimizer_state():
    scenario = TensorScenario()
    oldest, older = scenario.create_stale_leases()
    scenario.upload_value(oldest, 3)
    scenario.upload_value(older, 5)
    job, scenario.loaded_ids = scenario.get_job("x"), []
    expected_ids = [job.model_id, job.optimizer_state_id]

    scenario.publish_value(7)

    assert scenario.get_value() == approximate_mean([3, 5, 7], [2, 1, 0])
    assert scenario.loaded_ids == expected_ids
    assert [update.base_version for update in scenario.get_manifest().updates] == [0, 1, 2]
    assert job.stored_base_versions == (2,)


def test_base_is_kept_for_an_update_that_arrives_while_the_previous_round_is_sealed():
    scenario = TensorScenario()
    late = scenario.grant("b", "x")
    scenario.publish_value(100)
    scenario.upload_value(scenario.grant("a", "x"), 200)
    scenario.advance(60)
    scenario.upload_value(late, 3)
    scenario.run_orders()

    scenario.publish_round()

    assert scenario.get_value() == pytest.approx(3)


def test_bases_outlive_a_compaction_and_an_aborted_round():
    scenario = TensorScenario(abort_seconds=70)
    oldest, older = scenario.create_stale_leases()
    scenario.apply(commands.UpdateTask("x", {"min_updates": 3}))
    scenario.upload_value(oldest, 3)
    scenario.upload_value(older, 5)
    job = scenario.get_job("x")
    terms = [Term(scenario.contents[item.blob_id], item.scale) for item in job.open_round.sums]
    total = scenario.store_blob(add_terms(scenario.contents[job.model_id], terms))
    scenario.report(link.SumsCompacted(job.open_round.id, 2, total))
    scenario.advance(70)
    assert (len(job.open_round.sums), job.abort_count) == (1, 1)

    scenario.publish_value(7)

    assert scenario.get_value() == approximate_mean([3, 5, 7], [2, 1, 0])


@pytest.mark.parametrize("is_state_lost", [False, True])
@pytest.mark.parametrize("groups", [None, [["x"], ["y", "z"]]], ids=["merged", "split"])
def test_head_statistics_have_their_members_own_weights(groups, is_state_lost):
    scenario = TensorScenario("xyz", retain_versions=3 if is_state_lost else 1, **FAMILY)
    oldest, older = scenario.create_stale_leases()
    scenario.upload_value(oldest, 3, y=1)
    if is_state_lost:
        scenario.discard_optimizer_state()
    if groups:
        scenario.apply(commands.SplitJob(groups))
    scenario.upload_value(older, 5, x=4)

    scenario.publish_round()

    for task, counts in {"x": [10, 4], "y": [1, 10], "z": [10, 10]}.items():
        assert scenario.get_value(task) == approximate_mean([3, 5], [2, 1])
        assert scenario.get_value(task, HEAD) == approximate_mean([3, 5], [2, 1], counts)


def test_retained_model_replaces_a_lost_state_once():
    scenario = TensorScenario(retain_versions=3, max_staleness=3)
    oldest, _ = scenario.create_stale_leases()
    scenario.discard_optimizer_state()
    scenario.publish_value(300)
    assert scenario.state.tasks["x"].versions[0].model_id is None
    scenario.upload_value(oldest, 3)

    scenario.publish_round()

    assert scenario.get_value() == pytest.approx(3)
    assert not scenario.get_manifest().has_lost_base


def test_statistics_do_not_change_in_a_round_with_a_lost_base():
    scenario = TensorScenario(tensor_names=(TRUNK, "weight"))
    _, older = scenario.create_stale_leases()
    scenario.discard_optimizer_state()
    scenario.upload_value(older, 5)

    scenario.publish_round()

    assert scenario.get_value() == 200 and scenario.get_manifest().has_lost_base
    assert scenario.get_value(name="weight") == pytest.approx(200 - 95 / np.sqrt(2))
    scenario.publish_value(7)
    assert scenario.get_value() == 7 and not scenario.get_manifest().has_lost_base


@pytest.mark.parametrize(("declared", "expected"), [(None, [1 / 19, 1 / 17.2]), (1.0, [1, 1])])
def test_default_rate_of_fedavgm_follows_the_staleness_also_after_a_split(declared, expected):
    scenario = TensorScenario("xy", optimizer=OptimizerSpec("fedavgm", declared), **FAMILY)
    oldest, _ = scenario.create_stale_leases()
    assert scenario.last_order.optimizer.learning_rate == 1
    scenario.upload_value(oldest, 3)
    scenario.publish_round()
    stale_rate = scenario.last_order.optimizer.learning_rate
    scenario.apply(commands.SplitJob([["x"], ["y"]]))

    scenario.publish_value(7)

    assert [stale_rate, scenario.last_order.optimizer.learning_rate] == pytest.approx(expected)


def test_model_without_statistics_has_no_plan_and_no_state():
    scenario = TensorScenario(tensor_names=("weight",))
    scenario.create_stale_leases()

    assert scenario.last_order.statistics is None
    assert scenario.get_job("x").optimizer_state_id is None

"""What keeps the gateways from flooding the centre."""

import asyncio
import random
from collections import Counter

import pytest
from support.scenario import Scenario

from lomara.aggregator.gateway_sums import SumAdmission
from lomara.gateway.central import choose_workers
from lomara.leadership.gateways import create_round_deadlines
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.placement import rank_workers


async def test_large_sums_of_a_job_are_admitted_two_at_a_time_and_one_for_each_site():
    admission, admitted = SumAdmission(), []
    sums = [("large", "a"), ("large", "a"), ("large", "b"), ("large", "c"), ("small", "c")]
    is_stored = [asyncio.Event() for _ in sums]

    async def send_sum(index):
        job, site = sums[index]
        async with admission.admit_sum(job, site, 10**9 if job == "large" else 1000):
            admitted.append(index)
            await is_stored[index].wait()

    async def run_ready_tasks():
        for _ in range(10):
            await asyncio.sleep(0)

    tasks = [asyncio.create_task(send_sum(index)) for index in range(len(sums))]
    await run_ready_tasks()
    assert admitted == [0, 2, 4]
    is_stored[2].set()
    await run_ready_tasks()
    assert admitted == [0, 2, 4, 3]
    for event in is_stored:
        event.set()
    await asyncio.gather(*tasks)
    assert admitted == [0, 2, 4, 3, 1]


def test_overdue_round_asks_for_sums_only_while_they_can_bring_it_to_its_minimum():
    scenario = Scenario()
    scenario.submit(min_updates=2)
    leases = [scenario.grant(box) for box in "ab"]
    scenario.advance(70)
    due_times = []

    for lease in leases:
        scenario.report(link.BoxSent(Release(lease, "uploaded")))
        (deadline,) = create_round_deadlines(
            scenario.state, [scenario.get_job()]
        ).deadlines.values()
        due_times.append(deadline.due_time)

    assert due_times == [120, 0]

    scenario.report(link.ReserveMembers("sum", leases, is_exclusive=False))
    (deadline,) = create_round_deadlines(scenario.state, [scenario.get_job()]).deadlines.values()
    assert deadline.due_time == 120


@pytest.mark.parametrize(("size", "expected_count"), [(10**5, 1), (10**7, 4), (10**8, 15)])
def test_transfers_of_a_job_spread_evenly_over_as_many_workers_as_their_size_pays_for(
    size, expected_count
):
    workers = [link.WorkerInfo(f"node{i}/0", f"node{i}", "", "", "", 0) for i in range(16)]
    directory, generator = link.Directory(workers, [], 2, [], [], []), random.Random(0)
    directory.draining_nodes = ["node0"] if expected_count > 4 else []

    orders = [choose_workers(directory, "job", size, generator) for _ in range(3000)]

    counts = Counter(order[0].name for order in orders)
    assert len(counts) == expected_count
    assert max(counts.values()) < 1.3 * len(orders) / expected_count
    assert all(len(order) == len(workers) for order in orders)


@pytest.mark.parametrize(("node_count", "expected_node_count"), [(2, 2), (3, 2), (6, 1)])
def test_packed_sums_use_every_worker_of_the_nodes_that_need_no_further_subtotal(
    node_count, expected_node_count
):
    names = [f"node{node}/{index}" for node in range(node_count) for index in range(4)]
    workers = [link.WorkerInfo(name, name[:-2], "", "", "", 0) for name in names]
    directory, generator = link.Directory(workers, [], 2, [], [], []), random.Random(0)

    orders = [choose_workers(directory, "job", 10**6, generator, 10**8) for _ in range(200)]

    chosen_names = {order[0].name for order in orders}
    assert len({name[:-2] for name in chosen_names}) == expected_node_count
    assert len(chosen_names) == 4 * expected_node_count
    assert rank_workers("job", names)[0] in chosen_names
    assert all(sorted(worker.name for worker in order) == names for order in orders)


@pytest.mark.parametrize("size", [10**5, 10**8])
def test_transfers_try_an_excluded_node_last(size):
    workers = [link.WorkerInfo(f"node{i}/0", f"node{i}", "", "", "", 0) for i in range(3)]
    directory, generator = link.Directory(workers, ["node0"], 2, [], [], []), random.Random(0)
    directory.excluded_nodes = ("node1",)

    for index in range(30):
        order = choose_workers(directory, f"job{index}", size, generator)
        assert [worker.node for worker in order] == ["node2", "node0", "node1"]

"""What keeps the gateways from flooding the centre."""

import asyncio

from core.test_state_machine import Scenario

from lomara.aggregator.gateway_sums import SumAdmission
from lomara.leadership.gateways import create_round_deadlines
from lomara.protocol import link
from lomara.protocol.box import Release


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


def test_overdue_round_asks_for_sums_only_once_they_can_reach_its_minimum():
    scenario = Scenario()
    scenario.submit(min_updates=2)
    leases = [scenario.grant(box) for box in "ab"]
    scenario.advance(70)
    due_times = []

    for lease in leases:
        scenario.report(link.BoxSent(Release(lease, "uploaded")))
        (deadline,) = create_round_deadlines(scenario.state).deadlines.values()
        due_times.append(deadline.due_time)

    assert due_times == [120, 0]

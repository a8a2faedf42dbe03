"""The demo's faults. The first kills the leader between sealing a round and publishing it."""

import asyncio

from lomara.client import Client
from lomara.protocol.api import TaskDetail
from lomara.runtime.concurrency import call_in_thread
from lomara.simulation.bench.progress import announce_event
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.workload import Workload, WorkloadEvent
from lomara.verification.history import FaultEnd, FaultStart, Recorder

# A small model's aggregation lasts a few milliseconds, so polling begins before the round is due.
_POLL_LEAD_SECONDS = 0.2
_MAX_ATTEMPT_COUNT = 10


async def drive_demo_faults(
    workload: Workload, injector: FaultInjector, clock: WorkloadClock, record: Recorder
) -> None:
    kill_event, *later_events = workload.events
    await _kill_leader_during_aggregation(kill_event, injector, clock, record)
    await injector.run_events(later_events, clock, record)


async def _kill_leader_during_aggregation(
    event: WorkloadEvent, injector: FaultInjector, clock: WorkloadClock, record: Recorder
) -> None:
    """Apply a `kill` of the leader at the first aggregation observed after event.at_seconds."""
    await clock.sleep_until(event.at_seconds)
    nodes = await injector.select_nodes("leader")
    with injector.cluster.create_client() as client:
        for _ in range(_MAX_ATTEMPT_COUNT):
            task = await _wait_for_next_round(client, clock)
            if is_aggregating := await call_in_thread(
                _pause_on_aggregation, injector, nodes[0], client, task
            ):
                break
        await injector.start_fault(event.action, nodes)
        start_time = clock.get_time()
        record(FaultStart(start_time, event.action, nodes))
        if is_aggregating:
            number = task.latest.number + 1
            versions = client.watch_task(task.name, task.latest.number, on_warning=lambda _: None)
            node = (await call_in_thread(lambda: next(versions))).node
            announce_event(
                clock.get_time(),
                f"{nodes[0]} was killed before it published {task.name} version {number}; "
                f"{node} published it",
            )
    if event.duration_seconds is not None:
        await clock.sleep_until(start_time + event.duration_seconds)
        record(FaultEnd(clock.get_time(), event.action, nodes))
        injector.end_fault(event.action, nodes)


async def _wait_for_next_round(client: Client, clock: WorkloadClock) -> TaskDetail:
    """Return the task whose round is due next, shortly before it is due."""
    details = await call_in_thread(lambda: [client.get_task(t.name) for t in client.list_tasks()])
    now = details[-1].cluster_time

    def get_delay(task: TaskDetail) -> float:
        due_time = task.open_round.open_time + task.spec.round_seconds
        return clock.to_real_seconds(due_time - now) - _POLL_LEAD_SECONDS

    task = min(details, key=lambda task: (get_delay(task) < 0, get_delay(task)))
    await asyncio.sleep(get_delay(task))
    return task


def _pause_on_aggregation(
    injector: FaultInjector, node: str, client: Client, task: TaskDetail
) -> bool:
    """Freeze the node as soon as the task's round is sealed. Return False if that was missed."""
    deadline = task.open_round.open_time + 1.5 * task.spec.round_seconds
    while True:
        detail = client.get_task(task.name)
        if detail.latest.number > task.latest.number or detail.cluster_time > deadline:
            return False
        if detail.open_round.merging:
            injector.cluster.pause_node(node)
            return True

"""The benchmark's wait for the last round of a cancelled task."""

import asyncio
from types import SimpleNamespace

from lomara.simulation.bench import driver


async def test_a_round_that_awaits_an_update_until_it_is_due_is_not_recorded_as_pending(
    monkeypatch,
):
    monkeypatch.setattr(driver, "FINAL_ROUND_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(driver, "POLL_INTERVAL_SECONDS", 0.025)
    box_counts, events = [2, 2, 2, 0], []

    def get_task(name):
        open_round = SimpleNamespace(merging=False, box_count=box_counts.pop(0), open_time=0.0)
        spec = SimpleNamespace(min_updates=1, round_seconds=600)
        return SimpleNamespace(open_round=open_round, spec=spec)

    def list_pending_leases(name):
        return SimpleNamespace(latest_version=1, leases=["a:1", "b:1"] if box_counts else [])

    instance = object.__new__(driver.WorkloadDriver)
    instance.client = SimpleNamespace(get_task=get_task, list_pending_leases=list_pending_leases)
    instance.observer = SimpleNamespace(close_task=lambda *_: True)
    instance._record = events.append
    instance._stopped_tasks, instance._submitted_tasks = {"task"}, []
    instance._request_slots = asyncio.Semaphore()
    clock = SimpleNamespace(get_time=lambda: 0.0, to_real_seconds=lambda seconds: seconds)

    await instance._drain_task("task", clock)

    assert [event.leases for event in events] == [[]]

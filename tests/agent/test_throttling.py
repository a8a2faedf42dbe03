"""The CPU throttle on a simulated clock, which a busy machine cannot help."""

import asyncio
from types import SimpleNamespace

import pytest

from lomara.agent.site import throttling

MEASURED_SECONDS = 60


class BusyProcess:
    is_alive, is_throttled, cpu_seconds = True, False, 0.0

    def measure_usage(self):
        return SimpleNamespace(cpu_seconds=self.cpu_seconds)

    def set_throttled(self, is_throttled):
        self.is_throttled = is_throttled


@pytest.mark.parametrize("process_count", [1, 3])
@pytest.mark.parametrize("compute_units", [0.01, 0.1, 0.4, 0.9])
async def test_busy_trainers_get_the_fraction_of_a_core(monkeypatch, compute_units, process_count):
    processes, now = {BusyProcess() for _ in range(process_count)}, 0.0
    is_finished = asyncio.Event()

    async def advance_clock(seconds):
        nonlocal now
        now += seconds
        running = [process for process in processes if not process.is_throttled]
        for process in running:
            process.cpu_seconds += seconds / len(running)
        if now >= MEASURED_SECONDS:
            is_finished.set()
            await asyncio.Future()

    fake_asyncio = SimpleNamespace(sleep=advance_clock, create_task=asyncio.create_task)
    monkeypatch.setattr(throttling, "asyncio", fake_asyncio)
    monkeypatch.setattr(throttling, "time", SimpleNamespace(monotonic=lambda: now))
    throttle = throttling.CpuThrottle()
    throttle.set_processes(processes, compute_units)
    await asyncio.wait_for(is_finished.wait(), 60)
    throttle.close()

    core_fraction = sum(process.cpu_seconds for process in processes) / now
    assert core_fraction == pytest.approx(compute_units, rel=0.1)

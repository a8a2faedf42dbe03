"""The time from a transfer's failure until it has caught up extends its lease."""

import asyncio
import time

import pytest

from lomara.agent import outages
from lomara.agent.pacing import DeadlineUnreachableError, Link, Pacer
from lomara.protocol.clock import REAL_TIME_CLOCK

STEP_SECONDS = 2.0


@pytest.fixture
async def run_step(monkeypatch):
    """Return a function that runs the timer's pending step, if it has one."""
    steps = []

    def schedule_step(delay, callback):
        steps.append(callback)
        return asyncio.Future()

    monkeypatch.setattr(asyncio.get_running_loop(), "call_later", schedule_step)
    return lambda: steps and steps.pop()()


def create_pacer(offset):
    pacer = Pacer(Link(8.0), 8.0, 100_000_000, time.monotonic() + 50, REAL_TIME_CLOCK)
    pacer.set_offset(offset)
    return pacer


async def test_outage_lasts_until_the_transfer_passes_its_failure(run_step):
    pacer, increments = create_pacer(1000), []
    timer = outages.OutageTimer(100, increments.append, lambda: False)

    timer.record_failure(pacer, waited_seconds=1.0)
    for offset in (0, 1000, 1001, 1002):
        pacer.set_offset(offset)
        run_step()

    assert increments == [1 + STEP_SECONDS, STEP_SECONDS, STEP_SECONDS]


@pytest.mark.parametrize(("is_suspended", "expected_seconds"), [(False, 300), (True, 0)])
async def test_extension_is_bounded_and_omits_suspensions(run_step, is_suspended, expected_seconds):
    increments = []
    timer = outages.OutageTimer(300, increments.append, lambda: is_suspended)

    timer.record_failure(create_pacer(0), 0.0)
    for _ in range(100):
        run_step()

    assert sum(increments) == pytest.approx(expected_seconds)
    assert len(increments) < 25


async def test_hopeless_repetition_ends_once_its_worker_is_unlikely_to_return(run_step):
    pacer = create_pacer(90_000_000)
    timer = outages.OutageTimer(90, lambda seconds: None, lambda: False)
    timer.record_failure(pacer, 0.0)
    pacer.set_offset(0)

    pacer._check_deadline(time.monotonic(), 100_000_000)
    while timer.lost_seconds < 60:
        run_step()

    with pytest.raises(DeadlineUnreachableError):
        pacer._check_deadline(time.monotonic(), 100_000_000)

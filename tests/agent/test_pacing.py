"""The pacer, on a virtual clock."""

import asyncio
from collections.abc import Callable
from types import SimpleNamespace

import pytest

from lomara.agent import pacing
from lomara.agent.outages import OutageTimer
from lomara.agent.pacing import DeadlineUnreachableError, Link, Pacer
from lomara.protocol.clock import REAL_TIME_CLOCK, ClusterClock

SIZE = 100_000_000  # 100 s at 8 Mbps.


class VirtualClock:
    def __init__(self) -> None:
        self.time = 0.0
        self.lateness_seconds = 0.0

    def create_future(self) -> asyncio.Future[None]:
        return asyncio.get_running_loop().create_future()

    def call_later(self, seconds: float, callback: Callable[[], None]) -> asyncio.Handle:
        self.time += seconds + self.lateness_seconds
        return asyncio.get_running_loop().call_soon(callback)


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> VirtualClock:
    clock = VirtualClock()
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: clock.time))
    monkeypatch.setattr(pacing, "asyncio", SimpleNamespace(get_running_loop=lambda: clock))
    return clock


async def transfer_bytes(pacer: Pacer, end: int = SIZE) -> None:
    while pacer.moved_bytes < end:
        await pacer.acquire(SIZE - pacer.moved_bytes)


@pytest.mark.parametrize("time_scale", [1, 20])
async def test_late_timers_do_not_accumulate(clock, time_scale):
    clock.lateness_seconds = 0.01
    with Pacer(Link(20, 0.5), 8, SIZE, 1000, ClusterClock(time_scale)) as pacer:
        await transfer_bytes(pacer)

    assert clock.time == pytest.approx(100 / time_scale, abs=0.02)


async def test_transfers_share_a_slower_link_by_their_limits(clock):
    link = Link(8, 0.5)
    with (
        Pacer(link, 8, SIZE, 1000, REAL_TIME_CLOCK) as pacer,
        Pacer(link, 24, SIZE, 1000, REAL_TIME_CLOCK),
    ):
        await transfer_bytes(pacer)

    assert clock.time == pytest.approx(400)


async def test_stall_earns_little_credit_and_does_not_end_the_transfer(clock):
    with Pacer(Link(8, 0.5), 8, SIZE, 161, REAL_TIME_CLOCK) as pacer:
        await transfer_bytes(pacer, SIZE // 2)
        clock.time += 60
        await transfer_bytes(pacer)

    assert clock.time == pytest.approx(159.75, abs=0.01)


async def test_cancelled_chunks_do_not_delay_the_next_attempt(clock, monkeypatch):
    with Pacer(Link(8, 0.5), 8, SIZE, 1000, REAL_TIME_CLOCK) as pacer:
        with monkeypatch.context() as patch:
            patch.setattr(clock, "call_later", lambda seconds, callback: asyncio.Future())
            for _ in range(10):
                attempt = asyncio.create_task(pacer.acquire(SIZE))
                await asyncio.sleep(0)
                assert attempt.cancel()
                await asyncio.wait([attempt])
        await transfer_bytes(pacer)

    assert clock.time == pytest.approx(100, abs=0.01)


@pytest.mark.parametrize("max_extension_seconds", [0, 300])
async def test_failures_are_no_evidence_of_a_slow_link(clock, max_extension_seconds):
    outages = OutageTimer(max_extension_seconds, lambda seconds: None, lambda: False)
    with Pacer(Link(8, 0.5), 8, SIZE, 300, REAL_TIME_CLOCK) as pacer:
        for _ in range(5):
            await pacer.acquire(SIZE - pacer.moved_bytes)
            clock.time += 12
            outages.record_failure(pacer, 12)
        await transfer_bytes(pacer)
    outages.stop()

    assert clock.time < 161


async def test_throttled_transfer_is_abandoned_long_before_its_deadline(clock):
    with (
        Pacer(Link(1, 0.5), 8, SIZE, 300, REAL_TIME_CLOCK) as pacer,
        pytest.raises(DeadlineUnreachableError),
    ):
        await transfer_bytes(pacer)

    assert clock.time < 40


def test_recovery_takes_only_the_uplink_that_the_slices_leave_idle():
    link, deadline = Link(10.0), 1e12
    with Pacer(link, 0.0, 1000, deadline, REAL_TIME_CLOCK) as resent:
        resent.start_recovery()
        assert resent.limit_mbps == 10
        with Pacer(link, 4.0, 1000, deadline, REAL_TIME_CLOCK) as leased:
            assert (leased.limit_mbps, resent.limit_mbps) == (4, 6)
            with Pacer(link, 6.0, 1000, deadline, REAL_TIME_CLOCK):
                assert (leased.limit_mbps, resent.limit_mbps) == (4, 0)

"""What a gateway's worker waits for when it stops."""

from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.aggregator import draining
from lomara.gateway.service import STOP_TIMEOUT_SECONDS
from lomara.gateway.worker import GatewayWorker


@pytest.mark.parametrize("busy_seconds", [0, 1, 100])
@pytest.mark.parametrize("cause", ["box", "forwarding", "probe", "report"])
async def test_drain_ends_once_nothing_is_in_transit(monkeypatch, cause, busy_seconds):
    now, worker = 0.0, mock.Mock(_probe_expiry_time=busy_seconds * (cause == "probe"))

    async def sleep(seconds):
        nonlocal now
        now += seconds
        busy_cause = cause if now < busy_seconds else None
        worker._control.has_connections = busy_cause == "box"
        worker._context.forwarder.is_sending = busy_cause == "forwarding"
        worker._context.link.has_uncommitted_reports = busy_cause == "report"

    await sleep(0)
    monkeypatch.setattr(draining, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(draining, "time", SimpleNamespace(monotonic=lambda: now))

    await GatewayWorker.drain(worker)

    assert now == pytest.approx(min(busy_seconds, 2), abs=0.05)
    assert now + 2.9 < STOP_TIMEOUT_SECONDS  # The worker saves its pools before the SIGKILL.
    assert worker._context.forwarder.is_stopping is True
    worker._context.evaluations.set_due_evaluations.assert_called_once_with(())
    worker._control.drain_connections.assert_called_once_with()

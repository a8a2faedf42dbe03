"""Which worker collects an evaluation that arrives while the gateway's workers restart."""

from types import SimpleNamespace

import pytest

from lomara.gateway import context as context_module
from lomara.gateway.context import GatewayContext


@pytest.mark.parametrize(
    ("forwarding_time", "start_time", "expected_time"),
    [(103, 101, 103), (103, 110, 110), (103, 500, 123), (0, 500, 100)],
    ids=["quick", "slow", "never", "no_restart"],
)
async def test_evaluation_waits_for_the_other_workers(
    monkeypatch, forwarding_time, start_time, expected_time
):
    now, forward_times = 100.0, []
    own, other = SimpleNamespace(node="site/gateway"), SimpleNamespace(node="site/other")

    async def sleep(seconds):
        nonlocal now
        now += seconds
        context.directory.gateways = [own, other] + [own] * (now >= start_time)

    async def forward_evaluation(workers, ticket, evaluation):
        forward_times.append(now)
        return True

    context = SimpleNamespace(
        node=own.node,
        forwarding_time=forwarding_time,
        policy=SimpleNamespace(worker_count=2),
        directory=SimpleNamespace(gateways=[own, other]),
        forwarder=SimpleNamespace(forward_evaluation=forward_evaluation),
    )
    monkeypatch.setattr(context_module, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(context_module, "time", SimpleNamespace(monotonic=lambda: now))

    await GatewayContext._collect_evaluation(context, None, None)

    assert forward_times == [expected_time]

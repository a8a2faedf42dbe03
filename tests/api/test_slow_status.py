"""A slow or refused read of the status is no lost quorum (16.68)."""

import asyncio
from unittest import mock

import pytest

from lomara.coordinator.api import local_handlers, pacing
from lomara.coordinator.api.forwarding import LeaderForwarder
from lomara.coordinator.cells.client import CellClient
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError
from lomara.runtime.concurrency import CallBatcher


def intercept_status(monkeypatch, intercept):
    run_operation = LeaderForwarder.run_operation

    async def run_intercepted(self, envelope):
        if envelope.operation == "get_status":
            await intercept()
        return await run_operation(self, envelope)

    monkeypatch.setattr(LeaderForwarder, "run_operation", run_intercepted)


async def test_refused_read_is_reported_as_overload(api_cluster, monkeypatch):
    intercept_status(monkeypatch, mock.AsyncMock(side_effect=LomaraError("overloaded", "busy")))

    for node in (api_cluster.leader, api_cluster.follower):
        assert (await api_cluster.call(routes.GET_STATUS, node=node)).code == "overloaded"


async def test_slow_read_is_awaited(api_cluster, monkeypatch):
    monkeypatch.setattr(local_handlers, "STATUS_TIMEOUT_SECONDS", 0.01)
    intercept_status(monkeypatch, lambda: asyncio.sleep(0.3))

    for node in (api_cluster.leader, api_cluster.follower):
        status = (await api_cluster.call(routes.GET_STATUS, node=node)).json
        assert status["leader"] == api_cluster.leader


async def test_read_in_progress_ends_when_the_quorum_is_lost(api_cluster, monkeypatch):
    node = api_cluster.leader

    async def lose_quorum():
        api_cluster.logs[node].is_partitioned = True
        await asyncio.Event().wait()

    intercept_status(monkeypatch, lose_quorum)
    status = (await api_cluster.call(routes.GET_STATUS, node=node)).json

    assert status["leader"] is None and status["advice"][0].startswith("No quorum")


@pytest.mark.parametrize(("role", "expected_status"), [("leader", 429), ("no_quorum", 200)])
async def test_silent_cell_is_omitted_only_without_a_leader(
    api_cluster, monkeypatch, role, expected_status
):
    probe = mock.AsyncMock(return_value=local_handlers.Probe(role, "", format_version=5))
    monkeypatch.setattr(local_handlers.LocalHandlers, "_probe_coordinator", probe)
    monkeypatch.setattr(CellClient, "list_cells", lambda _: range(1, 2))
    monkeypatch.setattr(CellClient, "post_to_live_cells", mock.AsyncMock(return_value={}))

    assert (await api_cluster.call(routes.GET_STATUS)).status == expected_status


async def test_concurrent_callers_share_only_a_survey_that_starts_after_their_calls():
    version, read_versions = 1, []
    is_started, may_finish = asyncio.Event(), asyncio.Event()

    async def read_version():
        read_versions.append(result := version)
        is_started.set()
        await may_finish.wait()
        return result

    batcher = CallBatcher(read_version, 0.0)
    early_calls = asyncio.gather(*(batcher.run() for _ in range(50)))
    await is_started.wait()
    version = 2
    late_calls = asyncio.gather(*(batcher.run() for _ in range(50)))
    may_finish.set()

    assert (await early_calls, await late_calls) == ([1] * 50, [2] * 50)
    assert read_versions == [1, 2]


async def test_surplus_reads_are_refused_without_reaching_the_leader(api_cluster, monkeypatch):
    monkeypatch.setattr(pacing, "MAX_CONCURRENT_READ_COUNT", 3)
    monkeypatch.setattr(pacing, "MAX_READ_WAIT_SECONDS", 0.01)
    may_answer = asyncio.Event()
    intercept_status(monkeypatch, intercept := mock.AsyncMock(side_effect=may_answer.wait))
    await api_cluster.submit()
    node = api_cluster.leader
    calls = [api_cluster.call(routes.GET_STATUS, node=node) for _ in range(10)]
    replies = asyncio.as_completed(calls)

    assert [(await next(replies)).code for _ in range(7)] == ["overloaded"] * 7
    assert (await api_cluster.call(routes.PAUSE_TASK, node=node, task="xray")).status == 200
    assert (await api_cluster.call(routes.LIST_SITES, node=node)).code == "overloaded"
    may_answer.set()
    assert [(await reply).status for reply in replies] == [200] * 3
    assert intercept.call_count == 3

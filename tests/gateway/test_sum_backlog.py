"""A large sum avoids a central worker with a backlog."""

import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.gateway import central
from lomara.protocol import link
from lomara.protocol.placement import rank_workers
from lomara.transport.messages import Backlog, Continue, GetBacklog, PutSum, SumAccepted

MB = 10**6
TICKET = SimpleNamespace(job="job", model=SimpleNamespace(size=200 * MB))
NAMES = [f"node{node}/{index}" for node in range(3) for index in range(4)]
# A job's packed sums go to its first two nodes.
SLOW_NODE, FAST_NODE, THIRD_NODE = dict.fromkeys(x[:5] for x in rank_workers(TICKET.job, NAMES))


class Centre:
    """A connection pool whose workers store no sum, so that each adds to a backlog."""

    def __init__(self, monkeypatch, max_cluster_version=5):
        workers = [
            link.WorkerInfo(x, x[:5], "", x, "", 0, max_cluster_version=max_cluster_version)
            for x in NAMES
        ]
        self.directory = link.Directory(workers, [], 2, [], [], [])
        self.backlogs = {name: 1000 * MB * name.startswith(SLOW_NODE) for name in NAMES}
        self.sum_nodes, self.query_count, self.silent_node = [], 0, None
        self.client = central.CentralClient(mock.Mock(), None, lambda: self.directory)
        self.client._random.seed(0)
        monkeypatch.setattr(self.client, "_get_pool", lambda worker: self)
        monkeypatch.setattr(central, "receive_reply", mock.AsyncMock(return_value=SumAccepted(0)))

    async def send_request(self, address, request):
        if isinstance(request, GetBacklog):
            self.query_count += 1
            if address[:5] == self.silent_node:
                raise TimeoutError
            return None, Backlog(self.backlogs[address])
        self.backlogs[address] += request.size
        self.sum_nodes.append(address[:5])
        return mock.AsyncMock(), Continue(0)

    def use(self, connection):
        return contextlib.nullcontext()

    async def put_sums(self, count, size):
        for _ in range(count):
            await self.client.put_sum(TICKET, PutSum(size, "0" * 32, []), memoryview(b""))


async def test_large_sums_level_the_backlogs_of_the_jobs_two_nodes(monkeypatch):
    centre = Centre(monkeypatch)

    await centre.put_sums(40, 100 * MB)
    assert centre.sum_nodes == [FAST_NODE] * 40

    await centre.put_sums(16, 100 * MB)
    assert {centre.backlogs[x] for x in NAMES if not x.startswith(THIRD_NODE)} == {1200 * MB}
    assert THIRD_NODE not in centre.sum_nodes


async def test_sum_asks_only_its_drawn_worker_without_a_backlog(monkeypatch):
    centre = Centre(monkeypatch)
    centre.backlogs = dict.fromkeys(NAMES, 0)

    await centre.put_sums(10, 4 * MB)

    assert centre.query_count == 10


async def test_sum_prefers_a_backlog_to_a_worker_that_does_not_answer(monkeypatch):
    centre = Centre(monkeypatch)
    centre.silent_node = FAST_NODE

    await centre.put_sums(10, 4 * MB)

    assert centre.sum_nodes == [SLOW_NODE] * 10


async def test_sum_prefers_a_backlog_to_an_excluded_node(monkeypatch):
    centre = Centre(monkeypatch)
    centre.directory.excluded_nodes = (FAST_NODE,)

    await centre.put_sums(10, 4 * MB)

    assert centre.sum_nodes == [SLOW_NODE] * 10


@pytest.mark.parametrize(("size", "max_cluster_version"), [(MB, 5), (100 * MB, 4)])
async def test_small_sum_and_earlier_release_need_no_query(monkeypatch, size, max_cluster_version):
    centre = Centre(monkeypatch, max_cluster_version)

    await centre.put_sums(20, size)

    assert centre.query_count == 0
    assert set(centre.sum_nodes) == {SLOW_NODE, FAST_NODE}

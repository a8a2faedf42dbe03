"""Subtotals and their reduction, over real connections and with an in-memory blob store."""

import asyncio
import copy
import socket
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save
from support.scripted_worker import wait_until

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregator import ranges, reduction, subtotals
from lomara.aggregator.reduction import RoundReducer
from lomara.aggregator.statistics import WorkerStatistics
from lomara.aggregator.subtotals import SubtotalStore
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import RoundInputs, SumInput, WorkerInfo
from lomara.protocol.placement import assign_sums
from lomara.protocol.tensors import parse_layout, view_tensors
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import ThreadPool
from lomara.simulation.ingest.run import IngestOptions, run_ingest
from lomara.storage import peers
from lomara.storage.buffers import BufferPool
from lomara.storage.memory_cache import MemoryCache
from lomara.transport.messages import AddSums, GetRange
from lomara.transport.node_client import NodeTransferClient
from lomara.transport.server import BulkServer, send_pending_frames

NODES = "mabcd"  # The reducer is on the first.
SHAPES = {"wide": (70_001, np.float64), "narrow": (400_003, np.float32), "count": (3, np.int32)}


class Cluster:
    def __init__(self):
        self.workers, self.stores, self.contexts, self.servers = [], {}, {}, {}
        self.load_counts = Counter()  # By (node, blob ID).
        self.range_failure_counts = Counter()  # How many more range requests each node refuses.
        self.requests = []  # (node, request), in order of arrival.
        self.intercept_request = None  # Awaited with the same pair before it is served.
        self.client = NodeTransferClient(None)
        self.threads = ThreadPool("compute", 2)
        self.generator = np.random.default_rng(1)
        self.blobs = {"model": memoryview(save(self._draw_tensors()))}
        self.sums = []
        self.expected = {name: np.zeros(size) for name, (size, _) in SHAPES.items()}

    async def start(self):
        for node in NODES:
            self.contexts[node] = context = SimpleNamespace(
                directory=SimpleNamespace(workers=self.workers),
                blobs=SimpleNamespace(
                    load=partial(self._load, node),
                    memory_cache=MemoryCache(0, BufferPool(0)),
                    peers=SimpleNamespace(
                        client=self.client, get_address=lambda worker: worker.peer_address
                    ),
                ),
                buffers=BufferPool(10**9),
                compute_threads=self.threads,
                statistics=WorkerStatistics(),
                get_memory_share=lambda share: 0,
            )
            self.stores[node] = SubtotalStore(context, node)
            self.servers[node] = BulkServer(
                lambda connection, node=node: partial(self._handle, node, connection), 100
            )
            port = await self.servers[node].listen("127.0.0.1", 0, None)
            self.workers.append(WorkerInfo(node, node, "", "", f"127.0.0.1:{port}", 0))
        self.reducer = RoundReducer(self.contexts["m"], self.stores["m"])

    def add_sums(self, holders):
        """Integers and powers of two make every order of addition exact."""
        layout = parse_layout(self.blobs["model"])
        for nodes in holders:
            tensors, index = self._draw_tensors(), len(self.sums)
            data = self.blobs[str(index)] = memoryview(bytearray(get_sum_layout(layout).size))
            accumulate_terms(data, layout, [Term(save(tensors), 1.0)])
            blob, scale = Blob(str(index), "", len(data), list(nodes)), 0.5 ** (index % 3)
            self.sums.append(SumInput(blob, index, index + 1, scale, []))
            for name, values in tensors.items():
                self.expected[name] += values * scale
        model = Blob("model", "", len(self.blobs["model"]), [])
        return RoundInputs("job", 1, [], model, list(self.sums))

    async def check_total(self, inputs):
        total = view_tensors(await self.reducer.compute_total(inputs))
        np.testing.assert_equal(total, self.expected)

    def get_sum_loads(self, node):
        return {blob for loader, blob in self.load_counts if loader == node and blob != "model"}

    def _draw_tensors(self):
        return {
            name: self.generator.integers(-99, 99, size).astype(dtype)
            for name, (size, dtype) in SHAPES.items()
        }

    async def _load(self, node, blob, key, is_shared=False):
        self.load_counts[node, blob.id] += 1
        if blob.id not in self.blobs:
            raise LomaraError("not_found", f"blob {blob.id} is not stored")
        return self.blobs[blob.id]

    async def _handle(self, node, connection, request):
        self.requests.append((node, request))
        if self.intercept_request:
            with send_pending_frames(connection):
                await self.intercept_request(node, request)
        if isinstance(request, GetRange) and self.range_failure_counts[node]:
            self.range_failure_counts[node] -= 1
            raise LomaraError("unavailable", "an injected failure")
        await self.stores[node].handle_request(connection, request)


@pytest.fixture(params=[1, 10**9], ids=["many-ranges", "one-range"])
async def cluster(request, monkeypatch):
    monkeypatch.setattr(ranges, "BYTES_PER_RANGE", request.param)
    cluster = Cluster()
    await cluster.start()
    yield cluster
    cluster.client.close()
    for server in cluster.servers.values():
        await server.close()
    cluster.threads.close()


def test_each_sum_goes_to_the_reducer_or_its_first_live_holder():
    holders = ["ab", "ba", "am", "xb", "xy"]
    sums = [SumInput(Blob(nodes, "", 1, list(nodes)), 0, 0, 1.0, []) for nodes in holders]
    workers = [WorkerInfo(f"{node}/0", node, "", "", "", 0) for node in "abm"]

    assigned = assign_sums(RoundInputs("job", 1, [], sums[0].blob, sums), "m/0", workers)

    ids = {name: [item.blob.id for item in items] for name, items in assigned.items()}
    assert ids == {"a/0": ["ab"], "b/0": ["ba", "xb"], "m/0": ["am", "xy"]}


@pytest.mark.parametrize("reducer_holders", [[], ["ma"]])
async def test_preaggregation_leaves_no_sum_to_load_at_the_seal(cluster, reducer_holders):
    await cluster.reducer.preaggregate_sums(cluster.add_sums(["ab", "bc", "ab", "ac", "ad"]))
    inputs = cluster.add_sums(["cd", "da", "ab", *reducer_holders])
    await cluster.reducer.preaggregate_sums(inputs)
    assert cluster.get_sum_loads("a") == {"0", "2", "3", "4", "7"}
    cluster.load_counts.clear()

    await cluster.check_total(inputs)

    assert not any(map(cluster.get_sum_loads, NODES))


async def test_reducer_fetches_small_sums_until_they_are_as_large_as_a_subtotal(cluster):
    def add_small_sums(holders):
        inputs = cluster.add_sums(holders)
        for item in inputs.sums[1:]:  # The first is dense, as after a compaction.
            item.blob.size = inputs.model.size // 3
        return inputs

    await cluster.check_total(add_small_sums(["ma", "ab", "bc", "cd"]))
    assert cluster.requests == []

    await cluster.check_total(add_small_sums(["ab", "bc"]))
    assert [cluster.get_sum_loads(node) for node in "mab"] == [set("0123"), {"4"}, {"5"}]


async def test_subtotal_grows_in_place_until_a_total_needs_it(cluster, monkeypatch):
    buffers = cluster.contexts["m"].buffers
    monkeypatch.setattr(buffers, "allocate", mock.Mock(wraps=buffers.allocate))
    for _ in range(3):
        await cluster.reducer.preaggregate_sums(cluster.add_sums(["ma"]))
    total = await cluster.reducer.compute_total(cluster.add_sums(["ma"]))
    assert buffers.allocate.call_count == 1
    expected = copy.deepcopy(cluster.expected)

    await cluster.reducer.preaggregate_sums(cluster.add_sums(["ma"]))
    await cluster.check_total(cluster.add_sums(["ma"]))

    np.testing.assert_equal(view_tensors(total), expected)
    assert buffers.allocate.call_count == 2


@pytest.mark.parametrize(("missing_id", "expected_count"), [("1", 1), ("3", 2)])
async def test_failed_addition_counts_no_sum_twice(cluster, missing_id, expected_count):
    await cluster.reducer.preaggregate_sums(cluster.add_sums(["ma"]))
    inputs = cluster.add_sums(["ma"] * 3)  # Two batches.
    missing_sum = cluster.blobs.pop(missing_id)
    await cluster.reducer.preaggregate_sums(inputs)
    cluster.blobs[missing_id] = missing_sum

    await cluster.check_total(inputs)

    # An addition from zero loads its first sum twice, the first time for the layout.
    assert cluster.load_counts["m", "0"] == 2 * expected_count


async def test_other_holders_replace_a_dead_worker(cluster):
    inputs = cluster.add_sums(["ab", "ac", "ad", "bc", "cd"])
    await cluster.reducer.preaggregate_sums(inputs)
    await cluster.servers["a"].close()

    await cluster.check_total(inputs)

    assert cluster.get_sum_loads("m") == set()


async def test_a_returned_worker_takes_its_sums_back_without_doubling_them(cluster):
    absent = cluster.workers.pop(1)
    await cluster.reducer.preaggregate_sums(cluster.add_sums(["ab", "ac", "bc", "cd"]))
    cluster.workers.append(absent)

    await cluster.check_total(cluster.add_sums(["ba"]))

    assert cluster.get_sum_loads("a") == {"0", "1"}


@pytest.mark.parametrize(("failure_count", "expected_loads"), [(1, 0), (1000, 4)])
async def test_a_failed_range_is_retried_before_the_reducer_loads_every_sum(
    cluster, failure_count, expected_loads
):
    cluster.range_failure_counts["b"] = failure_count

    await cluster.check_total(cluster.add_sums(["ab", "bc", "cd", "da"]))

    assert len(cluster.get_sum_loads("m")) == expected_loads


@pytest.mark.parametrize("is_preaggregated", [False, True])
async def test_a_worker_with_blocked_threads_does_not_block_the_total(
    cluster, monkeypatch, is_preaggregated
):
    monkeypatch.setattr(peers, "MIN_TRANSFER_TIMEOUT_SECONDS", 0.5)
    monkeypatch.setattr(peers, "MIN_BYTES_PER_SECOND", 1e9)
    inputs = cluster.add_sums(["ab", "bc", "cd", "da"])
    if is_preaggregated:
        await cluster.reducer.preaggregate_sums(inputs)
    is_unblocked = asyncio.Event()  # As a stalled disk would, while the event loop still runs.

    async def run_blocked(*arguments, **options):
        await is_unblocked.wait()
        return await cluster.threads.run(*arguments, **options)

    cluster.contexts["a"].compute_threads = SimpleNamespace(run=run_blocked)

    await asyncio.wait_for(cluster.check_total(inputs), 30)
    is_unblocked.set()


def is_source_read(request):
    return isinstance(request, GetRange) and len(request.keys) == 1


async def test_reducer_reads_small_subtotals_itself(cluster, monkeypatch):
    monkeypatch.setattr(ranges, "MAX_LOCAL_BYTES", 10**8)

    await cluster.check_total(cluster.add_sums(["ab", "bc", "cd", "da"]))

    assert all(is_source_read(x) for _, x in cluster.requests if isinstance(x, GetRange))


async def test_a_reducer_reads_few_sources_at_a_time(cluster, monkeypatch):
    monkeypatch.setattr(subtotals, "MAX_CONCURRENT_SOURCE_COUNT", 2)
    store = SubtotalStore(cluster.contexts["m"], "m")
    inputs = cluster.add_sums(["ab", "bc", "cd", "da"])
    await cluster.reducer.preaggregate_sums(inputs)
    keys = {
        node: subtotals.compute_subtotal_key(request.inputs.sums)
        for node, request in cluster.requests
    }
    open_count = max_open_count = 0

    async def delay_read(node, request):
        nonlocal open_count, max_open_count
        open_count += 1
        max_open_count = max(max_open_count, open_count)
        await asyncio.sleep(0.05)
        open_count -= 1

    cluster.intercept_request = delay_read
    layout = get_sum_layout(parse_layout(cluster.blobs["model"]))

    await store.add_ranges(GetRange(1, len(layout.header), layout.size, keys), layout)

    assert max_open_count == 2


async def test_a_failed_range_is_repeated_while_another_is_in_progress(cluster, monkeypatch):
    monkeypatch.setattr(ranges, "BYTES_PER_RANGE", 1)
    starts, is_repeated = [], asyncio.Event()

    async def fail_first_and_block_second(node, request):
        if not isinstance(request, GetRange) or is_source_read(request):
            return
        starts.append(request.start)
        if len(starts) == 1:
            raise LomaraError("unavailable", "an injected failure")
        if len(starts) == 2:
            await is_repeated.wait()
        elif request.start == starts[0] and request.end > request.start:
            is_repeated.set()

    cluster.intercept_request = fail_first_and_block_second

    await asyncio.wait_for(cluster.check_total(cluster.add_sums(["ab", "bc", "cd", "da"])), 10)


async def test_a_failed_source_puts_no_other_worker_in_doubt(cluster):
    async def fail_once(node, request):
        if node == "b" and is_source_read(request):
            cluster.intercept_request = None
            raise LomaraError("unavailable", "an injected failure")

    cluster.intercept_request = fail_once

    await cluster.check_total(cluster.add_sums(["ab", "bc", "cd", "da"]))

    asked = [node for node, request in cluster.requests if isinstance(request, AddSums)]
    assert sorted(asked) == ["a", "b", "b", "c", "d"]


async def test_a_reducer_that_others_cannot_reach_adds_the_next_rounds_ranges(cluster, monkeypatch):
    monkeypatch.setattr("lomara.storage.health.MIN_SLOW_SECONDS", 3600.0)
    cluster.reducer = RoundReducer(cluster.contexts["m"], cluster.stores["m"])
    cluster.range_failure_counts["m"] = 10**6
    await cluster.check_total(cluster.add_sums(["ma", "ab", "bc"]))

    await cluster.check_total(replace(cluster.add_sums(["ma", "cd"]), round_id=2))

    sources = {node for node, x in cluster.requests if isinstance(x, GetRange) and x.round_id == 2}
    assert sources == {"a", "b", "c"}


async def test_other_reducers_replace_one_that_cannot_reach_a_source(cluster):
    def get_address(worker):
        return f"127.0.0.1:{closed_port}" if worker.name == "b" else worker.peer_address

    cluster.contexts["a"].blobs.peers.get_address = get_address
    with socket.socket() as bound:  # It does not listen, so it refuses connections.
        bound.bind(("127.0.0.1", 0))
        closed_port = bound.getsockname()[1]

        await cluster.check_total(cluster.add_sums(["ab", "bc", "cd", "da"]))

    assert cluster.get_sum_loads("m") == set()
    assert cluster.get_sum_loads("c") == {"2"}


@pytest.mark.parametrize("holders", [["ab", "bc", "cd", "da"], ["mc", "bc"]])
async def test_other_holders_replace_a_worker_that_dies_among_the_ranges(cluster, holders):
    async def kill_worker(node, request):
        if node == "b" and is_source_read(request):
            cluster.intercept_request = None
            closing.append(asyncio.create_task(cluster.servers["b"].close()))
            await asyncio.Future()

    closing, cluster.intercept_request = [], kill_worker

    await cluster.check_total(cluster.add_sums(holders))

    assert "1" in cluster.get_sum_loads("c") - cluster.get_sum_loads("m")


async def test_subtotal_keys_of_a_job_that_is_never_aggregated_here_expire(cluster, monkeypatch):
    monkeypatch.setattr(reduction, "KEY_LIFETIME_SECONDS", 0.0)
    inputs = cluster.add_sums(["ab"])

    for index in range(10):
        await cluster.reducer.preaggregate_sums(replace(inputs, job=f"job{index}"))

    assert list(cluster.reducer._job_keys) == ["job9"]


async def test_a_second_reducer_replaces_no_subtotal(cluster):
    inputs = cluster.add_sums(["ab", "am", "ba", "bm", "cd", "ca", "db"])
    await cluster.reducer.preaggregate_sums(inputs)
    cluster.load_counts.clear()
    second_reducer = RoundReducer(cluster.contexts["a"], cluster.stores["a"])

    await asyncio.gather(cluster.check_total(inputs), second_reducer.compute_total(inputs))

    assert not any(map(cluster.get_sum_loads, NODES))


async def test_total_does_not_wait_for_an_addition_of_a_compacted_sum(cluster):
    """Bug 16.46."""
    inputs = cluster.add_sums(["ma", "mb"])
    deleted = SumInput(Blob("deleted", "", 1, ["m", "lost"]), 2, 3, 1.0, [])
    blobs, is_searching, has_failed = cluster.contexts["m"].blobs, asyncio.Event(), asyncio.Event()
    load_blob = blobs.load

    async def search_lost_workers(blob, *arguments, **options):
        if blob.id == "deleted":
            is_searching.set()
            await has_failed.wait()
        return await load_blob(blob, *arguments, **options)

    blobs.load = search_lost_workers
    outdated = replace(inputs, sums=[*inputs.sums, deleted])
    preaggregation = asyncio.create_task(cluster.reducer.preaggregate_sums(outdated))
    await is_searching.wait()

    await asyncio.wait_for(cluster.check_total(inputs), 30)

    has_failed.set()
    await preaggregation


async def test_a_lost_sum_fails_the_total(cluster):
    inputs = cluster.add_sums(["ab", "bc"])
    del cluster.blobs["0"]

    with pytest.raises(LomaraError, match="blob 0"):
        await cluster.reducer.compute_total(inputs)


async def test_a_subtotal_is_freed_with_its_sums(cluster):
    await cluster.reducer.preaggregate_sums(cluster.add_sums(["ma", "mb"]))
    buffers = cluster.contexts["m"].buffers
    cluster.stores["m"].drop_subtotals(["other"])
    assert buffers.used_bytes > 0

    cluster.stores["m"].drop_subtotals(["1"])

    await wait_until(lambda: buffers.used_bytes == 0)  # A thread may still hold its arguments.


@pytest.mark.slow
def test_models_built_from_subtotals_are_exact():
    options = IngestOptions(
        update_mb=0.1,
        box_count=200,
        seconds=4,
        group_commit=False,
        aggregator_count=6,
        worker_count=1,
        shard_count=1,
    )
    report = run_ingest(options)

    assert report.violations == []
    assert report.subtotal_count > 0


@pytest.mark.parametrize(("size", "expected_loads"), [(1, set()), (10**9, {"0"})])
async def test_subtotal_is_dropped_only_if_an_aggregation_needs_its_memory(
    cluster, size, expected_loads
):
    await cluster.reducer.preaggregate_sums(inputs := cluster.add_sums(["ab", "bc"]))
    cluster.load_counts.clear()

    cluster.stores["a"].free_memory(size, inputs.round_id + 1)

    await cluster.check_total(inputs)
    assert cluster.get_sum_loads("a") == expected_loads

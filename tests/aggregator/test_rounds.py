"""The order in which a worker runs the orders on a job's rounds."""

import asyncio
import tracemalloc
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregator.rounds import RoundAggregator
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import AggregateRound, ComposeJob, RoundInputs, SumInput
from lomara.protocol.tasks import OptimizerSpec
from lomara.protocol.tensors import encode_update, parse_layout, serialize_tensors
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import BackgroundTasks
from lomara.transport.messages import PrefetchModel


async def test_replaced_order_that_fails_in_its_cleanup_leaves_its_successor_listed():
    context = mock.MagicMock(tasks=BackgroundTasks())
    failed = asyncio.Event()
    context.link.send_report.side_effect = lambda _: failed.set()

    async def fail_on_cancellation(*_):
        try:
            await asyncio.Event().wait()
        finally:
            raise OSError("the connection was reset")

    context.compute_threads.run = fail_on_cancellation
    aggregator = RoundAggregator(context, mock.Mock())
    aggregator.start_order(ComposeJob("job", 1, [], []))
    await asyncio.sleep(0)
    aggregator.start_order(ComposeJob("job", 2, [], []))
    await failed.wait()

    assert aggregator.get_aggregating_round_ids() == (2,)
    await context.tasks.close()


@pytest.mark.parametrize(("round_seconds", "expected_names"), [(2, ["a/1", "b/0"]), (60, [])])
async def test_only_a_short_rounds_model_is_announced(round_seconds, expected_names, caplog):
    context = mock.MagicMock(tasks=BackgroundTasks(), cluster_clock=REAL_TIME_CLOCK)
    context.link.get_cluster_time.return_value = 100 + round_seconds
    context.directory.workers = [SimpleNamespace(name=name) for name in ("a/0", "a/1", "b/0")]
    peers = context.blobs.peers
    peers.get_address = lambda worker: worker.name
    peers.client.send_request = mock.AsyncMock(side_effect=LomaraError("invalid", "unknown type"))
    inputs = RoundInputs("job", 1, [], Blob("100-old", "", 1, []), [])
    context.get_memory_share.return_value = 10**9
    report = SimpleNamespace(model=Blob("102-new", "", 1, []))
    aggregator = RoundAggregator(context, mock.Mock(worker_name="a/0"))

    with mock.patch.object(aggregator, "_aggregate_round", return_value=report):
        aggregator.start_order(
            mock.Mock(
                AggregateRound, inputs=inputs, optimizer_state=None, frozen=None, manifest=b""
            )
        )
        for _ in range(5):
            await asyncio.sleep(0)

    request = PrefetchModel("job", report.model, "100-old")
    expected_calls = [mock.call(name, request) for name in expected_names]
    assert peers.client.send_request.call_args_list == expected_calls
    context.link.send_report.assert_called_once_with(report)
    assert not caplog.records


@pytest.mark.parametrize(("model_bytes", "expected_count"), [(200 * 10**6, 1), (2 * 10**6, 14)])
async def test_concurrent_aggregations_fit_the_memory_budget(model_bytes, expected_count):
    context = mock.MagicMock(tasks=BackgroundTasks())
    context.get_memory_share = lambda share: int(share * 2 * 10**9)
    aggregator, model = RoundAggregator(context, mock.Mock()), Blob("0-model", "", model_bytes, [])

    async def wait_forever(_):
        await asyncio.Event().wait()

    with mock.patch.object(aggregator, "_aggregate_round", side_effect=wait_forever) as aggregate:
        for index in range(14):
            inputs = RoundInputs(f"job{index}", index, [], model, [SumInput(model, 0, 1, 1.0, [])])
            aggregator.start_order(
                mock.Mock(
                    AggregateRound, inputs=inputs, optimizer_state=model, frozen=None, manifest=b""
                )
            )
        await asyncio.sleep(0)

    assert aggregate.call_count == expected_count
    assert len(aggregator.get_aggregating_round_ids()) == 14
    await context.tasks.close()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the total and both models are whole in memory"
)
async def test_one_aggregation_fits_the_memory_budget():
    model = serialize_tensors({"weight": np.zeros(10**6, np.float32)})
    update, _ = encode_update(model, {"weight": np.ones(10**6, np.float32)})
    layout, budget_bytes = parse_layout(model), int(2.5 * len(model))

    async def compute_total(_):
        total = bytearray(get_sum_layout(layout).size)
        accumulate_terms(total, layout, [Term(update, 1)])
        return total

    async def run_inline(function, *arguments, **keywords):
        return function(*arguments, **keywords)

    context = mock.MagicMock()
    context.get_memory_share = lambda share: int(share * budget_bytes)
    context.buffers.allocate = lambda size: memoryview(bytearray(size))  # mmap is not traced.
    context.compute_threads.run = run_inline
    aggregator = RoundAggregator(context, mock.Mock())
    aggregator._reducer.compute_total = compute_total
    aggregator._load_model = mock.AsyncMock(side_effect=lambda *_: bytearray(model))
    aggregator._store = mock.AsyncMock()
    order = mock.Mock(
        inputs=RoundInputs("job", 1, [], Blob("0-model", "", len(model), []), []),
        total_weight=1.0,
        work_scale=1.0,
        noise_deviation=0.0,
        optimizer=OptimizerSpec(),
        **dict.fromkeys(["optimizer_state", "head_rules", "statistics", "patch_bits", "frozen"]),
        has_unknown_variances=False,
        packs_residuals=False,
        packed_entries=(),
        manifest=b"",
        member_table=None,
        **dict.fromkeys(["optimizer_members", "variance_tensors", "other_manifests"], ()),
    )

    tracemalloc.start()
    try:
        await aggregator._aggregate_round(order)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert peak_bytes <= budget_bytes

"""A small model of many tensors keeps a worker's event loop as free as a large one does."""

import sys
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from lomara.aggregation import Term, accumulate_terms, get_sum_layout
from lomara.aggregator.rounds import RoundAggregator
from lomara.aggregator.subtotals import SubtotalStore
from lomara.aggregator.uploads import _is_scanned, _is_validated_on_loop
from lomara.protocol.link import AggregateRound, ComposeJob, RoundInputs, SumInput
from lomara.protocol.tasks import Member, OptimizerSpec
from lomara.protocol.tensors import encode_update, parse_layout, serialize_tensors
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import ThreadPool

TENSORS = {f"layer{index}": np.ones(1, np.float32) for index in range(3000)}
MEMBERS = [Member("task")]


async def count_loop_lines(coroutine):
    """Threads are not traced."""
    line_count, previous_tracer = 0, sys.gettrace()

    def trace_event(frame, event, argument):
        nonlocal line_count
        line_count += event == "line" and "lomara" in frame.f_globals["__name__"]
        return trace_event

    sys.settrace(trace_event)
    try:
        await coroutine
    finally:
        sys.settrace(previous_tracer)
    return line_count


@pytest.mark.parametrize("step", ["native", "int8", "quantized", "round"])
async def test_order_executes_no_line_for_each_tensor_on_the_event_loop(step):
    model = serialize_tensors(TENSORS, {"step": step})
    layout = parse_layout(model)
    total = bytearray(get_sum_layout(layout).size)
    accumulate_terms(total, layout, [Term(encode_update(model, TENSORS)[0], 1)])
    files = {"0-model": model, "0-sum": total}
    model_blob, sum_blob = (Blob(name, "", len(data), []) for name, data in files.items())
    context = mock.MagicMock(compute_threads=ThreadPool("compute", 1))
    context.get_memory_share.return_value = 2**30
    context.buffers.allocate = lambda size: memoryview(bytearray(size))
    context.blobs.load = mock.AsyncMock(side_effect=lambda blob, *_, **__: files[blob.id])
    context.blobs.store = mock.AsyncMock()
    subtotals = SubtotalStore(context, "worker")
    aggregator = RoundAggregator(context, subtotals)
    inputs = RoundInputs("task", 1, MEMBERS, model_blob, [SumInput(sum_blob, 0, 1, 1.0, MEMBERS)])

    async def compute_total(inputs):
        return (await subtotals.add_sums(inputs, is_preaggregation=False)).data

    aggregator._reducer.compute_total = compute_total
    if step == "round":
        order = AggregateRound(inputs, 1.0, OptimizerSpec(), None, MEMBERS, b"")
        coroutine = aggregator._aggregate_round(order)
    else:
        order = ComposeJob("task", 1, MEMBERS, [model_blob], encoding=step)
        coroutine = aggregator._compose_job(order)

    assert await count_loop_lines(coroutine) < len(TENSORS)


def test_small_update_of_many_tensors_is_validated_in_a_thread():
    slot = SimpleNamespace(is_file=False)
    assert _is_validated_on_loop(parse_layout(serialize_tensors({"a": np.ones(3000)})), slot)
    assert _is_scanned(parse_layout(serialize_tensors({"a": np.ones(300_000)})), slot)
    layout = parse_layout(serialize_tensors(TENSORS))
    assert not (_is_validated_on_loop(layout, slot) or _is_scanned(layout, slot))

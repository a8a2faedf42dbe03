"""A sum reserves the bytes that it uses, at its gateway and at the centre."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy

from lomara.aggregation import get_sum_layout
from lomara.aggregation.forwarding import encode_sum, get_forwarded_size, write_forwarded_update
from lomara.aggregator.gateway_sums import GatewaySumReceiver
from lomara.aggregator.load import LoadMonitor
from lomara.aggregator.tickets import Ticket
from lomara.aggregator.uploads import create_update
from lomara.gateway.policy import GatewayPolicy
from lomara.gateway.sums import GatewaySumWriter
from lomara.protocol import link
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.limits import UpdateLimits
from lomara.protocol.quantization import Quantization
from lomara.protocol.tensors import compute_digest, parse_layout
from lomara.protocol.tensors.quantized import read_declared_norm
from lomara.protocol.tensors.quantizer import create_update_quantizer
from lomara.protocol.values import Blob
from lomara.runtime.concurrency import BackgroundTasks
from lomara.transport.messages import PutSum, SumMember

DELTA = {"weight": np.random.default_rng(0).standard_normal(300_000, np.float32)}
MODEL = safetensors.numpy.save({"weight": np.zeros(300_000, np.float32)})
LAYOUT = parse_layout(MODEL)
DENSE_SIZE = get_sum_layout(LAYOUT).size
QUANTIZATION = Quantization(1.0, max_bytes=10**5, expected_bytes=40_000)
STREAM = bytes(create_update_quantizer(MODEL, DELTA, set()).encode(1.0, 10**5))
MEMBER = SumMember("", 10, read_declared_norm(STREAM), {}, None)


def create_ticket(lease_id, job="task"):
    """Each lease has its own site."""
    return Ticket(
        *(lease_id, lease_id, 60.0, 10.0, 1.0, True, False, job, (job,), (), "quantized"),
        *(Blob(job, "0" * 32, len(MODEL), []), UpdateLimits(), 100),
        task_ids=(job,),
        text=lease_id,
        quantization=QUANTIZATION,
    )


async def call_function(function, *arguments):
    return function(*arguments)


async def run_ready_tasks():
    for _ in range(100):
        await asyncio.sleep(0)


class PausedStore:
    """No sum is stored until `resume` is set."""

    def __init__(self):
        self.sizes, self.resume = [], asyncio.Event()

    async def store_sum(self, total, tickets, updates):
        self.sizes.append(len(total))
        await self.resume.wait()
        return link.SumStored(Blob(str(len(self.sizes)), "", len(total), []), updates)


def create_context(**attributes):
    return mock.Mock(
        get_memory_share=lambda share: DENSE_SIZE,
        compute_threads=SimpleNamespace(run=call_function),
        buffers=SimpleNamespace(allocate=lambda size: memoryview(bytearray(size))),
        **attributes,
    )


def create_slot(data):
    async def receive_parts(connection, consume):
        for part in (data[:3], data[3:]):
            consume(memoryview(part))

    load_data = mock.AsyncMock(return_value=memoryview(data))
    return mock.Mock(size=len(data), is_file=False, receive=receive_parts, load_data=load_data)


def create_forwarded_sum():
    data = bytearray(get_forwarded_size([len(STREAM)]))
    write_forwarded_update(memoryview(data), 0, STREAM)
    return data


def create_rounded_sum():
    total = get_sum_layout(LAYOUT).header + (10 * DELTA["weight"]).tobytes()
    return encode_sum(total, LAYOUT, set(), 1.0, 10**5, ["0"])


@pytest.mark.parametrize(
    ("create_sum", "expected_count"), [(create_forwarded_sum, 10), (create_rounded_sum, 1)]
)
async def test_centre_stores_as_many_sums_at_once_as_their_stored_sizes_allow(
    create_sum, expected_count
):
    """Both forms arrive with a thirtieth of the dense size, and a rounded sum is then expanded."""
    data, store = create_sum(), PausedStore()
    slots = [create_slot(data) for _ in range(10)]
    load = mock.Mock(is_congested=False, measure_commit_wait=LoadMonitor().measure_commit_wait)
    load_layout = mock.AsyncMock(return_value=LAYOUT)
    context = create_context(decode_ticket=create_ticket, load_layout=load_layout, load=load)
    receiver = GatewaySumReceiver(context, mock.Mock(allocate=mock.Mock(side_effect=slots)))
    receiver._store = store

    async with asyncio.TaskGroup() as group:
        for index in range(len(slots)):
            member = SumMember(f"box{index}:1", 10, MEMBER.norm, {}, None)
            request = PutSum(len(data), compute_digest(data), [member])
            group.create_task(receiver.handle_request(mock.Mock(), mock.Mock(), request))
        await run_ready_tasks()
        sizes, released_count = list(store.sizes), sum(x.release.call_count for x in slots)
        backlog_bytes = receiver.backlog_bytes
        store.resume.set()

    assert (backlog_bytes, receiver.backlog_bytes) == (len(slots) * len(data), 0)
    assert len(sizes) == released_count == expected_count
    assert sum(sizes) <= DENSE_SIZE
    assert [slot.release.call_count for slot in slots] == [1] * len(slots)


class Writer(GatewaySumWriter):
    async def _reserve_members(self, lease_ids):
        pass

    def add_update(self, lease_id, job):
        ticket, slot = create_ticket(lease_id, job), create_slot(STREAM)
        update = create_update(ticket, MEMBER, MEMBER.norm)
        commit = super(GatewaySumWriter, self).commit_update(ticket, LAYOUT, slot, "", update)
        self._context.tasks.start(commit)


@pytest.fixture
async def writer():
    context = create_context(
        policy=GatewayPolicy(),
        cluster_clock=REAL_TIME_CLOCK,
        statistics=SimpleNamespace(sum_count=0),
        tasks=BackgroundTasks(),
        link=mock.Mock(get_cluster_time=lambda: 0.0),
    )
    writer = Writer(context, mock.Mock(), mock.Mock())
    writer._store = PausedStore()
    yield writer
    writer.stop_batches()
    await context.tasks.close()
    writer.close()


async def test_gateway_sends_the_forwarded_sums_of_many_jobs_at_once(writer):
    for index in range(10):
        writer.add_update(f"box:{index}", f"job{index}")

    await run_ready_tasks()

    assert len(writer._store.sizes) == 10


async def test_sum_that_grows_while_it_waits_for_memory_stays_within_the_budget(writer):
    async with writer._limiter.reserve(2 * DENSE_SIZE):
        for box_index in range(20):
            for job_index in range(10):
                writer.add_update(f"box{box_index}:{job_index}", f"job{job_index}")
            await run_ready_tasks()
        early_count = len(writer._store.sizes)
    await run_ready_tasks()

    sizes = writer._store.sizes
    assert sizes[early_count:] == [get_forwarded_size([len(STREAM)] * 20)]
    assert sum(sizes) <= 1.25 * DENSE_SIZE

"""Wrap the methods of Lomara's programs in spans. No wrapper changes an argument or a result."""

import asyncio
import contextlib
import functools
import itertools
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

from trace_spans import find_span, list_open_spans, measure_activity, open_span, record_interval

Describe = Callable[..., dict[str, Any]]  # Gets the wrapped method's arguments.


def wrap_method(owner: Any, name: str) -> Callable[[Callable[..., Any]], None]:
    """The decorated function gets the original method, and then the call's arguments."""

    def replace_method(wrapper: Callable[..., Any]) -> None:
        original = getattr(owner, name)

        @functools.wraps(original)
        def call_wrapper(*arguments: Any, **options: Any) -> Any:
            return wrapper(original, *arguments, **options)

        setattr(owner, name, call_wrapper)

    return replace_method


def trace_activity(owner: Any, name: str, activity: str) -> None:
    @wrap_method(owner, name)
    async def measure_call(original, *arguments, **options):
        with measure_activity(activity):
            return await original(*arguments, **options)


def trace_acquisition(owner: Any, name: str, activity: str) -> None:
    """Measure the wait to enter the asynchronous context manager that the method returns."""

    @wrap_method(owner, name)
    @contextlib.asynccontextmanager
    async def measure_entry(original, *arguments, **options):
        async with contextlib.AsyncExitStack() as stack:
            with measure_activity(activity):
                await stack.enter_async_context(original(*arguments, **options))
            yield


def trace_phase(owner: Any, name: str, span_name: str, during: str = "", after: str = "") -> None:
    """Start the phase `during` when the method is called, and `after` when it returns."""

    @wrap_method(owner, name)
    async def start_phases(original, *arguments, **options):
        span = find_span(span_name)
        if span and during:
            span.start_phase(during)
        result = await original(*arguments, **options)
        if span and after:
            span.start_phase(after)
        return result


def trace_span(
    output: TextIO,
    owner: Any,
    name: str,
    span_name: str,
    describe: Describe,
    *,
    first_phase: str = "all",
    is_nested: bool = False,
) -> None:
    @wrap_method(owner, name)
    async def record_span(original, *arguments, **options):
        with open_span(output, span_name, first_phase, is_nested=is_nested) as span:
            span.fields.update(describe(*arguments, **options))
            return await original(*arguments, **options)


def install_transport_hooks() -> None:
    from lomara.transport.connection import Connection
    from lomara.transport.pool import ConnectionPool

    trace_activity(Connection, "send_body", "network")
    trace_activity(Connection, "_receive", "network")
    trace_activity(Connection, "receive_header", "peer")
    trace_activity(ConnectionPool, "_acquire_connection", "connection")


def install_fleet_hooks(output: TextIO) -> None:
    from lomara.agent.lease import Lease
    from lomara.agent.pacing import Pacer
    from lomara.simulation.fleet.work import SimulatedWork
    from lomara.transport.connection import Connection
    from lomara.transport.pool import ConnectionPool

    def describe_lease(lease):
        return {"lease": lease.grant.lease}

    trace_span(output, Lease, "_run_phases", "lease", describe_lease, first_phase="download")
    trace_phase(Lease, "_download_model", "lease", after="previous receipt")
    trace_phase(SimulatedWork, "compute_result", "lease", during="training", after="upload")
    trace_activity(SimulatedWork, "compute_result", "computing")
    # Only the pacer stands for the box's own link. Any wait on a socket is for the server.
    trace_activity(Pacer, "acquire", "network")
    for name in ("send_body", "_receive", "receive_header"):
        trace_activity(Connection, name, "peer")
    trace_activity(ConnectionPool, "_acquire_connection", "connection")


def install_ingest_hooks(output: TextIO) -> None:
    """Trace what a gateway's worker shares with an aggregator's."""
    from lomara.aggregator.commit import SumCommitter
    from lomara.aggregator.load import LoadMonitor
    from lomara.aggregator.sums import SumWriter
    from lomara.aggregator.uploads import UploadReceiver
    from lomara.runtime.concurrency import ByteLimiter, SingleFlight, StepRunner, ThreadPool
    from lomara.storage.disk_threads import DiskThreads

    install_transport_hooks()
    trace_activity(DiskThreads, "run", "disk")
    trace_activity(StepRunner, "run", "computing")
    trace_activity(asyncio, "to_thread", "computing")
    trace_activity(SingleFlight, "run", "shared")
    trace_activity(LoadMonitor, "wait_for_admission", "admission")
    trace_activity(SumWriter, "commit_update", "timer")
    trace_acquisition(ByteLimiter, "reserve", "memory")

    @wrap_method(ThreadPool, "run")
    async def measure_thread(original, pool, function, *arguments, **options):
        start_times = []

        def call_function():
            start_times.append(time.time())
            return function(*arguments, **options)

        with measure_activity("thread"):
            try:
                return await original(pool, call_function)
            finally:
                if start_times:
                    record_interval(start_times[0], time.time(), "computing")

    def describe_update(receiver, upload, request, layout):
        return {"lease": upload.ticket.lease}

    def describe_batch(writer, batch):
        return {"job": writer._members[batch.updates[0].lease].ticket.job}

    trace_span(output, UploadReceiver, "_commit", "update", describe_update, first_phase="check")
    trace_phase(SumWriter, "commit_update", "update", during="held")
    trace_span(output, SumWriter, "_commit_batch", "batch", describe_batch)

    @wrap_method(SumCommitter, "record_stored")
    def record_members(original, committer, batch, report):
        if span := find_span("batch"):
            span.fields["leases"] = [update.lease for update in batch.updates]
            span.fields |= {"blob": report.blob.id, "size": report.blob.size}
        return original(committer, batch, report)


def install_gateway_hooks(output: TextIO) -> None:
    from lomara.gateway.models import ModelCache
    from lomara.gateway.sums import GatewaySumWriter

    def describe_load(cache, ticket, blob):
        return {"job": ticket.job, "size": blob.size}

    install_ingest_hooks(output)
    trace_activity(GatewaySumWriter, "_reserve_members", "leader")
    trace_span(output, ModelCache, "_load_blob", "model load", describe_load, is_nested=True)


def count_remote_bytes(connection: Any, field: str, byte_count: int) -> None:
    """Add a whole body to the outermost span, unless its peer is on this machine."""
    if not (spans := list_open_spans()):
        return
    with contextlib.suppress(OSError, AttributeError):  # The connection has closed.
        socket = connection.stream.get_extra_info("socket")
        if socket.getpeername()[0] != socket.getsockname()[0]:
            spans[-1].fields[field] = spans[-1].fields.get(field, 0) + byte_count


def install_aggregator_hooks(output: TextIO) -> None:
    from lomara.aggregator import rounds
    from lomara.aggregator.gateway_sums import SumAdmission
    from lomara.aggregator.reduction import RoundReducer
    from lomara.aggregator.transfers import TransferService
    from lomara.storage.node_blobs import NodeBlobs
    from lomara.transport.connection import Connection

    install_ingest_hooks(output)
    trace_acquisition(SumAdmission, "admit_sum", "admission")

    def describe_request(service, connection, peer, request):
        return {"type": type(request).__name__, "size": getattr(request, "size", 0)}

    def describe_order(aggregator, order):
        size = order.inputs.model.size if hasattr(order, "inputs") else 0
        fields = {"type": type(order).__name__, "size": size}
        if getattr(order, "is_urgent", False):
            return fields | {"part": (order.inputs.job, len(order.inputs.sums))}
        return fields

    def describe_round(aggregator, order, worker_names=None):
        inputs, state = order.inputs, order.optimizer_state
        return {
            "job": inputs.job,
            "round": inputs.round_id,
            "size": inputs.model.size,
            "state_size": state.size if state else 0,
            "sum_count": len(inputs.sums),
        }

    def describe_repair(blobs, blob, progress_seconds=None, derive=None):
        return {"size": blob.size}

    trace_span(output, TransferService, "_handle_request", "request", describe_request)
    trace_span(output, NodeBlobs, "repair_copy", "repair", describe_repair)
    aggregator = rounds.RoundAggregator
    trace_span(output, aggregator, "_run_order", "order", describe_order)
    trace_span(
        output,
        aggregator,
        "_produce_version",
        "round",
        describe_round,
        first_phase="partial sums",
        is_nested=True,
    )
    trace_phase(RoundReducer, "_prepare_subtotals", "round", after="reduction")
    trace_phase(rounds, "run_computation", "round", during="optimizer", after="copies")

    @wrap_method(aggregator, "_aggregate_round")
    async def record_sizes(original, *arguments):
        result = await original(*arguments)
        state = result.optimizer_state
        find_span("round").fields |= {
            "patch_size": result.patch.size if result.patch else 0,
            "state_size": state.size if state else 0,
        }
        return result

    @wrap_method(Connection, "send_body")
    async def count_sent_bytes(original, connection, data, pace=None):
        await original(connection, data, pace)
        count_remote_bytes(connection, "sent", len(data))

    @wrap_method(Connection, "_receive")
    async def count_received_bytes(original, connection, remaining, destination, consume):
        await original(connection, remaining, destination, consume)
        count_remote_bytes(connection, "received", remaining)


def install_coordinator_hooks(output: TextIO) -> None:
    from lomara.consensus.log import ReplicatedLog
    from lomara.coordinator.replication.term import Term
    from lomara.core.commands import ApplyReports, PublishRound
    from lomara.leadership.controller import Controller
    from lomara.protocol.link import AggregateRound, CompactSums, RoundAggregated

    trace_span(output, Term, "_commit_batch", "commit", lambda term, epoch, index: {"epoch": epoch})
    trace_activity(ReplicatedLog, "append", "peer")

    sealed_ids = set()

    @wrap_method(Controller, "take_output")
    def record_rounds(original, controller):
        """Note the root's publications, its seals, and how long its ordered rounds were due."""
        commands, orders = original(controller)
        state = controller.state
        if not state.is_root or (span := find_span("commit")) is None:
            return commands, orders
        for job in state.jobs.values():
            if (sealed := job.sealed_round) and sealed.id not in sealed_ids:
                sealed_ids.add(sealed.id)
                if sealed.awaited_cells:
                    span.fields.setdefault("sealed", []).append(sealed.id)
        reports = [item.result for item in commands if isinstance(item, PublishRound)]
        reports += [x for item in commands if isinstance(item, ApplyReports) for x in item.reports]
        for report in reports:
            if isinstance(report, RoundAggregated):
                span.fields.setdefault("published", []).append(report.round_id)
        for order in itertools.chain.from_iterable(orders.values()):
            job = state.jobs.get(order.inputs.job) if isinstance(order, AggregateRound) else None
            if job and job.sealed_round and (due_time := job.sealed_round.due_time) is not None:
                late_seconds = state.clock.to_real_seconds(state.time - due_time)
                item = (job.sealed_round.id, job.name, round(late_seconds, 3))
                span.fields.setdefault("ordered", []).append(item)
        return commands, orders

    part_stages: dict[str, tuple[int, object]] = {}  # By job name, with the round's serial.

    @wrap_method(Controller, "take_output")
    def record_parts(original, controller):
        """Note each step of a cell's part, and in the root the cells that a round still awaits."""
        commands, orders = original(controller)
        state, steps = controller.state, []
        for job in state.list_active_jobs():
            if sealed := job.sealed_round:
                stage = "sent" if sealed.is_sent else "sealed"
                item = (sealed.serial, sealed.awaited_cells if state.is_root else stage)
                if part_stages.get(job.name) != item:
                    part_stages[job.name] = item
                    steps.append((job.name, *item))
        for worker_name, items in orders.items():
            for order in items:
                if type(order) is CompactSums and order.is_urgent:
                    job = state.jobs.get(order.inputs.job)
                    if job and job.sealed_round:
                        steps.append((job.name, job.sealed_round.serial, f"to {worker_name}"))
        if steps and (span := find_span("commit")):
            span.fields["parts"] = steps
        return commands, orders


PROGRAMS = {
    "lomara.aggregator.worker": ("aggregator", install_aggregator_hooks),
    "lomara.gateway.worker": ("gateway", install_gateway_hooks),
    "lomara.coordinator.server": ("coordinator", install_coordinator_hooks),
    "fleet": ("fleet", install_fleet_hooks),
}


def install_hooks(arguments: list[str], directory: str) -> None:
    """Write this process's spans to a file in `directory`, if it is one of PROGRAMS."""
    if program := next((PROGRAMS[item] for item in arguments[:5] if item in PROGRAMS), None):
        kind, install = program
        install((Path(directory) / f"{kind}-{os.getpid()}.spans").open("w", buffering=1))

"""One process's share of a simulated fleet."""

import asyncio
import contextlib
import logging
import math
import re
import sys
import time
from collections.abc import Awaitable, Iterable
from dataclasses import dataclass
from pathlib import Path

from lomara.agent.connector import Connector
from lomara.protocol.cell_api import SiteCellRequest
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import MAX_HOLD_SECONDS
from lomara.protocol.routes import SET_SITE_CELL
from lomara.security.profile import Profile
from lomara.simulation.clock import WorkloadClock
from lomara.simulation.fleet.box import FleetBox, ShardContext
from lomara.simulation.models import ModelCatalog
from lomara.simulation.population import Population
from lomara.simulation.workload import Workload
from lomara.verification.history import HistoryWriter

READY_LINE = "ready"

# Real seconds.
_ANSWER_TIMEOUT_SECONDS = 15.0
_CONNECT_TIMEOUT_SECONDS = 60.0
_RETRY_SECONDS = 1.0
_MAX_CONNECTING_COUNT = 64  # During start-up only: a later reconnection is not coordinated.


@dataclass(frozen=True)
class ShardOptions:
    index: int
    count: int
    time_scale: float
    history_path: Path
    start_time: str = "now"  # Unix seconds of workload time 0, "now", or "-" for a line of stdin.
    source_host: str | None = None
    drain_seconds: float = math.inf  # Workload seconds.
    sites: tuple[str, ...] = ()  # The shards divide the boxes of these sites. Empty: of all.


async def run_shard(workload: Workload, profile: Profile, options: ShardOptions) -> None:
    """Connect the boxes, print READY_LINE, and run them to the workload's end."""
    # Thousands of boxes would each log every reconnection.
    for logger_name in ("lomara.agent.box", "lomara.agent.selection"):
        logging.getLogger(logger_name).setLevel(logging.ERROR)
    catalog = ModelCatalog(workload)
    catalog.generate_datasets()
    async with contextlib.AsyncExitStack() as stack:
        writer = stack.enter_context(HistoryWriter(options.history_path))
        connector = await stack.enter_async_context(
            Connector(
                profile.coordinators,
                profile.credentials.create_client_context(),
                insecure=profile.insecure,
                local_host=options.source_host,
            )
        )
        context = ShardContext(
            connector,
            catalog,
            workload.fleet,
            writer.record,
            WorkloadClock(math.inf, options.time_scale),
        )
        specs = Population(workload).create_boxes(options.index, options.count, options.sites)
        boxes = [FleetBox(spec, context) for spec in specs]
        stack.push_async_callback(_stop_boxes, boxes)
        await _assign_sites(connector, sorted({box.box.site for box in boxes}))
        await _connect_boxes(boxes, options.time_scale)
        print(READY_LINE, flush=True)
        start_time = await _get_start_time(options.start_time)
        context.clock = WorkloadClock(start_time, options.time_scale)
        await _run_boxes(boxes, context, workload.duration_seconds, options.drain_seconds)


async def _run_boxes(
    boxes: list[FleetBox], context: ShardContext, duration_seconds: float, drain_seconds: float
) -> None:
    clock = context.clock
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(box.run_outages()) for box in boxes]
        tasks += [group.create_task(box.run_throttles()) for box in boxes]
        await clock.sleep_until(duration_seconds)
        for task in tasks:
            task.cancel()
    # The last window's device time is useful only if its leases finish.
    await _wait_for_all((box.box.drain() for box in boxes), clock.to_real_seconds(drain_seconds))
    answer_seconds = _ANSWER_TIMEOUT_SECONDS
    if context.connector.gateway_authority:  # A gateway may hold the last updates.
        answer_seconds += clock.to_real_seconds(min(drain_seconds, MAX_HOLD_SECONDS))
    await _wait_for_all((box.box.wait_for_answers() for box in boxes), answer_seconds)


async def _wait_for_all(waits: Iterable[Awaitable[None]], timeout_seconds: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if timeout_seconds == math.inf else timeout_seconds):
            await asyncio.gather(*waits)


async def _assign_sites(connector: Connector, sites: list[str]) -> None:
    """A real site gets its cell with its first token, which a simulated one does not need."""
    deadline = time.monotonic() + _CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            await connector.refresh_control_addresses()
            if connector.cell_addresses:
                for site in [site for site in sites if site not in connector.site_cells]:
                    answer = await connector.send_request(
                        SET_SITE_CELL, SiteCellRequest(), site=site
                    )
                    connector.site_cells[site] = answer.cell
            return
        except LomaraError as error:
            if error.code != "unavailable" or time.monotonic() > deadline:
                raise
        await asyncio.sleep(_RETRY_SECONDS)


async def _connect_boxes(boxes: list[FleetBox], time_scale: float) -> None:
    remaining_boxes = iter(boxes)

    async def connect_remaining_boxes() -> None:
        for box in remaining_boxes:
            box.start()
            await asyncio.wait_for(box.box.connected.wait(), _CONNECT_TIMEOUT_SECONDS)
            if (cluster_scale := box.box.clock.time_scale) != time_scale:
                raise LomaraError(
                    "invalid",
                    f"--time-scale is {time_scale:g}; the cluster's is {cluster_scale:g}",
                )

    tasks = [asyncio.create_task(connect_remaining_boxes()) for _ in range(_MAX_CONNECTING_COUNT)]
    try:
        await asyncio.gather(*tasks)
    except TimeoutError:
        reason = next(filter(None, (box.box.disconnect_reason for box in boxes)), "no reply")
        raise LomaraError(
            "unavailable", f"a box did not connect in {_CONNECT_TIMEOUT_SECONDS:g} s: {reason}"
        ) from None
    finally:
        for task in tasks:
            task.cancel()


async def _stop_boxes(boxes: list[FleetBox]) -> None:
    await asyncio.gather(*(box.stop() for box in boxes))


async def _get_start_time(text: str) -> float:
    if text == "now":
        return time.time()
    if text == "-":
        reader = asyncio.StreamReader()
        transport, _ = await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
        )
        text = (await reader.readline()).decode(errors="replace").strip()
        transport.close()
    if not re.fullmatch(r"\d+(\.\d*)?", text):
        raise LomaraError("invalid", f"the start time is {text!r}; expected Unix seconds")
    return float(text)

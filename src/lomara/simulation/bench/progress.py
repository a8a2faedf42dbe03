"""Live progress of a run, on stderr."""

import asyncio
import contextlib

from rich.console import Console, Group
from rich.live import Live
from rich.table import Table
from rich.text import Text

from lomara.protocol.api import ClusterStatus, TaskSummary
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateway_api import GatewayStatus
from lomara.runtime.concurrency import call_in_thread
from lomara.simulation.bench.driver import WorkloadDriver
from lomara.simulation.clock import WorkloadClock
from lomara.verification.history import Event, FaultEnd, FaultStart

# Real seconds.
_REFRESH_SECONDS = 1.0
_LINE_INTERVAL_SECONDS = 10  # Between progress lines when stderr is not a terminal.

console = Console(stderr=True, markup=False, highlight=False)


def announce_event(time: float, message: str) -> None:
    console.print(f"{time:6.0f} s  {message}", soft_wrap=True)


async def show_progress(driver: WorkloadDriver, clock: WorkloadClock, events: list[Event]) -> None:
    """Show a table of tasks on a terminal, or else periodic lines, with faults and splits."""
    client = driver.client
    shown_count = refresh_count = 0
    groups: dict[str, list[str]] = {}
    with contextlib.ExitStack() as stack:
        live = Live(console=console, auto_refresh=False, transient=True)
        if console.is_terminal:
            stack.enter_context(live)
        while True:
            await asyncio.sleep(_REFRESH_SECONDS)
            for event in events[shown_count:]:
                if isinstance(event, FaultStart | FaultEnd):
                    state = "began" if isinstance(event, FaultStart) else "was undone"
                    announce_event(
                        event.time, f"{event.action} of {', '.join(event.nodes)} {state}"
                    )
            shown_count = len(events)
            is_shown = console.is_terminal or refresh_count % _LINE_INTERVAL_SECONDS == 0
            try:
                tasks = await call_in_thread(client.list_tasks)
                # The leader visits every blob for a status.
                status = await call_in_thread(client.get_status) if is_shown else None
                has_gateways = is_shown and driver.gateway_count
                gateways = await call_in_thread(client.list_gateways) if has_gateways else []
            except LomaraError:
                continue
            refresh_count += 1
            time, duration = clock.get_time(), driver.workload.duration_seconds
            _announce_splits(time, groups, tasks)
            if status is None:
                continue
            summary = "draining; " * (time > duration) + _summarize_status(status, tasks, gateways)
            if console.is_terminal:
                heading = Text(f"\n{min(time, duration):.0f} of {duration:g} s: {summary}")
                live.update(Group(heading, _create_table(driver, tasks)), refresh=True)
            else:
                announce_event(time, summary)


def _announce_splits(time: float, groups: dict[str, list[str]], tasks: list[TaskSummary]) -> None:
    """Compare each running task's group with `groups`, and update that."""
    current = {task.name: task.group for task in tasks if task.status == "running"}
    for parent in {tuple(groups[name]) for name in current.keys() & groups.keys()}:
        children = sorted({"+".join(current[name]) for name in parent if name in current})
        if len(children) > 1:
            announce_event(time, f"{'+'.join(parent)} split into {' and '.join(children)}")
    groups.update(current)


def _summarize_status(
    status: ClusterStatus, tasks: list[TaskSummary], gateways: list[GatewayStatus]
) -> str:
    behind_gateways = f" ({sum(item.box_count for item in gateways):,} behind gateways)"
    return (
        f"leader {status.leader or 'none'}, "
        f"{status.online_box_count:,} boxes online{behind_gateways * bool(gateways)}, "
        f"{status.lease_count:,} leases, {sum(t.acknowledged_count for t in tasks):,} updates, "
        f"{sum(task.latest.number for task in tasks):,} versions"
    )


def _create_table(driver: WorkloadDriver, tasks: list[TaskSummary]) -> Table:
    table = Table("task", box=None, pad_edge=False)
    for title in ("leases", "updates", "version", "share", "quality"):
        table.add_column(title, justify="right")
    for task in tasks:
        share, quality = task.share.window_share, driver.observer.qualities.get(task.name)
        table.add_row(
            task.name + " (merged)" * (len(task.group) > 1),
            f"{task.running_count:,}",
            f"{task.acknowledged_count:,}",
            str(task.latest.number),
            "-" if share is None else f"{share:.2f}",
            "-" if quality is None else f"{quality:.2f}",
        )
    return table

"""The entry point of a long-running process."""

import asyncio
import contextlib
import logging
import os
import resource
import signal
from collections.abc import Callable, Coroutine
from typing import Any

import uvloop

from lomara.protocol.errors import LomaraError
from lomara.runtime.event_loop import EventLoop
from lomara.runtime.logs import configure_logging
from lomara.runtime.memory import limit_malloc_arenas, reclaim_memory_periodically, tune_collector
from lomara.runtime.version import get_version

logger = logging.getLogger(__name__)

_MAX_DESCRIPTOR_LIMIT = 1_048_576


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0))


def raise_priority(niceness: int) -> None:
    """Call it before any thread or child starts. It needs CAP_SYS_NICE or a RLIMIT_NICE."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, min(niceness, os.getpriority(os.PRIO_PROCESS, 0)))


def tune_process() -> None:
    """Raise the descriptor limit to the hard limit, and tune the collector and the allocator."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = _MAX_DESCRIPTOR_LIMIT if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    tune_collector()
    limit_malloc_arenas()


def run_process(name: str, main: Callable[[], Coroutine[Any, Any, object]]) -> None:
    """Run main() on uvloop with structured logs. SIGTERM and SIGINT cancel it.

    If main() raises, the exception is logged and the process exits with status 1.
    """
    configure_logging(name)
    get_version()
    tune_process()
    try:
        uvloop.run(_run_until_signal(main), loop_factory=EventLoop)
    except LomaraError as error:
        logger.error(error.message, extra={"code": error.code})
        raise SystemExit(1) from error
    except Exception as error:
        logger.exception("the process failed")
        raise SystemExit(1) from error


async def _run_until_signal(main: Callable[[], Coroutine[Any, Any, object]]) -> None:
    task = asyncio.create_task(main())
    is_stopping = False

    def request_stop() -> None:
        # A second cancellation would interrupt the clean-up that the first one started.
        nonlocal is_stopping
        if not is_stopping:
            is_stopping = True
            task.cancel()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, request_stop)
    reclaiming = asyncio.create_task(reclaim_memory_periodically())
    try:
        with contextlib.suppress(asyncio.CancelledError):
            await task
    finally:
        reclaiming.cancel()

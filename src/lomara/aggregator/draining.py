"""What a worker waits for when it stops."""

import asyncio
import logging
import time
from collections.abc import Callable

from lomara.aggregator.control import ControlService
from lomara.aggregator.link import LeaderLink

logger = logging.getLogger(__name__)

# Real seconds.
DRAIN_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.02


async def drain_worker(
    control: ControlService,
    link: LeaderLink,
    is_busy: Callable[[float], bool] = lambda now: False,
) -> None:
    """Receive the evaluations in transit, which a box may not repeat, and commit the reports.

    is_busy takes the monotonic time, and returns whether the caller has another reason to wait.
    """
    control.drain_connections()
    logger.info("draining")
    deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
    while (now := time.monotonic()) < deadline and (
        control.has_connections
        or is_busy(now)
        or (link.has_quorum and link.has_uncommitted_reports)
    ):
        await asyncio.sleep(_POLL_SECONDS)

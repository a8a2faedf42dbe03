"""What a gateway's worker does while it reaches only a part of the cluster."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import AsyncGenerator, Callable

from lomara.agent.connector import Connector
from lomara.agent.site.identity import update_coordinators
from lomara.gateway.context import GatewayContext
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import GET_ENDPOINTS
from lomara.security.credentials import Credentials
from lomara.security.profile import Profile, load_profile

logger = logging.getLogger(__name__)

# Real seconds.
CHECK_SECONDS = 1.0
UNREACHABLE_SECONDS = 10.0
# A suspended link opens this often, because the cluster's workers may have been replaced.
MAX_SUSPENSION_SECONDS = 60.0


async def watch_workers(
    context: GatewayContext, find_write_error: Callable[[], str | None]
) -> None:
    """Leave the cluster while no sum can reach its workers, so that boxes use another path."""
    central, link = context.central, context.link
    success_time = suspension_time = context.clock.get_time()
    while True:
        await asyncio.sleep(CHECK_SECONDS)
        if not central.is_reachable:
            await central.probe_workers()
        now, write_error = context.clock.get_time(), find_write_error()
        if not write_error and (central.is_reachable or not context.directory.workers):
            success_time, link.is_suspended = now, False
        elif link.is_suspended:
            link.is_suspended = bool(write_error) or now < suspension_time + MAX_SUSPENSION_SECONDS
        elif link.has_quorum and now >= success_time + UNREACHABLE_SECONDS:
            if write_error:
                logger.error("offline until its disk can be written: %s", write_error)
            else:
                problem = central.last_problem
                logger.error("offline until a worker of the cluster answers: %s", problem)
            suspension_time = now
            link.suspend()


async def _connect_while_unlinked(
    context: GatewayContext, credentials: Credentials
) -> AsyncGenerator[tuple[Profile, Connector], None]:
    while True:
        await asyncio.sleep(CHECK_SECONDS)
        if context.link.is_open or context.link.is_suspended:
            continue
        profile, ssl_context = load_profile(credentials.directory), context.ssl_context
        proxy = context.policy.proxy
        async with Connector(profile.coordinators, ssl_context, proxy=proxy) as connector:
            yield profile, connector


async def watch_coordinators(context: GatewayContext, credentials: Credentials) -> None:
    """Refresh the saved coordinators while there is no link: the leader may be a new one."""
    async with contextlib.aclosing(_connect_while_unlinked(context, credentials)) as attempts:
        async for profile, connector in attempts:
            await update_coordinators(profile, connector)


async def watch_cell(context: GatewayContext, credentials: Credentials) -> None:
    """Follow the coordinators of the site's cell. A worker restarts when its site has moved."""
    async with contextlib.aclosing(_connect_while_unlinked(context, credentials)) as attempts:
        async for _, connector in attempts:
            with contextlib.suppress(LomaraError):
                endpoints = await connector.send_request(GET_ENDPOINTS)
                if endpoints.cell != context.cell:
                    logger.warning("restarting, because the site is in cell %d", endpoints.cell)
                    signal.raise_signal(signal.SIGTERM)
                    return
                context.link_addresses = endpoints.link_addresses

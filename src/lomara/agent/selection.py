"""The choice of the worker that a box connects to: its site's gateways first."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable

import aiohttp

from lomara.agent.connector import Connector, describe_error
from lomara.agent.control import ControlConnection
from lomara.agent.lease import LeaseContext
from lomara.protocol.box import SiteGateways
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import split_gateway_address
from lomara.protocol.reconnection import FALLBACK_LIMIT_MESSAGE, LINK_RESET_MESSAGE
from lomara.runtime.backoff import Backoff

logger = logging.getLogger(__name__)

CONNECTION_ERRORS = (OSError, aiohttp.ClientError, LomaraError)
# Real seconds.
MIN_CONNECT_TIMEOUT_SECONDS = 3.0
_MIN_GATEWAY_RETRY_SECONDS = 1.0
_MAX_GATEWAY_RETRY_SECONDS = 120.0


class WorkerSelector:
    """Also keeps the gateway rules in `context` current.

    get_address returns the control connection's address, if there is one, and reconnect ends it.
    """

    def __init__(
        self,
        site: str,
        connector: Connector,
        context: LeaseContext,
        get_address: Callable[[], str | None],
        reconnect: Callable[[], None],
    ) -> None:
        self._site = site
        self._connector = connector
        self._context = context
        self._get_address = get_address
        self._reconnect = reconnect
        self._candidates: list[str] = []
        self._is_gateway_required = False  # By the box's own policy.
        self._gateway_search: asyncio.Task[None] | None = None
        self._gateway_delay = Backoff(_MIN_GATEWAY_RETRY_SECONDS, _MAX_GATEWAY_RETRY_SECONDS)
        # Open before the box leaves the cluster's node, so that it is offline only for its Hello.
        self.gateway_connection: ControlConnection | None = None

    async def select_address(self, failed_address: str, failure_count: int, reason: str) -> str:
        """Return the next worker to try. With a failure_count of 0, a new pass begins.

        `reason` is that for which the attempt or the connection at failed_address has ended.
        """
        if reason.endswith(LINK_RESET_MESSAGE) and split_gateway_address(failed_address)[0]:
            return failed_address  # It has just reached the leader.
        if not failure_count or reason.endswith(FALLBACK_LIMIT_MESSAGE):
            self._candidates = []
        self._candidates = list(filter(self._is_address_allowed, self._candidates))
        if not self._candidates:
            self._candidates = await self._list_candidates(failed_address, failure_count)
        return self._candidates.pop()

    def require_gateway(self, is_required: bool) -> None:
        self._is_gateway_required = is_required
        self._apply_gateways()

    def stop_gateway_search(self) -> None:
        if self._gateway_search is not None:
            self._gateway_search.cancel()
            self._gateway_search = None

    async def _list_candidates(self, failed_address: str, failure_count: int) -> list[str]:
        """Return the workers to pop: the site's gateways, the others, then failed_address."""
        connector = self._connector
        if not connector.list_control_addresses(self._site):
            await connector.refresh_control_addresses()
        elif failure_count:
            with contextlib.suppress(LomaraError):  # The known workers may still be alive.
                await connector.refresh_control_addresses()
        self._apply_gateways()
        gateways = connector.gateways.get(self._site).control_addresses
        if not connector.gateway_authority:
            gateways = ()
        workers = connector.list_control_addresses(self._site)
        addresses = list(filter(self._is_address_allowed, (*workers, *gateways)))
        if not addresses:
            kind = "gateway of the site" if self._context.requires_gateway else "aggregator worker"
            raise LomaraError("unavailable", f"no live {kind} is known")
        random.shuffle(addresses)
        return sorted(addresses, key=lambda item: (item != failed_address, item in gateways))

    def _is_address_allowed(self, address: str) -> bool:
        return bool(split_gateway_address(address)[0]) or not self._context.requires_gateway

    def record_gateways(self, gateways: SiteGateways | None, address: str) -> None:
        """`address` is that of the worker which has listed them."""
        is_from_gateway = bool(split_gateway_address(address)[0])
        if gateways is not None:
            self._connector.gateways.update(self._site, gateways, is_from_gateway=is_from_gateway)
        self._apply_gateways()
        if is_from_gateway:
            self._gateway_delay.reset()
        elif gateways and gateways.control_addresses:
            if self._gateway_search is not None:  # The list has changed, so waiting is pointless.
                self._gateway_search.cancel()
                self._gateway_delay.reset()
            self._gateway_search = asyncio.create_task(self._find_gateway())

    def _apply_gateways(self) -> None:
        context = self._context
        context.has_min_sum_size = self._connector.gateways.get(self._site).min_sum_size > 1
        context.requires_gateway = self._is_gateway_required or context.has_min_sum_size
        if (address := self._get_address()) and not self._is_address_allowed(address):
            self._reconnect()

    async def _find_gateway(self) -> None:
        """Leave a worker of the cluster's own nodes only for a gateway that answers."""
        connector = self._connector
        while True:
            await asyncio.sleep(random.uniform(0, self._gateway_delay.advance()))
            if not (addresses := connector.gateways.get(self._site).control_addresses):
                return
            address = random.choice(addresses)
            try:
                if not connector.gateway_authority:
                    await connector.refresh_control_addresses()
                if not connector.gateway_authority:  # A follower's list can be behind the worker's.
                    raise LomaraError("unavailable", "no coordinator has sent its CA yet")
                self.gateway_connection = await connector.open_control_connection(
                    address, MIN_CONNECT_TIMEOUT_SECONDS
                )
            except CONNECTION_ERRORS as error:
                logger.warning(
                    "cannot use a gateway: %s", describe_error(error), extra={"worker": address}
                )
            else:
                self._candidates = []
                self._reconnect()
                return

"""The dialling end of a link to a log's leader: finds the leader, and follows it in a failover."""

import asyncio
import contextlib
import logging
import math
import ssl
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import aiohttp

from lomara.aggregator.clock import ResponsiveClock
from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.protocol.cells import CELL_HEADER
from lomara.protocol.clock import ClusterClock
from lomara.protocol.link import FAILOVER_HEADER, NO_LEADER_HEADER
from lomara.protocol.link_version import LINK_VERSION_HEADER
from lomara.protocol.timing import DEFAULT_TIMING, TimingConfig
from lomara.runtime.backoff import Backoff
from lomara.runtime.concurrency import BackgroundTasks
from lomara.transport.proxies import parse_proxy

logger = logging.getLogger(__name__)

# Real seconds.
PROBE_INTERVAL_SECONDS = 0.05
SLOW_PROBE_INTERVAL_SECONDS = 0.2
PROBE_TIMEOUT_SECONDS = 1.0
_TIMER_SECONDS = 0.002  # More than the resolution of the event loop's timers.
HANDSHAKE_TIMEOUT_SECONDS = 3.0
MAX_REFUSAL_DELAY_SECONDS = 5.0  # Between attempts, while another process has the worker's name.
MAX_FRAME_BYTES = 256 * 2**20
LINK_ERRORS = (OSError, aiohttp.ClientError)


class LinkSettings(NamedTuple):
    node: str
    cluster_clock: ClusterClock
    ssl_context: ssl.SSLContext
    list_coordinators: Callable[[], Sequence[str]]  # host:port
    proxy: str | None = None
    timing: TimingConfig = DEFAULT_TIMING
    cell: int | None = None  # Of the coordinators. None: they know that of a gateway's site.


def create_link_settings(config: NodeConfig) -> LinkSettings:
    def list_coordinators() -> list[str]:
        return [config.get_address(node, COORDINATOR_PORT) for node in config.cluster.coordinators]

    context = config.credentials.create_client_context()
    return LinkSettings(
        config.name,
        ClusterClock(config.cluster.time_scale),
        context,
        list_coordinators,
        timing=config.timing,
        cell=config.cell,
    )


class _LinkRefusedError(Exception):
    """The leader has answered the hello with a reason instead of a frame."""


class LinkDialer(ABC):
    """A subclass supplies the hello, and serves each link from the leader's first frame on."""

    def __init__(self, settings: LinkSettings, clock: ResponsiveClock, path: str) -> None:
        self._settings = settings
        self._timing = settings.timing
        self._clock = clock
        self._path = path
        proxy = parse_proxy(settings.proxy, "proxy") if settings.proxy else None
        self._proxy_url = proxy.url if proxy else None
        self._proxy_headers = proxy.headers if proxy else None
        self._tasks = BackgroundTasks()
        self._probes: dict[str, asyncio.Task[None]] = {}  # By coordinator address.
        # By address, the clock time of each coordinator's last answer, if that named no leader.
        self._no_leader_times: dict[str, float] = {}
        self._link_task: asyncio.Task[None] | None = None
        self._leader_address = ""
        self._refusal: str | None = None  # The last one that was logged since a link opened.
        self._refusal_delay = Backoff(SLOW_PROBE_INTERVAL_SECONDS, MAX_REFUSAL_DELAY_SECONDS)
        self._next_probe_time = 0.0  # Monotonic.
        self._frame_clock_time = self._quorum_clock_time = -self._timing.no_quorum_seconds
        self._frame_interval = 0.0  # Real seconds between the leader's frames, while it paces them.
        self.is_suspended = False

    @abstractmethod
    def _encode_hello(self) -> bytes: ...

    @abstractmethod
    async def _serve_link(self, socket: aiohttp.ClientWebSocketResponse, frame: bytes) -> None:
        """Call _record_frame for each frame. Returning closes the link."""

    def _get_timeout_factor(self) -> float:
        return 1

    @property
    def has_quorum(self) -> bool:
        return self._clock.get_time() - self._quorum_clock_time < self._timing.no_quorum_seconds

    @property
    def is_open(self) -> bool:
        return self._get_silent_seconds() < PROBE_TIMEOUT_SECONDS

    def suspend(self) -> None:
        """Behave as if cut off from the coordinators, until is_suspended is cleared."""
        self.is_suspended, self._quorum_clock_time = True, -self._timing.no_quorum_seconds
        for task in filter(None, (self._link_task, *self._probes.values())):
            task.cancel()

    def _record_frame(self) -> None:
        self._frame_clock_time = self._quorum_clock_time = self._clock.get_time()

    async def run(self) -> None:
        timeout = aiohttp.ClientTimeout()
        connector = aiohttp.TCPConnector(ssl=self._settings.ssl_context, limit=0)
        headers = {} if self._settings.cell is None else {CELL_HEADER: str(self._settings.cell)}
        async with aiohttp.ClientSession(
            connector=connector, timeout=timeout, headers=headers
        ) as http:
            try:
                while True:
                    self._start_probes(http)
                    if self._link_task and (seconds := self._get_trusted_seconds()) > 0:
                        await asyncio.wait([self._link_task], timeout=seconds + _TIMER_SECONDS)
                    elif self.has_quorum:
                        await asyncio.sleep(PROBE_INTERVAL_SECONDS * self._get_probe_factor())
                    else:
                        await asyncio.sleep(SLOW_PROBE_INTERVAL_SECONDS)
            finally:
                await self._tasks.close()

    def _get_silent_seconds(self) -> float:
        return self._clock.get_time() - self._frame_clock_time

    def _get_trusted_seconds(self) -> float:
        """Return how much longer the link may be silent before other coordinators are probed."""
        if self._link_task is None or self._link_task.done():
            return 0.0
        suspicion_seconds = self._timing.suspicion_seconds * self._get_probe_factor()
        return suspicion_seconds - self._get_silent_seconds()

    def _get_probe_factor(self) -> float:
        """Return 1 to 3. Paced frames are further apart, and many probes slow a coordinator."""
        return 1 + self._frame_interval / self._timing.heartbeat_seconds

    def _get_max_leaderless_seconds(self) -> float:
        return self._timing.max_failover_seconds

    def _extend_quorum(self, max_silent_seconds: float) -> None:
        """Only a leader's frame restores a quorum that is lost."""
        if self.has_quorum and self._get_silent_seconds() < max_silent_seconds:
            self._quorum_clock_time = self._clock.get_time()

    def _record_refusal(self, address: str, headers: Mapping[str, str]) -> None:
        """One coordinator without a leader may be cut off, but a majority meets every quorum."""
        now, times = self._clock.get_time(), self._no_leader_times
        times[address] = now if NO_LEADER_HEADER in headers else -math.inf
        addresses = self._settings.list_coordinators()
        min_time = now - self._timing.no_quorum_seconds
        count = sum(times.get(item, -math.inf) > min_time for item in addresses)
        if 2 * count > len(addresses):
            self._extend_quorum(self._get_max_leaderless_seconds())
        elif FAILOVER_HEADER in headers:
            self._extend_quorum(self._timing.max_failover_seconds)

    def _start_probes(self, http: aiohttp.ClientSession) -> None:
        """Ask all coordinators at once, so that a paused one delays nothing."""
        silent_seconds = self._get_silent_seconds()
        is_linked = self._link_task is not None and not self._link_task.done()
        if self._get_trusted_seconds() > 0 or self.is_suspended:
            return
        if time.monotonic() < self._next_probe_time:
            return
        for address in self._settings.list_coordinators():
            probe = self._probes.get(address)
            is_current = is_linked and address == self._leader_address
            if (probe is None or probe.done()) and not (
                is_current and silent_seconds < self._timing.link_timeout_seconds
            ):
                self._probes[address] = self._tasks.start(self._run_link(http, address))

    async def _run_link(self, http: aiohttp.ClientSession, address: str) -> None:
        """Probe the coordinator. If it leads, serve the link until it fails or is replaced."""
        url = f"https://{address}{self._path}"
        socket = None
        factor = self._get_timeout_factor()
        try:
            # A refused upgrade closes its connection; a plain request saves the TLS handshakes.
            timeout_seconds = PROBE_TIMEOUT_SECONDS * max(factor, self._get_probe_factor())
            async with (
                asyncio.timeout(timeout_seconds),
                http.get(url, proxy=self._proxy_url, proxy_headers=self._proxy_headers) as response,
            ):
                content = await response.read()
            if response.status in (401, 403):
                self._log_refusal(address, content.decode(errors="replace"))
                return
            if response.status == 503:
                self._record_refusal(address, response.headers)
                return
            if response.status == 426:  # A leader that answers is slow, and not out of reach.
                self._extend_quorum(self._timing.max_failover_seconds)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS * factor):
                socket = await http.ws_connect(
                    url,
                    proxy=self._proxy_url,
                    proxy_headers=self._proxy_headers,
                    max_msg_size=MAX_FRAME_BYTES,
                    timeout=aiohttp.ClientWSTimeout(ws_close=0.01),
                )
                await socket.send_bytes(self._encode_hello())
                frame = await _receive_first_frame(socket, LINK_VERSION_HEADER in response.headers)
            self._adopt_link(address)
            await self._serve_link(socket, frame)
        except _LinkRefusedError as error:
            self._log_refusal(address, str(error))
            self._next_probe_time = time.monotonic() + self._refusal_delay.advance()
        except LINK_ERRORS as error:
            level = logging.INFO if self._link_task is asyncio.current_task() else logging.DEBUG
            logger.log(level, "no link to %s: %r", address, error)
        finally:
            if socket is not None:
                with contextlib.suppress(*LINK_ERRORS):
                    async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                        await socket.close()

    def _log_refusal(self, address: str, reason: str) -> None:
        if reason != self._refusal:
            logger.error("%s refuses the link: %s", address, reason)
        self._refusal = reason

    def _adopt_link(self, address: str) -> None:
        """Only a frame proves leadership: a deposed leader can still accept a connection."""
        current = asyncio.current_task()
        for task in (self._link_task, *self._probes.values()):
            if task is not None and task is not current:
                task.cancel()
        self._probes.clear()
        self._no_leader_times.clear()
        self._link_task, self._leader_address, self._refusal = current, address, None
        self._refusal_delay.reset()


async def _receive_first_frame(
    socket: aiohttp.ClientWebSocketResponse, has_link_version: bool
) -> bytes:
    try:
        return await receive_frame(socket)
    except ConnectionResetError as error:
        if has_link_version:
            raise
        # Such a leader cannot decode the hello, and closes the link without a reason.
        raise _LinkRefusedError("it runs an earlier release of Lomara; upgrade it") from error


async def receive_frame(socket: aiohttp.ClientWebSocketResponse) -> bytes:
    message = await socket.receive()
    if message.type == aiohttp.WSMsgType.TEXT:
        raise _LinkRefusedError(message.data)
    if message.type != aiohttp.WSMsgType.BINARY:
        raise ConnectionResetError("the coordinator closed the link")
    return bytes(message.data)

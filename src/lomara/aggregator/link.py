"""The worker's end of its link to the leader: discovery, sessions and ordered reports."""

import asyncio
import contextlib
import logging
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

import aiohttp
import msgspec

from lomara.aggregator.clock import ResponsiveClock
from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.protocol.clock import ClusterClock
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import (
    FAILOVER_HEADER,
    LINK_HEARTBEAT_SECONDS,
    LINK_PATH,
    LINK_TIMEOUT_SECONDS,
    Credits,
    LinkHello,
    Order,
    OrderFrame,
    Report,
    ReportFrame,
    RoundAggregated,
    SumStored,
    WorkerInfo,
)
from lomara.protocol.link_version import (
    LINK_VERSION_HEADER,
    encode_hello,
)
from lomara.runtime.backoff import Backoff
from lomara.runtime.concurrency import BackgroundTasks
from lomara.transport.proxies import parse_proxy

logger = logging.getLogger(__name__)

# Real seconds of silence. After the first the worker looks for another leader, while keeping its
# link; after the second it considers itself cut off.
SUSPICION_SECONDS = 0.25
NO_QUORUM_SECONDS = 4.0
# A coordinator's report of a failover restarts NO_QUORUM_SECONDS, up to this much silence: every
# worker is then without a leader, so its boxes would gain nothing by moving.
MAX_FAILOVER_SECONDS = 20.0
PROBE_INTERVAL_SECONDS = 0.05
SLOW_PROBE_INTERVAL_SECONDS = 0.2
PROBE_TIMEOUT_SECONDS = 1.0
# Multiplies the probe's and the handshake's timeouts. They cover three and four round trips, and a
# site's link can have a queue of a second.
GATEWAY_TIMEOUT_FACTOR = 5
_TIMER_SECONDS = 0.002  # More than the resolution of the event loop's timers.
HANDSHAKE_TIMEOUT_SECONDS = 3.0
MAX_REFUSAL_DELAY_SECONDS = 5.0  # Between attempts, while another process has the worker's name.
# Real seconds for which reports collect after a frame, unless a round waits for one of them.
MIN_FRAME_INTERVAL_SECONDS = 0.02
MAX_REPORTS_PER_FRAME = 2000
# A slow leader gets fewer, larger frames, which cost it less per report.
MAX_UNCOMMITTED_FRAME_COUNT = 8
# Past this many uncommitted reports, the worker admits no new box.
MAX_BACKLOG_COUNT = 50_000
_MAX_FRAME_BYTES = 256 * 2**20
_MAX_REPORT_BYTES = 8 * 2**20  # Of a frame with several reports. The leader limits a gateway's.
_LINK_ERRORS = (OSError, aiohttp.ClientError)

_encode = msgspec.msgpack.Encoder().encode
_frame_decoder = msgspec.msgpack.Decoder(OrderFrame)


class LinkSettings(NamedTuple):
    node: str
    cluster_clock: ClusterClock
    ssl_context: ssl.SSLContext
    list_coordinators: Callable[[], Sequence[str]]  # host:port
    proxy: str | None = None


def create_link_settings(config: NodeConfig) -> LinkSettings:
    def list_coordinators() -> list[str]:
        return [config.get_address(node, COORDINATOR_PORT) for node in config.cluster.coordinators]

    context = config.credentials.create_client_context()
    return LinkSettings(
        config.name, ClusterClock(config.cluster.time_scale), context, list_coordinators
    )


class LinkListener(Protocol):
    def get_info(self) -> WorkerInfo: ...

    def on_link_opened(self, is_new_session: bool) -> None:
        """Orders may be lost, and in a new session the uncommitted reports."""

    def on_order(self, order: Order) -> None: ...

    def get_aggregating_round_ids(self) -> tuple[int, ...]: ...

    def get_credits(self) -> Credits: ...


class _LinkRefusedError(Exception):
    """The leader has answered the LinkHello with a reason instead of a frame."""


class _SentFrame(NamedTuple):
    sequence: int
    reports: list[Report]
    encoded: bytes


class LeaderLink:
    def __init__(
        self,
        settings: LinkSettings,
        clock: ResponsiveClock,
        listener: LinkListener,
    ) -> None:
        self._settings = settings
        self._clock = clock
        self._listener = listener
        proxy = parse_proxy(settings.proxy, "proxy") if settings.proxy else None
        self._proxy_url = proxy.url if proxy else None
        self._proxy_headers = proxy.headers if proxy else None
        self._tasks = BackgroundTasks()
        self._probes: dict[str, asyncio.Task[None]] = {}  # By coordinator address.
        self._link_task: asyncio.Task[None] | None = None
        self._leader_address = ""
        self._refusal: str | None = None  # The last one that was logged since a link opened.
        self._refusal_delay = Backoff(SLOW_PROBE_INTERVAL_SECONDS, MAX_REFUSAL_DELAY_SECONDS)
        self._next_probe_time = 0.0  # Monotonic.
        self._session: str | None = None
        self._frame_cluster_time = 0.0
        self.frame_wall_time: float | None = None  # Of the frame whose orders are being processed.
        self._frame_real_time = time.monotonic()
        self._frame_clock_time = self._quorum_clock_time = -NO_QUORUM_SECONDS
        self._queued: list[Report] = []
        self._uncommitted: deque[_SentFrame] = deque()
        self._backlog_count = 0
        self._sequence = 0
        self._has_output = asyncio.Event()
        self._is_collecting = False
        self.is_suspended = False
        self._frame_interval = 0.0  # Not even a round's reports shorten it.

    @property
    def has_quorum(self) -> bool:
        return self._clock.get_time() - self._quorum_clock_time < NO_QUORUM_SECONDS

    @property
    def is_open(self) -> bool:
        return self._get_silent_seconds() < PROBE_TIMEOUT_SECONDS

    @property
    def is_congested(self) -> bool:
        return self._backlog_count > MAX_BACKLOG_COUNT

    def check_quorum(self) -> None:
        if not self.has_quorum:
            raise LomaraError("no_quorum", f"node {self._settings.node} cannot reach a leader")

    def get_cluster_time(self) -> float:
        """Cluster time stops without a leader, so the estimate runs on only briefly."""
        elapsed_seconds = min(time.monotonic() - self._frame_real_time, SUSPICION_SECONDS)
        clock = self._settings.cluster_clock
        return self._frame_cluster_time + clock.to_cluster_seconds(elapsed_seconds)

    def suspend(self) -> None:
        """Behave as if cut off from the coordinators, until is_suspended is cleared."""
        self.is_suspended, self._quorum_clock_time = True, -NO_QUORUM_SECONDS
        for task in filter(None, (self._link_task, *self._probes.values())):
            task.cancel()

    def send_report(self, report: Report) -> None:
        self._queued.append(report)
        self._backlog_count += 1
        if isinstance(report, SumStored | RoundAggregated) or not self._is_collecting:
            self._has_output.set()

    async def run(self) -> None:
        timeout = aiohttp.ClientTimeout()
        connector = aiohttp.TCPConnector(ssl=self._settings.ssl_context, limit=0)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout) as http:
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
        return SUSPICION_SECONDS * self._get_probe_factor() - self._get_silent_seconds()

    def _get_probe_factor(self) -> float:
        """Return 1 to 3. Paced frames are further apart, and many probes slow a coordinator."""
        return 1 + self._frame_interval / LINK_HEARTBEAT_SECONDS

    def _record_failover(self) -> None:
        """Only a leader's frame restores a quorum that is lost."""
        if self.has_quorum and self._get_silent_seconds() < MAX_FAILOVER_SECONDS:
            self._quorum_clock_time = self._clock.get_time()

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
                is_current and silent_seconds < LINK_TIMEOUT_SECONDS
            ):
                self._probes[address] = self._tasks.start(self._run_link(http, address))

    async def _run_link(self, http: aiohttp.ClientSession, address: str) -> None:
        """Probe the coordinator. If it leads, serve the link until it fails or is replaced."""
        url = f"https://{address}{LINK_PATH}"
        socket = None
        factor = GATEWAY_TIMEOUT_FACTOR if self._listener.get_info().site else 1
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
                if FAILOVER_HEADER in response.headers:
                    self._record_failover()
                return
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS * factor):
                socket = await http.ws_connect(
                    url,
                    proxy=self._proxy_url,
                    proxy_headers=self._proxy_headers,
                    max_msg_size=_MAX_FRAME_BYTES,
                    timeout=aiohttp.ClientWSTimeout(ws_close=0.01),
                )
                info, round_ids = (
                    self._listener.get_info(),
                    self._listener.get_aggregating_round_ids(),
                )
                hello = LinkHello(info, self._session, self._frame_cluster_time, round_ids)
                await socket.send_bytes(encode_hello(hello))
                frame = await _receive_first_frame(socket, LINK_VERSION_HEADER in response.headers)
            self._adopt_link(address, frame)
            sender = self._tasks.start(self._send_frames(socket))
            try:
                while True:
                    self._process_frame(frame)
                    frame = await _receive_frame(socket)
                    if frame.session != self._session:
                        return
            finally:
                sender.cancel()
        except _LinkRefusedError as error:
            self._log_refusal(address, str(error))
            self._next_probe_time = time.monotonic() + self._refusal_delay.advance()
        except _LINK_ERRORS as error:
            level = logging.INFO if self._link_task is asyncio.current_task() else logging.DEBUG
            logger.log(level, "no link to %s: %r", address, error)
        finally:
            if socket is not None:
                with contextlib.suppress(*_LINK_ERRORS):
                    async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                        await socket.close()

    def _log_refusal(self, address: str, reason: str) -> None:
        if reason != self._refusal:
            logger.error("%s refuses the link: %s", address, reason)
        self._refusal = reason

    def _adopt_link(self, address: str, frame: OrderFrame) -> None:
        """Only a frame proves leadership: a deposed leader can still accept a connection."""
        current = asyncio.current_task()
        for task in (self._link_task, *self._probes.values()):
            if task is not None and task is not current:
                task.cancel()
        self._probes.clear()
        self._link_task, self._leader_address, self._refusal = current, address, None
        self._refusal_delay.reset()
        is_new_session = frame.session != self._session
        logger.info("linked to the leader", extra={"leader": address, "session": frame.session})
        if is_new_session:
            self._session = frame.session
            self._queued.clear()
            self._uncommitted.clear()
            self._backlog_count = self._sequence = 0
        self._listener.on_link_opened(is_new_session)

    def _process_frame(self, frame: OrderFrame) -> None:
        self._frame_cluster_time, self.frame_wall_time = frame.time, frame.wall_time
        self._frame_real_time = time.monotonic()
        self._frame_clock_time = self._quorum_clock_time = self._clock.get_time()
        while self._uncommitted and self._uncommitted[0].sequence <= frame.committed_sequence:
            self._backlog_count -= len(self._uncommitted.popleft().reports)
        self._frame_interval = frame.interval
        for order in frame.orders:
            self._listener.on_order(order)

    async def _send_frames(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        with contextlib.suppress(*_LINK_ERRORS):
            for sent in list(self._uncommitted):
                await socket.send_bytes(sent.encoded)
            while True:
                self._has_output.clear()
                if not self.has_quorum:
                    # If only inbound traffic is lost, frames would keep this worker's session open.
                    await asyncio.sleep(LINK_HEARTBEAT_SECONDS)
                    continue
                if len(self._uncommitted) >= MAX_UNCOMMITTED_FRAME_COUNT:
                    await socket.send_bytes(self._encode_frame([]))
                    await asyncio.sleep(LINK_HEARTBEAT_SECONDS)
                    continue
                self._is_collecting = bool(self._queued)
                await socket.send_bytes(self._create_frame())
                if len(self._queued) < MAX_REPORTS_PER_FRAME:
                    await self._wait_for_output()

    async def _wait_for_output(self) -> None:
        interval = self._frame_interval
        if interval:
            await asyncio.sleep(interval)
        if self._is_collecting:
            await self._wait_for_wakeup(MIN_FRAME_INTERVAL_SECONDS - interval)
            self._is_collecting = False
        if not self._queued:
            await self._wait_for_wakeup(LINK_HEARTBEAT_SECONDS - interval)

    async def _wait_for_wakeup(self, timeout_seconds: float) -> None:
        if timeout_seconds <= 0:
            return
        timer = asyncio.get_running_loop().call_later(timeout_seconds, self._has_output.set)
        await self._has_output.wait()
        self._has_output.clear()
        timer.cancel()

    def _encode_frame(self, reports: list[Report]) -> bytes:
        # A large backlog can wait in the leader, which would lengthen the round trip.
        order_time = (
            self._frame_cluster_time if self._backlog_count < MAX_REPORTS_PER_FRAME else None
        )
        credits = self._listener.get_credits()
        return _encode(ReportFrame(self._sequence, reports, credits, order_time))

    def _create_frame(self) -> bytes:
        reports = self._queued[:MAX_REPORTS_PER_FRAME]
        if not reports:
            return self._encode_frame([])
        self._sequence += 1
        while len(encoded := self._encode_frame(reports)) > _MAX_REPORT_BYTES and len(reports) > 1:
            del reports[len(reports) // 2 :]
        del self._queued[: len(reports)]
        self._uncommitted.append(_SentFrame(self._sequence, reports, encoded))
        return encoded


async def _receive_first_frame(
    socket: aiohttp.ClientWebSocketResponse, has_link_version: bool
) -> OrderFrame:
    try:
        return await _receive_frame(socket)
    except ConnectionResetError as error:
        if has_link_version:
            raise
        # Such a leader cannot decode the hello, and closes the link without a reason.
        raise _LinkRefusedError("it runs an earlier release of Lomara; upgrade it") from error


async def _receive_frame(socket: aiohttp.ClientWebSocketResponse) -> OrderFrame:
    message = await socket.receive()
    if message.type == aiohttp.WSMsgType.TEXT:
        raise _LinkRefusedError(message.data)
    if message.type != aiohttp.WSMsgType.BINARY:
        raise ConnectionResetError("the coordinator closed the link")
    return _frame_decoder.decode(message.data)

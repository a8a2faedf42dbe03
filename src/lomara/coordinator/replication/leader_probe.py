"""Tells a silent leader that is only busy from one whose process or machine is gone.

A busy or paused process still has a kernel that accepts its connections.
"""

import asyncio
import enum
import math
import ssl
from collections.abc import Awaitable, Callable

from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.consensus.log import SLOW_APPEND_TIMEOUT_SECONDS
from lomara.protocol.addresses import parse_address
from lomara.protocol.errors import LomaraError
from lomara.protocol.timing import TimingConfig

# Real seconds.
CONNECT_TIMEOUT_SECONDS = 0.3
# A relay in front of the coordinator accepts every connection, and closes it within this time.
HANDSHAKE_TIMEOUT_SECONDS = 0.1
PROBE_INTERVAL_SECONDS = 0.5
# A leader that has answered a probe is awaited for this long, in which the next one is due.
RESPONSE_GRACE_SECONDS = 1.0


class PortState(enum.Enum):
    CLOSED = enum.auto()
    UNREACHABLE = enum.auto()  # The machine is gone, or the network is slow.
    SILENT = enum.auto()  # The process is busy or paused.
    RESPONSIVE = enum.auto()

    @property
    def is_listening(self) -> bool:
        return self in (PortState.SILENT, PortState.RESPONSIVE)


CoordinatorCheck = Callable[[str], Awaitable[PortState]]  # It takes the coordinator's name.


async def probe_port(address: str, ssl_context: ssl.SSLContext) -> PortState:
    get_time = asyncio.get_running_loop().time
    start_time = get_time()
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(*parse_address(address))
    except TimeoutError:
        return PortState.UNREACHABLE
    except OSError:
        return PortState.CLOSED
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS + 2 * (get_time() - start_time)):
            await writer.start_tls(ssl_context)
    except (TimeoutError, ssl.SSLCertVerificationError):
        return PortState.SILENT
    except OSError:
        return PortState.CLOSED
    finally:
        writer.transport.abort()
    return PortState.RESPONSIVE


async def probe_coordinator(config: NodeConfig, name: str) -> PortState:
    try:
        address = config.get_address(config.cluster.get_node(name), COORDINATOR_PORT)
    except LomaraError:  # This node's list of nodes may be outdated.
        return PortState.SILENT
    return await probe_port(address, config.credentials.create_client_context())


class LeaderProbe:
    def __init__(self, check_coordinator: CoordinatorCheck) -> None:
        self._check_coordinator = check_coordinator
        self._next_probe_time = self._response_time = -math.inf
        self._slow_read_time = self._failed_read_time = -math.inf
        self._state = PortState.SILENT

    @property
    def is_leader_gone(self) -> bool:
        return not self._state.is_listening

    def record_progress(self) -> None:
        """Call when the log advances or gets another leader."""
        self._next_probe_time = self._response_time = -math.inf
        self._state = PortState.SILENT

    def record_slow_read(self, *, has_failed: bool = False) -> None:
        """Call at its end. Its cause may have delayed the leader too."""
        self._slow_read_time = asyncio.get_running_loop().time()
        if has_failed:
            self._failed_read_time = self._slow_read_time

    async def probe_leader(self, name: str) -> None:
        """Do nothing if the port is closed, or the last probe is recent."""
        get_time = asyncio.get_running_loop().time
        if self._state is not PortState.CLOSED and get_time() >= self._next_probe_time:
            self._state = await self._check_coordinator(name)
            self._next_probe_time = get_time() + PROBE_INTERVAL_SECONDS
            if self._state is PortState.RESPONSIVE:
                self._response_time = get_time()

    def get_grace_end_time(self, silence_start_time: float, timing: TimingConfig) -> float:
        """Return until when a leader that may only be waiting for etcd is not replaced."""
        if self._state is PortState.CLOSED:
            return -math.inf
        # A lost machine can itself be the cause of slow reads, so they delay a takeover briefly.
        read_end_time = min(
            self._slow_read_time + timing.min_takeover_seconds,
            max(silence_start_time, self._failed_read_time) + timing.max_takeover_seconds,
        )
        response_end_time = min(
            self._response_time + RESPONSE_GRACE_SECONDS,
            max(silence_start_time, self._slow_read_time) + timing.max_takeover_seconds,
        )
        end_time = silence_start_time + SLOW_APPEND_TIMEOUT_SECONDS  # The leader then gives up.
        return min(max(read_end_time, response_end_time), end_time)

"""Tells a silent leader that is only busy from one whose process or machine is gone.

A busy or paused process still has a kernel that accepts its connections.
"""

import asyncio
import math
import ssl
from collections.abc import Awaitable, Callable

from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.protocol.addresses import parse_address
from lomara.protocol.errors import LomaraError

# Real seconds.
CONNECT_TIMEOUT_SECONDS = 0.3
# A relay in front of the coordinator accepts every connection, and closes it within this time.
HANDSHAKE_TIMEOUT_SECONDS = 0.1
PROBE_INTERVAL_SECONDS = 0.5

CoordinatorCheck = Callable[[str], Awaitable[bool]]  # Whether the named coordinator is listening.


async def is_listening(address: str, ssl_context: ssl.SSLContext) -> bool:
    """Return whether a process accepts connections at host:port, even if it answers none."""
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(*parse_address(address))
    except OSError:
        return False
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
            await writer.start_tls(ssl_context)
    except (TimeoutError, ssl.SSLCertVerificationError):
        return True
    except OSError:
        return False
    finally:
        writer.transport.abort()
    return True


async def is_coordinator_listening(config: NodeConfig, name: str) -> bool:
    try:
        address = config.get_address(config.cluster.get_node(name), COORDINATOR_PORT)
    except LomaraError:  # This node's list of nodes may be outdated.
        return True
    return await is_listening(address, config.credentials.create_client_context())


class LeaderProbe:
    def __init__(self, check_coordinator: CoordinatorCheck) -> None:
        self._check_coordinator = check_coordinator
        self._next_probe_time = -math.inf
        self.is_leader_gone = False

    def record_progress(self) -> None:
        """Call when the log advances or gets another leader."""
        self._next_probe_time, self.is_leader_gone = -math.inf, False

    async def probe_leader(self, name: str) -> None:
        """Update is_leader_gone, unless that is set or the last probe is recent."""
        now = asyncio.get_running_loop().time()
        if not self.is_leader_gone and now >= self._next_probe_time:
            self._next_probe_time = now + PROBE_INTERVAL_SECONDS
            self.is_leader_gone = not await self._check_coordinator(name)

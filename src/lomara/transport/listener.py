"""Accepting connections at a pace that leaves the event loop responsive."""

import asyncio
import logging
import socket
from collections.abc import Awaitable, Callable

from lomara.runtime.concurrency import BackgroundTasks

logger = logging.getLogger(__name__)

LISTEN_BACKLOG = 16_384  # The kernel caps it at net.core.somaxconn.
MAX_HANDSHAKE_COUNT = 24
# Real seconds. A slow or idle client stops counting against MAX_HANDSHAKE_COUNT after the first.
HANDSHAKE_SLOT_SECONDS = 0.1
HANDSHAKE_TIMEOUT_SECONDS = 20.0
_ACCEPT_RETRY_SECONDS = 0.5


class Listener:
    """A TLS handshake takes milliseconds of CPU, so a burst of clients waits in the backlog.

    open_connection takes over an accepted socket, and returns when its handshake is complete.
    """

    def __init__(
        self,
        host: str,
        port: int,
        open_connection: Callable[[socket.socket], Awaitable[object]],
    ) -> None:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self._open_connection = open_connection
        self._slots = asyncio.Semaphore(MAX_HANDSHAKE_COUNT)
        self._tasks = BackgroundTasks()
        self._tasks.start(self._accept_connections())

    async def close(self) -> None:
        """Stop accepting. Established connections stay open."""
        await self._tasks.close()
        self._socket.close()

    async def _accept_connections(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await self._slots.acquire()
            try:
                accepted = await self._accept()
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                loop.call_later(_ACCEPT_RETRY_SECONDS, self._slots.release)
            else:
                self._tasks.start(self._hold_slot(self._tasks.start(self._open(accepted))))

    async def _accept(self) -> socket.socket:
        """uvloop's sock_accept always waits, which allows one client per iteration of the loop."""
        try:
            accepted, _ = self._socket.accept()
        except BlockingIOError:
            accepted, _ = await asyncio.get_running_loop().sock_accept(self._socket)
        accepted.setblocking(False)
        return accepted

    async def _hold_slot(self, opening: asyncio.Task[None]) -> None:
        await asyncio.wait([opening], timeout=HANDSHAKE_SLOT_SECONDS)
        self._slots.release()

    async def _open(self, accepted: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                await self._open_connection(accepted)
        except OSError as error:
            logger.debug("a handshake failed: %r", error)

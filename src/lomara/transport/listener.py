"""Accepting connections at a pace that leaves the event loop responsive."""

import asyncio
import contextlib
import logging
import select
import socket
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable

from lomara.runtime.concurrency import AdmissionPacer, BackgroundTasks
from lomara.runtime.sockets import create_listening_socket

logger = logging.getLogger(__name__)

LISTEN_BACKLOG = 16_384  # The kernel caps it at net.core.somaxconn.
MAX_HANDSHAKE_COUNT = 24
# Real seconds. A slow or idle client stops counting against MAX_HANDSHAKE_COUNT after the first.
HANDSHAKE_SLOT_SECONDS = 0.1
HANDSHAKE_TIMEOUT_SECONDS = 20.0
_ACCEPT_RETRY_SECONDS = 0.5
# How many of the newest clients stay when a backlog is shed.
KEPT_CLIENT_COUNT = 64
_POLLRDHUP: int = getattr(select, "POLLRDHUP", select.POLLHUP)


def find_listen_error(host: str, ports: Iterable[int]) -> str | None:
    """Describe the first of `ports` on which a server cannot listen."""
    for port in ports:
        try:
            create_listening_socket(host, port).close()
        except OSError as error:
            return f"cannot listen on {host} port {port}: {error.strerror}"
    return None


class Listener:
    """A TLS handshake takes milliseconds of CPU, so a burst of clients waits in the backlog.

    open_connection takes over an accepted socket, and returns when its handshake is complete.

    A client that gives up in the backlog must cost no handshake, or a long backlog would leave time
    for no other. So a backlog that lasts max_queue_seconds is shed, and its clients try again.
    """

    def __init__(
        self,
        host: str,
        port: int,
        open_connection: Callable[[socket.socket], Awaitable[object]],
        max_queue_seconds: float = HANDSHAKE_TIMEOUT_SECONDS / 2,
    ) -> None:
        self._socket = create_listening_socket(host, port, LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self._open_connection = open_connection
        self._slots = asyncio.Semaphore(MAX_HANDSHAKE_COUNT)
        self._max_queue_seconds = max_queue_seconds
        self._queue_start_time: float | None = None  # None while no client waits.
        self._kept_clients: deque[socket.socket] = deque()
        self._tasks = BackgroundTasks()
        self._tasks.start(self._accept_connections())

    def get_queue_seconds(self) -> float:
        """Return for how long clients have been waiting without a break."""
        start_time = self._queue_start_time
        return 0.0 if start_time is None else time.monotonic() - start_time

    async def close(self) -> None:
        """Stop accepting. Established connections stay open."""
        await self._tasks.close()
        self._socket.close()
        for accepted in self._kept_clients:
            accepted.close()

    async def _accept_connections(self) -> None:
        loop, pacer = asyncio.get_running_loop(), AdmissionPacer(MAX_HANDSHAKE_COUNT)
        while True:
            await self._slots.acquire()
            try:
                accepted = await self._accept()
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                loop.call_later(_ACCEPT_RETRY_SECONDS, self._slots.release)
            else:
                self._tasks.start(self._hold_slot(self._tasks.start(self._open(accepted))))
                await pacer.count_start()

    async def _accept(self) -> socket.socket:
        """uvloop's sock_accept always waits, which allows one client per iteration of the loop."""
        if self.get_queue_seconds() > self._max_queue_seconds:
            self._shed_backlog()
        while True:
            try:
                kept = self._kept_clients
                accepted = kept.popleft() if kept else self._socket.accept()[0]
            except BlockingIOError:
                self._queue_start_time = None
                accepted, _ = await asyncio.get_running_loop().sock_accept(self._socket)
                break
            self._queue_start_time = self._queue_start_time or time.monotonic()
            if not _has_hung_up(accepted):
                break
            accepted.close()
        accepted.setblocking(False)
        return accepted

    def _shed_backlog(self) -> None:
        self._queue_start_time = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            for _ in range(LISTEN_BACKLOG):
                self._kept_clients.append(self._socket.accept()[0])
                if len(self._kept_clients) > KEPT_CLIENT_COUNT:
                    self._kept_clients.popleft().close()

    async def _hold_slot(self, opening: asyncio.Task[None]) -> None:
        await asyncio.wait([opening], timeout=HANDSHAKE_SLOT_SECONDS)
        self._slots.release()

    async def _open(self, accepted: socket.socket) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                await self._open_connection(accepted)
        except OSError as error:
            logger.debug("a handshake failed: %r", error)


def _has_hung_up(accepted: socket.socket) -> bool:
    poller = select.poll()
    poller.register(accepted, _POLLRDHUP)
    return bool(poller.poll(0))

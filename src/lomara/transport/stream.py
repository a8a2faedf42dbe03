"""A non-blocking TCP socket with a stall timeout.

Unlike asyncio's transports it reads only on demand, straight into the caller's memory, and it
releases the GIL in every system call. See journal/bulk-transport.md.
"""

import asyncio
import contextlib
import fcntl
import socket
import termios
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

from lomara.transport.polling import BatchPoller, ReaderKind, get_batch_poller
from lomara.transport.quantum import MAX_QUANTUM_BYTES, MIN_QUANTUM_BYTES, get_quantum_bytes

# A reader wakes up once a quantum's bytes have arrived, not once per packet. The kernel holds
# those bytes, so the mark is the minimum while the marks of all readers exceed the total.
_MAX_LOW_WATER_BYTES = 2 * MIN_QUANTUM_BYTES
_MIN_LOW_WATER_BYTES = 256 * 1024
_TOTAL_LOW_WATER_BYTES = 768 * 1024 * 1024
_MIN_EXPECTED_BYTES = 4096  # Fewer are not worth the two system calls that set and reset a mark.
# One read exceeds its quantum by this much, so that it takes all that has arrived by then.
_READ_MARGIN_BYTES = 256 * 1024
READ_BYTES = MIN_QUANTUM_BYTES + _READ_MARGIN_BYTES
# The kernel takes output while it holds fewer unsent bytes, and wakes a writer at half as many.
# Without a limit, each slow download pins megabytes. A quantum exceeds it by its own size.
_MAX_UNSENT_BYTES = 512 * 1024
SMALL_WRITE_BYTES = _MAX_UNSENT_BYTES // 2
# The weight of a stream between nodes. Many boxes wait for the model or the sum that it carries.
NODE_STREAM_WEIGHT = 8
_CHECKS_PER_TIMEOUT = 4
# Python builds for old C libraries lack the name; 25 is its value on Linux.
_TCP_NOTSENT_LOWAT: int = getattr(socket, "TCP_NOTSENT_LOWAT", 25)


def get_read_bytes() -> int:
    return get_quantum_bytes() + _READ_MARGIN_BYTES


class Stream(asyncio.Transport, ABC):
    """One task at a time waits on it. Reads and waits raise OSError once it has failed."""

    weight = 1  # Multiplies the bytes that a transfer moves in one iteration of the event loop.
    timeout_seconds = 0.0  # Without progress, if the stream detects stalls.

    @abstractmethod
    def read_into(self, destination: memoryview) -> int:
        """Return how many bytes were read. Fewer than len(destination) means none is left."""

    @abstractmethod
    async def wait_until_readable(self, expected_bytes: int) -> None:
        """Wait for input, of which the peer is to send at least expected_bytes unprompted."""

    @abstractmethod
    async def drain(self) -> bool:
        """Wait until the written memory may change, and return whether that took a wait."""

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return default

    def batch_input(self, kind: ReaderKind = "transfer") -> None:
        """Let input wait for a batch while the process has many such streams."""

    @contextlib.contextmanager
    def override_timeout(self, timeout_seconds: float) -> Iterator[None]:
        previous_seconds, self.timeout_seconds = self.timeout_seconds, timeout_seconds
        self._cancel_check()
        try:
            yield
        finally:
            self.timeout_seconds = previous_seconds

    def _cancel_check(self) -> None:
        """Stop the stall detector's timer."""


class SocketStream(Stream):
    write_size = MAX_QUANTUM_BYTES  # The most that is encoded at once.
    _waiting_bytes = 0  # The total of the low-water marks of the process's waiting readers.

    def __init__(self, connected: socket.socket, timeout_seconds: float) -> None:
        super().__init__()
        connected.setblocking(False)
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = connected
        self._set_unsent_limit(_MAX_UNSENT_BYTES)
        self._descriptor = connected.fileno()
        self.timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()
        self._error: OSError | None = None
        self._queued: deque[memoryview] = deque()  # Written, and not yet given to _encode.
        self._output: deque[memoryview] = deque()  # Encoded, and not yet taken by the kernel.
        self._is_polling_writes = False
        self._low_water = 1
        self._is_polling_reads = False
        self._is_readable = True  # False from a read that took all input until the next event.
        self._poller: BatchPoller | None = None
        self._on_input: Callable[[], None] | None = None
        self._read_waiter: asyncio.Future[None] | None = None
        self._write_waiter: asyncio.Future[None] | None = None
        # The stall detector.
        self._timer: asyncio.TimerHandle | None = None
        self._wait_count = 0
        self._checked_progress: object = None
        self._stalled_check_count = 0

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._socket if name == "socket" else default

    def is_closing(self) -> bool:
        return self._error is not None

    @property
    def is_output_queued(self) -> bool:
        """Whether the kernel has yet to take some of the written bytes."""
        return self._is_polling_writes

    def abort(self) -> None:
        """Close, and fail the wait in progress. The kernel still delivers what it has taken."""
        self._fail(ConnectionAbortedError("the connection was closed locally"))

    close = abort

    def batch_input(self, kind: ReaderKind = "transfer") -> None:
        if self._poller is None and self._error is None:
            self._stop_polling_reads()
            self._poller = get_batch_poller(kind)

    def watch_input(self, on_input: Callable[[], None]) -> None:
        """Call on_input whenever the socket is readable, instead of waking a waiting task."""
        if self._error is None:
            self._on_input = on_input
            self._start_polling_reads()

    def read_into(self, destination: memoryview) -> int:
        self._check_open()
        if not self._is_readable:
            return 0
        try:
            byte_count = self._socket.recv_into(destination)
        except BlockingIOError:
            self._is_readable = False
            return 0
        self._is_readable = byte_count == len(destination)
        if byte_count == 0:
            raise ConnectionResetError("the peer closed the connection")
        return byte_count

    async def wait_until_readable(self, expected_bytes: int) -> None:
        self._check_open()
        low_water = 1
        if expected_bytes > _MIN_EXPECTED_BYTES:
            has_space = SocketStream._waiting_bytes < _TOTAL_LOW_WATER_BYTES
            max_low_water = _MAX_LOW_WATER_BYTES if has_space else _MIN_LOW_WATER_BYTES
            low_water = min(expected_bytes, max_low_water, get_quantum_bytes())
        if low_water != self._low_water:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water)
            self._low_water = low_water
        self._start_polling_reads()
        self._read_waiter = self._create_waiter()
        SocketStream._waiting_bytes += low_water
        try:
            await self._read_waiter
        finally:
            SocketStream._waiting_bytes -= low_water
            self._read_waiter = None

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Send `data`, which must not change until `drain` returns or raises a failure."""
        if self._error is not None:
            return
        if self._is_polling_writes or len(data) > SMALL_WRITE_BYTES:
            self._queued.append(memoryview(data))
        else:  # Most writes are small, and the kernel takes them whole.
            byte_count, encoded = 0, memoryview(b"")
            try:
                encoded = self._encode(memoryview(data))
                byte_count = self._socket.send(encoded)
            except BlockingIOError:
                pass
            except OSError as error:
                self._fail(error)
            if byte_count == len(encoded) or self._error is not None:
                return
            self._output.append(encoded[byte_count:])
        if not self._is_polling_writes:
            self._send_output()

    async def drain(self) -> bool:
        """Wait until the kernel has taken all output, and return whether that took a wait."""
        is_blocked = self._is_polling_writes
        while self._is_polling_writes:
            self._write_waiter = self._create_waiter()
            try:
                await self._write_waiter
            finally:
                self._write_waiter = None
        self._check_open()
        return is_blocked

    def _encode(self, data: memoryview) -> memoryview:
        """Return the bytes on the wire. Called just before they are sent."""
        return data

    def _send_output(self) -> None:
        """Send one quantum's bytes, and continue whenever the socket is writable."""
        self._wait_count += 1
        try:
            self._send_quantum()
        except BlockingIOError:
            pass
        except OSError as error:
            self._fail(error)
        has_output = bool(self._output or self._queued)
        if has_output and not self._is_polling_writes:
            self._loop.add_writer(self._descriptor, self._send_output)
        elif self._is_polling_writes and not has_output:
            self._loop.remove_writer(self._descriptor)
            wake_waiter(self._write_waiter)
        self._is_polling_writes = has_output

    def _send_quantum(self) -> None:
        """Raise the limit meanwhile, so that a slow download wakes the loop once per quantum."""
        quantum_bytes = self.weight * get_quantum_bytes()
        next_parts = self._queued or self._output
        is_large = next_parts and len(next_parts[0]) > SMALL_WRITE_BYTES
        if is_large:
            self._set_unsent_limit(_MAX_UNSENT_BYTES + quantum_bytes)
        try:
            while self._send_encoded() and self._queued and quantum_bytes > 0:
                data, size = self._queued.popleft(), min(self.write_size, quantum_bytes)
                if len(data) > size:
                    self._queued.appendleft(data[size:])
                quantum_bytes -= min(size, len(data))
                self._output.append(self._encode(data[:size]))
        finally:
            if is_large:
                self._set_unsent_limit(_MAX_UNSENT_BYTES)

    def _send_encoded(self) -> bool:
        """Return whether the kernel took all of the encoded output."""
        while self._output:
            data = self._output[0]
            byte_count = self._socket.send(data)
            if byte_count < len(data):
                self._output[0] = data[byte_count:]
                return False
            self._output.popleft()
        return True

    def _set_unsent_limit(self, size: int) -> None:
        self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, size)

    def _start_polling_reads(self) -> None:
        if not self._is_polling_reads:
            self._is_polling_reads = True
            (self._poller or self._loop).add_reader(self._descriptor, self._on_readable)

    def _stop_polling_reads(self) -> None:
        if self._is_polling_reads and self._poller is not None:
            self._poller.remove_reader(self._loop, self._descriptor)
        elif self._is_polling_reads:
            self._loop.remove_reader(self._descriptor)
        self._is_polling_reads = False

    def _on_readable(self) -> None:
        self._is_readable = True
        if self._on_input is not None:
            self._on_input()
        # With over 1,024 ready sockets, libuv reports each up to 48 times before any task runs.
        elif self._read_waiter is not None and not self._read_waiter.done():
            wake_waiter(self._read_waiter)
        else:  # Polling continues between consecutive waits, which saves two system calls each.
            self._stop_polling_reads()

    def _check_open(self) -> None:
        if self._error is not None:
            # A new exception each time: a stored one would keep its traceback's buffers alive.
            raise type(self._error)(*self._error.args)

    def _fail(self, error: OSError) -> None:
        if self._error is not None:
            return
        self._error = error.with_traceback(None)
        self._on_input = None
        self._stop_polling_reads()
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        self._queued.clear()
        self._output.clear()
        self._is_polling_writes = False
        self._cancel_check()
        wake_waiter(self._read_waiter)
        wake_waiter(self._write_waiter)

    def _create_waiter(self) -> asyncio.Future[None]:
        self._wait_count += 1
        if self._timer is None:
            self._schedule_check()
        return self._loop.create_future()

    def _schedule_check(self) -> None:
        delay = self.timeout_seconds / _CHECKS_PER_TIMEOUT
        self._timer = self._loop.call_later(delay, self._check_progress)

    def _cancel_check(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _check_progress(self) -> None:
        # Counting checks instead of reading a clock keeps a pause of this process, however long,
        # from being mistaken for the peer's.
        self._timer = None
        if self._read_waiter is None and self._write_waiter is None:
            return
        # The kernel's queues show progress that is too slow to end a wait.
        progress = (
            self._wait_count,
            fcntl.ioctl(self._descriptor, termios.FIONREAD, bytes(4)),
            _get_unacknowledged_size(self._descriptor),
        )
        is_stalled = progress == self._checked_progress
        self._stalled_check_count = self._stalled_check_count + 1 if is_stalled else 0
        self._checked_progress = progress
        if self._stalled_check_count < _CHECKS_PER_TIMEOUT:
            self._schedule_check()
        else:
            self._fail(TimeoutError(f"the peer made no progress for {self.timeout_seconds} s"))


def _get_unacknowledged_size(descriptor: int) -> bytes | None:
    try:
        return fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4))
    except OSError:  # Only Linux supports this request on a socket.
        return None


def wake_waiter(waiter: asyncio.Future[None] | None) -> None:
    if waiter is not None and not waiter.done():
        waiter.set_result(None)

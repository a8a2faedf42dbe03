"""The pipe from a trainer process to its log, which concurrent processes share.

The pipe tells their output apart. Also, a process can reopen its stdout through /proc, so with the
file itself a sandboxed trainer could read and truncate the output of other tenants.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from lomara.runtime.concurrency import call_in_thread

_READ_BYTES = 1 << 20  # The default of fs.pipe-max-size, so one read empties the pipe.
MAX_PENDING_BYTES = 1 << 20  # With this many unwritten, the pipe fills and the trainer waits.
_FLUSH_TIMEOUT_SECONDS = 5.0  # Real seconds.


class OutputRelay:
    """Copies until every descriptor of `writer` is closed, including the caller's.

    A thread writes the log, so that a stalled disk does not stop the agent's heartbeats.
    """

    def __init__(self, log_path: Path) -> None:
        self._log_file = log_path.open("ab", buffering=0)
        self._listener: Callable[[bytes], None] | None = None
        self._pending = bytearray()
        self._write_task: asyncio.Task[None] | None = None
        self._is_at_end = False
        self._reader, descriptor = os.pipe()
        os.set_blocking(self._reader, False)
        self.writer = os.fdopen(descriptor, "wb")
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._reader, self.copy_output)

    def set_listener(self, listener: Callable[[bytes], None] | None) -> None:
        """Pass it what the process writes from now on."""
        self.copy_output()
        self._listener = listener

    def copy_output(self) -> None:
        """Pass what the pipe holds to the listener, and queue it for the log."""
        if self._is_at_end:
            return
        try:
            content = os.read(self._reader, _READ_BYTES)
        except BlockingIOError:
            return
        if content and self._listener is not None:
            self._listener(content)
        self._pending += content
        self._is_at_end = not content
        if self._is_at_end or len(self._pending) >= MAX_PENDING_BYTES:
            self._loop.remove_reader(self._reader)
        if self._is_at_end:
            os.close(self._reader)
        self._start_write()

    async def flush_output(self) -> None:
        """Return once the log has what the pipe holds, or after _FLUSH_TIMEOUT_SECONDS."""
        self.copy_output()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_FLUSH_TIMEOUT_SECONDS):
                for _ in range(2):  # The running write, and that of the bytes behind it.
                    if self._write_task is not None:
                        await asyncio.shield(self._write_task)

    def _start_write(self) -> None:
        if self._write_task is not None or self._log_file.closed:
            return
        content, self._pending = self._pending, bytearray()
        if len(content) >= MAX_PENDING_BYTES and not self._is_at_end:
            self._loop.add_reader(self._reader, self.copy_output)
        if content or self._is_at_end:
            self._write_task = self._loop.create_task(self._write_log(content))

    async def _write_log(self, content: bytearray) -> None:
        """Without `content`, close it. A full disk discards output, and stops no trainer."""
        file = self._log_file
        with contextlib.suppress(OSError):
            await (call_in_thread(file.write, content) if content else call_in_thread(file.close))
        self._write_task = None
        self._start_write()

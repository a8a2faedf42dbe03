"""The pipe from a trainer process to its log, which concurrent processes share.

The pipe tells their output apart. Also, a process can reopen its stdout through /proc, so with the
file itself a sandboxed trainer could read and truncate the output of other tenants.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable
from pathlib import Path

_READ_BYTES = 1 << 20  # The default of fs.pipe-max-size, so one read empties the pipe.


class OutputRelay:
    """Copies until every descriptor of `writer` is closed, including the caller's."""

    def __init__(self, log_path: Path) -> None:
        self._log_file = log_path.open("ab", buffering=0)
        self._listener: Callable[[bytes], None] | None = None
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
        """Append what the pipe holds. A full disk discards it, and does not stop the trainer."""
        if self._log_file.closed:
            return
        with contextlib.suppress(OSError):
            if content := os.read(self._reader, _READ_BYTES):
                if self._listener is not None:
                    self._listener(content)
                self._log_file.write(content)
            else:
                self._loop.remove_reader(self._reader)
                os.close(self._reader)
                self._log_file.close()

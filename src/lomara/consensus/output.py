"""Forwards etcd's standard error, and retains the line that explains an exit."""

import contextlib
import os
import sys
import threading
from typing import IO

import msgspec

MAX_CAUSE_LENGTH = 400


class _LogRecord(msgspec.Struct):
    msg: str
    error: str = ""


class EtcdOutput:
    """Uses no file, because a full disk is among the causes of an exit."""

    def __init__(self, stream: IO[bytes]) -> None:
        self._last_record = ""
        self._first_plain_line = ""  # A usage text or a stack trace follows it.
        self._thread = threading.Thread(target=self._forward_lines, args=[stream], daemon=True)
        self._thread.start()

    def get_exit_cause(self) -> str:
        """Call this after the process has exited."""
        self._thread.join(timeout=0.5)
        cause = self._first_plain_line
        # A logged panic is printed again as plain text, without its error.
        if self._last_record.startswith(cause.removeprefix("panic: ")):
            cause = self._last_record
        return cause[:MAX_CAUSE_LENGTH] or "no output"

    def _forward_lines(self, stream: IO[bytes]) -> None:
        with stream:
            for line in stream:
                with contextlib.suppress(OSError):
                    os.write(sys.stderr.fileno(), line)
                text = line.decode(errors="replace").strip()
                try:
                    record = msgspec.json.decode(text, type=_LogRecord)
                except msgspec.DecodeError:
                    self._first_plain_line = self._first_plain_line or text
                else:
                    self._last_record = ": ".join(filter(None, (record.msg, record.error)))
                    self._first_plain_line = ""

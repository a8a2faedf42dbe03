"""Forwards etcd's errors, elections and slow disks, and retains the line that explains an exit."""

import contextlib
import os
import re
import sys
import threading
import time
from typing import IO

import msgspec

MAX_CAUSE_LENGTH = 400
_MINOR_LEVELS = ("debug", "info", "warn")
# The minor records that explain a lost quorum.
_ELECTION_PATTERN = re.compile("(elected|changed|lost) leader|quorum is not active")
_SLOWNESS_PATTERN = re.compile("slow fdatasync|failed to send out heartbeat on time")
SLOWNESS_INTERVAL_SECONDS = 10.0  # Between two records with one message.


class _LogRecord(msgspec.Struct):
    msg: str
    error: str = ""
    level: str = ""


class EtcdOutput:
    """Uses no file, because a full disk is among the causes of an exit."""

    def __init__(self, stream: IO[bytes]) -> None:
        self._last_record = ""
        self._first_plain_line = ""  # A usage text or a stack trace follows it.
        self._slowness_times: dict[str, float] = {}  # By message, when it may be forwarded again.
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
                text = line.decode(errors="replace").strip()
                try:
                    record = msgspec.json.decode(text, type=_LogRecord)
                except msgspec.DecodeError:
                    self._first_plain_line = self._first_plain_line or text
                else:
                    self._first_plain_line = ""
                    if record.level not in _MINOR_LEVELS:
                        self._last_record = ": ".join(filter(None, (record.msg, record.error)))
                    elif not self._admit_minor_record(record.msg):
                        continue
                with contextlib.suppress(OSError):
                    os.write(sys.stderr.fileno(), line)

    def _admit_minor_record(self, message: str) -> bool:
        now = time.monotonic()
        if _SLOWNESS_PATTERN.search(message) and now >= self._slowness_times.get(message, now):
            self._slowness_times[message] = now + SLOWNESS_INTERVAL_SECONDS
            return True
        return _ELECTION_PATTERN.search(message) is not None

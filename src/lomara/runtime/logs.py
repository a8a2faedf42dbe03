"""Structured logs: one JSON object per line on standard error.

Pass fields as `logger.info("published", extra={"task": name, "version": number})`.
"""

import logging
import os
from datetime import UTC, datetime

import msgspec

from lomara.protocol.errors import LomaraError

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for key, value in vars(record).items():
            if key not in _STANDARD_ATTRIBUTES:
                entry.setdefault(key, value)
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry, enc_hook=str).decode()


def configure_logging(process_name: str) -> None:
    """Log at the level in LOMARA_LOG_LEVEL, by default `info`."""
    level = os.environ.get("LOMARA_LOG_LEVEL", "info")
    if level.upper() not in logging.getLevelNamesMapping():
        raise LomaraError(
            "invalid", f"LOMARA_LOG_LEVEL: expected debug, info, warning or error, got {level!r}"
        )
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
    logging.getLogger("aiohttp.access").setLevel(logging.WARNING)

"""The site's record of what leaves a box."""

import logging
import logging.handlers
from pathlib import Path

from lomara.runtime.logs import JsonFormatter

_EGRESS_FILE_BYTES = 64 << 20
_EGRESS_FILE_COUNT = 16


class EgressLog:
    """JSON lines that describe everything that the box sends, except heartbeats."""

    def __init__(self, path: Path) -> None:
        self._handler = logging.handlers.RotatingFileHandler(
            path, maxBytes=_EGRESS_FILE_BYTES, backupCount=_EGRESS_FILE_COUNT - 1, encoding="utf-8"
        )
        self._handler.setFormatter(JsonFormatter("agent"))
        # Outside the logger hierarchy, so that LOMARA_LOG_LEVEL cannot silence it.
        self._logger = logging.Logger("egress")
        self._logger.addHandler(self._handler)

    def record(self, kind: str, **fields: object) -> None:
        self._logger.info(kind, extra={"format_version": 1, **fields})

    def close(self) -> None:
        self._handler.close()

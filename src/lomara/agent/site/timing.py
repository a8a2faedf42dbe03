"""The run time of a lease."""

import time


class LeaseTimer:
    """A clock that stops while its lease is suspended."""

    def __init__(self) -> None:
        self._suspended_seconds = 0.0
        self._suspension_time: float | None = None

    def get_time(self) -> float:
        return (self._suspension_time or time.monotonic()) - self._suspended_seconds

    def set_suspended(self, is_suspended: bool) -> None:
        now = time.monotonic()
        self._suspended_seconds += now - (self._suspension_time or now)
        self._suspension_time = now if is_suspended else None

"""Exponential backoff, for delays and for timeouts."""


class Backoff:
    def __init__(self, initial_seconds: float, max_seconds: float) -> None:
        self.seconds = self._initial_seconds = initial_seconds
        self._max_seconds = max_seconds

    def advance(self) -> float:
        """Return `seconds`, and double it for the next attempt, up to max_seconds."""
        seconds, self.seconds = self.seconds, min(2 * self.seconds, self._max_seconds)
        return seconds

    def reset(self) -> None:
        self.seconds = self._initial_seconds

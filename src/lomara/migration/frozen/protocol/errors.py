"""Error codes shared by every interface."""

from typing import Literal

ErrorCode = Literal[
    "invalid",  # The input is malformed or breaks a rule that the message names.
    "too_large",  # The input is past a documented limit.
    "unauthenticated",
    "forbidden",
    "not_found",
    "conflict",  # The request contradicts the current state.
    "stale",  # The update's base version lags by more than max_staleness.
    "lease_ended",  # The lease was revoked, expired or abandoned.
    "no_quorum",
    "unavailable",
    "overloaded",
    "corrupt",  # Bytes do not match their digest.
]


class LomaraError(Exception):
    """An operating error with a stable code and a message that names the cause."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code: ErrorCode = code
        self.message = message

    def __reduce__(self) -> tuple[object, ...]:
        # The default calls the constructor with `args`, which are not its parameters.
        return Exception.__new__, (type(self), *self.args), vars(self)

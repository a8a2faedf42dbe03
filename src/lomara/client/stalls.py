"""A TLS socket whose timeouts a caller can extend, without losing the request in progress."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar

from lomara.security.handshakes import IssuerNamingSslSocket

_Result = TypeVar("_Result")
# Called after each timeout with the seconds without progress. Returns whether to keep waiting.
StallHandler = Callable[[float], bool]
_stall_handler: ContextVar[StallHandler | None] = ContextVar("stall_handler", default=None)


@contextmanager
def handle_stalls(handler: StallHandler | None) -> Iterator[None]:
    """Apply `handler` to this thread's reads and writes. With None, the first timeout is raised."""
    token = _stall_handler.set(handler)
    try:
        yield
    finally:
        _stall_handler.reset(token)


class ExtendedTimeoutSocket(IssuerNamingSslSocket):
    """OpenSSL allows repeating a call that timed out. The HTTP layers above it do not."""

    def recv(self, *args: Any, **kwargs: Any) -> bytes:
        return _repeat_after_timeout(partial(super().recv, *args, **kwargs))

    def recv_into(self, *args: Any, **kwargs: Any) -> int:
        return _repeat_after_timeout(partial(super().recv_into, *args, **kwargs))

    def send(self, *args: Any, **kwargs: Any) -> int:
        return _repeat_after_timeout(partial(super().send, *args, **kwargs))


def _repeat_after_timeout(operation: Callable[[], _Result]) -> _Result:
    start_time = time.monotonic()
    while True:
        try:
            return operation()
        except TimeoutError:
            should_wait = _stall_handler.get()
            if should_wait is None or not should_wait(time.monotonic() - start_time):
                raise

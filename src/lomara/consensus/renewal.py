"""Shows the followers that a leader is working, while a long step keeps it from appending.

A thread writes the head again, which changes only its revision. That takes a running process and a
quorum, so a leader that is dead, paused, blocked or cut off is replaced as soon as without it.
"""

import contextlib
import http.client
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec

from lomara.consensus.messages import TransactionResult, compare_value, put_key
from lomara.protocol.timing import TimingConfig

# Real seconds without an append, after which the leader counts as hung.
MAX_RENEWED_SECONDS = 10.0
# Of one core. A thread that uses less is waiting for something.
MIN_CPU_FRACTION = 0.1


class Append(NamedTuple):
    """The leader's latest one, which may or may not have committed."""

    start_time: float  # Monotonic.
    endpoint: str
    head_key: bytes
    head_values: tuple[bytes, ...]  # After it, and before it.


@contextlib.contextmanager
def renew_while_busy(
    get_append: Callable[[], Append | None], ssl_context: ssl.SSLContext, timing: TimingConfig
) -> Iterator[None]:
    """Watch the calling thread. get_append runs in another, and returns None unless this leads."""
    is_stopped = threading.Event()
    cpu_clock = time.pthread_getcpuclockid(threading.get_ident())

    @lru_cache(1)  # A saturated leader renews often, and a handshake costs more than a renewal.
    def get_connection(endpoint: str) -> http.client.HTTPSConnection:
        host, timeout = urlsplit(endpoint).netloc, timing.max_takeover_seconds
        return http.client.HTTPSConnection(host, timeout=timeout, context=ssl_context)

    def run_renewals() -> None:
        interval, cpu_time = timing.heartbeat_seconds, time.clock_gettime(cpu_clock)
        while not is_stopped.wait(interval):
            previous_cpu_time, cpu_time = cpu_time, time.clock_gettime(cpu_clock)
            if cpu_time - previous_cpu_time < MIN_CPU_FRACTION * interval:
                continue
            append = get_append()
            seconds = time.monotonic() - append.start_time if append else 0.0
            if append and timing.usual_batch_seconds < seconds < MAX_RENEWED_SECONDS:
                _rewrite_head(append, get_connection(append.endpoint))

    threading.Thread(target=run_renewals, name="renewal", daemon=True).start()
    try:
        yield
    finally:
        is_stopped.set()


def _rewrite_head(append: Append, connection: http.client.HTTPSConnection) -> None:
    """A blocking client waits for the GIL a few times, and an event loop dozens of times."""
    try:
        for value in append.head_values:
            request = {
                "compare": [compare_value(append.head_key, value)],
                "success": [put_key(append.head_key, value)],
            }
            connection.request("POST", "/v3/kv/txn", msgspec.json.encode(request))
            body = connection.getresponse().read()
            if msgspec.json.decode(body, type=TransactionResult, strict=False).succeeded:
                return
    except (OSError, http.client.HTTPException, msgspec.DecodeError):
        connection.close()  # The next request opens it again.

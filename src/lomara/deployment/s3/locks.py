"""Keeps a prune from deleting a blob on which a running backup relies.

Each writes its lock before it lists the other kind's, so of two that overlap, at least one sees
the other. A lock is an object that its holder rewrites, and its age is measured by the store's
clock. A backup needs no permission to delete: its lock also ends with its manifest.
"""

import contextlib
import threading
import time
from collections.abc import Iterator

from lomara.deployment.s3.bucket import Bucket
from lomara.protocol.errors import LomaraError

LOCK_DIRECTORY = "locks/"
LOCK_TIMEOUT_SECONDS = 900.0
_REFRESH_SECONDS = 60.0


class Lock:
    def __init__(self, bucket: Bucket, name: str) -> None:
        self._bucket, self._name = bucket, name
        self._has_lapsed = False
        self._refresh_time = time.time()  # A monotonic clock would not count a suspension.

    def refresh(self) -> None:
        start_time = time.time()
        self._bucket.write_object(LOCK_DIRECTORY + self._name, b"")
        self._has_lapsed |= self._is_overdue()
        self._refresh_time = start_time

    def _is_overdue(self) -> bool:
        """The other half of the timeout covers a request that is in progress."""
        return time.time() - self._refresh_time > LOCK_TIMEOUT_SECONDS / 2

    def check_held(self) -> None:
        if self._has_lapsed or self._is_overdue():
            raise LomaraError(
                "unavailable",
                f"the lock in {self._bucket.url} could not be renewed; repeat the command",
            )

    def list_other_locks(self) -> dict[str, bool]:
        """Return whether each is live, by name."""
        locks = self._bucket.list_objects(LOCK_DIRECTORY)
        if (own := locks.pop(self._name, None)) is None:
            raise LomaraError(
                "unavailable", f"{self._bucket.url} does not list an object that was just written"
            )
        ages = {name: own.modification_time - x.modification_time for name, x in locks.items()}
        return {name: age.total_seconds() < LOCK_TIMEOUT_SECONDS for name, age in ages.items()}


@contextlib.contextmanager
def hold_lock(bucket: Bucket, name: str) -> Iterator[Lock]:
    lock, is_released = Lock(bucket, name), threading.Event()

    def refresh_until_released() -> None:
        while not is_released.wait(_REFRESH_SECONDS):
            with contextlib.suppress(LomaraError):
                lock.refresh()

    lock.refresh()
    thread = threading.Thread(target=refresh_until_released, daemon=True)
    thread.start()
    try:
        yield lock
    finally:
        is_released.set()
        thread.join()
        with contextlib.suppress(LomaraError):
            bucket.delete_object(LOCK_DIRECTORY + name)

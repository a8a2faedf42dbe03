"""Whether a node's disk can take copies. A store succeeds without it while other nodes can."""

import errno
import math
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager

from lomara.protocol.tensors import compute_digest
from lomara.storage.blob_store import BlobStore, get_usable_disk_bytes
from lomara.storage.peers import create_blob

# Real seconds for which the disk must have space for a blob that it has refused.
REFUSAL_RETENTION_SECONDS = 600.0
_PROBE_DATA = memoryview(b"probe")


class WriteMonitor:
    """Its methods block, and run in threads."""

    def __init__(self, store: BlobStore) -> None:
        self.problem = ""
        self._store = store
        self._refused_size, self._refusal_time = 0, -math.inf

    @contextmanager
    def track_write(self, size: int) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno == errno.ENOSPC and size >= self._get_required_bytes():
                self._refused_size, self._refusal_time = size, time.monotonic()
            self._record_error(error)
            raise

    def check_disk(self) -> None:
        """Find a full disk that gets no copies, and clear `problem` once a write succeeds."""
        directory = self._store.directory
        try:
            if get_usable_disk_bytes(directory) < self._get_required_bytes():
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            if self.problem or not os.access(directory, os.W_OK):
                blob = create_blob(0.0, compute_digest(_PROBE_DATA), len(_PROBE_DATA))
                self._store.write(blob, _PROBE_DATA)
                self._store.delete([blob.id])
                self.problem = ""
        except OSError as error:
            self._record_error(error)

    def _get_required_bytes(self) -> int:
        is_recent = time.monotonic() < self._refusal_time + REFUSAL_RETENTION_SECONDS
        return max(len(_PROBE_DATA), self._refused_size * is_recent)

    def _record_error(self, error: OSError) -> None:
        self.problem = f"its disk takes no copies: {error.strerror}"

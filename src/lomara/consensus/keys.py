"""The layout of Lomara's keys in etcd. The prefix carries the layout's version."""

from msgspec import Struct, json

from lomara.consensus.checksums import add_checksum
from lomara.protocol.cells import ROOT_CELL

PREFIX = b"/lomara/1/"
# A decimal counter of forced recoveries. Logs of different generations may have diverged.
GENERATION_KEY = PREFIX + b"generation"
CLUSTER_KEY = PREFIX + b"cluster"  # The ClusterConfig, once nodes have been added or removed.
MEMBERSHIP_LOCK_KEY = PREFIX + b"membership-lock"
AUDIT_PREFIX = PREFIX + b"audit/"  # The AuditEntry of each node change, until a leader logs it.
SERIAL_PREFIX = PREFIX + b"node-serials/"


class Head(Struct, frozen=True):
    epoch: int = 0
    leader: str = ""
    index: int = 0  # Of the last batch. The first batch has index 1.
    token: str = ""  # Distinguishes attempts to acquire one epoch.


class LogKeys:
    """The keys of one cell's log."""

    def __init__(self, cell: int) -> None:
        self._prefix = PREFIX if cell == ROOT_CELL else PREFIX + b"cells/%d/" % cell
        self.head = self._prefix + b"head"  # A Head. Every append compares and replaces it.
        self.snapshot = self._prefix + b"snapshot"  # Names the chunks of the current snapshot.

    def encode_head(self, head: Head) -> bytes:
        return add_checksum(self.head, json.encode(head))

    def get_batch_key(self, index: int, chunk_index: int = 0) -> bytes:
        return self._prefix + b"batches/%020d/%08d" % (index, chunk_index)

    def get_chunk_key(self, index: int, upload_id: str = "", chunk_index: int = 0) -> bytes:
        """With the default upload_id, the key precedes every chunk of the snapshots at index."""
        return self._prefix + b"snapshots/%020d/%s/%08d" % (index, upload_id.encode(), chunk_index)


ROOT_KEYS = LogKeys(ROOT_CELL)
HEAD_KEY = ROOT_KEYS.head  # It exists once the cluster has begun.


def list_log_keys(cell_count: int) -> list[LogKeys]:
    return [LogKeys(cell) for cell in range(cell_count)]


def get_serial_key(node: str, serial: str) -> bytes:
    return SERIAL_PREFIX + f"{node}/{serial}".encode()


def parse_batch_key(key: bytes) -> tuple[int, int]:
    """Return the batch's index and the chunk's."""
    _, index, chunk_index = key.rsplit(b"/", 2)
    return int(index), int(chunk_index)

"""The checksum of every value in etcd, whose database has none. It also covers the key.

Earlier releases stored plain values. See journal/bugs/bug-2.7-etcd-bit-flip.md.
"""

import xxhash

from lomara.consensus.messages import KeyValue, Operation, put_key
from lomara.protocol.errors import LomaraError

# A stored value is this marker, the XXH3-64 of the key and the payload, and the payload.
_MARKER = b"\xffLomara1"
_HEADER_BYTES = len(_MARKER) + 8


class LogCorrupt(LomaraError):
    """The member that answered last has a corrupt copy of the log."""

    def __init__(self, message: str) -> None:
        super().__init__("corrupt", message)


def _compute_checksum(key: bytes, payload: bytes | memoryview) -> bytes:
    return xxhash.xxh3_64_digest(payload, seed=xxhash.xxh3_64_intdigest(key))


def add_checksum(key: bytes, payload: bytes) -> bytes:
    return _MARKER + _compute_checksum(key, payload) + payload


def put_with_checksum(key: bytes, payload: bytes) -> Operation:
    return put_key(key, add_checksum(key, payload))


def _compare_header(stored: KeyValue) -> tuple[bool, bool]:
    """Return whether the marker matches, and whether the checksum does."""
    expected = _compute_checksum(stored.key, memoryview(stored.value)[_HEADER_BYTES:])
    return stored.value.startswith(_MARKER), stored.value[len(_MARKER) : _HEADER_BYTES] == expected


def has_valid_checksum(stored: KeyValue) -> bool:
    return all(_compare_header(stored))


def is_corrupt(stored: KeyValue) -> bool:
    """A plain value matches neither part of the header, so no flip makes one."""
    return sum(_compare_header(stored)) == 1


def is_original(candidate: KeyValue, corrupt_value: bytes) -> bool:
    """Whether `candidate` is intact, and only its header or only its payload has changed since."""
    return has_valid_checksum(candidate) and (
        candidate.value[:_HEADER_BYTES] == corrupt_value[:_HEADER_BYTES]
        or candidate.value[_HEADER_BYTES:] == corrupt_value[_HEADER_BYTES:]
    )


def extract_payload(stored: KeyValue) -> bytes:
    """Raises LogCorrupt."""
    if has_valid_checksum(stored):
        return stored.value[_HEADER_BYTES:]
    if is_corrupt(stored):
        raise LogCorrupt(f"the value of {stored.key!r} does not match its checksum")
    return stored.value

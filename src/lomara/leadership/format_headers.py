"""The header of a batch or a snapshot: a version byte, and from format 3 on a checksum."""

import xxhash

from lomara.protocol.errors import LomaraError

_FIRST_CHECKSUM_VERSION = 3
_HEADER_BYTES = 9


def add_header(format_version: int, payload: bytes) -> bytes:
    return bytes([format_version]) + xxhash.xxh3_64_digest(payload) + payload


def lacks_checksum(data: bytes) -> bool:
    return bool(data) and 1 <= data[0] < _FIRST_CHECKSUM_VERSION


def has_intact_payload(data: bytes) -> bool:
    return xxhash.xxh3_64_digest(memoryview(data)[_HEADER_BYTES:]) == data[1:_HEADER_BYTES]


def extract_payload(data: bytes) -> memoryview:
    if lacks_checksum(data):
        return memoryview(data)[1:]
    if not has_intact_payload(data):
        raise LomaraError("corrupt", "the stored state does not match its checksum")
    return memoryview(data)[_HEADER_BYTES:]

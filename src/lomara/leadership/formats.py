"""The stored formats of log batches and snapshots: a version byte, a checksum, then MessagePack.

Every earlier version is readable, because fields are only ever appended.
"""

from typing import TypeVar

import msgspec

from lomara.core.commands import Command
from lomara.core.state import FORMAT_VERSION, ClusterState
from lomara.leadership.checksums import add_header, extract_payload
from lomara.protocol.errors import LomaraError

Value = TypeVar("Value")

_encoder = msgspec.msgpack.Encoder()
_batch_decoder = msgspec.msgpack.Decoder(list[Command])
_snapshot_decoder = msgspec.msgpack.Decoder(tuple[ClusterState, bytes])


def _encode_versioned(value: object) -> bytes:
    return add_header(FORMAT_VERSION, _encoder.encode(value))


def get_format_version(data: bytes) -> int:
    if data[0] != FORMAT_VERSION:
        raise LomaraError(
            "invalid",
            f"the stored state has format version {data[0]}; this release reads {FORMAT_VERSION}",
        )
    return data[0]


def _decode_versioned(decoder: msgspec.msgpack.Decoder[Value], data: bytes) -> Value:
    get_format_version(data)
    try:
        return decoder.decode(extract_payload(data))
    except msgspec.DecodeError as error:
        raise LomaraError("corrupt", f"the stored state cannot be decoded: {error}") from error


def encode_batch(commands: list[Command]) -> bytes:
    return _encode_versioned(commands)


def decode_batch(data: bytes) -> list[Command]:
    return _decode_versioned(_batch_decoder, data)


def convert_to_stored_form(command: Command) -> Command:
    """Return the command as a replica will decode it, or raise `invalid` if none can."""
    try:
        return _batch_decoder.decode(_encoder.encode([command]))[0]
    except (OverflowError, ValueError, RecursionError, msgspec.MsgspecError) as error:
        raise LomaraError("invalid", f"the request cannot be stored: {error}") from error


def encode_snapshot(state: ClusterState, saved_scheduler: bytes) -> bytes:
    return _encode_versioned((state, saved_scheduler))


def decode_snapshot(data: bytes) -> tuple[ClusterState, bytes]:
    return _decode_versioned(_snapshot_decoder, data)

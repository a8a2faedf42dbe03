"""The stored formats of log batches and snapshots: one version byte, then MessagePack."""

import msgspec

from lomara.core.commands import Command
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError

# A replica must not apply a later release's commands by its own rules, so this rises with any new
# command or rule. Every earlier version is readable, because fields are only ever appended.
FORMAT_VERSION = 2

_encoder = msgspec.msgpack.Encoder()
_batch_decoder = msgspec.msgpack.Decoder(list[Command])
_snapshot_decoder = msgspec.msgpack.Decoder(tuple[ClusterState, bytes])


def _encode_versioned(value: object) -> bytes:
    return bytes([FORMAT_VERSION]) + _encoder.encode(value)


def _get_payload(data: bytes) -> memoryview:
    if not 1 <= data[0] <= FORMAT_VERSION:
        raise LomaraError(
            "invalid",
            f"the stored state has format version {data[0]}; "
            f"this release reads 1 to {FORMAT_VERSION}",
        )
    return memoryview(data)[1:]


def is_from_earlier_release(data: bytes) -> bool:
    return data[0] < FORMAT_VERSION


def encode_batch(commands: list[Command]) -> bytes:
    return _encode_versioned(commands)


def decode_batch(data: bytes) -> list[Command]:
    return _batch_decoder.decode(_get_payload(data))


def encode_snapshot(state: ClusterState, saved_scheduler: bytes) -> bytes:
    return _encode_versioned((state, saved_scheduler))


def decode_snapshot(data: bytes) -> tuple[ClusterState, bytes]:
    return _snapshot_decoder.decode(_get_payload(data))

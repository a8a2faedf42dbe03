"""The stored formats of log batches and snapshots: a version byte, a checksum, then MessagePack.

EarlierLog reads the versions before FORMAT_VERSION.
"""

import contextlib
from collections.abc import Iterator

import msgspec

from lomara.core.commands import Command
from lomara.core.state import FORMAT_VERSION, ClusterState
from lomara.leadership.format_headers import add_header, extract_payload, has_intact_payload
from lomara.protocol.errors import LomaraError
from lomara.protocol.versions import MAX_CLUSTER_VERSION

_encoder = msgspec.msgpack.Encoder()
_batch_decoder = msgspec.msgpack.Decoder(list[Command])
_snapshot_decoder = msgspec.msgpack.Decoder(tuple[ClusterState, bytes])


class LaterFormatError(LomaraError):
    """The data is intact, and a later release wrote it."""

    def __init__(self, version: int) -> None:
        super().__init__(
            "invalid",
            f"the stored state has format version {version}; this release reads 1 to "
            f"{MAX_CLUSTER_VERSION}. Install the release that the cluster runs",
        )


def get_format_version(data: bytes) -> int:
    if data[0] > MAX_CLUSTER_VERSION and has_intact_payload(data):
        raise LaterFormatError(data[0])
    if not 1 <= data[0] <= MAX_CLUSTER_VERSION:
        raise LomaraError(
            "invalid",
            f"the stored state has format version {data[0]}; "
            f"this release reads 1 to {MAX_CLUSTER_VERSION}",
        )
    return data[0]


def is_earlier_format(data: bytes) -> bool:
    return get_format_version(data) < FORMAT_VERSION


@contextlib.contextmanager
def _convert_decode_error() -> Iterator[None]:
    try:
        yield
    except msgspec.DecodeError as error:
        raise LomaraError("corrupt", f"the stored state cannot be decoded: {error}") from error


def encode_batch(commands: list[Command], cluster_version: int = FORMAT_VERSION) -> bytes:
    """cluster_version is the state's after the batch, so no earlier release applies a raise."""
    return add_header(cluster_version, _encoder.encode(commands))


def decode_batch(data: bytes) -> list[Command]:
    if is_earlier_format(data):
        raise LomaraError("corrupt", f"a batch of format {data[0]} follows format {FORMAT_VERSION}")
    with _convert_decode_error():
        return _batch_decoder.decode(extract_payload(data))


def convert_to_stored_form(command: Command) -> Command:
    """Return the command as a replica will decode it, or raise `invalid` if none can."""
    try:
        return _batch_decoder.decode(_encoder.encode([command]))[0]
    except (OverflowError, ValueError, RecursionError, msgspec.MsgspecError) as error:
        raise LomaraError("invalid", f"the request cannot be stored: {error}") from error


def encode_snapshot(state: ClusterState, saved_scheduler: bytes) -> bytes:
    return add_header(state.cluster_version, _encoder.encode((state, saved_scheduler)))


def decode_snapshot(data: bytes) -> tuple[ClusterState, bytes]:
    if is_earlier_format(data):
        earlier_log = EarlierLog()
        earlier_log.load_snapshot(data)
        return earlier_log.replica.convert_state()
    with _convert_decode_error():
        return _snapshot_decoder.decode(extract_payload(data))


class EarlierLog:
    """The part of a log that earlier releases wrote."""

    def __init__(self, time_scale: float = 1.0) -> None:
        # Only an upgrade pays for the import of a second state machine.
        from lomara.migration.replica import EarlierReplica

        self.replica = EarlierReplica(time_scale)

    def load_snapshot(self, data: bytes) -> None:
        with _convert_decode_error():
            self.replica.load_snapshot(get_format_version(data), extract_payload(data))

    def replay_batch(self, data: bytes) -> None:
        with _convert_decode_error():
            self.replica.replay_batch(get_format_version(data), extract_payload(data))

    def create_snapshot(self) -> bytes:
        """Return a snapshot of the current format, which is equivalent on every replica."""
        return encode_snapshot(*self.replica.convert_state())

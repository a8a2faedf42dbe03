"""The queue of messages to each peer, which applies them in order and exactly once."""

from collections.abc import Iterable, Iterator

import msgspec

from lomara.core.blobs import release_blob, retain_blob
from lomara.core.cells.messages import BlobsReleased, Message
from lomara.core.commands import ApplyMessages
from lomara.core.context import Context
from lomara.core.state import ClusterState
from lomara.protocol.cells import ROOT_CELL

_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(Message)


def send_message(
    state: ClusterState, cells: Iterable[int], message: Message, blob_ids: Iterable[str] = ()
) -> None:
    """Queue the message for each of `cells`, and keep blob_ids until that cell releases them."""
    data, blob_ids = _encoder.encode(message), list(blob_ids)
    for cell in cells:
        peer = state.peers[cell]
        peer.outbox.append(data)
        for blob_id in blob_ids:
            if blob_id not in peer.exports:
                retain_blob(state, blob_id)
            peer.exports[blob_id] = peer.last_sequence


def is_unacknowledged(state: ClusterState, cell: int, message: Message) -> bool:
    """Whether the message is queued for `cell`, which may not have committed it."""
    return cell in state.peers and _encoder.encode(message) in state.peers[cell].outbox


def send_to_root(state: ClusterState, message: Message) -> None:
    send_message(state, [ROOT_CELL], message)


def broadcast_setting(state: ClusterState, message: Message) -> None:
    """In the root, queue the message for every other cell, with or without a site."""
    if state.peers and state.is_root:
        send_message(state, state.peers, message)


def take_messages(state: ClusterState, command: ApplyMessages) -> Iterator[Message]:
    """Trim the outbox, and yield the command's messages. The caller applies each at once."""
    peer = state.peers[command.peer]
    del peer.outbox[: command.acknowledged_sequence - peer.acknowledged_sequence]
    peer.acknowledged_sequence = command.acknowledged_sequence
    for data in command.messages:
        peer.applied_sequence += 1
        yield _decoder.decode(data)


def send_released_blobs(context: Context) -> None:
    """Tell the root which of its blobs this cell has stopped referencing."""
    state = context.state
    blob_ids = [key for key in context.released_remote_ids if key not in state.remote_blobs]
    if blob_ids:
        send_to_root(state, BlobsReleased(blob_ids, state.peers[ROOT_CELL].applied_sequence))


def release_exports(context: Context, cell: int, message: BlobsReleased) -> None:
    exports = context.state.peers[cell].exports
    for blob_id in message.blob_ids:
        if blob_id in exports and exports[blob_id] <= message.applied_sequence:
            del exports[blob_id]
            release_blob(context, blob_id)

"""The MessagePack payloads of snapshots and batches, and the replay of a batch."""

import msgspec

from lomara.migration.frozen.core.commands import Command
from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.log_repair import replay_format_2_command
from lomara.migration.frozen.core.machine import apply_command
from lomara.migration.frozen.core.migration import complete_format_1_snapshot, upgrade_state
from lomara.migration.frozen.core.state import ClusterState

_batch_decoder = msgspec.msgpack.Decoder(list[Command])
_snapshot_decoder = msgspec.msgpack.Decoder(tuple[ClusterState, bytes])


def decode_snapshot(format_version: int, payload: memoryview) -> tuple[ClusterState, bytes]:
    """Return the state and the saved scheduler."""
    state, saved_scheduler = _snapshot_decoder.decode(payload)
    state.format_version = min(state.format_version, format_version)
    if format_version == 1:
        complete_format_1_snapshot(state)
    return state, saved_scheduler


def replay_batch(context: Context, format_version: int, payload: memoryview) -> None:
    commands = _batch_decoder.decode(payload)
    upgrade_state(context, format_version)
    replay_command = replay_format_2_command if format_version == 2 else apply_command
    for command in commands:
        replay_command(context, command)

"""A replica that follows a log of formats 1 to 3, up to the first batch of the current format."""

import msgspec

from lomara.core.state import FORMAT_VERSION, ClusterState
from lomara.migration import steps
from lomara.migration.conversion import convert_struct
from lomara.migration.frozen.core import state as frozen
from lomara.migration.frozen.core.context import Context
from lomara.migration.frozen.core.migration import upgrade_state
from lomara.migration.frozen.replay import decode_snapshot, replay_batch
from lomara.migration.saved_scheduler import SavedScheduler


class EarlierReplica:
    """Each method that takes a payload raises msgspec.DecodeError if it is malformed."""

    def __init__(self, time_scale: float = 1.0) -> None:
        """Begin with the state of an empty log."""
        self.context = Context(frozen.ClusterState(copy_count=1, time_scale=time_scale))
        self._saved_scheduler = SavedScheduler(b"", self.context.state)

    def load_snapshot(self, format_version: int, payload: memoryview) -> None:
        state, saved_scheduler = decode_snapshot(format_version, payload)
        self.context, self._saved_scheduler = Context(state), SavedScheduler(saved_scheduler, state)

    def replay_batch(self, format_version: int, payload: memoryview) -> None:
        replay_batch(self.context, format_version, payload)

    def convert_state(self) -> tuple[ClusterState, bytes]:
        """Return the state and the saved scheduler of a snapshot in the current format.

        The state depends only on the position in the log, so the upgrade needs no log entry. This
        replica is unchanged, because an earlier release may still continue the log.
        """
        encode, decode = msgspec.msgpack.encode, msgspec.msgpack.decode
        context = Context(decode(encode(self.context.state), type=frozen.ClusterState))
        upgrade_state(context, frozen.FORMAT_VERSION)
        for prepare_state in steps.PREPARATIONS:
            prepare_state(context)
        state = convert_struct(context.state, ClusterState)
        state.cluster_version = FORMAT_VERSION
        for complete_state in steps.COMPLETIONS:
            complete_state(context.state, state)
        # Decoding checks every field's type, and ends any sharing of mutable values.
        return decode(encode(state), type=ClusterState), self._saved_scheduler.encode_for(state)

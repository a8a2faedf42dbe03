"""The part of the replicated state that only a cluster of several cells has."""

from msgspec import Struct, field

from lomara.protocol.values import Record


class Peer(Struct):
    """Another log. The root has a peer for each other cell, which has one for the root."""

    outbox: list[bytes] = []  # The encoded messages that it has not acknowledged.
    acknowledged_sequence: int = 0  # Of the message before outbox[0]. The first message has 1.
    applied_sequence: int = 0  # Of its last message that this log has applied.
    # The root's blobs that it may need, each with the sequence of the last message that names it.
    exports: dict[str, int] = {}

    @property
    def last_sequence(self) -> int:
        return self.acknowledged_sequence + len(self.outbox)


class SiteMove(Record):
    source: int
    target: int


class PendingSum(Record):
    """A sum that no version includes yet."""

    blob_id: str
    leases: list[str]
    is_unreadable: bool


class RoundCount(Record):
    """What one or several cells hold of a job's open round. box_count is a lower bound."""

    revision: int = 0  # Of the job's definition that all of those cells have applied.
    box_count: int = 0
    min_box_count: int = 0
    # By task: those of box_count that had no sample of it.
    empty_counts: dict[str, int] = field(default_factory=dict)
    refused_count: int = 0  # The further boxes whose updates were refused as empty.
    available_count: int = 0  # The further online boxes that can run the job.
    held_count: int = 0  # The leases that have stopped, and may have an undecided update.
    uploaded_count: int = 0  # The further boxes with a deliverable update, where that matters.
    delayed_seconds: float = 0.0  # From the round's open_time to its delayed_end_time.
    expects_updates: bool = False
    expects_last_updates: bool = False  # Some that no later round would accept.
    awaits_shared_lease: bool = False
    is_complete: bool = False  # With target_updates="all": it lacks no eligible box.
    # Of the sealed round too. Listed only while the job has an unreadable input.
    pending_sums: tuple[PendingSum, ...] = ()
    sites: tuple[str, ...] = ()  # Of box_count, sorted. Listed only if min_sites exceeds 1.
    extra_update_count: int = 0  # The updates beyond box_count. No rule reads it.
    # By member of a merged job: the further online boxes that are known to have samples of it.
    sampled_counts: dict[str, int] = field(default_factory=dict)


class Quota(Record):
    """One cell's part of what a job may use. The parts of all cells add up to the whole."""

    slot_count: float | None = None  # Of its entitlement. None: the root has yet to divide it.
    # The cell's online boxes that offered the job at that time. 0: slot_count is independent of it.
    box_count: float = 0.0
    fraction: float = 1.0  # Of the training of all cells.
    can_publish: bool = True  # At least min_updates online boxes of all cells can run it.
    max_leases: int = 0  # If the job has that limit.
    total_slot_count: float = 0.0  # Of all cells. The root's next leader starts from it.

    def scale_slot_count(self, box_count: float) -> float:
        return (self.slot_count or 0.0) * (box_count / self.box_count if self.box_count else 1.0)


class Medians(Record):
    """Those of a job's NormSample, over the boxes of all cells."""

    norm: float | None
    sample_count: int


class Reopening(Record):
    """The root's decision to replace a job's sealed and open rounds with one open round."""

    serial: int  # Of the new round.
    is_rollback: bool = False  # Every pending update is discarded, and every training revoked.
    discarded_blob_ids: tuple[str, ...] = ()  # Otherwise only these sums are.

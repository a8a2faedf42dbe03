"""JSON messages on the control WebSocket between a box and an aggregator worker.

Durations are in cluster seconds, which pass `time_scale` times faster than real seconds.
Every string that a box sends is a constrained name: no message carries free text.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from lomara.migration.frozen.protocol.tasks import (
    PrivacySpec,
)
from lomara.migration.frozen.protocol.values import (
    LeaseId,
    MemberSampleCounts,
    Name,
    NonNegativeFloat,
    PositiveFloat,
    PositiveInt,
    TaskScalars,
)

MAX_UNANSWERED_COUNT = 1024
# Of the error_type of an uploaded update that lacks a member, because its training failed.
MEMBER_ERROR_PREFIX = "train."

Names = Annotated[tuple[Name, ...], Meta(max_length=256)]
WithdrawalKey = Annotated[str, Meta(pattern=r"^[\w.-]{1,64}/[\w.-]{1,64}\Z")]  # tenant/task
SlotCount = Annotated[int, Meta(ge=1, le=64)]
SuspendedCount = Annotated[int, Meta(ge=0, le=64)]
LeaseOutcome = Literal["uploaded", "evaluated", "revoked", "expired", "failed", "refused"]


# What a task may need that the agents of earlier releases lack.
CONFIG_LISTS_FEATURE = "config_lists"
CLIPPING_FEATURE = "clipping"


class PrivacyRules(Struct, frozen=True, forbid_unknown_fields=True):
    """What a site requires of every task that uses its data."""

    max_epsilon: PositiveFloat | None = None  # None: a task needs no differential privacy.
    max_delta: Annotated[float, Meta(gt=0, lt=1)] | None = None  # None: 1e-5 with max_epsilon.
    min_boxes: PositiveInt = 1  # In each version that has an update of the box.

    def __post_init__(self) -> None:
        if self.max_delta is not None and self.max_epsilon is None:
            raise ValueError("max_delta needs max_epsilon")

    def find_violation(self, privacy: PrivacySpec | None, min_updates: int) -> str | None:
        max_delta = self.max_delta or 1e-5
        if self.max_epsilon is not None and (
            privacy is None or privacy.max_epsilon > self.max_epsilon or privacy.delta > max_delta
        ):
            return f"[privacy] with max_epsilon <= {self.max_epsilon:g} and delta <= {max_delta:g}"
        return f"min_updates >= {self.min_boxes}" if min_updates < self.min_boxes else None


class Capacity(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a box offers."""

    slot_count: SlotCount
    compute_units: PositiveFloat
    uplink_mbps: PositiveFloat
    downlink_mbps: PositiveFloat
    datasets: Names
    trainers: Names
    tenants: Names | None = None  # None: every tenant.
    # How many leases it can keep suspended. With 0, it is never sent slices.
    max_suspended_leases: SuspendedCount = 0
    borrows_uplink: bool = False  # An upload may use the uplink that no other upload is using.
    # The bundles that it may run, each as the first 12 digits of its digest. A box declares null
    # for any that its site approves. The cluster keeps the approved ones, and adds `withdrawals`.
    bundles: Names | None = ()
    withdrawals: Annotated[tuple[WithdrawalKey, ...], Meta(max_length=256)] = ()
    features: Names = ()
    privacy: PrivacyRules | None = None


class Message(Struct, tag_field="type", gc=False):
    """A control message. One WebSocket message holds one."""


class Hello(Message, tag="hello", forbid_unknown_fields=True):
    """The first message of every connection."""

    protocol_version: int
    box: Name
    site: Name
    capacity: Capacity
    # Leases that run or are suspended on the box now. The coordinator releases every other lease.
    running: Annotated[list[LeaseId], Meta(max_length=128)]
    # Leases that were uploaded completely and have neither receipt nor rejection yet.
    uploaded: Annotated[list[LeaseId], Meta(max_length=MAX_UNANSWERED_COUNT)]


class Release(Message, tag="release", forbid_unknown_fields=True):
    """The lease's capacity is free. Sent once for every grant, also a refused one."""

    lease: LeaseId
    outcome: LeaseOutcome
    error_type: Name | None = None  # An exception's class name or a refusal's reason.
    download_seconds: NonNegativeFloat = 0.0
    train_seconds: NonNegativeFloat = 0.0
    upload_seconds: NonNegativeFloat = 0.0


class Evaluation(Message, tag="evaluation", forbid_unknown_fields=True, omit_defaults=True):
    """Scalars of the lease's base version on held-out data. Sent before the Release."""

    lease: LeaseId
    sample_count: PositiveInt
    scalars: TaskScalars
    member_sample_counts: MemberSampleCounts | None = None

    def get_sample_count(self, task: str) -> int:
        return (self.member_sample_counts or {}).get(task, self.sample_count)


class Resolve(Message, tag="resolve", forbid_unknown_fields=True):
    """Ask for the lease's Receipt. Without one, abandon the update and get a Rejection."""

    lease: LeaseId

"""Notifications of state changes, from which the scheduler maintains its indexes."""

from typing import Literal

from lomara.core.state import Box, Job, Lease
from lomara.protocol.box import LeaseOutcome, Release

StopReason = LeaseOutcome | Literal["vanished"]


class StateObserver:
    """Called on every replica, after the change. An observer never changes the state."""

    def on_box_changed(self, box: Box) -> None:
        """The box joined, left, released capacity, or may be leased a job again.

        Not called for a grant: on_lease_started implies it.
        """

    def on_box_removed(self, box: Box) -> None:
        """The record of an offline box without leases was removed."""

    def on_lease_started(self, lease: Lease) -> None:
        """The lease was granted, or its box reconnected and still holds it, maybe suspended."""

    def on_lease_suspended(self, lease: Lease) -> None:
        """The lease was suspended. It may still stop, also as uploaded, without a resumption."""

    def on_lease_resumed(self, lease: Lease) -> None:
        """The lease was resumed, or it was not suspended and its uplink slice was replaced."""

    def on_lease_stopped(
        self, lease: Lease, reason: StopReason, time: float, release: Release | None
    ) -> None:
        """The lease stopped running at `time`, which is in the past for a silent box."""

    def on_lease_decided(self, lease: Lease) -> None:
        """lease.decision became acknowledged or rejected."""

    def on_job_changed(self, job: Job) -> None:
        """The job was created, sealed or published a round, or changed its demand."""

    def on_job_removed(self, job: Job) -> None:
        """The job was split or deleted. After a split its leases still run."""

    def on_weights_changed(self) -> None:
        """A task's or a tenant's weight changed."""

"""Notifications of state changes, from which the scheduler maintains its indexes."""

from collections.abc import Callable, Iterable
from functools import partial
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

    def on_lease_queued(self, lease: Lease) -> None:
        """The lease was granted behind a predecessor."""

    def on_lease_dequeued(self, lease: Lease) -> None:
        """The queued lease was revoked or lost, or on_lease_started follows."""

    def on_lease_started(self, lease: Lease) -> None:
        """The lease was granted, or its box reconnected and still holds it, maybe suspended."""

    def on_lease_suspended(self, lease: Lease) -> None:
        """The lease was suspended. It may still stop, also as uploaded, without a resumption."""

    def on_lease_resumed(self, lease: Lease) -> None:
        """The lease was resumed, or it was not suspended and its uplink slice was replaced."""

    def on_work_changed(self, lease: Lease) -> None:
        """lease.work_fraction changed."""

    def on_lease_moved(self, lease: Lease, previous_worker: str) -> None:
        """lease.upload_worker changed."""

    def on_lease_stopped(
        self, lease: Lease, reason: StopReason, time: float, release: Release | None
    ) -> None:
        """The lease stopped running at `time`, which is in the past for a silent box."""

    def on_lease_decided(self, lease: Lease) -> None:
        """lease.decision became acknowledged or rejected."""

    def on_limit_raised(self, job: Job, box: Box) -> None:
        """The job's limits now admit the box's last update, which was rejected."""

    def on_work_discarded(self, job: Job) -> None:
        """The job's own abort or change is about to revoke its leases."""

    def on_job_changed(self, job: Job) -> None:
        """The job was created, sealed or published a round, or changed its demand."""

    def on_evaluations_added(self, job: Job, box_names: Iterable[str]) -> None:
        """These boxes entered job.pending_evaluations."""

    def on_job_removed(self, job: Job) -> None:
        """The job was split or deleted. After a split its leases still run."""

    def on_weights_changed(self) -> None:
        """A task's or a tenant's weight changed."""


class ObserverPair(StateObserver):
    """Notifies `first`, and then `second` if its class overrides the method."""

    def __init__(self, first: StateObserver, second: StateObserver) -> None:
        for name, default in vars(StateObserver).items():
            if name.startswith("on_"):
                callback = getattr(first, name)
                if getattr(type(second), name) is not default:
                    callback = partial(_call_both, callback, getattr(second, name))
                setattr(self, name, callback)


def _call_both(first: Callable[..., None], second: Callable[..., None], *arguments: object) -> None:
    first(*arguments)
    second(*arguments)

"""The checks of which round an update enters, and when. Each yields one message per violation."""

import math
from collections.abc import Iterator

from lomara.protocol.clock import ClusterClock
from lomara.verification.history import FaultStart, VersionPublished
from lomara.verification.outliers import list_counted_leases
from lomara.verification.run import LeaseRecord, Run
from lomara.verification.site_counts import has_min_sites

MAX_AGGREGATION_SECONDS = 60.0  # Real seconds.


def find_staleness(version: VersionPublished, lease: LeaseRecord) -> int | None:
    """Return None if the history does not record the lease's base version."""
    start = lease.start
    base_version = dict(zip(start.tasks, start.base_versions or (), strict=False)).get(version.task)
    return None if base_version is None else version.version - 1 - base_version


def check_manifests(run: Run, clock_skew_seconds: float) -> Iterator[str]:
    for version, manifest in zip(run.versions, run.manifests, strict=True):
        max_staleness = run.tasks[version.task].max_staleness
        label = f"{version.task} version {version.version} of {version.time:.3f} lists lease"
        for lease in filter(None, manifest):
            start, staleness = lease.start, find_staleness(version, lease)
            if start.time > version.time + clock_skew_seconds:
                yield f"{label} {start.lease}, which starts at {start.time:.3f}"
            if staleness is not None and not 0 <= staleness <= max_staleness:
                yield f"{label} {start.lease} with {staleness=}; {max_staleness=}"


def check_overdue_rounds(run: Run) -> Iterator[str]:
    """A round that meets its minimum is published, once no fault lasts."""
    open_fault_count = sum(1 if isinstance(fault, FaultStart) else -1 for fault in run.faults)
    recovery_time = max((fault.time for fault in run.faults), default=-math.inf)
    publish_times = {version.task: version.time for version in run.versions}
    margin = ClusterClock(run.end.time_scale).to_cluster_seconds(MAX_AGGREGATION_SECONDS)
    if open_fault_count <= 0:
        for pending in run.pending_lists:
            task = run.tasks[pending.task]
            overdue_time = pending.time - (task.max_staleness + 2) * task.round_seconds - margin
            leases = [
                lease
                for lease in list_counted_leases(run, pending)
                if lease.ack_time is not None and lease.ack_time < overdue_time
            ]
            boxes = {lease.start.box for lease in leases}
            has_boxes = len(boxes) >= max(1, task.min_updates)
            is_idle = max(recovery_time, publish_times.get(pending.task, -math.inf)) < overdue_time
            if is_idle and has_boxes and has_min_sites(run, pending.task, leases):
                yield (
                    f"{pending.task} has not published the updates of {len(boxes)} boxes at "
                    f"{pending.time:.3f}, which met its minimum before {overdue_time:.3f}"
                )

"""The checks that need no entitlement. Each yields one message per violation."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from operator import itemgetter

from lomara.protocol.clock import ClusterClock
from lomara.verification.history import FaultStart, VersionPublished, VersionRead
from lomara.verification.outliers import list_counted_leases
from lomara.verification.run import LeaseRecord, Run
from lomara.verification.site_counts import has_min_sites

ROUNDING_TOLERANCE = 1e-6  # Relative, for sums of slices.
# A version, or a grant without a commit_time, that a quorum committed just before a partition may
# be observed this many real seconds after the partition began.
IN_FLIGHT_SECONDS = 2.0


def check_exactly_once(run: Run, clock_skew_seconds: float) -> Iterator[str]:
    """Promise 1: every acknowledged update is in one version of each of its tasks, or pending."""
    for start in run.repeated_leases:
        yield f"lease ID {start.lease} was started again at {start.time:.3f}"
    for ack in run.unknown_acks:
        yield f"lease {ack.lease} was acknowledged but never started"
    # By task, then lease: the version that lists it. Infinity stands for the pending list.
    numbers: dict[str, dict[str, float]] = {name: {} for name in run.tasks}
    listings = [
        (version.task, float(version.version), version.leases, manifest)
        for version, manifest in zip(run.versions, run.manifests, strict=True)
    ]
    for pending in run.pending_lists:
        leases = list(map(run.leases.get, pending.leases))
        listings.append((pending.task, math.inf, pending.leases, leases))
    for task, number, lease_ids, leases in listings:
        label = _describe_listing(task, number)
        for lease_id, lease in zip(lease_ids, leases, strict=True):
            if lease is None:
                yield f"{label} lists lease {lease_id}, which no box started"
            elif task not in lease.start.tasks:
                yield f"{label} lists lease {lease_id} of task {lease.start.tasks[0]}"
            elif lease.outcome != "uploaded":
                yield f"{label} lists lease {lease_id}, which ended as {lease.outcome}"
            if lease_id in numbers[task]:
                earlier = _describe_listing(task, numbers[task][lease_id])
                yield f"lease {lease_id} is counted twice: in {earlier} and in {label}"
            else:
                numbers[task][lease_id] = number
    yield from _check_acknowledged(run, numbers, clock_skew_seconds)
    yield from _check_final_rounds(run)


def _describe_listing(task: str, number: float) -> str:
    return f"the pending list of {task}" if number == math.inf else f"{task} version {number:.0f}"


def _derive_due_times(run: Run) -> Iterator[tuple[float, VersionPublished]]:
    """Whatever its due_time, a round closes after its leases start and its predecessor commits."""
    grace_seconds = ClusterClock(run.end.time_scale).to_cluster_seconds(IN_FLIGHT_SECONDS)
    commit_times = {
        (x.task, x.version): x.time - grace_seconds if x.commit_time is None else x.commit_time
        for x in run.versions
    }
    for version, manifest in zip(run.versions, run.manifests, strict=True):
        previous_time = commit_times.get((version.task, version.version - 1), -math.inf)
        start_times = (lease.start.time for lease in manifest if lease)
        yield max(version.due_time, previous_time, *start_times), version


def _check_acknowledged(
    run: Run, numbers: dict[str, dict[str, float]], clock_skew_seconds: float
) -> Iterator[str]:
    rounds: dict[str, list[VersionPublished]] = {name: [] for name in run.tasks}
    due_times: dict[str, list[float]] = {name: [] for name in run.tasks}
    for due_time, version in sorted(_derive_due_times(run), key=itemgetter(0)):
        rounds[version.task].append(version)
        due_times[version.task].append(due_time)
    for lease_id, lease in run.leases.items():
        if lease.ack_time is None:
            continue
        for task in lease.start.tasks:
            number = numbers[task].get(lease_id)
            index = bisect.bisect(due_times[task], lease.ack_time + clock_skew_seconds)
            is_due = index < len(rounds[task])
            if number is None:
                if run.is_complete or is_due:
                    yield (
                        f"lease {lease_id} was acknowledged at {lease.ack_time:.3f} but is in no "
                        f"version of {task} and is not pending"
                    )
            elif is_due and number > rounds[task][index].version:
                expected = rounds[task][index]
                yield (
                    f"lease {lease_id} was acknowledged at {lease.ack_time:.3f}, before version "
                    f"{expected.version} was due at {due_times[task][index]:.3f}, but is in "
                    f"{_describe_listing(task, number)}"
                )


def _check_final_rounds(run: Run) -> Iterator[str]:
    for pending in run.pending_lists:
        stop_time = run.pending_periods[pending.task][-1][1]
        if pending.is_cancelled:
            stop_time = pending.time
        elif stop_time >= run.end.time:
            continue
        waiting = [
            lease
            for lease in list_counted_leases(run, pending)
            if lease.ack_time is not None and lease.ack_time < stop_time
        ]
        box_count = _count_boxes(waiting, len(waiting))
        has_boxes = box_count >= max(1, run.tasks[pending.task].min_updates)
        if has_boxes and has_min_sites(run, pending.task, waiting):
            yield (
                f"{pending.task} stopped with waiting updates from {box_count} boxes, which meet "
                "its minimum, but did not publish them"
            )


def check_versions(run: Run) -> Iterator[str]:
    """Promise 2: versions are gapless, reads are linearizable, and bytes never change."""
    latest_numbers: dict[str, int] = defaultdict(int)
    digests: dict[tuple[str, int], str] = {}
    for version in run.versions:
        previous = latest_numbers[version.task]
        if version.version != previous + 1:
            yield f"{version.task} published version {version.version} after version {previous}"
        latest_numbers[version.task] = version.version
        digests.setdefault((version.task, version.version), version.digest)
    published = set(digests)
    for read in run.reads:
        key = (read.task, read.version)
        if run.is_complete and read.version != 0 and key not in published:
            yield f"{_describe_read(read)}, which was never published"
        if read.digest != digests.setdefault(key, read.digest):
            yield f"{_describe_read(read)} with digest {read.digest}, not {digests[key]}"
    yield from _check_read_order(run)


def _describe_read(read: VersionRead) -> str:
    return (
        f"{read.reader} read {read.task} version {read.version} on {read.node} at {read.time:.3f}"
    )


def _check_read_order(run: Run) -> Iterator[str]:
    observations: dict[str, list[tuple[float, int]]] = defaultdict(list)
    events: list[VersionPublished | VersionRead] = [*run.versions, *run.reads]
    for event in sorted(events, key=lambda event: event.time):
        known = observations[event.task]
        if not known or event.version > known[-1][1]:
            known.append((event.time, event.version))
    previous_reads: dict[tuple[str, str], VersionRead] = {}
    for read in run.reads:
        known = observations[read.task]
        index = bisect.bisect_left(known, (read.start_time,))
        expected = known[index - 1][1] if index else 0
        previous = previous_reads.get((read.reader, read.task))
        if previous and previous.time <= read.start_time:
            expected = max(expected, previous.version)
        previous_reads[read.reader, read.task] = read
        if read.version < expected:
            yield f"{_describe_read(read)}, but version {expected} was visible before it began"


def check_minimum(run: Run) -> Iterator[str]:
    """Promise 4: every version has updates from min_updates distinct boxes."""
    for version, manifest in zip(run.versions, run.manifests, strict=True):
        min_updates = run.tasks[version.task].min_updates
        counted = (x for x in manifest if x and x.start.lease not in version.outliers)
        box_count = _count_boxes(counted, min_updates)
        if box_count < min_updates:
            yield (
                f"{version.task} version {version.version} has updates from {box_count} boxes; "
                f"{min_updates=}"
            )
        if not has_min_sites(run, version.task, manifest):
            min_sites = run.tasks[version.task].min_sites
            yield f"{version.task} version {version.version} has fewer sites than {min_sites=}"


def _count_boxes(leases: Iterable[LeaseRecord | None], limit: int) -> int:
    """Count the distinct boxes that have samples, up to `limit`."""
    boxes = set()
    for lease in leases:
        if lease is not None and lease.sample_count != 0:
            boxes.add(lease.start.box)
        if len(boxes) >= limit:
            break
    return len(boxes)


def list_partitions(run: Run) -> list[tuple[str, float, float]]:
    """Return (node, start time, end time) for each time that a node was cut off."""
    partitions = []
    start_times: dict[str, float] = {}
    for fault in run.faults:
        if fault.action == "partition":
            for node in fault.nodes:
                if isinstance(fault, FaultStart):
                    start_times.setdefault(node, fault.time)
                elif node in start_times:
                    partitions.append((node, start_times.pop(node), fault.time))
    return partitions + [(node, time, math.inf) for node, time in start_times.items()]


def check_minority(run: Run, clock_skew_seconds: float = 0.0) -> Iterator[str]:
    """Promise 5: a cut-off coordinator grants, publishes and answers nothing."""
    if not (partitions := list_partitions(run)):
        return
    grace_seconds = ClusterClock(run.end.time_scale).to_cluster_seconds(IN_FLIGHT_SECONDS)
    starts = [lease.start for lease in run.leases.values()]
    start_times = [start.time for start in starts]
    for node, start_time, end_time in partitions:
        label = f"{node}, cut off since {start_time:.3f},"
        first_index = bisect.bisect_right(start_times, start_time)
        # A batch that is proposed just before the partition ends can commit after it.
        recovery_time = end_time - grace_seconds
        for start in itertools.islice(starts, first_index, None):
            # No batch that is proposed after the cut can commit, however late the others arrive.
            time, allowance = start.time, grace_seconds
            if start.commit_time is not None:
                time, allowance = start.commit_time, min(clock_skew_seconds, grace_seconds)
            is_before_end = start.time < end_time or time < recovery_time
            if start.node == node and is_before_end and time > start_time + allowance:
                yield f"{label} granted lease {start.lease} at {time:.3f}"
        for version in run.versions:
            time = version.time if version.commit_time is None else version.commit_time
            is_late = version.due_time > start_time or time > start_time + grace_seconds
            max_time = time if version.max_commit_time is None else version.max_commit_time
            is_before_end = version.time < end_time or max_time < recovery_time
            if version.node == node and is_late and is_before_end:
                yield f"{label} published {version.task} version {version.version} at {time:.3f}"
        for read in run.reads:
            is_late = read.start_time > start_time + clock_skew_seconds
            if read.node == node and is_late and read.time < recovery_time:
                yield f"{label} answered a read of {read.task} at {read.time:.3f}"

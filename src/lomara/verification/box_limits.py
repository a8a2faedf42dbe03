"""The checks of what one box may hold and contribute. Each yields one message per violation."""

from collections.abc import Iterator

import numpy as np

from lomara.protocol.clock import ClusterClock
from lomara.verification.eligibility import RESERVED_KEYS, FloatArray, IntArray
from lomara.verification.lease_columns import Intervals, LeaseColumns
from lomara.verification.run import LeaseRecord, Run, Session
from lomara.verification.safety import IN_FLIGHT_SECONDS, ROUNDING_TOLERANCE

_RESOURCE_KEYS = (
    "slot_count",
    "compute_units",
    "uplink_mbps",
    "max_suspended_leases",
    *RESERVED_KEYS,
)


def check_capacity(run: Run, leases: LeaseColumns) -> Iterator[str]:
    """Promise 3, first sentence: a box's leases never exceed what it declared."""
    for refusal in run.refusals:
        if refusal.reason == "capacity":
            yield f"{refusal.box} refused lease {refusal.lease} for capacity at {refusal.time:.3f}"
    for index in np.flatnonzero(leases.declaration_indexes < 0):
        start = leases.starts[index]
        yield f"lease {start.lease} started at {start.time:.3f} on offline box {start.box}"

    yield from _check_slices(run, leases)
    yield from _check_reductions(run)
    yield from _check_upload_rates(run, leases)
    yield from _check_datasets(run, leases)


def _check_slices(run: Run, leases: LeaseColumns) -> Iterator[str]:
    intervals, is_suspended = leases.intervals, leases.is_suspended
    # A lease uses the compute that its tasks declare, even if its grant states less.
    slices, members = leases.slices.copy(), leases.members
    declared_units = np.array([task.compute_units for task in run.tasks.values()], float)
    np.maximum.at(slices[:, 1], members.lease_indexes, declared_units[members.task_indexes])
    amounts = slices[intervals.lease_indexes] * ~is_suspended[:, None]
    amounts[:, 2] = intervals.uplink_mbps
    # It reserves the memory and the GPUs of its largest task, also while it is suspended.
    reserved = np.zeros((len(slices), len(RESERVED_KEYS)))
    needed = [[getattr(task, key) for key in RESERVED_KEYS] for task in run.tasks.values()]
    if np.any(needed):
        np.maximum.at(reserved, members.lease_indexes, np.array(needed)[members.task_indexes])
    amounts = np.column_stack([amounts, is_suspended, reserved[intervals.lease_indexes]])
    yield from _check_totals(run, leases, intervals, amounts, _RESOURCE_KEYS)


def _check_reductions(run: Run) -> Iterator[str]:
    """Soon after a box declares another capacity, its earlier leases fit that too."""
    declaration_indexes: dict[str, int] = {}
    changes: list[tuple[str, Session]] = []
    for session in run.sessions:
        name = run.declarations[session.declaration_index].box
        if declaration_indexes.get(name) not in (None, session.declaration_index):
            changes.append((name, session))
        declaration_indexes[name] = session.declaration_index
    leases: dict[str, list[LeaseRecord]] = {name: [] for name, _ in changes}
    if changes:
        for lease in run.leases.values():
            if lease.start.box in leases and lease.outcome not in (None, "vanished"):
                leases[lease.start.box].append(lease)
    grace_seconds = ClusterClock(run.end.time_scale).to_cluster_seconds(IN_FLIGHT_SECONDS)
    for name, session in changes:
        if (time := session.start_time + grace_seconds) >= session.end_time:
            continue
        held = [
            _get_amounts(run, x, time) for x in leases[name] if x.start.time <= time < x.end_time
        ]
        for key, amounts in zip(_RESOURCE_KEYS, zip(*held, strict=True), strict=False):
            declared = getattr(run.declarations[session.declaration_index], key)
            if declared is not None and sum(amounts) > declared * (1 + ROUNDING_TOLERANCE):
                yield f"{name} holds {key}={sum(amounts):g} at {time:.3f}; it declared {declared:g}"


def _get_amounts(run: Run, lease: LeaseRecord, time: float) -> tuple[float, ...]:
    """Return what the lease holds at `time`, for each of _RESOURCE_KEYS."""
    start = lease.start
    slices = [mbps for change_time, mbps in lease.changes or () if change_time <= time]
    tasks = [run.tasks[name] for name in start.tasks if name in run.tasks]
    reserved = [max((getattr(task, key) for task in tasks), default=0) for key in RESERVED_KEYS]
    if slices and slices[-1] == 0:
        return (0, 0, 0, 1, *reserved)
    uplink_mbps = slices[-1] if slices else start.uplink_mbps
    return (start.slot_count, start.compute_units, uplink_mbps, 0, *reserved)


def _check_upload_rates(run: Run, leases: LeaseColumns) -> Iterator[str]:
    """An upload borrows only where that is allowed, and only what no other upload is using."""
    rates, slices = leases.upload_rates, leases.intervals
    if len(rates.lease_indexes) == 0:
        return
    # A rate that starts at the instant at which its lease ends carries no byte.
    used_mbps = rates.uplink_mbps * (rates.start_times < leases.release_times[rates.lease_indexes])
    yield from _check_totals(run, leases, rates, used_mbps[:, None], ("uplink_mbps",))
    # Complex numbers are ordered by their real part first. Rates and slices are compared wherever
    # either changes.
    rate_keys, slice_keys = (x.lease_indexes + 1j * x.start_times for x in (rates, slices))
    keys = np.concatenate([rate_keys, slice_keys])
    indexes = keys.real.astype(np.int64)
    rate_rows = rate_keys.searchsorted(keys, "right") - 1
    is_uploading = (rate_rows >= 0) & (rates.lease_indexes[rate_rows] == indexes)
    is_uploading &= keys.imag < leases.release_times[indexes]
    rate_mbps = rates.uplink_mbps[rate_rows]
    is_uploading &= (rate_mbps > 0) | (rates.end_times[rate_rows] < np.inf)
    slice_mbps = slices.uplink_mbps[slice_keys.searchsorted(keys, "right") - 1]
    is_borrower = np.array([box.borrow_uplink for box in run.declarations] + [False])
    is_fixed = np.array([task.uplink_mbps is not None for task in run.tasks.values()])
    may_borrow = is_borrower[leases.declaration_indexes]
    may_borrow[leases.members.lease_indexes[is_fixed[leases.members.task_indexes]]] = False
    max_mbps = np.where(may_borrow[indexes] & (slice_mbps > 0), np.inf, slice_mbps)
    slack = 1 + ROUNDING_TOLERANCE
    is_wrong = (rate_mbps * slack < slice_mbps) | (rate_mbps > max_mbps * slack)
    for row in np.flatnonzero(is_uploading & is_wrong):
        yield (
            f"lease {leases.starts[indexes[row]].lease} uploads at {rate_mbps[row]:g} Mbps at "
            f"{keys.imag[row]:.3f}; its slice is {slice_mbps[row]:g}"
        )


def _check_totals(
    run: Run, leases: LeaseColumns, intervals: Intervals, amounts: FloatArray, keys: tuple[str, ...]
) -> Iterator[str]:
    """`amounts` has one row per interval, and one column per key of `box_up`."""
    indexes, start_times, end_times, _ = intervals
    declarations, boxes = leases.declaration_indexes[indexes], leases.box_indexes[indexes]
    # The changes of one instant take effect together.
    rows = np.flatnonzero((declarations >= 0) & (start_times < end_times))
    rows = rows[np.lexsort((start_times[rows], boxes[rows]))]
    release_times = np.minimum(end_times, leases.release_times[indexes])
    used = _sum_held_slices(boxes[rows], amounts[rows], start_times[rows], release_times[rows])
    # An amount that the history does not declare becomes NaN, which nothing exceeds.
    capacities = np.array([[getattr(box, key) for key in keys] for box in run.declarations], float)
    declared = capacities.reshape(-1, len(keys))[declarations[rows]]
    for row, column in np.argwhere(used > declared * (1 + ROUNDING_TOLERANCE)):
        start = leases.starts[indexes[rows[row]]]
        yield (
            f"lease {start.lease} at {start_times[rows[row]]:.3f} brings {keys[column]} of "
            f"{start.box} to {used[row, column]:g}; it declared {declared[row, column]:g}"
        )


def _sum_held_slices(
    boxes: IntArray, slices: FloatArray, start_times: FloatArray, release_times: FloatArray
) -> FloatArray:
    """Return what each row's box holds once it starts. Rows are ordered by box and time."""
    totals = slices.copy()
    # Each step adds every lease to the next one of its box, until that starts after its release.
    held = later = np.arange(len(boxes))
    while len(held):
        later = later[later + 1 < len(boxes)] + 1
        held = held[: len(later)]
        overlaps = (boxes[later] == boxes[held]) & (start_times[later] < release_times[held])
        held, later = held[overlaps], later[overlaps]
        totals[later] += slices[held]
    return totals


def _check_datasets(run: Run, leases: LeaseColumns) -> Iterator[str]:
    lease_indexes, task_indexes, _ = leases.members
    declarations = leases.declaration_indexes[lease_indexes]
    lacking_boxes = {
        dataset: np.array([dataset not in box.datasets for box in run.declarations])
        for dataset in {task.dataset for task in run.tasks.values()}
    }
    for task_index, (name, task) in enumerate(run.tasks.items()):
        lacks_dataset = lacking_boxes[task.dataset]
        rows = np.flatnonzero((task_indexes == task_index) & (declarations >= 0))
        for row in rows[np.flatnonzero(lacks_dataset[declarations[rows]])]:
            start = leases.starts[lease_indexes[row]]
            yield f"lease {start.lease} of {name} is on {start.box}, which lacks its dataset"
        if task.sites is not None:
            is_excluded = np.array([not task.can_train_at(box.site) for box in run.declarations])
            for row in rows[np.flatnonzero(is_excluded[declarations[rows]])]:
                start = leases.starts[lease_indexes[row]]
                yield f"lease {start.lease} of {name} is on {start.box}, outside its `sites`"


def check_contributions(run: Run, leases: LeaseColumns) -> Iterator[str]:
    """Promise 4: a box holds one lease of a task, and has one update per task and base version."""
    task_names = list(run.tasks)
    lease_indexes, task_indexes, base_versions = leases.members
    box_tasks = leases.box_indexes[lease_indexes] * len(task_names) + task_indexes

    pairs = _pair_equal_rows(np.arange(len(box_tasks)), box_tasks)
    earlier, later = lease_indexes[pairs.T]
    for pair in pairs[leases.release_times[earlier] > leases.start_times[later]]:
        first, second = (leases.starts[index] for index in lease_indexes[pair])
        task = task_names[task_indexes[pair[0]]]
        yield f"{first.box} holds two leases of {task}: {first.lease}, {second.lease}"

    listed_ids = {lease_id for version in run.versions for lease_id in version.leases}
    listed_ids.update(lease_id for pending in run.pending_lists for lease_id in pending.leases)
    is_counted = np.array([start.lease in listed_ids for start in leases.starts], bool)
    is_counted |= ~np.isnan(leases.ack_times)
    rows = np.flatnonzero(is_counted[lease_indexes] & ~np.isnan(base_versions))
    for pair in _pair_equal_rows(rows, base_versions, box_tasks):
        first, second = (leases.starts[index] for index in lease_indexes[pair])
        yield (
            f"leases {first.lease} and {second.lease} are both acknowledged for "
            f"{task_names[task_indexes[pair[0]]]} base version {base_versions[pair[0]]:.0f}"
        )


def _pair_equal_rows(rows: IntArray, *keys: IntArray | FloatArray) -> IntArray:
    """Return (row, the next of `rows` with the same keys) for every row that has a next one."""
    rows = rows[np.lexsort([key[rows] for key in keys])]
    pairs = np.column_stack([rows[:-1], rows[1:]])
    for key in keys:
        pairs = pairs[key[pairs[:, 0]] == key[pairs[:, 1]]]
    return pairs

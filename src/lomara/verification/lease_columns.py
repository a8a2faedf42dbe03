"""The leases of a run as arrays, so that only one Python loop visits them."""

from array import array
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

import numpy as np

from lomara.verification.eligibility import BoolArray, FloatArray, IntArray
from lomara.verification.history import LeaseStart
from lomara.verification.run import Run, Session

_OFFLINE_SESSION = Session(-1, -np.inf, -np.inf)
_OUTCOME_CODES = {None: 0, "vanished": 0, "uploaded": 1, "revoked": 2, "expired": 3, "failed": 4}
_COLUMN_COUNT = 11


class Members(NamedTuple):
    """One entry per lease and member task, in order of start time."""

    lease_indexes: IntArray
    task_indexes: IntArray
    base_versions: FloatArray  # NaN if the history does not record it.


class Intervals(NamedTuple):
    """The periods in which leases have a constant uplink, ordered by lease and then by time."""

    lease_indexes: IntArray
    start_times: FloatArray
    end_times: FloatArray  # Infinite for a lease's last.
    uplink_mbps: FloatArray


@dataclass(frozen=True)
class LeaseColumns:
    """One entry per lease, in order of start time."""

    starts: list[LeaseStart]
    box_indexes: IntArray
    declaration_indexes: IntArray  # -1: the box was offline.
    start_times: FloatArray
    end_times: FloatArray
    # When its device time stops: at its end, or earlier if its box vanishes.
    stop_times: FloatArray
    # When its capacity is free. A box may return from an outage with its lease.
    release_times: FloatArray
    ack_times: FloatArray  # NaN without a receipt.
    offline_times: FloatArray  # When its box first goes down after its start.
    slices: FloatArray  # Columns: slot_count, compute_units, uplink_mbps.
    is_uploaded: BoolArray
    is_revoked: BoolArray
    is_expired: BoolArray
    members: Members
    intervals: Intervals  # Of the slices. A suspended lease has 0 Mbps.
    is_suspended: BoolArray  # One entry per interval.
    upload_rates: Intervals  # Of the uploads on boxes that borrow uplink.


_Terms = tuple[tuple[str, ...], tuple[int, ...] | None]  # A lease's tasks and base versions.


def create_lease_columns(run: Run) -> LeaseColumns:
    box_indexes: dict[str, int] = {}
    term_indexes: dict[_Terms, int] = {}
    starts = []
    values = array("d")
    changes: dict[int, list[tuple[float, float]]] = {}
    upload_rates: dict[int, list[tuple[float, float]]] = {}
    for index, lease in enumerate(run.leases.values()):
        if lease.changes:
            changes[index] = lease.changes
        if lease.upload_rates:
            upload_rates[index] = lease.upload_rates
        start, session = lease.start, lease.session or _OFFLINE_SESSION
        starts.append(start)
        values.fromlist(
            [
                box_indexes.setdefault(start.box, len(box_indexes)),
                session.declaration_index,
                term_indexes.setdefault((start.tasks, start.base_versions), len(term_indexes)),
                _OUTCOME_CODES[lease.outcome],
                start.time,
                lease.end_time,
                session.end_time,
                np.nan if lease.ack_time is None else lease.ack_time,
                start.slot_count,
                start.compute_units,
                start.uplink_mbps,
            ]
        )
    columns = np.asarray(values).reshape(-1, _COLUMN_COUNT).T.copy()
    boxes, declarations, terms, outcomes = columns[:4].astype(np.int64)
    start_times, end_times, offline_times, ack_times = (columns[index] for index in range(4, 8))
    stop_times = np.minimum(end_times, np.maximum(offline_times, start_times))
    is_unconfirmed: BoolArray = outcomes == _OUTCOME_CODES["vanished"]
    first_rows = np.column_stack([np.arange(len(starts)), start_times, columns[10]])
    intervals = _create_intervals(np.concatenate([first_rows, _flatten_changes(changes)]))
    is_later = np.diff(intervals.lease_indexes, prepend=-1) == 0
    return LeaseColumns(
        starts=starts,
        box_indexes=boxes,
        declaration_indexes=declarations,
        start_times=start_times,
        end_times=end_times,
        stop_times=stop_times,
        release_times=np.where(is_unconfirmed, stop_times, end_times),
        ack_times=ack_times,
        offline_times=offline_times,
        slices=columns[8:].T,
        is_uploaded=outcomes == _OUTCOME_CODES["uploaded"],
        is_revoked=outcomes == _OUTCOME_CODES["revoked"],
        is_expired=outcomes == _OUTCOME_CODES["expired"],
        members=_list_members(run, list(term_indexes), terms),
        intervals=intervals,
        is_suspended=is_later & (intervals.uplink_mbps == 0),
        upload_rates=_create_intervals(_flatten_changes(upload_rates)),
    )


def _flatten_changes(changes: dict[int, list[tuple[float, float]]]) -> FloatArray:
    """Return one (lease index, time, Mbps) row per change."""
    indexes = np.fromiter(changes, np.int64).repeat(
        np.fromiter(map(len, changes.values()), np.int64)
    )
    pairs = np.fromiter(chain.from_iterable(chain.from_iterable(changes.values())), float)
    return np.column_stack([indexes, pairs.reshape(-1, 2)])


def _create_intervals(rows: FloatArray) -> Intervals:
    indexes, times, uplink_mbps = rows[np.argsort(rows[:, 0], kind="stable")].T
    end_times = np.where(np.diff(indexes, append=-1) == 0, np.roll(times, -1), np.inf)
    return Intervals(indexes.astype(np.int64), times, end_times, uplink_mbps)


def _list_members(run: Run, distinct_terms: list[_Terms], term_indexes: IntArray) -> Members:
    task_indexes = {name: index for index, name in enumerate(run.tasks)}
    shape = (len(distinct_terms), max((len(tasks) for tasks, _ in distinct_terms), default=0))
    tasks, base_versions = np.full(shape, -1), np.full(shape, np.nan)
    for index, (names, versions) in enumerate(distinct_terms):
        tasks[index, : len(names)] = [task_indexes[name] for name in names]
        versions = (versions or ())[: len(names)]
        base_versions[index, : len(versions)] = versions
    lease_indexes, positions = np.nonzero((tasks >= 0)[term_indexes])
    cells = (term_indexes[lease_indexes], positions)
    return Members(lease_indexes, tasks[cells], base_versions[cells])

"""The leases of a run as arrays, so that only one Python loop visits them."""

from array import array
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from lomara.verification.eligibility import BoolArray, FloatArray, IntArray
from lomara.verification.history import LeaseStart
from lomara.verification.run import Run, Session

_OFFLINE_SESSION = Session(-1, -np.inf, -np.inf)
_OUTCOME_CODES = {None: 0, "vanished": 0, "uploaded": 1, "revoked": 2, "expired": 3, "failed": 3}
_COLUMN_COUNT = 11


class Members(NamedTuple):
    """One entry per lease and member task, in order of start time."""

    lease_indexes: IntArray
    task_indexes: IntArray
    base_versions: FloatArray  # NaN if the history does not record it.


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
    members: Members


_Terms = tuple[tuple[str, ...], tuple[int, ...] | None]  # A lease's tasks and base versions.


def create_lease_columns(run: Run) -> LeaseColumns:
    box_indexes: dict[str, int] = {}
    term_indexes: dict[_Terms, int] = {}
    starts = []
    values = array("d")
    for lease in run.leases.values():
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
        members=_list_members(run, list(term_indexes), terms),
    )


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

"""Reduces a box's evaluation to what its lease asks for, before it enters the log."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from lomara.core.leases.lifecycle import find_lease, get_lease_tasks
from lomara.core.state import ClusterState
from lomara.protocol.array_conversion import compact_arrays
from lomara.protocol.arrays import select_declared_arrays
from lomara.protocol.box import Evaluation
from lomara.protocol.link import BoxSent, Report


def filter_evaluations(state: ClusterState, reports: Iterable[Report]) -> Iterator[Report]:
    """Drop only what the state machine would ignore."""
    for report in reports:
        if type(report) is not BoxSent or type(report.message) is not Evaluation:
            yield report
        elif evaluation := _reduce_evaluation(state, report.message):
            yield BoxSent(evaluation)


def _reduce_evaluation(state: ClusterState, evaluation: Evaluation) -> Evaluation | None:
    lease = find_lease(state, evaluation.lease)
    if lease is None or lease.train or lease.decision != "open":
        return None
    [task] = get_lease_tasks(state, lease)
    name, arrays, counts = task.spec.name, evaluation.arrays, evaluation.member_sample_counts
    return replace(
        evaluation,
        scalars={name: evaluation.scalars[name]} if name in evaluation.scalars else {},
        member_sample_counts={name: counts[name]} if counts and name in counts else None,
        arrays=arrays and compact_arrays(select_declared_arrays(arrays, task.spec.arrays)),
    )

"""The leader's side of gateways: what it accepts from them, and what it tells them.

A gateway is a worker with one site's rights. Its reports are filtered before they enter the log.
"""

import math
import sys
from collections.abc import Callable, Iterable
from itertools import islice

from msgspec.structs import replace

from lomara.core.compatibility import (
    accepts_fractional_counts,
    accepts_incomplete_sums,
    forces_native_updates,
)
from lomara.core.jobs.demand import can_publish, get_open_version
from lomara.core.rounds.sealing import get_end_time, is_abort_due
from lomara.core.state import ClusterState, Job
from lomara.protocol import link
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_task_key
from lomara.protocol.health import WorkerHealth
from lomara.protocol.limits import NormExcess
from lomara.protocol.values import FRACTIONAL_COUNT_MESSAGE
from lomara.protocol.versions import filter_version

MAX_REJECTION_LENGTH = 500
_MAX_NUMBER = 10**15
_MAX_SERIAL_LENGTH = 40  # Hexadecimal digits of the 20 bytes that X.509 allows.
_MIN_CREDIT = 1e-3
_BOXES_PER_SAMPLE_STEP = 12_500


def is_box_of_site(state: ClusterState, box_name: str, site: str) -> bool:
    """A name that no site has enrolled or connected yet may be any site's."""
    box = state.boxes.get(box_name)
    return (state.find_enrolled_site(box_name) or (box.site if box else site)) == site


def filter_frame(
    state: ClusterState,
    site: str,
    frame: link.ReportFrame,
    is_signed: Callable[[link.SumStored], bool],
) -> link.ReportFrame:
    """Return the frame of a gateway of `site` with bounded values, or raise "forbidden"."""
    reports = [_filter_report(state, site, report, is_signed) for report in frame.reports]
    health = frame.credits and frame.credits.health
    credits = frame.credits and link.Credits(
        _clamp_number(frame.credits.leases_per_second, _MIN_CREDIT),
        _clamp_number(frame.credits.bytes_per_second, _MIN_CREDIT),
        aggregation_count=0,
        queue_seconds=_clamp_number(frame.credits.queue_seconds),
        # Without its slowness: dividing a job among further gateways would add sums.
        health=WorkerHealth(health.failure[:MAX_REJECTION_LENGTH]) if health else None,
    )
    return link.ReportFrame(int(_clamp_number(frame.sequence)), reports, credits)


def _clamp_number(value: float, minimum: float = 0.0, maximum: float = _MAX_NUMBER) -> float:
    return minimum if math.isnan(value) else min(max(value, minimum), maximum)


def _clamp_excess(excess: NormExcess) -> NormExcess:
    norm = excess.norm and _clamp_number(excess.norm, maximum=sys.float_info.max)
    sample_count = int(_clamp_number(excess.sample_count, minimum=1))
    return NormExcess(norm, sample_count, _clamp_number(excess.limit), excess.key)


def _filter_report(
    state: ClusterState,
    site: str,
    report: link.Report,
    is_signed: Callable[[link.SumStored], bool],
) -> link.Report:
    def check_leases(*lease_ids: str) -> None:
        for lease_id in lease_ids:
            if not is_box_of_site(state, lease_id.rpartition(":")[0], site):
                raise LomaraError("forbidden", f"lease {lease_id!r} is not of site {site}")

    def check_evaluations(*evaluations: Evaluation) -> None:
        check_leases(*(evaluation.lease for evaluation in evaluations))
        if not accepts_fractional_counts(state) and any(
            x.has_fractional_count for x in evaluations
        ):
            raise LomaraError("forbidden", FRACTIONAL_COUNT_MESSAGE)

    match report:
        case link.BoxJoined(connection, hello):
            if hello.site == site and is_box_of_site(state, hello.box, site):
                serial, version = report.serial[:_MAX_SERIAL_LENGTH], filter_version(report.version)
                return replace(report, serial=serial, version=version)
            # A box with a valid certificate can be at fault, so the gateway keeps its link.
            return link.BoxLeft(hello.box, connection, 0.0)
        case link.BoxLeft():  # It affects only a box that is connected to the reporting worker.
            return replace(report, silent_seconds=_clamp_number(report.silent_seconds))
        case link.BoxSent(Evaluation() as evaluation):
            check_evaluations(evaluation)
            return report
        case link.BoxSent(message):
            check_leases(message.lease)
            return report
        case link.UpdateRejected():
            check_leases(report.lease, *report.comparable_leases)
            excess = report.excess and _clamp_excess(report.excess)
            return replace(report, message=report.message[:MAX_REJECTION_LENGTH], excess=excess)
        case link.ReserveMembers():
            check_leases(*report.leases)
            return report
        case link.SumIncomplete() if accepts_incomplete_sums(state):
            check_leases(*report.leases)
            return report
        case link.EvaluationsPooled():
            check_evaluations(*report.evaluations)
            return report
        case link.EvaluationHeld(lease_id):
            check_leases(lease_id)
            return report
        case link.SumStored() if is_signed(report):
            check_leases(*(update.lease for update in report.updates))
            pooled_norm = report.pooled_norm and _clamp_number(report.pooled_norm)
            return replace(report, signature=b"", pooled_norm=pooled_norm)
        case link.SpoolChanged(spool_bytes):
            return link.SpoolChanged(int(_clamp_number(spool_bytes)))
    raise LomaraError("forbidden", f"a gateway may not report this {type(report).__name__}")


def restrict_directory(state: ClusterState, directory: link.Directory, site: str) -> link.Directory:
    """Leave out other sites, and the addresses between the cluster's own nodes."""
    gateways = tuple(info for info in directory.gateways if info.site == site)
    return replace(
        directory,
        workers=[replace(info, peer_address="") for info in directory.workers],
        zones={},
        site_cells={site: state.get_site_cell(site)},
        gateways=gateways,
        other_gateway_count=len(directory.gateways) - len(gateways),
        gateway_sites={site: directory.gateway_sites.get(site, 1)},
        revoked_boxes=[
            name for name in directory.revoked_boxes if is_box_of_site(state, name, site)
        ],
        revoked_sites=[name for name in directory.revoked_sites if name == site],
    )


def create_round_deadlines(state: ClusterState, jobs: Iterable[Job]) -> link.RoundDeadlines:
    """List those of the jobs that can still publish an update."""
    order = link.RoundDeadlines({})
    for job in jobs:
        if can_publish(state, job):
            keys = [get_task_key(name, state.tasks[name].id) for name in job.tasks]
            deadline = _create_deadline(state, job)
            order.deadlines |= dict.fromkeys(keys, deadline)
    return order


def _is_minimum_sent(state: ClusterState, job: Job) -> bool:
    """Whether the open round lacks updates, and live gateways are already sending enough."""
    current = job.open_round
    missing_count = max(job.spec.min_updates, current.min_box_count) - current.box_count
    if missing_count <= 0:
        return False
    # Every batch asks this of every overdue round, so a large fleet's leases are sampled.
    step = 1 + len(state.boxes) // _BOXES_PER_SAMPLE_STEP
    sample = islice(job.leases.items(), 0, None, step)
    leases = (state.boxes[box].leases[lease_id] for box, lease_id in sample)
    sent = (lease for lease in leases if lease.sum_id and lease.upload_worker in state.workers)
    return missing_count <= step * sum(1 for _ in sent)


def _count_possible_boxes(state: ClusterState, job: Job) -> int:
    """Every lease that no longer runs may be a held update."""
    current = job.open_round
    held_count = job.started_lease_count - state.tasks[job.tasks[0]].running_count
    return current.box_count + held_count + (current.remote.held_count if current.remote else 0)


def _create_deadline(state: ClusterState, job: Job) -> link.RoundDeadline:
    spec, current, task = job.spec, job.open_round, state.tasks[job.tasks[0]]
    due_time = get_end_time(job)
    possible_count = _count_possible_boxes(state, job)
    is_abort_postponed = current.minimum_time is None and is_abort_due(state, job)
    is_waiting = (
        (
            (state.time >= due_time or is_abort_postponed)
            and possible_count >= spec.min_updates
            and not _is_minimum_sent(state, job)
        )
        or task.status == "cancelled"
        or possible_count >= spec.target_count
        or (spec.target_updates == "all" and bool(job.leases) and task.running_count == 0)
    )
    if state.time >= due_time:  # Further sums cannot help the round, so they keep their schedule.
        due_time += spec.round_seconds * (1 + (state.time - due_time) // spec.round_seconds)
    open_version = get_open_version(state, job)
    return link.RoundDeadline(
        due_time=0.0 if is_waiting else due_time,
        round_seconds=spec.round_seconds,
        min_base_version=open_version - 1 - spec.max_staleness,
        is_final=open_version == spec.max_versions,
        latest_version=task.versions[-1].number,
        is_cancelled=task.status == "cancelled",
        accepts_incomplete_sums=accepts_incomplete_sums(state),
        forces_native_updates=forces_native_updates(state),
    )

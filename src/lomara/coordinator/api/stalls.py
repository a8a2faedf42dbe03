"""Why a running task publishes no version, whatever share it holds."""

from collections.abc import Mapping

from lomara.coordinator.api.operations.recovery import describe_unreadable_inputs
from lomara.core.evaluations.retries import find_failing_members
from lomara.core.jobs.demand import get_latest_version, is_waiting_for_members
from lomara.core.jobs.members import (
    count_member_boxes,
    count_reported_boxes,
    find_member_below_minimum,
)
from lomara.core.state import ClusterState, Job, Task
from lomara.leadership.availability import FAILING
from lomara.leadership.explanations import describe_incomplete_family
from lomara.protocol.api import ShareStatus
from lomara.protocol.limits import NormExcess, describe_excess

# Real seconds after which a round's aggregation counts as stalled.
MAX_AGGREGATION_SECONDS = 60.0


def _describe_overdue_work(
    state: ClusterState, subject: str, start_time: float, failure: str
) -> str:
    waited_seconds = state.time - start_time
    if waited_seconds > state.clock.to_cluster_seconds(MAX_AGGREGATION_SECONDS):
        cause = f"; the last attempt failed: {failure}" if failure else ""
        return f"{subject} has waited {waited_seconds:.0f} s for the aggregators{cause}"
    return ""


def _describe_failures(share: ShareStatus) -> str:
    return f"its last {share.failure_streak} leases failed, expired or were refused; see its errors"


def _add_causes(description: str, share: ShareStatus) -> str:
    return "; ".join(filter(None, (description, share.incomplete_sum, share.unavailable_boxes)))


def _describe_evaluation_stall(
    state: ClusterState, task: Task, job: Job, share: ShareStatus
) -> str:
    spec, required_count = job.spec, job.spec.evaluation_box_count
    count = task.versions[-1].evaluation_count
    progress = f"it has {count} of evaluation_box_count={required_count} evaluations"
    is_leased = share.running_slot_count > 1e-6 if state.active_cells else task.running_count > 0
    if share.eligible_box_count < required_count and not is_leased:
        return _add_causes(f"{progress}, and {share.eligible_box_count} boxes can run it", share)
    if members := find_failing_members(task):
        name, error_type = list(members.items())[-1]
        return f"{progress}, and {len(members)} boxes fail, such as {name} with {error_type}"
    # An abort restarts open_time, and a failed lease can restart demand_time.
    idle_seconds = state.time - min(job.open_round.open_time, job.demand_time)
    if idle_seconds > (spec.max_staleness + 2) * spec.round_seconds:
        return _add_causes(f"after {idle_seconds:.0f} s, {progress}", share)
    return ""


def find_blocking_rejections(job: Job) -> dict[str, NormExcess]:
    """Return those of this cell's boxes that the limit on norms keeps out of the open round."""
    return {
        name: rejection.excess
        for name, rejection in job.norm_rejections.items()
        if not rejection.is_admitted and name not in job.open_round.boxes
    }


def _describe_needed_rejections(
    job: Job, required_count: int, share: ShareStatus, rejections: Mapping[str, NormExcess]
) -> str:
    """Return an empty string unless the open round needs a box that exceeds the limit on norms."""
    names = list(rejections)
    # These include the rejected boxes beyond the size of norm_rejections.
    failing_count = share.unavailable_box_counts.get(FAILING.code, 0)
    if not names or share.eligible_box_count - max(len(names), failing_count) >= required_count:
        return ""
    excess = rejections[names[-1]]
    others = f" and {len(names) - 1} others" if len(names) > 1 else ""
    return (
        f"the round has {job.open_round.box_count} of the {required_count} boxes that it needs, "
        f"and rejected box {names[-1]}{others}: "
        f"{describe_excess(excess.norm, excess.limit, excess.key)}"
    )


def _describe_missing_sites(state: ClusterState, task: Task, job: Job, share: ShareStatus) -> str:
    idle_seconds = state.time - max(task.versions[-1].publish_time, job.demand_time)
    if not job.missing_site_count or idle_seconds <= 2 * job.spec.round_seconds:
        return ""
    sites = sorted(job.open_round.all_sites)
    progress = f"the round has {len(sites)} of min_sites={job.spec.min_sites} sites"
    return _add_causes(f"after {idle_seconds:.0f} s, {progress}: {', '.join(sites)}", share)


def describe_stall(
    state: ClusterState,
    task: Task,
    share: ShareStatus,
    aggregation_failure: str = "",
    rejections: Mapping[str, NormExcess] | None = None,
) -> str:
    """Return an empty string for a task that makes progress, or is not meant to.

    With several cells, `share`, aggregation_failure and `rejections` are those of all.
    """
    job = state.jobs[task.job]
    spec, current, sealed = job.spec, job.open_round, job.sealed_round
    if task.status != "finished" and (cause := describe_unreadable_inputs(state, task)):
        return cause
    if sealed is not None:
        subject = f"version {get_latest_version(state, job) + 1}"
        if sealed.awaited_cells:
            subject += f", which lacks the updates of the cells {list(sealed.awaited_cells)},"
        return _describe_overdue_work(
            state, subject, sealed.due_time or state.time, aggregation_failure
        )
    if task.status != "running":
        return ""
    if is_waiting_for_members(job):
        return describe_incomplete_family(job)
    if job.model_id is None:
        start_time = job.demand_time or current.open_time
        return _describe_overdue_work(state, "its model", start_time, aggregation_failure)
    if spec.max_versions == 0:
        return _describe_evaluation_stall(state, task, job, share)
    required_count = max(spec.min_updates, current.min_box_count)
    member = find_member_below_minimum(state, job)
    if job.demand != "train":
        return ""
    if current.box_count >= required_count and member is None:
        return _describe_missing_sites(state, task, job, share)
    if share.eligible_box_count < required_count:
        supply = f"{share.eligible_box_count} can run it"
        return _add_causes(f"a version needs {required_count} boxes, and {supply}", share)
    if rejections is None:
        rejections = find_blocking_rejections(job)
    if cause := _describe_needed_rejections(job, required_count, share, rejections):
        return cause
    if share.failure_streak:
        return _describe_failures(share)
    # A round's own clock restarts when it is aborted, and a lease may last for several rounds.
    idle_seconds = state.time - max(task.versions[-1].publish_time, job.demand_time)
    if idle_seconds > (spec.max_staleness + 2) * spec.round_seconds:
        member = next(iter(current.scarce_members), member)
        if member is not None and count_reported_boxes(current) >= required_count:
            advice = "the other members continue after a split"
            if len(job.tasks) == 1:
                advice = "add a box with samples, or lower min_updates"
            return (
                f"only {count_member_boxes(current, member)} of the round's boxes have samples of "
                f"task {member}, fewer than it needs; {advice}"
            )
        progress = f"the round has {current.box_count} of the {required_count} boxes that it needs"
        return _add_causes(f"after {idle_seconds:.0f} s of training, {progress}", share)
    working_count = share.eligible_box_count - share.unavailable_box_counts.get(FAILING.code, 0)
    is_lasting = share.eligible_box_count - share.repeatedly_failing_box_count < required_count
    if working_count < required_count and (is_lasting or idle_seconds > spec.round_seconds):
        supply = f"{working_count} run it without failures"
        return _add_causes(f"a version needs {required_count} boxes, and {supply}", share)
    return ""

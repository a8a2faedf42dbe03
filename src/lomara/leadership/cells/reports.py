"""Describing this cell's rounds, boxes and norms, as often as the root needs them."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice
from operator import attrgetter

from msgspec.structs import replace

from lomara.core.cells.state import RoundCount
from lomara.core.compatibility import counts_sampled_boxes
from lomara.core.jobs.inputs import find_unreadable_inputs
from lomara.core.leases.shared import must_await_shared_lease
from lomara.core.rounds.reopening import list_own_sums
from lomara.core.rounds.sealing import is_update_expected, iterate_last_round_leases
from lomara.core.state import ClusterState, Job
from lomara.core.updates.empty import count_sampled_boxes
from lomara.core.updates.norm_sample import hash_box_name
from lomara.core.updates.unacknowledged import find_uploaded_boxes
from lomara.leadership.cells.frames import JobReport, JobSupply, NormReport
from lomara.leadership.containment import contain_failure
from lomara.scheduling.jobs import JobState
from lomara.scheduling.scheduler import Scheduler

# Real seconds between two reports of a job, unless its seal may depend on them.
REPORT_INTERVAL_SECONDS = 1.0
REPORTS_PER_ROUND = 20  # At least.
DORMANT_INTERVAL_FACTOR = 10
# Between two reports that visit all of a job's leases or updates: for each that such reports of
# all jobs visit, and at most.
REPORT_SECONDS_PER_ITEM = 5e-5
MAX_REPORT_INTERVAL_SECONDS = 10.0
# A scan of the jobs follows the last one by this many real seconds for each job.
SCAN_SECONDS_PER_JOB = 0.0005
# Real seconds between two reports of a job's norms, and while a box may be waiting for the median.
NORM_INTERVAL_SECONDS = 10.0
URGENT_NORM_INTERVAL_SECONDS = 0.5
# Both intervals are at least this for each job that they apply to. A report costs about 5 leases.
NORM_SECONDS_PER_JOB = 0.05
MAX_REPORTED_NORM_COUNT = 64
# One scan has the norms of at most this fraction of the jobs, or of this many.
NORM_SCAN_FRACTION = 1 / 8
MIN_NORM_SCAN_COUNT = 16
MAX_EXAMINED_BACKOFF_COUNT = 64  # In one report.
MIN_SUPPLY_FRACTION = 0.05  # A job keeps its entitlement even if the boxes of all cells fail.


@dataclass(slots=True)
class _Schedule:
    job: Job
    urgent_values: tuple[object, ...] = ()  # A change of these is reported at once.
    report_time: float = -math.inf
    item_count: int = 0  # The leases and updates that its last report visited, if those were all.
    norm_time: float = -math.inf
    # By member: the boxes with samples in and outside the open round, as of sampled_time.
    sampled_totals: dict[str, int] = field(default_factory=dict)
    sampled_time: float = -math.inf
    sampled_revision: int = -1


def may_be_due(job: Job, time: float) -> bool:
    """Whether one more update could seal the job's open round at `time`."""
    if not job.leases and job.demand == "none":
        return False
    return (
        bool(job.spec.target_updates) or time >= job.open_round.open_time + job.spec.round_seconds
    )


class JobReporter:
    """Decides which jobs are due for a report. A new one finds all of them due."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._schedules: dict[str, _Schedule] = {}
        self._next_scan_time = -math.inf
        self._sampled_interval = 0.0  # Cluster seconds between two calls of count_sampled_boxes.

    def request_scan(self) -> None:
        self._next_scan_time = -math.inf

    def start_scan(self) -> bool:
        """Return False if the last scan is too recent."""
        state = self._state
        if state.time < self._next_scan_time:
            return False
        self._next_scan_time = state.get_time_after(SCAN_SECONDS_PER_JOB * len(state.jobs))
        schedules = self._schedules
        for name, job in state.jobs.items():
            if name not in schedules or schedules[name].job is not job:
                schedules[name] = _Schedule(job)
        if len(schedules) > len(state.jobs):
            self._schedules = {name: schedules[name] for name in state.jobs}
        seconds = REPORT_SECONDS_PER_ITEM * sum(len(x.empty_members) for x in state.jobs.values())
        seconds = min(seconds, MAX_REPORT_INTERVAL_SECONDS)
        self._sampled_interval = state.clock.to_cluster_seconds(seconds)
        return True

    def request_report(self, job_name: str) -> None:
        if schedule := self._schedules.get(job_name):
            schedule.report_time = -math.inf

    def create_report(self, scheduler: Scheduler | None, job: Job, is_complete: bool) -> JobReport:
        report = create_job_report(scheduler, self._state, job, is_complete)
        count = report.count
        if len(job.tasks) > 1 and counts_sampled_boxes(self._state):
            count.sampled_counts = self._estimate_sampled_counts(job)
        # The search for an expected update ends at the first one.
        lease_count = 0 if count.expects_updates else len(job.leases)
        update_count = sum(len(item.leases) for item in count.pending_sums)
        self._schedules[job.name].item_count = lease_count + update_count
        return report

    def _estimate_sampled_counts(self, job: Job) -> dict[str, int]:
        """Between two counts, each box that joins the round is assumed to be a counted one."""
        state, schedule, current = self._state, self._schedules[job.name], job.open_round
        joined_counts = {
            task: len(current.boxes) - len(current.empty_boxes.get(task, ())) for task in job.tasks
        }
        is_due = state.time >= schedule.sampled_time + self._sampled_interval
        if is_due or schedule.sampled_revision != job.revision:
            schedule.sampled_time, schedule.sampled_revision = state.time, job.revision
            counts = count_sampled_boxes(state, job)
            schedule.sampled_totals = {task: x + joined_counts[task] for task, x in counts.items()}
        totals = schedule.sampled_totals.items()
        return {task: x - joined_counts[task] for task, x in totals if x > joined_counts[task]}

    def iterate_due_jobs(self) -> Iterator[Job]:
        state = self._state
        seconds = REPORT_SECONDS_PER_ITEM * sum(x.item_count for x in self._schedules.values())
        min_interval = state.clock.to_cluster_seconds(min(seconds, MAX_REPORT_INTERVAL_SECONDS))
        max_interval = state.clock.to_cluster_seconds(REPORT_INTERVAL_SECONDS)
        for name, schedule in self._schedules.items():
            job, is_dormant = schedule.job, name in state.dormant_jobs
            spec, current = job.spec, job.open_round
            urgent_values = (job.revision, job.demand, current.delayed_end_time, bool(job.leases))
            interval = min(max_interval, spec.round_seconds / REPORTS_PER_ROUND)
            if is_dormant:
                interval = DORMANT_INTERVAL_FACTOR * max_interval
            elif spec.max_leases or may_be_due(job, state.time + interval):
                interval = 0.0
            if schedule.item_count and job.demand == "none":
                interval = max(interval, min_interval)
            if (
                state.time >= schedule.report_time + interval
                or urgent_values != schedule.urgent_values
            ):
                schedule.urgent_values, schedule.report_time = urgent_values, state.time
                yield job

    def iterate_due_samples(self) -> Iterator[Job]:
        """Yield the jobs whose norms are due. A private task has none."""
        state = self._state
        schedules = [
            schedule
            for name, schedule in self._schedules.items()
            if schedule.job.spec.privacy is None and name not in state.dormant_jobs
        ]
        are_urgent = [_is_median_urgent(schedule.job) for schedule in schedules]
        max_interval = state.clock.to_cluster_seconds(
            max(NORM_INTERVAL_SECONDS, NORM_SECONDS_PER_JOB * len(schedules))
        )
        urgent_interval = state.clock.to_cluster_seconds(
            max(URGENT_NORM_INTERVAL_SECONDS, NORM_SECONDS_PER_JOB * sum(are_urgent))
        )
        due_schedules = []
        for schedule, is_urgent in zip(schedules, are_urgent, strict=True):
            job = schedule.job
            interval = urgent_interval if is_urgent else max_interval
            if state.time >= schedule.norm_time + min(interval, job.spec.round_seconds / 2):
                due_schedules.append(schedule)
        due_schedules.sort(key=attrgetter("norm_time"))
        max_count = max(MIN_NORM_SCAN_COUNT, int(NORM_SCAN_FRACTION * len(schedules)))
        for schedule in due_schedules[:max_count]:
            schedule.norm_time = state.time
            yield schedule.job


def _is_median_urgent(job: Job) -> bool:
    return bool(job.norm_rejections) or job.norms.median_norm is None


def create_job_report(
    scheduler: Scheduler | None, state: ClusterState, job: Job, is_complete: bool
) -> JobReport:
    """Without a scheduler, which has failed, the rounds still end."""
    report = JobReport(_count_round(state, job), None)
    report.count.is_complete = is_complete
    if scheduler is not None:
        with contain_failure("report of a job's supply"):
            _add_supply(report, scheduler, job)
    record_leases(report, state, job)
    return report


def record_leases(report: JobReport, state: ClusterState, job: Job) -> None:
    running_count = report.running_count = state.tasks[job.tasks[0]].running_count
    report.reserved_lease_count = max(job.quota.max_leases if job.quota else 0, running_count)
    report.usable_lease_count = max(report.usable_lease_count, running_count)


def _add_supply(report: JobReport, scheduler: Scheduler, job: Job) -> None:
    planned = scheduler.jobs[job.name]
    report.count.available_count = planned.count_available_boxes()
    waiting_count = len(job.pending_evaluations)
    waiting_count -= len(job.pending_evaluations.keys() & job.leases.keys())  # Visits the smaller.
    report.evaluation_count = planned.evaluation_lease_count + waiting_count
    backoff_count = _estimate_backoff_count(scheduler, planned)
    # An estimate: the root notices if a cell leaves its part unused.
    idle_count = planned.supply.box_count - len(job.contributors) - len(job.leases) - backoff_count
    report.usable_lease_count = planned.lease_count + waiting_count
    report.usable_lease_count += max(idle_count, 0) if job.demand == "train" else 0
    if planned.index >= 0 and scheduler.planner.has_entitlements:
        report.supply = _measure_supply(scheduler, planned, backoff_count)


def _estimate_backoff_count(scheduler: Scheduler, job: JobState) -> int:
    """Return how many boxes could train the job now, but for their last failures."""
    if job.index < 0 or not job.backoff_boxes:
        return 0
    names, now = list(islice(job.backoff_boxes, MAX_EXAMINED_BACKOFF_COUNT)), scheduler.state.time
    count = sum(
        box.is_online and box.is_available(job) and now < box.failures.get(job.job.name, (0, 0))[1]
        for box in filter(None, map(scheduler.fleet.boxes.get, names))
    )
    return int(count) * len(job.backoff_boxes) // len(names)  # A frame takes no NumPy scalar.


def _measure_supply(scheduler: Scheduler, job: JobState, backoff_count: int) -> JobSupply:
    supply, spec = job.supply, job.job.spec
    slot_count = supply.slot_count * scheduler.planner.get_scale(job)
    if spec.max_leases:
        duty = min(1.0, supply.lease_seconds / spec.round_seconds)
        slot_count = supply.box_count * duty * supply.slots_per_lease
    slot_count *= max(1 - backoff_count / max(supply.box_count, 1), MIN_SUPPLY_FRACTION)
    offering_count = float(scheduler.fleet.offering_counts[job.index])
    return JobSupply(
        slot_count, supply.box_count, offering_count, job.lag_seconds, float(job.ledger.slot_count)
    )


def count_round_boxes(job: Job) -> RoundCount:
    """Return only the counts that decide whether the open round has its minimum."""
    current = job.open_round
    empty_counts = {name: len(boxes) for name, boxes in current.empty_boxes.items() if boxes}
    return RoundCount(
        revision=job.revision,
        box_count=len(current.boxes),
        min_box_count=current.min_box_count,
        empty_counts=dict.fromkeys(current.scarce_members, 0) | empty_counts,
        sites=tuple(sorted(current.sites)),
    )


def _count_round(state: ClusterState, job: Job) -> RoundCount:
    current, abort_seconds = job.open_round, job.spec.abort_seconds
    count = replace(
        count_round_boxes(job),
        refused_count=len(current.refused_boxes - current.boxes),
        held_count=job.started_lease_count - state.tasks[job.tasks[0]].running_count,
        delayed_seconds=current.delayed_seconds,
        expects_updates=any(is_update_expected(state, job, name) for name in job.leases),
        expects_last_updates=next(iterate_last_round_leases(state, job), None) is not None,
        awaits_shared_lease=must_await_shared_lease(state, job),
        extra_update_count=len(current.entries) - len(current.boxes),
    )
    report_time = state.get_time_after(2 * REPORT_INTERVAL_SECONDS)
    is_abort_near = abort_seconds and report_time >= current.open_time + abort_seconds
    is_thin = current.box_count < job.spec.min_updates or current.empty_boxes
    # A gateway with min_sum_size may hold its sum until another cell's updates are uploaded.
    if is_abort_near or (is_thin and max(state.gateway_sites.values(), default=1) > 1):
        count.uploaded_count = len(find_uploaded_boxes(state, job) - current.boxes)
    if not state.is_root and (job.is_stalled or find_unreadable_inputs(state, job)):
        count.pending_sums = tuple(list_own_sums(state, job))
    return count


def create_norm_report(job: Job) -> NormReport:
    """The boxes with the least hashes are a sample of the same kind, only smaller."""
    norms = job.norms
    names, fraction = list(norms.boxes), norms.fraction
    if len(names) > MAX_REPORTED_NORM_COUNT:
        names.sort(key=hash_box_name)
        fraction = hash_box_name(names[MAX_REPORTED_NORM_COUNT])
        del names[MAX_REPORTED_NORM_COUNT:]
    # Without its version, a box's value changes only with its reports.
    boxes = {name: replace(norms.boxes[name], version=0) for name in names}
    return NormReport(job.task_ids, fraction, boxes)

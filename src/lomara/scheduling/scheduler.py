"""The scheduler: it follows the state on every replica, and decides leases on the leader."""

import math
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import chain, islice

import msgspec

from lomara.core.state import ClusterState, Job
from lomara.scheduling import lag, policy
from lomara.scheduling.contention import update_contention
from lomara.scheduling.delays import plan_delays
from lomara.scheduling.dispatch import Decision, Dispatcher
from lomara.scheduling.fleet import BoxState, BoxTime
from lomara.scheduling.idle_slots import list_upcoming_jobs
from lomara.scheduling.jobs import JobState
from lomara.scheduling.last_starts import list_last_start_jobs
from lomara.scheduling.ledger import SAMPLE_SECONDS, WINDOW_SECONDS, SavedLedger
from lomara.scheduling.observer import SchedulingObserver
from lomara.scheduling.overruns import record_overdue_training
from lomara.scheduling.planner import list_claims
from lomara.scheduling.preferences import Preferences
from lomara.scheduling.refresh_schedule import RefreshSchedule
from lomara.scheduling.scan_timer import ScanTimer
from lomara.scheduling.training_time import SavedTrainingTime
from lomara.scheduling.understatement import update_yielding

FORMAT_VERSION = 1
# Lags are updated this often, and DRF and the preferences every SAMPLE_SECONDS.
REFRESH_SECONDS = 1.0
# Real seconds between two restarts of the plan. Each visits all jobs, so a burst shares one.
RESTART_SECONDS_PER_JOB = 0.004
MAX_RESTART_SECONDS = 1.0
# One plan() examines at most this many boxes, or steps of a search, without a decision.
MAX_IDLE_VISIT_COUNT = 100
# Real seconds for which an idle fleet waits for a merged model.
MAX_COMPOSITION_WAIT_SECONDS = 5.0
# Bounds a snapshot. A replica that starts from one measures the other times again.
MAX_SAVED_TIME_COUNT = 50_000


class SavedJob(msgspec.Struct, array_like=True):
    ledger: SavedLedger
    train_seconds: float
    slow_box_credit: float = 0.0  # Unused, but part of format 1.


class SavedScheduler(msgspec.Struct):
    format_version: int
    jobs: dict[str, SavedJob]
    last_refresh_time: float
    lags: dict[str, tuple[float, float]] = {}  # Each job's lag_seconds and started_seconds.
    slowdowns: list[float] = []  # In the order of the state's boxes. 0: not measured.
    speed_expiry_times: list[float] = []  # In the same order.
    training_times: dict[str, SavedTrainingTime] = {}  # By job name.
    box_times: list[tuple[str, str, BoxTime]] = []  # With the names of the box and the job.


class Scheduler(SchedulingObserver):
    def __init__(
        self, state: ClusterState, saved: bytes | None, report_error: Callable[[Exception], None]
    ) -> None:
        """`report_error` is called with each exception that the scheduler survives."""
        super().__init__(state, report_error)
        self._restart_timer = ScanTimer(state, RESTART_SECONDS_PER_JOB, MAX_RESTART_SECONDS)
        self._deferred_jobs: list[JobState] = []
        self._limited_job_names: list[str] = []  # Of the last set_lease_limits.
        self._max_substitute_bytes = 0  # Of the box that is being visited.
        self._refresh_time = self._next_sample_time = state.time
        self._refresh_schedule = RefreshSchedule([], REFRESH_SECONDS)
        self._refreshed_change_count = 0
        self._exposure_seconds = 0.0  # Recent slot-seconds, in which _vanished_slot_count vanished.
        self.has_pending_work = False  # plan() stopped at a bound on its time: call it again.
        for job in state.jobs.values():
            self.on_job_changed(job)
        for box in state.boxes.values():
            self.on_box_changed(box)
            for lease in box.leases.values():
                if lease.running:
                    self.on_lease_started(lease)
                elif lease.capacity_state == "queued":
                    self.on_lease_queued(lease)
        for job in state.jobs.values():
            self.on_evaluations_added(job, job.pending_evaluations)
        if saved is not None:
            self._load(msgspec.msgpack.decode(saved, type=SavedScheduler))

    def save(self) -> bytes:
        saved = SavedScheduler(FORMAT_VERSION, {}, now := self.state.time)
        for name, job in self.jobs.items():
            ledger = job.ledger.save(now)
            saved.jobs[name] = SavedJob(ledger, job.train_seconds)
            saved.lags[name] = (job.lag_seconds, job.started_seconds)
            saved.training_times[name] = job.training_time.save()
        saved.box_times = list(islice(self._iterate_box_times(), MAX_SAVED_TIME_COUNT))
        saved.slowdowns = [b.slowdown * b.is_speed_measured for b in self.fleet.boxes.values()]
        saved.speed_expiry_times = [box.speed_expiry_time for box in self.fleet.boxes.values()]
        return msgspec.msgpack.encode(saved)

    def _iterate_box_times(self) -> Iterator[tuple[str, str, BoxTime]]:
        job_names = {job.training_time: name for name, job in self.jobs.items()}
        for box_name, box in self.fleet.boxes.items():
            for key, item in box.times.items():
                if key in job_names:
                    yield box_name, job_names[key], item

    def _load(self, saved: SavedScheduler) -> None:
        if saved.format_version != FORMAT_VERSION:
            return  # Only the recent shares are lost, and they accumulate again.
        boxes = self.fleet.boxes.values()
        times = saved.speed_expiry_times or [self.state.time] * len(boxes)
        for box, slowdown, expiry_time in zip(boxes, saved.slowdowns, times, strict=False):
            box.slowdown, box.is_speed_measured = slowdown or 1.0, slowdown > 0
            box.speed_expiry_time = expiry_time
        for name, item in saved.jobs.items():
            job = self.jobs[name]
            job.ledger.load(item.ledger)
            job.totals = job.ledger.get_totals(self.state.time)
            job.training_time.seconds = item.train_seconds
            if name in saved.training_times:
                job.training_time.load(saved.training_times[name])
            job.lag_seconds, job.started_seconds = saved.lags.get(name, (0.0, job.started_seconds))
        for box_name, job_name, box_time in saved.box_times:
            box = self.fleet.boxes[box_name]
            box.times[self.jobs[job_name].training_time] = box_time
            box.time_expiry_time = min(box.time_expiry_time, box_time.expiry_time)

    def plan(self, should_stop: Callable[[], bool] = lambda: False) -> Iterator[Decision]:
        """Yield the decisions that are due. The caller applies each one before it resumes.

        It calls should_stop between the visits that decide nothing, when the caller cannot.
        """
        self.follow()
        now, planner, queue, jobs = self.state.time, self.planner, self._queue, self.fleet.jobs
        self.has_pending_work = planner.has_pending_step
        # A new merged job must not find the fleet given away once its model is composed.
        start_time = now - self.state.clock.to_cluster_seconds(MAX_COMPOSITION_WAIT_SECONDS)
        waiting = (j.job.model_id is None and j.pending_since > start_time for j in jobs)
        if not planner.has_entitlements or (not any(j.lease_count for j in jobs) and any(waiting)):
            return
        self.has_pending_work = True
        # When many leases end together, their successors' deadlines must include any delay.
        if self._are_delays_due or 4 * len(queue.changed) > len(self.fleet.boxes):
            self._are_delays_due = False
            yield from plan_delays(self.state, self.list_active_jobs(), self.fleet, queue)
        decide, idle_visit_count = self._dispatcher.decide, 0
        for box in queue.iterate(self.list_active_jobs, now):
            decisions = decide(box, now) if box and box.is_online else ()
            self._max_substitute_bytes = 0
            yield from decisions
            if box:
                if self._max_substitute_bytes:
                    yield from self._decide_substitutes(box, now)
                queue.record_visit(box, not decisions, now)
            if decisions:
                continue
            idle_visit_count += 1
            # The next plan repeats the last visit, so only a second one is progress.
            if idle_visit_count > MAX_IDLE_VISIT_COUNT or (should_stop() and idle_visit_count > 1):
                return
        # These come last, so they take no time from a leader that has free slots to fill.
        changes = self._work_planner.iterate_changes(jobs, now)
        for decision in chain(changes, self.successors.iterate_grants(self._dispatcher, now)):
            if decision:
                yield decision
            elif (idle_visit_count := idle_visit_count + 1) > MAX_IDLE_VISIT_COUNT:
                return
        self.has_pending_work = planner.has_pending_step

    def follow(self) -> None:
        """Keep the plan and the lags current. A follower does so too, for when it takes over."""
        now, planner, fleet = self.state.time, self.planner, self.fleet
        if self._are_jobs_changed and self._restart_timer.try_start_scan():
            self._are_jobs_changed = self.has_removed_job = False
            for job in fleet.jobs:
                job.index = -1
            jobs = [job for job in self.list_active_jobs() if job.is_pending]
            self._dispatcher = Dispatcher(self.state, jobs, self.jobs)
            fleet.set_jobs(jobs)
            planner.restart()
        while self._deferred_jobs:
            job = self._deferred_jobs.pop()
            job.is_deferred = job.is_throttled = False
            self._dispatcher.update_job(job, now)
        if self.has_removed_job:
            return
        is_due = now >= self._refresh_time + REFRESH_SECONDS
        # While a fleet connects, the entitlements of a moment ago are misleading.
        is_due |= 4 * (fleet.change_count - self._refreshed_change_count) > len(fleet.boxes)
        if is_due and planner.has_entitlements:
            planner.check_drift()
        planner.advance_solver()
        if planner.has_entitlements and (is_due or planner.has_changes):
            self._refresh(now)

    def defer_job(self, job: Job) -> None:
        """The leader refused a grant of the job. Grant it nothing more in this pass."""
        state = self.jobs[job.name]
        state.is_deferred = True
        self._deferred_jobs.append(state)
        self._dispatcher.update_job(state, self.state.time)

    def throttle_job(self, job: Job) -> None:
        """Like defer_job, but other jobs get the refused box, and no box stays idle for `job`."""
        self.jobs[job.name].is_throttled = True
        self.defer_job(job)
        self.request_substitute(sys.maxsize)

    def request_substitute(self, max_upload_bytes: int) -> None:
        """The leader withheld a grant. Decide its box again, for jobs with at most that update."""
        self._max_substitute_bytes = max_upload_bytes

    def _decide_substitutes(self, box: BoxState, now: float) -> list[Decision]:
        box.max_upload_bytes = self._max_substitute_bytes
        decisions = self._dispatcher.decide(box, now)
        box.max_upload_bytes = math.inf
        return decisions

    def set_lease_limits(self, limits: dict[str, int]) -> None:
        """Replace the most leases of each job that the servers can take."""
        for job in filter(None, map(self.jobs.get, chain(self._limited_job_names, limits))):
            if (limit := limits.get(job.job.name, math.inf)) != job.server_lease_count:
                job.server_lease_count = limit
                self._dispatcher.update_job(job, self.state.time)
        self._limited_job_names = list(limits)

    def _refresh(self, now: float) -> None:
        """Scale the entitlements to the online fleet, and update every job's target and lag."""
        planner, jobs = self.planner, self.fleet.jobs
        elapsed, self._refresh_time = now - self._refresh_time, now
        self._refreshed_change_count = self.fleet.change_count
        due_jobs, scales = jobs, planner.get_scales().tolist()
        if (is_sample_due := now >= self._next_sample_time) or planner.has_changes:
            self._refresh_schedule = RefreshSchedule(jobs, REFRESH_SECONDS)
        else:
            jobs, due_jobs = self._refresh_schedule.select_jobs(self.fleet.offering_counts)
        for job in jobs:
            if (quota := job.job.quota) and quota.slot_count is not None:
                slot_count = quota.scale_slot_count(float(self.fleet.offering_counts[job.index]))
                job.update_can_publish()
            else:
                slot_count = sum(planner.slot_counts[name] for name in job.job.tasks)
                slot_count *= 1 if job.job.spec.max_leases else scales[job.index]
            job.set_entitlement(slot_count * job.is_pending, now)
            self._exposure_seconds += elapsed * job.ledger.slot_count
        if is_sample_due:
            self._record_samples(now)
        is_plan_due = (is_sample_due or planner.has_changes) and jobs and planner.capacity.any()
        if is_plan_due:
            claims = list_claims(self.state, [job.job.tasks for job in jobs])
            lag.apply_drf(jobs, claims, planner.capacity)
        for job in due_jobs:
            job.update_times(self.state)
            record_overdue_training(job, self.fleet.boxes, now)
            if is_plan_due or job.can_publish:
                job.is_unsatisfiable = not job.can_publish and (
                    0
                    < job.supply.box_count
                    < job.own_min_updates - self.fleet.count_offline_boxes(job)
                )
        update_contention(due_jobs, planner.capacity[0])
        update_yielding(jobs, now)
        lag.update_peer_waits(due_jobs, now)
        for job in due_jobs:
            lag.update_lag(job, elapsed, now)
            lag.update_limits(job, now)
            self._dispatcher.update_job(job, now)
        if is_plan_due:
            self._dispatcher.preferences = Preferences(jobs)
        self._dispatcher.upcoming_jobs = list_upcoming_jobs(jobs, now)
        self._dispatcher.last_start_jobs = list_last_start_jobs(due_jobs, now)
        self._queue.last_start_jobs = self._dispatcher.last_start_jobs
        self.successors.refresh(jobs, now)
        planner.has_changes, self._are_delays_due = False, True

    def _record_samples(self, now: float) -> None:
        self._next_sample_time = now + SAMPLE_SECONDS
        hazard = self._vanished_slot_count / (self._exposure_seconds + WINDOW_SECONDS)
        self._vanished_slot_count *= 1 - SAMPLE_SECONDS / WINDOW_SECONDS
        self._exposure_seconds *= 1 - SAMPLE_SECONDS / WINDOW_SECONDS
        for job in self.jobs.values():
            # A lease that vanishes has run for half its time, and is more likely a long one.
            seconds = job.squared_seconds / (job.lease_seconds + 1e-9) * job.duration_factor
            job.loss_fraction = min(hazard * seconds / 2, policy.MAX_LOSS_FRACTION)
            job.revoked_seconds *= 1 - SAMPLE_SECONDS / WINDOW_SECONDS
            job.conflicts = Counter({name: n // 2 for name, n in job.conflicts.items() if n > 1})
            if job.is_pending:
                job.ledger.record_sample(now)

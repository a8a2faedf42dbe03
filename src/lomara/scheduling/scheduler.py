"""The scheduler: it follows the state on every replica, and decides leases on the leader."""

import math
from collections import Counter
from collections.abc import Callable, Iterator

import msgspec
import numpy as np

from lomara.core.state import ClusterState, Job
from lomara.protocol.api import Outlook, ShareStatus
from lomara.protocol.tasks import TaskSpec
from lomara.scheduling import lag, policy
from lomara.scheduling.census import Census
from lomara.scheduling.dispatch import Decision, Dispatcher
from lomara.scheduling.drf import Claim
from lomara.scheduling.explanations import describe_share, find_obstacles
from lomara.scheduling.forecast import Demand, create_outlook
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import SAMPLE_SECONDS, WINDOW_SECONDS, SavedLedger
from lomara.scheduling.observer import SchedulingObserver
from lomara.scheduling.planner import estimate_entitlements, list_claims
from lomara.scheduling.preferences import Preferences
from lomara.scheduling.requirements import Requirements

FORMAT_VERSION = 1
# Lags are updated this often, and DRF and the preferences every SAMPLE_SECONDS.
REFRESH_SECONDS = 1.0
# One plan() examines at most this many boxes, or steps of a search, without a decision.
MAX_IDLE_VISIT_COUNT = 100
# Real seconds for which an idle fleet waits for a merged model.
MAX_COMPOSITION_WAIT_SECONDS = 5.0


class SavedJob(msgspec.Struct, array_like=True):
    ledger: SavedLedger
    train_seconds: float
    slow_box_credit: float


class SavedScheduler(msgspec.Struct):
    format_version: int
    jobs: dict[str, SavedJob]
    last_refresh_time: float
    lags: dict[str, tuple[float, float]] = {}  # Each job's lag_seconds and started_seconds.
    slowdowns: list[float] = []  # In the order of the state's boxes. 0: not measured.


class Scheduler(SchedulingObserver):
    def __init__(
        self, state: ClusterState, saved: bytes | None, report_error: Callable[[Exception], None]
    ) -> None:
        """`report_error` is called with each exception that the scheduler survives."""
        super().__init__(state, report_error)
        self._deferred_jobs: list[JobState] = []
        self._refresh_time = self._next_sample_time = state.time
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
        if saved is not None:
            self._load(msgspec.msgpack.decode(saved, type=SavedScheduler))

    def save(self) -> bytes:
        saved = SavedScheduler(FORMAT_VERSION, {}, now := self._state.time)
        for name, job in self._jobs.items():
            saved.jobs[name] = SavedJob(
                job.ledger.save(now), job.train_seconds, job.slow_box_credit
            )
            saved.lags[name] = (job.lag_seconds, job.started_seconds)
        saved.slowdowns = [
            box.slowdown * box.is_speed_measured for box in self._fleet.boxes.values()
        ]
        return msgspec.msgpack.encode(saved)

    def _load(self, saved: SavedScheduler) -> None:
        if saved.format_version != FORMAT_VERSION:
            return  # Only the recent shares are lost, and they accumulate again.
        for box, slowdown in zip(self._fleet.boxes.values(), saved.slowdowns, strict=False):
            box.slowdown, box.is_speed_measured = slowdown or 1.0, slowdown > 0
        for name, saved_job in saved.jobs.items():
            job = self._jobs[name]
            job.ledger.load(saved_job.ledger)
            job.totals = job.ledger.get_totals(self._state.time)
            job.train_seconds, job.slow_box_credit = (
                saved_job.train_seconds,
                saved_job.slow_box_credit,
            )
            job.lag_seconds, job.started_seconds = saved.lags.get(name, (0.0, job.started_seconds))

    def plan(self) -> Iterator[Decision]:
        """Yield the decisions that are due. The caller applies each one before it resumes."""
        now, planner, queue = self._state.time, self._planner, self._queue
        self.follow()
        self.has_pending_work = planner.has_pending_step
        if not planner.has_entitlements or self._is_awaiting_composition():
            return
        self.has_pending_work = True
        decide, idle_visit_count = self._dispatcher.decide, 0
        for box in queue.iterate(now):
            decisions = decide(box, now) if box and box.is_online else ()
            yield from decisions
            if box and box.box.free_slot_count:
                queue.add_idle(box)
                if decisions and box.wake_time < math.inf:  # A suspension left a slot free.
                    box.wake_time = now
            if not decisions and (idle_visit_count := idle_visit_count + 1) > MAX_IDLE_VISIT_COUNT:
                return
        self.has_pending_work = planner.has_pending_step

    def follow(self) -> None:
        """Keep the plan and the lags current. A follower does so too, for when it takes over."""
        now, planner, fleet = self._state.time, self._planner, self._fleet
        if self._are_jobs_changed:
            self._are_jobs_changed = False
            for job in self._jobs.values():
                job.index = -1
            jobs = [
                job for job in self._jobs.values() if job.is_pending or job.job.demand != "none"
            ]
            self._dispatcher = Dispatcher(jobs)
            fleet.set_jobs(jobs)
            planner.restart()
        while self._deferred_jobs:
            job = self._deferred_jobs.pop()
            job.is_deferred = False
            self._dispatcher.update_job(job, now)
        is_due = now >= self._refresh_time + REFRESH_SECONDS
        # While a fleet connects, the entitlements of a moment ago are misleading.
        is_due |= 4 * (fleet.change_count - self._refreshed_change_count) > len(fleet.boxes)
        if is_due and planner.has_entitlements:
            planner.check_drift()
        planner.advance_solver()
        if planner.has_entitlements and (is_due or planner.has_news):
            self._refresh(now)

    def defer_job(self, job: Job) -> None:
        """The leader refused a grant of the job. Grant it nothing more in this pass."""
        state = self._jobs[job.name]
        if not state.is_deferred:
            state.is_deferred = True
            self._deferred_jobs.append(state)
            self._dispatcher.update_job(state, self._state.time)

    def set_lease_limits(self, limits: dict[str, int]) -> None:
        """Replace the most leases of each job that the servers can take."""
        for name, job in self._jobs.items():
            if (limit := limits.get(name, math.inf)) != job.server_lease_count:
                job.server_lease_count = limit
                self._dispatcher.update_job(job, self._state.time)

    def get_entitled_slot_count(self, job_name: str) -> float:
        return self._jobs[job_name].ledger.entitled_slot_count

    def explain(self, task_name: str) -> ShareStatus:
        task, capacity = self._state.tasks[task_name], self._planner.capacity
        job = self._jobs[task.job]
        fraction = self._divide_among_tasks(job.job.tasks)[task_name]
        demand = (task.spec, job.supply, job.ledger.entitled_slot_count * fraction)
        others = self._list_demands(task.job) if job.is_synchronous else []
        outlook = create_outlook(demand, others, float(capacity[0]))
        return describe_share(job, fraction, capacity, outlook, self._state.time)

    def check_feasibility(
        self, spec: TaskSpec, download_bytes: int, upload_bytes: int
    ) -> list[str]:
        """Return why no known box, online or not, can run the task or reach its minimum."""
        requirements = Requirements(
            spec, (spec.tenant,), (spec.name,), download_bytes, upload_bytes
        )
        return find_obstacles(requirements, self._fleet.take_snapshot(include_offline=True))

    def forecast(self, spec: TaskSpec, download_bytes: int, upload_bytes: int) -> Outlook:
        """Return what a task can expect of the online fleet once it is submitted."""
        requirements = Requirements(
            spec, (spec.tenant,), (spec.name,), download_bytes, upload_bytes
        )
        census, others = Census(self._fleet.take_snapshot()), self._list_demands(spec.name)
        census.add_job(requirements)
        demands = [*others, (spec, census.supplies[requirements], 0.0)]
        weights, slot_count = self._state.tenant_weights, float(census.fleet.slot_counts.sum())
        claims = [
            Claim(i, s.tenant, weights.get(s.tenant, 1.0), s.weight)
            for i, (s, _, _) in enumerate(demands)
        ]
        # A job that is not planned yet is taken to be able to use any slot.
        maximums = np.array(
            [
                item.slot_count if item.lease_seconds or s is spec else slot_count
                for s, item, _ in demands
            ]
        )
        counts = estimate_entitlements(slot_count, claims, maximums).tolist()
        demands = [(item[0], item[1], count) for item, count in zip(demands, counts, strict=True)]
        return create_outlook(demands[-1], demands[:-1], slot_count)

    def _list_demands(self, excluded_name: str) -> list[Demand]:
        jobs = (job for name, job in self._jobs.items() if job.is_pending and name != excluded_name)
        return [(job.job.spec, job.supply, job.ledger.entitled_slot_count) for job in jobs]

    def _is_awaiting_composition(self) -> bool:
        """Return whether a new merged job would find the fleet given away if granting began now."""
        state, jobs = self._state, self._fleet.jobs
        start_time = state.time - MAX_COMPOSITION_WAIT_SECONDS * state.time_scale
        return any(
            job.job.model_id is None and job.pending_since > start_time for job in jobs
        ) and not any(job.lease_count for job in jobs)

    def _refresh(self, now: float) -> None:
        """Scale the entitlements to the online fleet, and update every job's target and lag."""
        planner, jobs = self._planner, self._fleet.jobs
        elapsed, self._refresh_time = now - self._refresh_time, now
        self._refreshed_change_count = self._fleet.change_count
        for job, scale in zip(jobs, planner.get_scales().tolist(), strict=True):
            slot_count = sum(planner.slot_counts[name] for name in job.job.tasks)
            job.ledger.set_entitlement(slot_count * (1 if job.job.spec.max_leases else scale), now)
            self._exposure_seconds += elapsed * job.ledger.slot_count
        is_sample_due = now >= self._next_sample_time
        if is_sample_due:
            self._next_sample_time = now + SAMPLE_SECONDS
            self._record_samples(now)
        is_plan_due = (is_sample_due or planner.has_news) and jobs and planner.capacity.all()
        if is_plan_due:
            lag.apply_drf(
                jobs, list_claims(self._state, [j.job.tasks for j in jobs]), planner.capacity
            )
        for job in jobs:
            job.update_times(now)
            lag.update_lag(job, elapsed, now)
            lag.update_pacing(job, now)
            # A late round takes any box, since the large ones may be fewer than min_updates.
            limit = job.job.spec.max_leases
            is_limited = (
                not job.is_round_late(now) or now < job.open_time + job.job.spec.round_seconds
            )
            job.least_slot_count = (
                int(job.ledger.entitled_slot_count / limit + 0.25) if limit and is_limited else 1
            )
            self._dispatcher.update_job(job, now)
        if is_plan_due:
            self._dispatcher.preferences = Preferences(jobs, planner.census.slow_uplink_mbps)
        planner.has_news = False

    def _record_samples(self, now: float) -> None:
        hazard = self._vanished_slot_count / (self._exposure_seconds + WINDOW_SECONDS)
        self._vanished_slot_count *= 1 - SAMPLE_SECONDS / WINDOW_SECONDS
        self._exposure_seconds *= 1 - SAMPLE_SECONDS / WINDOW_SECONDS
        for job in self._jobs.values():
            # A lease that vanishes has run for half its time, and is more likely a long one.
            seconds = job.squared_seconds / (job.lease_seconds + 1e-9) * job.duration_factor
            job.loss_fraction = min(hazard * seconds / 2, policy.MAX_LOSS_FRACTION)
            job.conflicts = Counter({name: n // 2 for name, n in job.conflicts.items() if n > 1})
            if job.is_pending:
                job.ledger.record_sample(now)

"""The scheduler: it observes the state on every replica, and decides leases on the leader."""

from collections.abc import Callable, Iterator

import msgspec
import numpy as np

from lomara.core.commands import GrantLease, PreemptLease
from lomara.core.demand import get_latest_version
from lomara.core.observer import StateObserver, StopReason
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.protocol.api import ShareStatus
from lomara.protocol.box import Release
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import parse_lease_id
from lomara.scheduling.drf import compute_effective_weights
from lomara.scheduling.estimates import (
    estimate_lease_seconds,
    record_expiry,
    record_failure,
    record_grant,
    record_upload,
)
from lomara.scheduling.explanations import describe_share, find_obstacles
from lomara.scheduling.fleet import BoxState, Fleet, RunningLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import SAMPLE_SECONDS, SavedLedger
from lomara.scheduling.placement import Placer, has_free_capacity
from lomara.scheduling.planner import Planner, list_claims
from lomara.scheduling.preemption import Preemptor
from lomara.scheduling.queue import BoxQueue
from lomara.scheduling.requirements import Requirements
from lomara.scheduling.reservations import BoxTimers, set_exclusions, set_reservations

FORMAT_VERSION = 1
# The targets are refreshed after this time, and after this many grants or grants per box.
REFRESH_SECONDS = 2.0
MIN_REFRESH_GRANT_COUNT = 10
REFRESH_GRANTS_PER_BOX = 0.05
PREEMPTION_INTERVAL_SECONDS = 0.25
# With this fraction of the boxes awaiting a decision, no job starves: only the leader is behind.
FILLING_BACKLOG_FRACTION = 0.1
# One plan() examines at most this many boxes without a grant.
MAX_IDLE_VISIT_COUNT = 500
# The fraction of a job's grants that go to slow boxes, relative to their part of its boxes.
SLOW_BOX_PARTICIPATION = 0.68


class SavedJob(msgspec.Struct, array_like=True):
    ledger: SavedLedger
    train_seconds: float
    slow_box_credit: float
    difficulty_correction: float = 0.0


class SavedScheduler(msgspec.Struct):
    format_version: int
    jobs: dict[str, SavedJob]
    last_refresh_time: float


class Scheduler(StateObserver):
    def __init__(
        self, state: ClusterState, saved: bytes | None, report_error: Callable[[Exception], None]
    ) -> None:
        self._report_error = report_error
        self._state = state
        self._fleet = Fleet()
        self._jobs: dict[str, JobState] = {}
        self._timers = BoxTimers()
        self._placer = Placer([], self._timers)
        self._planner = Planner(state, self._fleet, self._placer, report_error)
        self._queue = BoxQueue(self._fleet)
        self._removed_job: JobState | None = None  # The last one, which a split may replace.
        self._are_jobs_changed = True
        self._deferred_jobs: list[JobState] = []
        self._next_sample_time = self._next_preemption_time = state.time
        self._grant_count = 0  # Since the last refresh.
        self._has_new_round = False  # Of a synchronous job, since the last refresh.
        self._preemptor = Preemptor(self._fleet)
        self.has_pending_work = False  # plan() stopped at a bound on its time: call it again.

        for job in state.jobs.values():
            self.on_job_changed(job)
        for box in state.boxes.values():
            self.on_box_changed(box)
        leases = (lease for box in state.boxes.values() for lease in box.leases.values())
        for lease in sorted(leases, key=lambda lease: lease.start_time):
            if lease.running:
                self.on_lease_started(lease)
        if saved is not None:
            self._load(saved)

    def save(self) -> bytes:
        now = self._state.time
        jobs = {
            name: SavedJob(
                job.ledger.save(now),
                float(job.train_seconds),
                job.slow_box_credit,
                float(job.difficulty_correction),
            )
            for name, job in self._jobs.items()
        }
        return msgspec.msgpack.encode(
            SavedScheduler(FORMAT_VERSION, jobs, self._planner.last_refresh_time)
        )

    def _load(self, data: bytes) -> None:
        saved = msgspec.msgpack.decode(data, type=SavedScheduler)
        if saved.format_version != FORMAT_VERSION:
            return  # Only the recent shares are lost, and they accumulate again.
        self._planner.last_refresh_time = saved.last_refresh_time
        for name, saved_job in saved.jobs.items():
            job = self._jobs[name]
            job.ledger.load(saved_job.ledger)
            job.pending_since = saved_job.ledger.samples[0][0]
            job.train_seconds = saved_job.train_seconds
            job.slow_box_credit = saved_job.slow_box_credit
            job.difficulty_correction = saved_job.difficulty_correction

    def plan(self) -> Iterator[GrantLease | PreemptLease]:
        """Yield the decisions that are due. The caller applies each one before it resumes."""
        now, queue = self._state.time, self._queue
        self._count_backlog()
        self._prepare(now)
        planner = self._planner
        self.has_pending_work = planner.has_pending_step
        if not planner.has_targets or planner.is_awaiting_composition():
            return
        self.has_pending_work = True
        placer = self._placer
        idle_visit_count = 0
        refresh_grant_count = max(
            MIN_REFRESH_GRANT_COUNT, REFRESH_GRANTS_PER_BOX * len(self._fleet.boxes)
        )
        for box in queue.iterate(placer, now):
            idle_visit_count += 1
            if idle_visit_count > MAX_IDLE_VISIT_COUNT:
                return
            if box is None:
                continue
            while (is_idle := has_free_capacity(box)) and (grant := placer.choose_lease(box, now)):
                sequence = box.box.next_sequence
                yield grant
                if box.box.next_sequence == sequence:
                    self.defer_job(self._state.jobs[grant.job])
                self._grant_count += 1
                idle_visit_count -= 1
            if is_idle:
                box.group.idle[box] = None
            else:
                box.group.idle.pop(box, None)
            if self._grant_count >= refresh_grant_count:
                self._count_backlog()
                self._refresh()
        if now >= self._next_preemption_time and not planner.is_solving:
            self._next_preemption_time = now + PREEMPTION_INTERVAL_SECONDS
            yield from self._preemptor.plan(placer, now)
        self.has_pending_work = planner.has_pending_step

    def follow(self) -> None:
        """Keep the entitlements and prices current on a follower, for when it takes over."""
        self._planner.is_filling = False
        self._prepare(self._state.time)

    def defer_job(self, job: Job) -> None:
        """Grant the job nothing more in this pass."""
        state = self._jobs[job.name]
        if not state.is_deferred:
            state.is_deferred = True
            self._deferred_jobs.append(state)
            self._placer.update_job(state, self._state.time)

    def explain(self, task_name: str) -> ShareStatus:
        state = self._state
        job = self._jobs[state.tasks[task_name].job]
        fraction = self._divide_among_tasks(job.job.tasks)[task_name]
        return describe_share(job, fraction, self._planner.capacity, state.time)

    def check_feasibility(
        self, spec: TaskSpec, download_bytes: int, upload_bytes: int
    ) -> list[str]:
        """Return why no known box, online or not, can run the task or reach its minimum."""
        requirements = Requirements(
            spec, (spec.tenant,), (spec.name,), download_bytes, upload_bytes
        )
        return find_obstacles(requirements, self._fleet.take_snapshot(include_offline=True))

    def _prepare(self, now: float) -> None:
        if self._fleet.drop_unused_groups():
            self._planner = Planner(self._state, self._fleet, self._placer, self._report_error)
            self._are_jobs_changed = True
        planner = self._planner
        if self._are_jobs_changed:
            self._are_jobs_changed = False
            for job in self._jobs.values():
                job.index = -1
            jobs = [
                job for job in self._jobs.values() if job.is_pending or job.job.demand != "none"
            ]
            self._placer = Placer(jobs, self._timers, self._placer.lookahead_budget)
            planner.restart(self._placer)
            self._queue.add_idle_boxes()
        while self._deferred_jobs:
            job = self._deferred_jobs.pop()
            job.is_deferred = False
            self._placer.update_job(job, now)
        if now >= self._next_sample_time:
            self._record_samples(now)
        if planner.has_targets and (
            now >= planner.last_refresh_time + REFRESH_SECONDS * planner.refresh_factor
            or planner.is_fleet_growing()
            or self._has_new_round
        ):
            self._refresh()
        planner.advance_solver()
        for box in self._timers.take_due_boxes(now):
            self._queue.add(box)

    def _count_backlog(self) -> None:
        limit = FILLING_BACKLOG_FRACTION * len(self._fleet.boxes)
        self._planner.is_filling = self._queue.count_backlog() > limit

    def _refresh(self) -> None:
        self._grant_count, self._has_new_round = 0, False
        self._planner.refresh()

    def _record_samples(self, now: float) -> None:
        self._next_sample_time = now + SAMPLE_SECONDS
        for job in self._jobs.values():
            if job.is_pending:
                job.ledger.record_sample(now)

    def _divide_among_tasks(self, task_names: tuple[str, ...]) -> dict[str, float]:
        """Return each task's part of a merged lease: its effective weight over their sum."""
        if len(task_names) == 1:
            return {task_names[0]: 1.0}
        tasks = self._state.tasks
        names = [
            name for name, task in tasks.items() if task.status == "running" or name in task_names
        ]
        claims = list_claims(self._state, [(name,) for name in names])
        weights = compute_effective_weights(claims, np.ones(len(names), dtype=bool)).tolist()
        parts = {
            name: weight for name, weight in zip(names, weights, strict=True) if name in task_names
        }
        total = sum(parts.values())
        return {name: weight / total for name, weight in parts.items()}

    def _find_charges(self, lease: Lease) -> list[tuple[JobState, float]]:
        """Divide a lease of a job that has been split among the jobs of its tasks."""
        slot_counts: dict[JobState, float] = {}
        for name, fraction in self._divide_among_tasks(lease.tasks).items():
            task = self._state.tasks.get(name)
            if job := task and self._jobs.get(task.job):
                slot_counts[job] = slot_counts.get(job, 0.0) + fraction * lease.slot_count
        return list(slot_counts.items())

    def on_box_changed(self, box: Box) -> None:
        state = self._fleet.boxes.get(box.name)
        if (
            state is None
            or state.capacity is not box.capacity
            or state.is_online != (box.worker is not None)
        ):
            state = self._fleet.update_box(box)
            set_reservations(state, ())
            set_exclusions(state, ())
        if box.free_slot_count > 0:
            self._queue.add(state)

    def on_lease_started(self, lease: Lease) -> None:
        now = self._state.time
        if now >= self._next_sample_time:
            self._record_samples(now)
        box = self._fleet.boxes[lease.box]
        job = self._jobs.get(lease.job)
        charges = job.get_charges(lease.slot_count) if job else self._find_charges(lease)
        seconds = lease.deadline - lease.start_time
        if job is not None and lease.train:
            seconds = estimate_lease_seconds(box, job, lease.uplink_mbps, lease.work_fraction)
            record_grant(job, lease, seconds)
            credit = job.slow_box_credit + SLOW_BOX_PARTICIPATION * job.supply.slow_fraction
            is_slow = box.capacity.uplink_mbps < self._placer.suitability.slow_uplink_mbps
            job.slow_box_credit = max(credit - is_slow, -1.0)
        running = box.leases[lease.id] = RunningLease(lease, lease.start_time + seconds, charges)
        if box.box.free_slot_count == 0:
            self._queue.discard(box)
        for job, slot_count in charges:
            job.leases[lease.id] = running
            job.ledger.add_slots(slot_count, now)
            self._placer.update_job(job, now)

    def on_lease_stopped(
        self, lease: Lease, reason: StopReason, time: float, release: Release | None
    ) -> None:
        box = self._fleet.boxes[lease.box]
        if reason in ("failed", "refused", "expired"):
            self._record_failure(box, lease)
        running = box.leases.pop(lease.id)
        for job, slot_count in running.charges:
            del job.leases[lease.id]
            job.ledger.add_slots(-slot_count, time)
            if reason == "uploaded" and release is not None:
                record_upload(box, job, lease, release, time)
            elif reason == "expired" and release is not None:
                record_expiry(box, job, lease, release, time)
            elif reason == "revoked":
                job.ledger.erase(slot_count, lease.start_time, time)
            elif reason == "vanished":
                self._planner.vanished_slot_count += slot_count
            self._placer.update_job(job, self._state.time)

    def on_lease_decided(self, lease: Lease) -> None:
        box = self._fleet.boxes[lease.box]
        if lease.decision == "acknowledged":
            if box.failures:
                box.failures.pop(lease.job, None)
            if job := self._jobs.get(lease.job):
                job.failure_count = 0
        elif box.box.rejections.get(parse_lease_id(lease.id)[1]) not in ("lease_ended", "stale"):
            self._record_failure(box, lease)

    def _record_failure(self, box: BoxState, lease: Lease) -> None:
        record_failure(box, lease.job, self._state.time)
        if job := self._jobs.get(lease.job):
            job.failure_count += 1

    def on_job_changed(self, job: Job) -> None:
        now, tasks = self._state.time, self._state.tasks
        state = self._jobs.get(job.name)
        if state is None:
            state = self._jobs[job.name] = JobState(job, now)
            self._inherit_leases(state)
            self._inherit_history(state)
        is_pending = all(tasks[name].status == "running" for name in job.tasks)
        if is_pending != state.is_pending:
            state.is_pending, state.pending_since = is_pending, now
            if is_pending:
                state.ledger.clear(now)
            else:
                state.ledger.close(now)
            self._are_jobs_changed = True
        if (is_pending or job.demand != "none") != (state.index >= 0):
            self._are_jobs_changed = True
        state.update_times(now)
        state.version = get_latest_version(self._state, job)
        self._has_new_round |= state.quota is not None
        state.needs_scan, state.has_new_version, state.next_scan_time = True, True, now
        self._placer.update_job(state, now)

    def on_job_removed(self, job: Job) -> None:
        if removed := self._jobs.pop(job.name, None):
            removed.index = -1
            self._removed_job = removed
        self._are_jobs_changed = True

    def on_weights_changed(self) -> None:
        self._are_jobs_changed = True

    def _inherit_history(self, job: JobState) -> None:
        """A task's windows span a split, so a job that it created continues its parent's."""
        parent, tasks = self._removed_job, job.job.tasks
        if (
            parent is not None
            and parent.is_pending
            and set(tasks) <= set(parent.job.tasks)
            and all(name in self._state.tasks for name in parent.job.tasks)
        ):
            parts = self._divide_among_tasks(parent.job.tasks)
            job.ledger.inherit(parent.ledger, sum(parts[name] for name in tasks), self._state.time)
            job.is_pending, job.pending_since = True, parent.pending_since
            job.train_seconds = parent.train_seconds

    def _inherit_leases(self, job: JobState) -> None:
        """Charge a job that a split created for its part of its parent's running leases."""
        fractions: dict[tuple[str, ...], float] = {}
        for box_name, lease_id in job.job.leases.items():
            box = self._fleet.boxes.get(box_name)
            if running := box and box.leases.get(lease_id):
                tasks = running.lease.tasks
                if tasks not in fractions:
                    parts = self._divide_among_tasks(tasks)
                    fractions[tasks] = sum(parts[name] for name in job.job.tasks)
                slot_count = fractions[tasks] * running.lease.slot_count
                running.charges = [*running.charges, (job, slot_count)]
                job.leases[lease_id] = running
                job.ledger.add_slots(slot_count, self._state.time)

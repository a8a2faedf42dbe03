"""Keeps the scheduler's boxes, jobs and leases in step with the state, on every replica."""

import math
from collections.abc import Callable, Iterable
from itertools import count, islice
from operator import attrgetter

from lomara.core.jobs.demand import is_waiting_for_members
from lomara.core.jobs.inputs import find_unreadable_inputs
from lomara.core.leases.lifecycle import get_lease_jobs
from lomara.core.observer import StateObserver, StopReason
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.protocol.box import Release
from lomara.protocol.values import SLOW_IMPORT_ERROR, parse_lease_id
from lomara.scheduling import estimates, policy
from lomara.scheduling.dispatch import Dispatcher
from lomara.scheduling.elastic import WorkPlanner
from lomara.scheduling.evaluations import MAX_SPARE_OFFER_COUNT, record_run_time
from lomara.scheduling.fleet import BoxState, Fleet, HeldLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import update_lag, update_limits
from lomara.scheduling.overruns import is_overrun
from lomara.scheduling.planner import Planner, compute_task_weights
from lomara.scheduling.preferences import record_participation
from lomara.scheduling.queue import BoxQueue
from lomara.scheduling.releases import is_failure, limit_release
from lomara.scheduling.successors import SuccessorPlanner
from lomara.scheduling.training_time import TrainingTime

# Bounds the decisions that the end of one lease causes.
_MAX_URGENT_BOX_COUNT = 16


def _get_declared_seconds(job: JobState) -> float:
    """A merged job's train_seconds are the greatest of its members'."""
    return job.job.spec.train_seconds


def _is_running(state: ClusterState, job: Job) -> bool:
    return all(state.tasks[name].status == "running" for name in job.tasks)


class SchedulingObserver(StateObserver):
    def __init__(self, state: ClusterState, report_error: Callable[[Exception], None]) -> None:
        self.state = state
        self.fleet = Fleet()
        self.jobs: dict[str, JobState] = {}
        self._job_counter = count()
        self._dispatcher = Dispatcher(state, [], self.jobs)
        self.planner = Planner(state, self.fleet, report_error)
        self._queue = BoxQueue(self.fleet, state.time)
        self.successors = SuccessorPlanner(state)
        self._work_planner = WorkPlanner()
        self._removed_job: JobState | None = None  # The last one, which a split may replace.
        self._are_jobs_changed = True  # The last plan serves until it is restarted.
        self.has_removed_job = False  # In fleet.jobs. No entitlement changes until the restart.
        self._are_delays_due = False
        self._vanished_slot_count = 0.0

    def list_active_jobs(self) -> list[JobState]:
        """Return those that are not dormant, in the order of `jobs`.

        They include every job that is pending or paused, or has a lease.
        """
        jobs = [self.jobs[job.name] for job in self.state.list_active_jobs()]
        return sorted(jobs, key=attrgetter("sequence"))

    def divide_among_tasks(self, task_names: tuple[str, ...]) -> dict[str, float]:
        """Return each task's part of a merged lease: its entitlement over their sum."""
        parts = self.planner.slot_counts
        if len(task_names) > 1 and not all(map(parts.get, task_names)):  # They are not planned yet.
            parts = compute_task_weights(self.state, list(self.state.tasks))
        total = sum(parts.get(name, 0.0) + 1e-9 for name in task_names)
        return {name: (parts.get(name, 0.0) + 1e-9) / total for name in task_names}

    def _divide_lease(self, lease: Lease) -> dict[str, float]:
        """A deleted member gets no part, nor does the next task of its name."""
        tasks = self.state.find_tasks(lease.task_keys)
        return self.divide_among_tasks(tuple(task.spec.name for task in tasks))

    def _find_charges(self, lease: Lease) -> list[tuple[JobState, float]]:
        """Divide a lease of a job that has been split among the jobs of its tasks."""
        fractions: dict[JobState, float] = {}
        for name, fraction in self._divide_lease(lease).items():
            if job := self.jobs.get(self.state.tasks[name].job):
                fractions[job] = fractions.get(job, 0.0) + fraction
        return list(fractions.items())

    def _choose_lease_job(self, groups: Iterable[JobState]) -> JobState:
        """Return the group whose priority and estimates describe a lease from before a split.

        That is the slowest one that runs: the leases of any other go last.
        """
        return max(groups, key=lambda x: (_is_running(self.state, x.job), _get_declared_seconds(x)))

    def _set_slice(self, held: HeldLease, uplink_mbps: float, time: float) -> None:
        """Charge the lease's jobs for its new slice, which is 0 if it does not run."""
        slot_count = held.lease.slot_count * ((uplink_mbps > 0) - (held.uplink_mbps > 0))
        for job, fraction in held.charges:
            job.uplink_mbps += (uplink_mbps - held.uplink_mbps) * fraction
            if slot_count:
                job.ledger.add_slots(slot_count * fraction, time)
        if held.uplink_mbps:
            held.run_seconds += time - held.change_time
            held.earlier_slices += ((held.run_seconds, held.uplink_mbps),)
        held.uplink_mbps, held.change_time = uplink_mbps, time
        if held.lease.work_bounds:
            estimates.estimate_training_end(self.fleet.boxes[held.lease.box], held, time)

    def on_work_changed(self, lease: Lease) -> None:
        box = self.fleet.boxes[lease.box]
        if held := box.leases.get(lease.id):
            estimates.estimate_training_end(box, held, self.state.time)

    def on_box_changed(self, box: Box) -> None:
        state = self.fleet.boxes.get(box.name)
        is_online = box.worker is not None
        if state is None or state.capacity is not box.capacity or state.is_online != is_online:
            state = self.fleet.update_box(box)
        if box.free_slot_count > 0 or state.is_revoking:
            self._queue.changed[state] = None

    def on_box_removed(self, box: Box) -> None:
        state = self.fleet.remove_box(box.name)
        self._queue.changed.pop(state, None)
        self._queue.urgent.pop(state, None)

    def on_evaluations_added(self, job: Job, box_names: Iterable[str]) -> None:
        """A box with a backlog is not urgent, or every job would have the fleet decided again."""
        for box in filter(None, map(self.fleet.boxes.get, box_names)):
            box.evaluation_jobs[job.name] = None
            if len(box.evaluation_jobs) <= box.capacity.slot_count + MAX_SPARE_OFFER_COUNT:
                self._queue.urgent[box] = None
            elif box.box.free_slot_count:
                self._queue.changed[box] = None

    def _offer_lease_to_evaluators(self, job: Job) -> None:
        """At a limit on its leases, the job's training would otherwise take each one that ends."""
        names = (name for name in job.pending_evaluations if name not in job.leases)
        for box in filter(None, map(self.fleet.boxes.get, islice(names, _MAX_URGENT_BOX_COUNT))):
            box.evaluation_jobs[job.name] = self._queue.urgent[box] = None

    def on_lease_queued(self, lease: Lease) -> None:
        box = self.fleet.boxes[lease.box]
        for job in self.successors.record_queuing(box, lease, self.jobs[lease.job]):
            self._dispatcher.update_job(job, self.state.time)

    def on_lease_dequeued(self, lease: Lease) -> None:
        for job in self.successors.record_dequeuing(lease):
            self._dispatcher.update_job(job, self.state.time)

    def on_lease_started(self, lease: Lease) -> None:
        now, box, job = self.state.time, self.fleet.boxes[lease.box], self.jobs.get(lease.job)
        charges = job.charges if job else self._find_charges(lease)
        if not charges:
            return
        job = job or self._choose_lease_job(group for group, _ in charges)
        if lease.train:
            seconds = estimates.estimate_fixed_seconds(box, job, lease.work_fraction)
            job.record_upload_size(lease)
            job.elasticity.record_start(lease)
            seconds += job.get_upload_megabits(lease.box) / min(lease.uplink_mbps, box.uplink_limit)
        else:
            seconds = estimates.estimate_evaluation_seconds(box, job)
        # A box that reconnects may declare any speed.
        seconds = min(seconds, policy.SAFE_MARGIN * (lease.deadline - lease.start_time))
        if lease.train:
            estimates.record_grant(job, seconds)
        if lease.start_time >= job.open_time:
            job.started_seconds += seconds * job.duration_factor * lease.slot_count
        is_slow = box.capacity.uplink_mbps < job.supply.slow_uplink_mbps
        held = box.leases[lease.id] = HeldLease(lease, job, charges, seconds, 0, now, 0, is_slow)
        record_participation(held, 1)
        if lease.start_time < now:  # Its box has reconnected, or this replica has just started.
            end_time = (lease.change_time or now) if lease.suspended else now
            held.run_seconds = end_time - lease.start_time - lease.suspended_seconds
            if old := box.interrupted_leases.pop(lease.id, None):
                held.earlier_slices, held.restart_seconds = old.earlier_slices, old.restart_seconds
                self._vanished_slot_count = max(self._vanished_slot_count - lease.slot_count, 0.0)
            held.earlier_slices += ((held.run_seconds, lease.uplink_mbps),)
        if lease.suspended:
            box.wake_time = now
        else:
            self._set_slice(held, lease.uplink_mbps, now)
            self.successors.add_lease(box, held)
        if lease.work_bounds:
            self._work_planner.add_lease(box, held, now)
        if box.box.free_slot_count == 0:
            self._queue.changed.pop(box, None)  # A follower decides no box.
        for job, _ in charges:
            job.lease_count += 1
            job.evaluation_lease_count += not lease.train
            self._dispatcher.update_job(job, now)

    def on_lease_resumed(self, lease: Lease) -> None:
        box, now = self.fleet.boxes[lease.box], self.state.time
        if held := box.leases.get(lease.id):
            was_running = held.uplink_mbps > 0
            self._set_slice(held, 0.0 if lease.suspended else lease.uplink_mbps, now)
            if lease.suspended or not was_running:
                for job, _ in held.charges:
                    self._dispatcher.update_job(job, now)

    on_lease_suspended = on_lease_resumed

    def on_lease_moved(self, lease: Lease, previous_worker: str) -> None:
        """Its upload starts again from the first byte, so it may need a larger slice."""
        box = self.fleet.boxes[lease.box]
        if held := box.leases.get(lease.id) or box.interrupted_leases.get(lease.id):
            held.restart_seconds = self.state.time - lease.start_time - lease.suspended_seconds
            box.wake_time = -math.inf

    def on_lease_stopped(
        self, lease: Lease, reason: StopReason, time: float, release: Release | None
    ) -> None:
        box = self.fleet.boxes[lease.box]
        if lease.train and is_failure(lease, reason, release):
            self._record_failure(box, lease)
        if (held := box.leases.pop(lease.id, None)) is None:
            return
        release = release and limit_release(lease, release, time)
        if release is not None and lease.train and reason in ("uploaded", "expired"):
            estimates.record_release(box, held, release, time, len(self.fleet.boxes))
        if lease.work_bounds:
            self._work_planner.remove_lease(held)
            if release is not None and reason == "uploaded":
                held.job.elasticity.record_upload(lease, release)
        if release is not None:
            held.job.downloads.record_release(lease, release)
            held.job.record_upload_size(lease, release)
        record_participation(held, -1)
        self._set_slice(held, 0.0, max(time, held.change_time))
        seconds, job = held.run_seconds * lease.slot_count, held.job
        if reason == "expired" and release and release.error_type == SLOW_IMPORT_ERROR:
            estimates.record_slow_import(job, lease.box, held.run_seconds)
        if not lease.train:
            record_run_time(box, held, reason == "evaluated", time)
        was_suspended = lease.suspended or lease.suspended_seconds
        is_void = reason == "revoked" or (reason == "expired" and was_suspended)
        if is_void and is_overrun(box, held, time):  # It is not repaid, nor repeated at once.
            is_void = False
            self._record_failure(box, lease)
        elif is_void and job.is_yielding and job.training_time.is_lower_bound:  # It may hang.
            self._record_failure(box, lease)
        if lease.start_time >= job.open_time:
            planned = held.planned_seconds * job.duration_factor * lease.slot_count
            job.started_seconds += seconds * (reason in ("uploaded", "evaluated")) - planned
        if reason == "uploaded" and lease.decision == "open" and lease.job == job.job.name:
            job.uploaded_boxes[lease.box], box.upload_time = lease.deadline, self.state.time
        elif reason == "vanished":
            self._vanished_slot_count += lease.slot_count
            if lease.decision == "open":
                box.interrupted_leases[lease.id] = held
        for job, fraction in held.charges:
            if job.job.pending_evaluations and not job.accepts_lease:
                self._offer_lease_to_evaluators(job.job)
            job.lease_count -= 1
            job.evaluation_lease_count -= not lease.train
            if is_void:
                job.ledger.erase(seconds * fraction, lease.start_time, time)
                job.revoked_seconds += seconds * fraction
            if is_void and job.is_pending:
                update_lag(job, 0.0, self.state.time)
            self._dispatcher.update_job(job, self.state.time)
        self._queue.add_last_box(held.job, self.state.time)

    def on_lease_decided(self, lease: Lease) -> None:
        box, job = self.fleet.boxes[lease.box], self.jobs.get(lease.job)
        box.interrupted_leases.pop(lease.id, None)
        if not lease.train:  # The state machine has the retry delays of evaluations.
            return
        if job:
            job.uploaded_boxes.pop(lease.box, None)
            job.waiting_boxes.discard(lease.box)
        if lease.decision == "acknowledged":
            if box.failures:
                box.failures.pop(lease.job, None)
            if job:
                job.failure_count = 0
                job.failed_boxes.clear()
                job.backoff_boxes.pop(lease.box, None)
        elif box.box.rejections.get(parse_lease_id(lease.id)[1]) not in ("lease_ended", "stale"):
            self._record_failure(box, lease)

    def _record_failure(self, box: BoxState, lease: Lease) -> None:
        job = self.jobs.get(lease.job)
        if job and get_lease_jobs(self.state, lease):  # Not a later job of its name.
            estimates.record_failure(box, lease.job, self.state.time)
            job.failure_count += 1
            job.failed_boxes.add(lease.box)
            job.backoff_boxes[lease.box] = None

    def on_limit_raised(self, job: Job, box: Box) -> None:
        self.fleet.boxes[box.name].failures.pop(job.name, None)
        self.on_box_changed(box)

    def on_work_discarded(self, job: Job) -> None:
        if job.leases and (state := self.jobs.get(job.name)):
            state.discard_times = (state.discard_times[1], self.state.time)

    def on_job_changed(self, job: Job) -> None:
        now = self.state.time
        state = self.jobs.get(job.name)
        if state is None:
            state = self.jobs[job.name] = JobState(job, now)
            state.sequence = next(self._job_counter)
            self._inherit(state)
        is_pending = _is_running(self.state, job)
        if is_pending != state.is_pending:
            state.is_pending, state.pending_since, state.lag_seconds = is_pending, now, 0.0
            state.ledger.set_entitlement(0.0, now)
            if is_pending:
                state.ledger.clear(now)
            state.totals = state.ledger.get_totals(now)
            self._are_jobs_changed |= state.index >= 0
        self._are_jobs_changed |= is_pending and state.index < 0
        is_waiting = is_waiting_for_members(job) or bool(find_unreadable_inputs(self.state, job))
        if is_waiting != state.is_waiting:
            state.is_waiting = is_waiting
            self._are_jobs_changed |= state.index >= 0
        self._are_jobs_changed |= state.update_upload_size() and state.index >= 0
        self._are_delays_due |= job.open_round.open_time != state.open_time
        state.update_times(self.state)
        state.search_count = -1
        if job.sealed_round is None:
            state.waiting_boxes.clear()
            self.successors.add_limited_leases(state, self.fleet)
        if state.index >= 0:
            update_lag(state, 0.0, now)
            update_limits(state, now)
        self._dispatcher.update_job(state, now)

    def on_job_removed(self, job: Job) -> None:
        if removed := self.jobs.pop(job.name, None):
            if removed.index >= 0:
                self._dispatcher.remove_job(removed)
                self.planner.discard_solver()
                self._are_jobs_changed = self.has_removed_job = True
            self._removed_job = removed
            # Its backoffs describe neither a changed spec nor the next job of this name.
            for box in filter(None, map(self.fleet.boxes.get, removed.backoff_boxes)):
                box.failures.pop(job.name, None)

    def on_weights_changed(self) -> None:
        self._are_jobs_changed = True

    def _inherit(self, job: JobState) -> None:
        """A job that a split created continues its parent's leases, windows and lag."""
        parent, tasks, now = self._removed_job, job.job.tasks, self.state.time
        for box_name, lease_id in [*job.job.leases.items(), *job.job.next_leases.items()]:
            box = self.fleet.boxes.get(box_name)
            if held := box and box.leases.get(lease_id):
                parts = self._divide_lease(held.lease)
                fraction = sum(parts.get(name, 0.0) for name in tasks)
                record_participation(held, -1)
                held.charges = [*held.charges, (job, fraction)]
                groups = [job, held.job] if self.jobs.get(held.job.job.name) is held.job else [job]
                held.job = self._choose_lease_job(groups)
                record_participation(held, 1)
                job.lease_count += 1
                job.evaluation_lease_count += not held.lease.train
                job.uplink_mbps += held.uplink_mbps * fraction
                job.ledger.add_slots(fraction * held.lease.slot_count * (held.uplink_mbps > 0), now)
        is_child = parent and set(tasks) <= set(parent.job.tasks) <= self.state.tasks.keys()
        if parent and parent.is_pending and is_child:
            parts = self.divide_among_tasks(parent.job.tasks)
            fraction = sum(parts[name] for name in tasks)
            job.ledger.load(parent.ledger.save(now, fraction))
            job.is_pending, job.pending_since = True, parent.pending_since
            job.lag_seconds = parent.lag_seconds
            job.revoked_seconds = parent.revoked_seconds * fraction
            if _is_running(self.state, job.job):  # Until it is planned, its leases keep their rank.
                job.priority, job.target_slot_count = parent.priority, parent.target_slot_count
            job.totals, job.discard_times = job.ledger.get_totals(now), parent.discard_times
        if parent and parent.job is job.job:
            job.downloads = parent.downloads
        if parent and (is_child or parent.job is job.job):
            job.training_time = _inherit_training_time(parent, job)


def _inherit_training_time(parent: JobState, job: JobState) -> TrainingTime:
    """A new train_seconds replaces what was learned, and a split scales it."""
    declared_seconds = _get_declared_seconds(job)
    if parent.job is job.job:
        is_changed = declared_seconds != parent.requirements.spec.train_seconds
        return job.training_time if is_changed else parent.training_time
    if declared_seconds < (parent_seconds := _get_declared_seconds(parent)):
        return TrainingTime(parent.train_seconds * declared_seconds / parent_seconds)
    return TrainingTime(parent.train_seconds)

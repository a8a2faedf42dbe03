"""Telling the gateways when each round needs their updates. Only the changes are sent."""

from lomara.core.observer import StateObserver
from lomara.core.state import ClusterState, Job
from lomara.leadership.gateways import create_round_deadlines
from lomara.protocol.gateways import get_task_key
from lomara.protocol.link import RoundDeadline, RoundDeadlines
from lomara.scheduling.scan_timer import ScanTimer

# Real seconds between the passes over all jobs, which find what time and uploads have changed.
SCAN_SECONDS_PER_JOB = 0.001
MAX_SCAN_SECONDS = 1.0


class DeadlineTracker(StateObserver):
    """A changed job is never postponed: a gateway drops the updates of a task that it lacks."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._timer = ScanTimer(state, SCAN_SECONDS_PER_JOB, MAX_SCAN_SECONDS)
        self._deadlines: dict[str, RoundDeadline] = {}  # As last sent, by task key.
        self._changed_jobs: dict[str, Job] = {}  # By name.
        self._needs_scan = True

    def on_job_changed(self, job: Job) -> None:
        self._changed_jobs[job.name] = job

    def on_job_removed(self, job: Job) -> None:
        self._changed_jobs.pop(job.name, None)
        self._needs_scan = True

    def take_changes(self) -> RoundDeadlines | None:
        """Return what a gateway lacks that has received every earlier result."""
        state, previous = self._state, self._deadlines
        if self._timer.try_start_scan() or self._needs_scan:
            jobs, keys = state.list_active_jobs(), list(previous)
        else:
            jobs = list(self._changed_jobs.values())
            keys = [get_task_key(x, state.tasks[x].id) for job in jobs for x in job.tasks]
        self._changed_jobs, self._needs_scan = {}, False
        current = create_round_deadlines(state, jobs).deadlines
        changed = {key: item for key, item in current.items() if item != previous.get(key)}
        removed_keys = [key for key in keys if key in previous and key not in current]
        if not (changed or removed_keys):
            return None
        order = RoundDeadlines(changed, removed_keys)
        self._deadlines = order.apply_to(previous)
        return order

    def get_complete_order(self) -> RoundDeadlines:
        """Call after take_changes."""
        return RoundDeadlines(self._deadlines)

"""Failure detection for aggregator workers."""

from lomara.core.state import ClusterState, Worker
from lomara.leadership.overload import OverloadDetector
from lomara.protocol.link import Directory

# Real seconds of silence. Uploads and merges leave a worker early. Ending a session makes all of
# its boxes reconnect, so it happens late.
UNRESPONSIVE_SECONDS = 1.5
SESSION_TIMEOUT_SECONDS = 5.0
# A new leader of a large fleet is slow to accept links, and waits this much longer for the first.
FIRST_LINK_SECONDS_PER_BOX = 5e-5
# A longer step of the leader's own clock is a stall of the leader, not silence of a worker.
STALL_SECONDS = 0.5


class SessionMonitor:
    def __init__(self, state: ClusterState, overload: OverloadDetector) -> None:
        self._state = state
        self._overload = overload
        self._last_frame_times: dict[str, float] = {}
        self.linked_workers: set[str] = set()  # Those that this leader has heard.
        # Workers with a frame that waits for the leader. Their silence is the leader's backlog.
        self.queued_workers: set[str] = set()

    def record_frame(self, worker_name: str) -> None:
        if (
            worker_name in self.linked_workers
            and UNRESPONSIVE_SECONDS
            < self._get_silent_seconds(worker_name)
            <= SESSION_TIMEOUT_SECONDS
        ):
            self._overload.slow_nodes.record_symptom(self._state.workers[worker_name].info.node)
        self._last_frame_times[worker_name] = self._state.time
        self.linked_workers.add(worker_name)

    def discount_stall(self, step_seconds: float) -> None:
        if step_seconds > STALL_SECONDS * self._state.time_scale:
            for worker_name in self._last_frame_times:
                self._last_frame_times[worker_name] += step_seconds

    def _get_silent_seconds(self, worker_name: str) -> float:
        """A new leader counts from its own start."""
        if worker_name in self.queued_workers:
            return 0.0
        now = self._state.time
        return (now - self._last_frame_times.setdefault(worker_name, now)) / self._state.time_scale

    def _is_silent(self, worker_name: str, timeout_seconds: float) -> bool:
        if worker_name not in self.linked_workers:
            timeout_seconds += FIRST_LINK_SECONDS_PER_BOX * self._state.online_box_count
        return self._get_silent_seconds(worker_name) > timeout_seconds

    def find_expired(self, responsive_workers: dict[str, Worker]) -> list[str]:
        return [
            name
            for name in self._state.workers
            if name not in responsive_workers and self._is_silent(name, SESSION_TIMEOUT_SECONDS)
        ]

    def get_merge_workers(self, responsive_workers: dict[str, Worker]) -> dict[str, Worker]:
        """Return the workers that keep their merges.

        A merger that is only slow continues after its round has moved. Two mergers replace each
        other's subtotals, so on overloaded workers neither finishes. See journal/scale.md.
        """
        is_overloaded = self._overload.is_overloaded
        timeout_seconds = SESSION_TIMEOUT_SECONDS if is_overloaded else UNRESPONSIVE_SECONDS
        return {
            name: worker
            for name, worker in self._state.workers.items()
            if name in responsive_workers or not self._is_silent(name, timeout_seconds)
        }

    def get_responsive_workers(self) -> dict[str, Worker]:
        return {
            name: worker
            for name, worker in self._state.workers.items()
            if self._get_silent_seconds(name) <= UNRESPONSIVE_SECONDS
        }


def create_directory(state: ClusterState) -> Directory:
    return Directory(
        workers=[worker.info for worker in state.workers.values()],
        draining_nodes=state.draining_nodes,
        copy_count=state.copy_count,
        revoked_serials=state.revoked["serial"],
        revoked_boxes=state.revoked["box"],
        revoked_sites=state.revoked["site"],
    )

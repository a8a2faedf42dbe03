"""Failure detection for aggregator workers."""

import math

from msgspec.structs import replace

from lomara.core.compatibility import accepts_fractional_counts
from lomara.core.state import ClusterState, Worker
from lomara.protocol.link import MIN_PEER_TIMEOUT_SECONDS, Directory
from lomara.protocol.timing import TimingConfig

# A worker may be silent for this many times its longest recent delay, if that is longer.
DELAY_FACTOR = 3.0
DELAY_HISTORY_SECONDS = 30.0
# Ending a session stops each of its boxes' leases, which takes about 0.1 s for this many boxes.
MAX_EXPIRED_BOX_COUNT = 1000


class SessionMonitor:
    """Timeouts follow what is measured, so that a slow worker is not taken for a failed one."""

    def __init__(self, state: ClusterState, timing: TimingConfig) -> None:
        self._state = state
        self._timing = timing
        self._last_frame_times: dict[str, float] = {}
        # (real seconds, expiry time) of the timeouts that exceed unresponsive_seconds.
        self._extended_timeouts: dict[str, tuple[float, float]] = {}
        self.linked_workers: set[str] = set()  # Those that this leader has heard.
        # Workers with a frame that waits for the leader. Their silence is the leader's backlog.
        self.queued_workers: set[str] = set()

    def record_frame(self, worker_name: str, queue_seconds: float = 0.0) -> None:
        """queue_seconds is the delay that the worker reports for its own work."""
        state = self._state
        if worker_name in self.linked_workers:
            silent_seconds = self._get_silent_seconds(worker_name)
            # A worker that outlasted its session was stopped, and says nothing about its speed.
            max_seconds = self._timing.session_timeout_seconds
            delay = max(queue_seconds, silent_seconds * (silent_seconds <= max_seconds))
            timeout_seconds = min(DELAY_FACTOR * delay, max_seconds)
            if timeout_seconds >= self._get_timeout_seconds(worker_name):
                expiry_time = state.get_time_after(DELAY_HISTORY_SECONDS)
                self._extended_timeouts[worker_name] = (timeout_seconds, expiry_time)
        else:
            # A new leader of a large fleet is slow to accept links. It waits while they arrive.
            self.linked_workers.add(worker_name)
            for name in state.workers.keys() - self.linked_workers:
                self._last_frame_times[name] = state.time
        self._last_frame_times[worker_name] = state.time

    def discount_stall(self, step_seconds: float) -> None:
        if step_seconds > self._state.clock.to_cluster_seconds(self._timing.leader_stall_seconds):
            for worker_name in self._last_frame_times:
                self._last_frame_times[worker_name] += step_seconds

    def restart_timeouts(self) -> None:
        self._last_frame_times.clear()

    def _get_silent_seconds(self, worker_name: str) -> float:
        """A new leader counts from its own start."""
        if worker_name in self.queued_workers:
            return 0.0
        now = self._state.time
        frame_time = self._last_frame_times.setdefault(worker_name, now)
        return self._state.clock.to_real_seconds(now - frame_time)

    def _get_timeout_seconds(self, worker_name: str) -> float:
        seconds, expiry_time = self._extended_timeouts.get(worker_name, (0.0, -math.inf))
        return seconds if self._state.time < expiry_time else self._timing.unresponsive_seconds

    def get_peer_timeout_seconds(self) -> int:
        """Return the real seconds for which workers wait for each other."""
        names = self._extended_timeouts.keys() & {x.name for x in self._state.list_node_workers()}
        seconds = max(map(self._get_timeout_seconds, names), default=0.0)
        return max(MIN_PEER_TIMEOUT_SECONDS, math.ceil(seconds))

    def find_expired(self, responsive_workers: dict[str, Worker]) -> list[str]:
        """Return the sessions to end now. Beyond MAX_EXPIRED_BOX_COUNT, a later plan has them."""
        names, box_count = [], 0
        for name, worker in self._state.workers.items():
            if box_count >= MAX_EXPIRED_BOX_COUNT:
                break
            if name in responsive_workers:
                continue
            if self._get_silent_seconds(name) > self._timing.session_timeout_seconds:
                names.append(name)
                box_count += len(worker.boxes)
        return names

    def get_responsive_workers(self) -> dict[str, Worker]:
        min_seconds = self._timing.unresponsive_seconds
        return {
            name: worker
            for name, worker in self._state.workers.items()
            if (seconds := self._get_silent_seconds(name)) <= min_seconds
            or seconds <= self._get_timeout_seconds(name)
        }


def create_directory(
    state: ClusterState, peer_timeout_seconds: int = MIN_PEER_TIMEOUT_SECONDS
) -> Directory:
    return Directory(
        workers=state.list_node_workers(),
        draining_nodes=state.draining_nodes,
        copy_count=state.copy_count,
        zones=state.zones,
        revoked_serials=state.revoked["serial"],
        revoked_boxes=state.revoked["box"],
        revoked_sites=state.revoked["site"],
        revoked_users=tuple(state.revoked["user"]),
        peer_timeout_seconds=peer_timeout_seconds,
        # Every change of a field is sent to all workers, and none reads a gateway's spool.
        gateways=tuple(
            replace(worker.info, spool_bytes=0)
            for worker in state.workers.values()
            if worker.info.site
        ),
        gateway_sites=state.gateway_sites.copy(),
        cell=state.cell,
        site_cells=state.site_cells,
        accepts_fractional_counts=accepts_fractional_counts(state),
    )

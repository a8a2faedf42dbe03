"""Finding an aggregator node whose heartbeats arrive regularly, but late."""

import math
from collections.abc import Collection
from dataclasses import dataclass

from lomara.core.state import ClusterState
from lomara.protocol.link import ReportFrame
from lomara.runtime.backoff import Backoff

# Real seconds. A round trip includes a commit and up to one heartbeat interval.
LONG_ROUND_TRIP_SECONDS = 1.5
SHORT_ROUND_TRIP_SECONDS = 0.75
MAX_QUEUE_SECONDS = 0.1  # A worker with a longer queue is delayed by its load.
# For how long every round trip must be long. It doubles with each exclusion: if a node's own
# transfers fill its link's queue, so will those of the node that gets its work.
MIN_DETECTION_SECONDS = 5.0
MAX_DETECTION_SECONDS = 3600.0


@dataclass
class _NodeSamples:
    """The cluster times of a node's latest frames, from any of its workers."""

    frame_time: float
    not_long_time: float  # Without a long round trip, or with one that load or a stall explains.
    not_short_time: float = -math.inf
    is_delayed: bool = False


class RoundTripMonitor:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._nodes: dict[str, _NodeSamples] = {}
        self._detection = Backoff(MIN_DETECTION_SECONDS, MAX_DETECTION_SECONDS)
        self._reset_time = math.inf

    def record_frame(self, node: str, frame: ReportFrame) -> None:
        now, clock = self._state.time, self._state.clock
        if (samples := self._nodes.get(node)) is None:
            samples = self._nodes[node] = _NodeSamples(now, now)
        seconds = 0.0 if frame.order_time is None else clock.to_real_seconds(now - frame.order_time)
        is_loaded = frame.credits is not None and frame.credits.queue_seconds > MAX_QUEUE_SECONDS
        # The first frame after a stall of either process is late too.
        is_resumed = clock.to_real_seconds(now - samples.frame_time) > LONG_ROUND_TRIP_SECONDS
        samples.frame_time = now
        if seconds <= LONG_ROUND_TRIP_SECONDS or is_loaded or is_resumed:
            samples.not_long_time = now
        if seconds <= SHORT_ROUND_TRIP_SECONDS:
            samples.is_delayed = False
        # A frame without order_time does not show that the leader is fast.
        if seconds > SHORT_ROUND_TRIP_SECONDS or frame.order_time is None:
            samples.not_short_time = now

    def find_delayed_nodes(self, nodes: Collection[str]) -> list[str]:
        """A slow leader lengthens every round trip, so most of `nodes` must have had short ones."""
        state = self._state
        if state.time > self._reset_time:
            self._detection.reset()
        samples = {node: self._nodes[node] for node in nodes if node in self._nodes}
        for item in samples.values():
            seconds = state.clock.to_real_seconds(item.frame_time - item.not_long_time)
            if item.is_delayed or seconds < self._detection.seconds:
                continue
            start_time = state.get_time_after(-MIN_DETECTION_SECONDS)
            if 2 * sum(x.not_short_time < start_time for x in samples.values()) > len(samples):
                item.is_delayed = True
                self._detection.advance()
                self._reset_time = state.get_time_after(MAX_DETECTION_SECONDS)
        return [node for node, item in samples.items() if item.is_delayed]

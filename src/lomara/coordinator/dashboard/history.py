"""Recent shares. Every replica samples its own scheduler, so a failover loses no history."""

import math
from collections import deque
from typing import NamedTuple

from lomara.core.state import Task
from lomara.leadership.controller import Controller
from lomara.protocol import api

SAMPLE_INTERVAL_SECONDS = 10.0  # Cluster seconds.
MAX_SAMPLE_COUNT = 720


class _Share(NamedTuple):
    running_slot_count: float
    entitled_slot_count: float
    window_share: float | None


class _Sample(NamedTuple):
    time: float
    shares: dict[str, _Share]


class ShareRecorder:
    def __init__(self) -> None:
        self._samples: deque[_Sample] = deque(maxlen=MAX_SAMPLE_COUNT)

    def record_sample(self, controller: Controller) -> None:
        """Add a sample if SAMPLE_INTERVAL_SECONDS have passed since the last one."""
        state = controller.state
        if self._samples and state.time < self._samples[-1].time + SAMPLE_INTERVAL_SECONDS:
            return
        shares = {}
        for name in state.tasks:
            status = controller.scheduler.explain(name)
            shares[name] = _Share(
                round(status.running_slot_count, 2),
                round(status.entitled_slot_count, 2),
                None if status.window_share is None else round(status.window_share, 4),
            )
        self._samples.append(_Sample(state.time, shares))

    def get_history(self, tasks: list[Task], point_count: int) -> api.ShareHistory:
        """Return at most point_count evenly spaced samples, the latest among them."""
        stride = max(1, math.ceil(len(self._samples) / point_count))
        samples = list(self._samples)[::-stride][::-1]
        series = []
        for task in tasks:
            # An earlier sample under this name is of a deleted task, perhaps another tenant's.
            shares = [
                sample.shares.get(task.spec.name) if sample.time >= task.submit_time else None
                for sample in samples
            ]
            series.append(
                api.ShareSeries(
                    task=task.spec.name,
                    running_slot_counts=[share and share.running_slot_count for share in shares],
                    entitled_slot_counts=[share and share.entitled_slot_count for share in shares],
                    window_shares=[share and share.window_share for share in shares],
                )
            )
        return api.ShareHistory([sample.time for sample in samples], series)

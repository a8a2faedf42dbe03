"""Recent shares.

Only the leader computes entitlements. Every coordinator keeps samples of them, so that a failover
loses no history.
"""

import math
from collections import deque

from lomara.core.state import Task
from lomara.leadership.controller import Controller
from lomara.protocol import api
from lomara.protocol.values import Record

MAX_SAMPLE_COUNT = 720


class _Share(Record):
    running_slot_count: float
    entitled_slot_count: float
    window_share: float | None


class ShareSample(Record):
    time: float
    shares: dict[str, _Share]


def create_sample(controller: Controller) -> ShareSample:
    shares = {}
    for name in controller.state.tasks:
        status = controller.explain_share(name)
        shares[name] = _Share(
            round(status.running_slot_count, 2),
            round(status.entitled_slot_count, 2),
            None if status.window_share is None else round(status.window_share, 4),
        )
    return ShareSample(controller.state.time, shares)


class ShareRecorder:
    def __init__(self) -> None:
        self._samples: deque[ShareSample] = deque(maxlen=MAX_SAMPLE_COUNT)

    def record_sample(self, sample: ShareSample) -> None:
        self._samples.append(sample)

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
                    running_slot_counts=[
                        share.running_slot_count if share else None for share in shares
                    ],
                    entitled_slot_counts=[
                        share.entitled_slot_count if share else None for share in shares
                    ],
                    window_shares=[share.window_share if share else None for share in shares],
                )
            )
        return api.ShareHistory([sample.time for sample in samples], series)

"""Recent shares.

Only the leader computes entitlements. Every coordinator keeps samples of them, and copies those
that it has missed from the others, so that neither a failover nor a restart loses the history.
"""

import math
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Iterator

from lomara.coordinator.api.calls import Call
from lomara.coordinator.api.deferral import ResponseBuilder
from lomara.coordinator.cells.task_counts import iterate_total_loads
from lomara.core.state import Task
from lomara.protocol import api
from lomara.protocol.values import Record

MAX_SAMPLE_COUNT = 720


class _Share(Record):
    running_slot_count: float
    entitled_slot_count: float
    window_share: float | None
    tenant: str = ""  # Empty in a sample that a coordinator of an earlier release handled.


class ShareSample(Record):
    time: float
    shares: dict[str, _Share]
    wall_time: float | None = None


def _describe_share(task: Task, status: api.ShareStatus) -> _Share:
    return _Share(
        round(status.running_slot_count, 2),
        round(status.entitled_slot_count, 2),
        None if status.window_share is None else round(status.window_share, 4),
        task.spec.tenant,
    )


def create_sample(call: Call) -> ShareSample:
    ended = ("cancelled", "finished")
    tasks = (x for x in call.iterate_tasks() if x.status not in ended or x.running_count)
    loads = iterate_total_loads(call, tasks, has_reasons=False)
    shares = call.builder.create_dict(
        (x.spec.name, _describe_share(x, load.share)) for x, load in loads
    )
    return ShareSample(call.state.time, shares, call.state.find_wall_time())


class ShareRecorder:
    def __init__(self) -> None:
        self.samples: deque[ShareSample] = deque(maxlen=MAX_SAMPLE_COUNT)

    def record_sample(self, sample: ShareSample) -> None:
        self.samples.append(sample)

    def fill_gaps(self, samples: list[ShareSample], interval_seconds: float) -> None:
        """Add the samples that are over half an interval from every recorded one."""
        times = [sample.time for sample in self.samples]
        missing = [
            sample
            for sample in samples
            if bisect_left(times, sample.time - interval_seconds / 2)
            == bisect_left(times, sample.time + interval_seconds / 2)
        ]
        combined = sorted([*self.samples, *missing], key=lambda sample: sample.time)
        self.samples = deque(combined, maxlen=MAX_SAMPLE_COUNT)

    def get_history(
        self, tasks: list[Task], point_count: int, builder: ResponseBuilder | None = None
    ) -> api.ShareHistory:
        """Return at most point_count evenly spaced samples, the latest among them."""
        builder = builder or ResponseBuilder()
        stride = max(1, math.ceil(len(self.samples) / point_count))
        samples = list(self.samples)[::-stride][::-1]
        series = builder.create_list(_create_series(samples, task) for task in tasks)
        wall_times = [sample.wall_time for sample in samples]
        history = api.ShareHistory([sample.time for sample in samples], series, wall_times, [])
        builder.add_steps(_sum_by_tenant(samples, tasks, history))
        return history


def _create_series(samples: list[ShareSample], task: Task) -> api.ShareSeries:
    # An earlier sample under this name is of a deleted task, perhaps another tenant's.
    shares = [
        sample.shares.get(task.spec.name) if sample.time >= task.submit_time else None
        for sample in samples
    ]
    return api.ShareSeries(
        task=task.spec.name,
        running_slot_counts=[share.running_slot_count if share else None for share in shares],
        entitled_slot_counts=[share.entitled_slot_count if share else None for share in shares],
        window_shares=[share.window_share if share else None for share in shares],
    )


def _sum_by_tenant(
    samples: list[ShareSample], tasks: list[Task], history: api.ShareHistory
) -> Iterator[None]:
    """Set history.tenant_series, in one step for each sample."""
    totals: defaultdict[str, list[float]] = defaultdict(lambda: [0.0] * len(samples))
    tasks_by_name = {task.spec.name: task for task in tasks}
    for index, sample in enumerate(samples):
        for name, share in sample.shares.items():
            if share.tenant:
                totals[share.tenant][index] += share.running_slot_count
            elif (task := tasks_by_name.get(name)) and sample.time >= task.submit_time:
                totals[task.spec.tenant][index] += share.running_slot_count
        yield
    history.tenant_series = [api.TenantSeries(*item) for item in sorted(totals.items())]

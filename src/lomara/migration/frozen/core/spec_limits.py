"""The limits within which a spec can be stored in the log, sent in a grant, and aggregated."""

from collections.abc import Sequence
from itertools import accumulate

import msgspec

from lomara.migration.frozen.core.state import ClusterState, Job
from lomara.migration.frozen.protocol.api import TaskChange
from lomara.migration.frozen.protocol.patches import apply_change
from lomara.migration.frozen.protocol.tasks import ModelInfo, TaskSpec

# An agent reads a message of up to 4 MiB. A grant's other fields take less than 0.6 MB.
MAX_SETTINGS_BYTES = 3_500_000


def measure_job_settings(state: ClusterState, job: Job) -> int:
    tasks = (state.tasks[name] for name in job.tasks)
    return sum(_measure_settings(task.spec, task.info, task.pending_changes) for task in tasks)


def _measure_settings(spec: TaskSpec, info: ModelInfo, changes: Sequence[TaskChange]) -> int:
    """Return the most bytes that the task adds to a grant, before or after any of the changes."""
    patterns = (spec.head_tensors, spec.optimizer.buffer_tensors)
    statistics = (info.mean_tensors, info.variance_tensors)
    specs = accumulate(changes, apply_change, initial=spec)
    config_bytes = max(len(msgspec.json.encode(item.config)) for item in specs)
    return config_bytes + len(msgspec.json.encode((patterns, statistics)))

"""A task's record of the leases that went wrong, by error type and by site."""

from lomara.core.state import Box, Task
from lomara.protocol.api import ErrorSource

# Boxes choose the names of error types, so a task counts only this many apart.
MAX_ERROR_TYPE_COUNT = 32

# The updates that an agent rejects itself, by the error type that it reports.
_LOCAL_REJECTIONS = {
    "no_samples": "the update has sample_count=0; expected at least 1",
    "invalid_tensors": "a tensor is missing, undeclared, of the wrong shape or not finite",
    "invalid_result": "the trainer's result is malformed, or has a negative sample_count",
    "invalid_affinity": "the affinity is not a square matrix of the job's tasks",
}


def record_error(task: Task, box: Box, error_type: str, time: float, rejection: str = "") -> None:
    """`rejection` says why the lease's update was rejected, if it had one."""
    counts = task.error_counts
    key = error_type if error_type in counts or len(counts) < MAX_ERROR_TYPE_COUNT else "other"
    for by_type in (counts, task.site_error_counts.setdefault(box.site, {})):
        by_type[key] = by_type.get(key, 0) + 1
    task.last_errors[key] = ErrorSource(box.name, box.site, time)
    if rejection := rejection or _LOCAL_REJECTIONS.get(error_type, ""):
        task.last_rejection = f"{rejection} (box {box.name} at site {box.site})"

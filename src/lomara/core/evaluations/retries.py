"""When an evaluation is leased again after a lease without a result."""

from lomara.core.compatibility import has_evaluation_record
from lomara.core.evaluations.state import MAX_FAILURE_COUNT, EvaluationRetry
from lomara.core.state import ClusterState, Lease, Task
from lomara.core.tasks.error_counts import record_error

ERROR_PREFIX = "evaluate."
FIRST_DELAY_SECONDS = 2.0
MAX_DELAY_SECONDS = 300.0
MAX_FINAL_DELAY_SECONDS = 30.0  # Once the task has finished.
_MAX_ERROR_TYPE_LENGTH = 64


def get_max_replacement_count(task: Task) -> int:
    """If more boxes fail, the trainer is at fault, and trying the whole fleet would not help."""
    return 4 * task.spec.evaluation_box_count + 64


def list_failing_boxes(task: Task) -> list[str]:
    return [name for name, retry in task.evaluation_retries.items() if retry.is_failing]


def find_failing_members(task: Task) -> dict[str, str]:
    """Return each one's error type, in the root for all cells."""
    names = (name for name in list_failing_boxes(task) if name in task.panel.members)
    members = {name: task.evaluation_retries[name].error_type for name in names}
    for part in task.panel.parts.values():
        members |= part.failing_members
    return members


def find_boxes_to_replace(task: Task) -> frozenset[str]:
    names = list_failing_boxes(task)
    return frozenset(names if len(names) <= get_max_replacement_count(task) else ())


def count_version_failures(task: Task, box_name: str, number: int) -> int:
    evaluation = task.open_evaluations.get(number)
    return evaluation.failure_counts.get(box_name, 0) if evaluation else 0


def clear_failures(task: Task) -> None:
    task.evaluation_retries.clear()
    for evaluation in task.open_evaluations.values():
        evaluation.failure_counts.clear()
        evaluation.abandoned_boxes.clear()


def record_missing_result(
    state: ClusterState, task: Task, lease: Lease, error_type: str | None
) -> None:
    """error_type is None if the lease was revoked, which is no fault of `evaluate`."""
    retries = task.evaluation_retries
    retry = retries[lease.box] = retries.pop(lease.box, EvaluationRetry())
    retry.attempt_count += 1
    retry.failed_version = max(retry.failed_version, lease.base_versions[0])
    delay = min(FIRST_DELAY_SECONDS * 2.0 ** min(retry.attempt_count - 1, 16), MAX_DELAY_SECONDS)
    if error_type is not None:
        retry.failure_count += 1
        if evaluation := task.open_evaluations.get(lease.base_versions[0]):
            evaluation.failure_counts[lease.box] = evaluation.failure_counts.get(lease.box, 0) + 1
        error_type = ERROR_PREFIX + error_type.removeprefix(ERROR_PREFIX)
        retry.error_type = error_type[:_MAX_ERROR_TYPE_LENGTH]
        record_error(task, state.boxes[lease.box], retry.error_type, state.time)
        if task.status == "running" and task.spec.max_versions != 0:
            # An `evaluate` that always hangs thus takes a tenth of the box's time for the task.
            factor = min(retry.failure_count, MAX_FAILURE_COUNT) ** 2
            delay = max(delay, factor * lease.active_seconds)
    if has_evaluation_record(state) and task.spec.max_versions != 0:
        if error_type is not None and retry.failure_count == 1:
            _abandon_failing_version(task, lease)
        if task.status == "finished":
            delay = min(delay, MAX_FINAL_DELAY_SECONDS)
    retry.end_time, retry.retry_time = state.time, state.time + delay
    state.jobs[task.job].pending_evaluations.pop(lease.box, None)  # Until the next review.
    if len(retries) > 2 * get_max_replacement_count(task):
        del retries[next(iter(retries))]


def _abandon_failing_version(task: Task, lease: Lease) -> None:
    """Call at a box's first failure after a result, which shows that the box itself works."""
    number = lease.base_versions[0]
    if count_version_failures(task, lease.box, number) >= MAX_FAILURE_COUNT:
        task.open_evaluations[number].abandoned_boxes.append(lease.box)

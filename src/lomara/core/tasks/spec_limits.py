"""The limits within which a spec can be stored in the log, sent in a grant, and aggregated."""

import reprlib
from collections.abc import Iterable, Sequence
from itertools import accumulate

import msgspec

from lomara.core.jobs.families import find_joinable_job, validate_family_member
from lomara.core.state import ClusterState, Job, Task
from lomara.core.tasks.changes import ChangePlan, insert_change
from lomara.protocol.api import TaskChange
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import apply_change
from lomara.protocol.tasks import ModelInfo, TaskSpec, compute_names_digest
from lomara.protocol.tensors.layout import MAX_MERGED_HEADER_BYTES
from lomara.protocol.tensors.normalization import needs_known_statistics

# An agent reads a message of up to 4 MiB. A grant's other fields take less than 0.6 MB.
MAX_SETTINGS_BYTES = 3_500_000
_CONFIG_INTEGERS = range(-(2**63), 2**64)  # Those of MessagePack.

_ValueSizes = dict[int, tuple[object, int]]  # By id(): the value itself, and its bytes.


def check_submission_limits(state: ClusterState, spec: TaskSpec, info: ModelInfo) -> None:
    _check_integers(spec)
    if spec.name not in state.tasks:
        validate_family_member(state, spec, info)  # Only a member may learn the family's size.
        job = find_joinable_job(state, spec)
        other_bytes = measure_job_settings(state, job) if job else 0
        check_settings_size(spec.name, other_bytes + _measure_settings(spec, info, []))
        if job:
            check_merged_header(state, job, spec, info)


def check_fork_limits(spec: TaskSpec, info: ModelInfo) -> None:
    """Check the keys that depend on the model, which a submission checks against its file."""
    _check_tensor_order(spec, info)
    if info.has_unknown_statistics and needs_known_statistics(spec):
        raise _create_statistics_error(spec.name)


def _create_statistics_error(task_name: str) -> LomaraError:
    return LomaraError(
        "conflict",
        f"task {task_name!r} may have running variances that are not recognized, so it needs "
        "plain fedavg, max_staleness = 0 and max_work_fraction = 1; for other settings, "
        "pull its model and submit it with key `variance_tensors`",
    )


def check_change_limits(state: ClusterState, task: Task, plan: ChangePlan) -> None:
    """A change that does not enlarge the settings is accepted whatever their size."""
    _check_integers(plan.spec)
    _check_tensor_order(plan.spec, task.info)
    job, byte_count = state.jobs[task.job], 0
    for name in job.tasks:
        member = state.tasks[name]
        added = TaskChange(plan.from_version, plan.patches.get(name, {}), state.time)
        changes = insert_change(member.pending_changes, added)
        byte_count += _measure_settings(member.spec, member.info, changes)
        specs = accumulate(changes, apply_change, initial=member.spec)
        if member.info.has_unknown_statistics and any(map(needs_known_statistics, specs)):
            raise _create_statistics_error(name)
    if byte_count > measure_job_settings(state, job):
        check_settings_size(task.spec.name, byte_count)
    optimizer = plan.spec.optimizer.name
    if optimizer not in _list_optimizers(task) and len(job.tasks) > 1:
        _check_header_size(task.spec.name, [state.tasks[x].info for x in job.tasks], optimizer)


def _check_tensor_order(spec: TaskSpec, info: ModelInfo) -> None:
    """Without a names_digest, only the boxes can compare the names."""
    if spec.tensor_order and info.names_digest not in ("", compute_names_digest(spec.tensor_order)):
        raise LomaraError(
            "invalid",
            f"task {spec.name!r}: key `tensor_order` has {len(spec.tensor_order)} names that are "
            "not exactly the model's; expected each key of the pulled model's to_numpy() once",
        )


def check_merged_header(state: ClusterState, job: Job, spec: TaskSpec, info: ModelInfo) -> None:
    """Refuse a further member of `job` if workers could not read the model or optimizer state."""
    tasks = [state.tasks[name] for name in job.tasks]
    infos = [info, *(task.info for task in tasks)]
    optimizers = ["fedavg"]
    if spec.max_versions != 0:  # A job that only evaluates has no optimizer state.
        optimizers += _list_optimizers(tasks[0])
    for optimizer in optimizers:
        _check_header_size(spec.name, infos, optimizer)


def _list_optimizers(task: Task) -> list[str]:
    specs = accumulate(task.pending_changes, apply_change, initial=task.spec)
    return [spec.optimizer.name for spec in specs]


def _check_header_size(task_name: str, infos: Sequence[ModelInfo], optimizer: str) -> None:
    byte_count = max(info.trunk_header_bytes.get(optimizer, 0) for info in infos)
    byte_count += sum(info.head_header_bytes.get(optimizer, 0) for info in infos)
    if byte_count > MAX_MERGED_HEADER_BYTES:
        subject = "model" if optimizer == "fedavg" else f"{optimizer} state"
        raise LomaraError(
            "too_large",
            f"task {task_name!r}: the header of the merged {subject} of {len(infos)} tasks takes "
            f"at least {byte_count} bytes; the limit is {MAX_MERGED_HEADER_BYTES}. "
            "Merge fewer tasks, or use fewer head tensors",
        )


def check_settings_size(task_name: str, byte_count: int) -> None:
    if byte_count > MAX_SETTINGS_BYTES:
        raise LomaraError(
            "too_large",
            f"task {task_name!r}: key `config` and the tensor patterns take {byte_count} bytes, "
            f"with those of any task merged with it; the limit is {MAX_SETTINGS_BYTES}",
        )


def measure_grant_settings(state: ClusterState, job: Job) -> int:
    """Like measure_job_settings, without the pending changes."""
    tasks = (state.tasks[name] for name in job.tasks)
    return sum(_measure_settings(task.spec, task.info, []) for task in tasks)


def measure_job_settings(state: ClusterState, job: Job) -> int:
    tasks = (state.tasks[name] for name in job.tasks)
    return sum(_measure_settings(task.spec, task.info, task.pending_changes) for task in tasks)


def _measure_settings(spec: TaskSpec, info: ModelInfo, changes: Sequence[TaskChange]) -> int:
    """Return the most bytes that the task adds to a grant, before or after any of the changes."""
    patterns = (spec.head_tensors, spec.optimizer.buffer_tensors)
    statistics = (info.mean_tensors, info.variance_tensors)
    specs = accumulate(changes, apply_change, initial=spec)
    sizes: _ValueSizes = {}
    config_bytes = max(_measure_changeable_settings(item, sizes) for item in specs)
    return config_bytes + len(msgspec.json.encode((patterns, statistics)))


def _measure_changeable_settings(spec: TaskSpec, sizes: _ValueSizes) -> int:
    """Successive specs share the arrays that they keep, so `sizes` saves encoding them again."""
    order_bytes = len(msgspec.json.encode(spec.tensor_order)) if spec.tensor_order else 0
    arrays = {key: value for key, value in spec.config.items() if type(value) is list}
    for array in arrays.values():
        if id(array) not in sizes:
            sizes[id(array)] = array, len(msgspec.json.encode(array))
    skeleton = msgspec.json.encode(spec.config | dict.fromkeys(arrays, 0))
    return len(skeleton) + sum(sizes[id(array)][1] - 1 for array in arrays.values()) + order_bytes


def _check_integers(spec: TaskSpec) -> None:
    for key, value in spec.config.items():
        for item in _flatten_value(value):
            if type(item) is int and item not in _CONFIG_INTEGERS:
                raise LomaraError(
                    "invalid",
                    f"task {spec.name!r}: key `config.{key[:100]}`: expected an integer from -2^63 "
                    f"to 2^64 - 1, got {reprlib.repr(item)}; pass a larger one as a string",
                )


def _flatten_value(value: object) -> Iterable[object]:
    if isinstance(value, list):
        return (item for element in value for item in _flatten_value(element))
    return (value,)

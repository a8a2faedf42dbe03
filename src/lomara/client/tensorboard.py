"""A task's metrics as a TensorBoard event file. Requires the extra `lomara[tensorboard]`."""

import math
from collections.abc import Callable, Sequence
from pathlib import Path

from lomara.protocol.api import VersionInfo
from lomara.protocol.errors import LomaraError

_ID_PREFIX = ".task-"
_FILE_SUFFIX = ".lomara"


def write_events(
    directory: Path,
    task_id: str,
    versions: Sequence[VersionInfo],
    get_wall_time: Callable[[VersionInfo], float],
) -> None:
    """Replace the task's earlier export in `directory`. Each version is one step."""
    try:
        from tensorboardX import SummaryWriter  # type: ignore[import-untyped]
    except ImportError as error:
        message = "the export needs tensorboardX: install the extra `lomara[tensorboard]`"
        raise LomaraError("invalid", message) from error
    try:
        for path in directory.glob(f"events.out.tfevents.*{_FILE_SUFFIX}"):
            _remove_export(path, task_id)
        suffix = f"{_ID_PREFIX}{task_id}{_FILE_SUFFIX}"
        with SummaryWriter(str(directory), filename_suffix=suffix) as writer:
            for version in versions:
                wall_time = get_wall_time(version)
                for tag, value in list_scalars(version).items():
                    writer.add_scalar(tag, value, version.number, wall_time)
    except OSError as error:
        raise LomaraError("invalid", f"cannot write {directory}: {error.strerror}") from error


def _remove_export(path: Path, task_id: str) -> None:
    """An export of a deleted task is the only copy of its metrics, so it becomes another run."""
    _, has_id, exported_id = path.name.removesuffix(_FILE_SUFFIX).rpartition(_ID_PREFIX)
    if has_id and exported_id == task_id:
        path.unlink()
        return
    label = exported_id[:8] if has_id and exported_id else "earlier"
    run_directory = path.parent.with_name(f"{path.parent.name} ({label})")
    run_directory.mkdir(exist_ok=True)
    path.rename(run_directory / path.name)


def list_scalars(version: VersionInfo) -> dict[str, float]:
    scalars = {f"training/{name}": value for name, value in version.metrics.items()}
    scalars |= {f"evaluation/{name}": value for name, value in version.evaluation.items()}
    for tag, count in version.non_finite_counts.items():
        scalars.setdefault(tag, math.nan)  # Otherwise its curve would end at the last finite value.
        scalars[f"not_finite/{tag}"] = count
    if version.number:
        scalars["round/update_count"] = version.update_count
    if version.epsilon is not None:
        scalars["privacy/epsilon"] = version.epsilon
    return scalars

"""A task's metrics as a TensorBoard event file. Requires the extra `lomara[tensorboard]`."""

import math
import struct
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing
from itertools import chain
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

from lomara.protocol.api import VersionInfo
from lomara.protocol.errors import LomaraError

_ID_PREFIX = ".task-"
_FILE_SUFFIX = ".lomara"
_RECORD_HEADER = struct.Struct("<QI")  # The length of a TFRecord's content, and its checksum.
_RECORD_FOOTER_BYTES = 4


class Point(NamedTuple):
    step: int
    tag: str
    value: float
    wall_time: float


def list_points(
    versions: Sequence[VersionInfo],
    get_wall_time: Callable[[VersionInfo], float],
    exported_points: Iterable[Point],
) -> list[Point]:
    """Keep those of exported_points whose version's record the cluster no longer has."""
    numbers, last_number = {version.number for version in versions}, versions[-1].number
    points = {x[:2]: x for x in exported_points if x.step not in numbers and x.step < last_number}
    for version in versions:
        for tag, value in list_scalars(version).items():
            points[version.number, tag] = Point(version.number, tag, value, get_wall_time(version))
    return sorted(points.values(), key=attrgetter("step"))


def write_events(
    directory: Path,
    task_id: str,
    versions: Sequence[VersionInfo],
    get_wall_time: Callable[[VersionInfo], float],
) -> None:
    """Replace the task's earlier export in `directory`. Each version is one step."""
    try:
        from tensorboardX import event_file_writer, summary  # type: ignore[import-untyped]
        from tensorboardX.proto.event_pb2 import Event  # type: ignore[import-untyped]
    except ImportError as error:
        message = "the export needs tensorboardX: install the extra `lomara[tensorboard]`"
        raise LomaraError("invalid", message) from error
    try:
        suffix, own_paths = f"{_ID_PREFIX}{task_id}{_FILE_SUFFIX}", []
        for path in sorted(directory.glob(f"events.out.tfevents.*{_FILE_SUFFIX}")):
            if path.name.endswith(suffix):
                own_paths.append(path)
            else:
                _move_export(path)
        points = list_points(versions, get_wall_time, chain(*map(_read_points, own_paths)))
        directory.mkdir(parents=True, exist_ok=True)
        # The earlier file stays until the new one is whole.
        with tempfile.TemporaryDirectory(prefix=".", dir=directory) as temporary_directory:
            # A SummaryWriter writes on a thread, whose failure loses points or blocks the caller.
            writer = event_file_writer.EventsWriter(f"{temporary_directory}/events", suffix)
            with closing(writer):
                for step, tag, value, wall_time in points:
                    scalar = summary.scalar(tag, value)
                    writer.write_event(Event(summary=scalar, step=step, wall_time=wall_time))
            (written_path,) = Path(temporary_directory).iterdir()
            new_path = written_path.replace(directory / written_path.name)
        for path in set(own_paths) - {new_path}:
            path.unlink()
    except OSError as error:
        raise LomaraError("invalid", f"cannot write {directory}: {error.strerror}") from error


def _read_points(path: Path) -> Iterator[Point]:
    """An interrupted export of an earlier release can end within a record."""
    from google.protobuf.message import DecodeError  # type: ignore[import-untyped]
    from tensorboardX.proto.event_pb2 import Event

    content, offset = path.read_bytes(), 0
    while (start := offset + _RECORD_HEADER.size) <= len(content):
        end = start + _RECORD_HEADER.unpack_from(content, offset)[0]
        if (offset := end + _RECORD_FOOTER_BYTES) > len(content):
            return
        try:
            event = Event.FromString(content[start:end])
        except DecodeError as error:
            raise LomaraError("corrupt", f"{path} is damaged; move it away: {error}") from error
        for value in event.summary.value:
            yield Point(event.step, value.tag, value.simple_value, event.wall_time)


def _move_export(path: Path) -> None:
    """An export of a deleted task is the only copy of its metrics, so it becomes another run."""
    _, has_id, exported_id = path.name.removesuffix(_FILE_SUFFIX).rpartition(_ID_PREFIX)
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

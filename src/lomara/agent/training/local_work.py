"""The local work of an elastic lease: how much its trainer is to do, and how much it did.

The agent keeps the present limit in a file of the lease's directory, which the trainer's process
reads between steps. The monotonic clock is common to both processes. A subprocess of the trainer
has its own copy of the meter, and returns its counts through another file there.
"""

import contextlib
import dataclasses
import math
import operator
import os
import struct
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any, SupportsFloat

from lomara.agent.work import WorkError, WorkLimit
from lomara.protocol.work import WorkBounds
from lomara.trainer import TaskContext, count_steps

LIMIT_FILE_NAME = "work-limit"
_LIMIT_FORMAT = struct.Struct("dd")
_COUNTS_FORMAT = struct.Struct("qqq")
_POLL_SECONDS = 0.01
# A smaller report is an error of the trainer, since its delta would be divided by it.
_MIN_REPORTED_FRACTION = 1e-6


class LimitWriter:
    """Opens the file before the trainer runs, so the agent follows no link that a trainer makes."""

    def __init__(self, lease_directory: Path) -> None:
        self._file = (lease_directory / LIMIT_FILE_NAME).open("wb", buffering=0)

    def write_limit(self, limit: WorkLimit) -> None:
        if not self._file.closed:
            os.pwrite(self._file.fileno(), _LIMIT_FORMAT.pack(*limit), 0)

    def close(self) -> None:
        self._file.close()


class WorkMeter:
    """Measures one call of a trainer. Fractions are of the lease's nominal work."""

    def __init__(
        self, bounds: WorkBounds, granted_fraction: float, member_count: int, directory: Path
    ) -> None:
        """The call does the nominal work with 1 / member_count of the trainer's usual steps."""
        self._bounds, self._granted_fraction = bounds, granted_fraction
        self._member_count = member_count
        self._limit_path = directory / LIMIT_FILE_NAME
        self._step_count = self._nominal_count = 0
        self._open_loop_count = 0  # The loops that the trainer has left before their end.
        self._is_fraction_read = False
        self._process_id = os.getpid()
        self._counts_path = directory / f"work-counts-{uuid.uuid4().hex}"

    @property
    def is_adjustable(self) -> bool:
        """Whether the call followed the limit file."""
        return self._nominal_count > 0 and self._member_count == 1

    def iterate_steps(self, usual_count: int) -> Iterator[int]:
        nominal_count = count_steps(usual_count, 1 / self._member_count)
        self._nominal_count += nominal_count
        self._open_loop_count += 1
        if self._member_count == 1:
            steps = self._iterate_to_limit(nominal_count)
        else:  # The members share one divisor, so they must do equal work.
            steps = iter(range(self._count_steps(nominal_count, self._granted_fraction)))
        try:
            for step in steps:
                yield step
                self._step_count += 1
            self._open_loop_count -= 1
        finally:
            self._save_subprocess_counts()

    def record_fraction_read(self) -> None:
        if not self._is_fraction_read:
            self._is_fraction_read = True
            self._save_subprocess_counts()

    def _save_subprocess_counts(self) -> None:
        if os.getpid() == self._process_id:
            return
        counts = self._nominal_count, self._step_count, self._open_loop_count
        # A persistent worker can outlive the lease's directory.
        with contextlib.suppress(FileNotFoundError), self._counts_path.open("ab") as file:
            file.write(_COUNTS_FORMAT.pack(*counts))

    def _load_subprocess_counts(self) -> None:
        """Parallel subprocesses share their steps, so the largest counts stand for all."""
        with contextlib.suppress(FileNotFoundError):
            counts = max(_COUNTS_FORMAT.iter_unpack(self._counts_path.read_bytes()), default=None)
            self._counts_path.unlink()
            self._is_fraction_read = True
            if counts and not self._nominal_count:
                self._nominal_count, self._step_count, self._open_loop_count = counts

    def _count_steps(self, nominal_count: int, work_fraction: float) -> int:
        min_count = math.ceil(round(nominal_count * self._bounds.min_fraction, 9))
        max_count = math.floor(round(nominal_count * self._bounds.max_fraction, 9))
        return min(max(count_steps(nominal_count, work_fraction), min_count), max_count)

    def _iterate_to_limit(self, nominal_count: int) -> Iterator[int]:
        min_count = self._count_steps(nominal_count, 0.0)
        target_count, stop_time, poll_time = min_count, math.inf, -math.inf
        step, previous_time, previous_seconds = 0, time.monotonic(), math.inf
        while True:
            now = time.monotonic()
            if now >= poll_time or step >= target_count:
                limit = WorkLimit(*_LIMIT_FORMAT.unpack(self._limit_path.read_bytes()))
                target_count = self._count_steps(nominal_count, limit.work_fraction)
                stop_time, poll_time = limit.stop_time, now + _POLL_SECONDS
            # One of the last two steps may have included a suspension.
            step_seconds = min(now - previous_time, previous_seconds)
            if step >= target_count or (step >= min_count and now + step_seconds > stop_time):
                return
            if step:
                previous_seconds = now - previous_time
            previous_time = now
            yield step
            step += 1

    def measure_fraction(self, reported_fraction: SupportsFloat | None) -> float | None:
        """Return the work done, or None if it is unknown.

        reported_fraction is the result's, in units of the usual steps.
        """
        self._load_subprocess_counts()
        if reported_fraction is not None:
            fraction = float(reported_fraction) * self._member_count
            if not _MIN_REPORTED_FRACTION <= fraction < math.inf:
                raise WorkError("invalid_work_fraction")
        elif self._nominal_count:
            fraction = self._step_count / self._nominal_count
            if self._open_loop_count:  # A nominal lease would have left the loop there too.
                fraction = max(fraction, 1.0)
        elif not self._is_fraction_read:
            fraction = 1.0
        elif self._bounds.max_fraction > 1:
            fraction = self._granted_fraction
        else:
            # The trainer may round or only log the fraction. A task accepts the assumption that it
            # does not by setting max_work_fraction, which no task of an earlier release has.
            return None
        return min(fraction, self._bounds.max_fraction)


class _MeteredContext(TaskContext):
    _meter: WorkMeter | None = None  # None in a copy from dataclasses.replace.

    def __getattribute__(self, name: str) -> Any:
        if name == "work_fraction" and self._meter is not None:
            self._meter.record_fraction_read()
        return super().__getattribute__(name)

    def __repr__(self) -> str:
        """Logging the context must not count as a use of work_fraction."""
        return repr(TaskContext(**_get_fields(self)))

    def iterate_steps(self, usual_count: int) -> Iterator[int]:
        if self._meter is None:
            return super().iterate_steps(usual_count)
        return self._meter.iterate_steps(operator.index(usual_count))


def _get_fields(context: TaskContext) -> dict[str, Any]:
    return {field.name: vars(context)[field.name] for field in dataclasses.fields(TaskContext)}


def attach_meter(context: TaskContext, meter: WorkMeter | None) -> TaskContext:
    """Return a context that reports its use to `meter`, unless that is None."""
    if meter is None:
        return context
    metered = _MeteredContext(**_get_fields(context))
    object.__setattr__(metered, "_meter", meter)
    return metered

"""Spans: the phases of one operation, and what it was doing in each.

A span follows its operation into child tasks through a context variable. Each finished span is one
JSON line: {"name", "start", "phases": [[name, seconds, {activity: seconds}], ...], ...}.
"""

import contextlib
import json
import time
from collections import Counter
from collections.abc import Iterator
from contextvars import ContextVar
from itertools import pairwise
from typing import Any, TextIO

from trace_sampling import is_span_sampled

# Of concurrent activities, the first in this order counts. Those after "network" are waits.
ACTIVITIES = (
    "computing",
    "disk",
    "network",
    "thread",
    "memory",
    "admission",
    "connection",
    "peer",
    "leader",
    "shared",
    "timer",
)

Interval = tuple[float, float, str]  # Unix start and end times, and the activity.


def divide_time(intervals: list[Interval], start_time: float, end_time: float) -> dict[str, float]:
    """Return the seconds of each activity in [start_time, end_time], counting no instant twice."""
    changes = []
    for start, end, activity in intervals:
        if (start := max(start, start_time)) < (end := min(end, end_time)):
            changes += [(start, 1, activity), (end, -1, activity)]
    changes.sort()
    counts, seconds = Counter[str](), Counter[str]()
    for (change_time, change, activity), (next_time, _, _) in pairwise(changes):
        counts[activity] += change
        if current := next((name for name in ACTIVITIES if counts[name] > 0), None):
            seconds[current] += next_time - change_time
    return {name: round(value, 3) for name, value in seconds.items() if value >= 0.0005}


class Span:
    def __init__(self, name: str, first_phase: str, parent: "Span | None") -> None:
        self.fields: dict[str, Any] = {"name": name}
        self.parent = parent
        self.is_open = True
        self.intervals: list[Interval] = []
        self._phase_times = {first_phase: time.time()}

    def start_phase(self, name: str) -> None:
        """A repeated phase counts toward the phase that follows its first occurrence."""
        self._phase_times.setdefault(name, time.time())

    def encode(self) -> str:
        times = [*self._phase_times.values(), time.time()]
        phases = [
            (name, round(end - start, 3), divide_time(self.intervals, start, end))
            for name, (start, end) in zip(self._phase_times, pairwise(times), strict=True)
        ]
        fields = {**self.fields, "start": round(times[0], 3), "phases": phases}
        return json.dumps(fields, separators=(",", ":"))


_current_span: ContextVar[Span | None] = ContextVar("span", default=None)


def list_open_spans() -> list[Span]:
    """Return this task's spans, the innermost first."""
    spans, span = [], _current_span.get()
    while span is not None:
        if span.is_open:
            spans.append(span)
        span = span.parent
    return spans


def find_span(name: str) -> Span | None:
    return next((span for span in list_open_spans() if span.fields["name"] == name), None)


def record_interval(start_time: float, end_time: float, activity: str) -> None:
    for span in list_open_spans():
        span.intervals.append((start_time, end_time, activity))


@contextlib.contextmanager
def measure_activity(activity: str) -> Iterator[None]:
    start_time = time.time()
    try:
        yield
    finally:
        record_interval(start_time, time.time(), activity)


@contextlib.contextmanager
def open_span(
    output: TextIO, name: str, first_phase: str, *, is_nested: bool = False
) -> Iterator[Span]:
    """With is_nested, the span's activities also count in the enclosing spans."""
    span = Span(name, first_phase, _current_span.get() if is_nested else None)
    token = _current_span.set(span)
    try:
        yield span
    except BaseException as error:
        span.fields["error"] = getattr(error, "code", None) or type(error).__name__
        raise
    finally:
        span.is_open = False
        with contextlib.suppress(ValueError):  # The collector closes a coroutine in any context.
            _current_span.reset(token)
        if is_span_sampled(span.fields):
            output.write(span.encode() + "\n")
        span.intervals.clear()

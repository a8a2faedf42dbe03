"""Load what a run's machines recorded. Times are seconds after the run's start."""

import contextlib
import json
import statistics
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec

Activities = dict[str, float]  # Seconds, by the names in tracing/trace_spans.py.


class Span(msgspec.Struct, gc=False):
    name: str
    start: float
    phases: list[tuple[str, float, Activities]]
    error: str = ""
    type: str = ""  # Of a request or an order.
    job: str = ""
    lease: str = ""
    leases: tuple[str, ...] = ()
    round: int = 0
    epoch: int = 0
    size: int = 0
    state_size: int = 0
    patch_size: int = 0
    sent: int = 0  # Bytes of bodies, to other machines.
    received: int = 0
    ordered: tuple[tuple[int, str, float], ...] = ()  # Round ID, job, and seconds since it was due.
    sealed: tuple[int, ...] = ()  # The IDs of the rounds that begin to await the cells' parts.
    part: tuple[str, int] | None = None  # The job and the sum count of a cell's sealed round.
    published: tuple[int, ...] = ()  # Round IDs.
    machine: str = ""
    program: str = ""
    pid: str = ""
    cell: int = 0

    @property
    def end(self) -> float:
        return self.start + sum(phase[1] for phase in self.phases)


@dataclass
class Machine:
    name: str
    hardware: dict[str, float]
    samples: list[dict[str, Any]]
    programs: set[str]  # Of its span files.

    @property
    def is_central(self) -> bool:
        return bool(self.programs & {"aggregator", "coordinator"})

    def list_samples(self, start: float, end: float) -> list[dict[str, Any]]:
        return [sample for sample in self.samples if start <= sample["time"] <= end]


@dataclass
class Records:
    machines: list[Machine] = field(default_factory=list)
    spans: defaultdict[str, list[Span]] = field(default_factory=lambda: defaultdict(list))
    events: defaultdict[str, list[Any]] = field(default_factory=lambda: defaultdict(list))

    @property
    def sample_interval(self) -> int:
        return self.events["sampling"][0]["interval"]

    def count_events(self, name: str, start: float, end: float) -> int:
        """Count those of all boxes, in the whole seconds from `start` to `end`."""
        counts = self.events["count"]
        return sum(x["count"] for x in counts if x["name"] == name and start <= x["time"] < end)

    def list_spans(self, name: str, start: float, end: float) -> list[Span]:
        return [span for span in self.spans[name] if start <= span.end < end]

    def get_median_hardware(self, program: str, quantity: str) -> float:
        values = (item.hardware[quantity] for item in self.machines if program in item.programs)
        return statistics.median(values)


def read_lines(path: Path, line_type: Any = Any) -> Iterator[Any]:
    decoder = msgspec.json.Decoder(line_type)
    for line in path.read_bytes().splitlines():
        with contextlib.suppress(msgspec.DecodeError):  # A killed process can end within a line.
            yield decoder.decode(line)


def load_records(directory: Path, start_time: float) -> Records:
    """Spans are indexed by name, and history events by type."""
    records = Records()
    for path in sorted(item.parent for item in directory.glob("*/hardware.json")):
        samples = list(read_lines(path / "machine.samples"))
        for sample in samples:
            sample["time"] -= start_time
        hardware = json.loads((path / "hardware.json").read_text())
        records.machines.append(machine := Machine(path.name, hardware, samples, set()))
        cells = {pid: x[1] for sample in samples for pid, x in sample["processes"].items()}
        for span_path in path.glob("*.spans"):
            program, _, pid = span_path.stem.partition("-")
            machine.programs.add(program)
            for span in read_lines(span_path, Span):
                span.start -= start_time
                span.machine, span.program = machine.name, program
                span.pid, span.cell = pid, cells.get(pid, 0)
                records.spans[span.name].append(span)
        for history_path in path.glob("*.events"):
            for event in read_lines(history_path):
                records.events[event.pop("type")].append(event)
    return records

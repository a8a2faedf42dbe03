"""Divide the processes' CPU time by role. A coordinator's role changes with each election."""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np
from records import Records


@dataclass
class RoleUsage:
    """One entry for each process and interval between two samples of its machine."""

    seconds: list[float] = field(default_factory=list)
    # The CPU seconds of all threads, and the main thread's running and queued seconds.
    counters: list[np.ndarray] = field(default_factory=list)


def get_role(kind: str, cell: int, is_leader: bool) -> str:
    owner = "a cell's" if cell else "the root's"
    if kind == "coordinator":
        return f"{owner} {'leader' if is_leader else 'follower'}"
    return f"{owner} worker" if kind == "aggregator" else kind


def measure_roles(records: Records, start: float, end: float) -> dict[str, RoleUsage]:
    """A coordinator leads an epoch from the start of its first commit to the end of its last."""
    terms = defaultdict(dict)
    for span in records.spans["commit"]:
        term = terms[span.machine, span.pid].setdefault(span.epoch, [span.start, span.end])
        term[1] = span.end
    usages = defaultdict(RoleUsage)
    for machine in records.machines:
        for first, last in pairwise(machine.list_samples(start, end)):
            time = (first["time"] + last["time"]) / 2
            for pid in first["processes"].keys() & last["processes"].keys():
                kind, cell, *counters = last["processes"][pid]
                is_leader = any(a <= time <= b for a, b in terms[machine.name, pid].values())
                if kind != "other":
                    usage = usages[get_role(kind, cell, is_leader)]
                    usage.seconds.append(last["time"] - first["time"])
                    usage.counters.append(np.subtract(counters, first["processes"][pid][2:]))
    return usages

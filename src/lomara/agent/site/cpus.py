"""The assignment of a box's declared cores to its running trainer processes."""

import random
from collections.abc import Sequence
from typing import NamedTuple


class CpuDemand(NamedTuple):
    compute_units: float  # 0 for an import without a lease.
    current_cpus: Sequence[int] = ()


def count_cpus(compute_units: float, usable_cpus: Sequence[int]) -> int:
    return min(max(1, int(compute_units)), len(usable_cpus))


def assign_cpus(
    demands: Sequence[CpuDemand], compute_units: float, usable_cpus: Sequence[int]
) -> list[list[int]]:
    """Return each demand's CPUs. All together have no more than the box's compute_units allow.

    The largest demand chooses first, so fractional ones share a CPU with each other. Free CPUs
    are chosen at random, because another agent may run on the same machine.
    """
    used_cpus = {cpu for demand in demands for cpu in demand.current_cpus}
    candidates = sorted(usable_cpus, key=lambda cpu: (cpu not in used_cpus, random.random()))
    loads = dict.fromkeys(candidates[: count_cpus(compute_units, usable_cpus)], (0.0, 0))
    assignments: list[list[int]] = [[] for _ in demands]
    for index, demand in sorted(enumerate(demands), key=lambda item: -item[1].compute_units):
        ranked_cpus = sorted(
            loads, key=lambda cpu: (loads[cpu], cpu not in demand.current_cpus, cpu in used_cpus)
        )
        cpus = sorted(ranked_cpus[: count_cpus(demand.compute_units, ranked_cpus)])
        for cpu in cpus:
            assigned_units, process_count = loads[cpu]
            loads[cpu] = (assigned_units + demand.compute_units / len(cpus), process_count + 1)
        assignments[index] = cpus
    return assignments

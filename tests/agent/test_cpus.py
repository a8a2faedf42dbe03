"""The assignment of a box's cores to its leases."""

import random

from lomara.agent.site.cpus import CpuDemand, assign_cpus


def test_leases_stay_within_the_cores_and_whole_units_share_none():
    generator = random.Random(0)
    for core_count in (1, 2, 3, 4):
        demands = []
        for _ in range(300):
            demands.append(CpuDemand(generator.choice([0.25, 0.5, 1, 2])))
            while sum(demand.compute_units for demand in demands) > core_count:
                demands.pop(generator.randrange(len(demands)))
            assignments = assign_cpus(demands, core_count + 0.5, range(8))
            units = [demand.compute_units for demand in demands]
            demands = list(map(CpuDemand, units, assignments))

            used_cpus = [cpu for cpus in assignments for cpu in cpus]
            assert len(set(used_cpus)) <= core_count
            for compute_units, cpus in demands:
                assert len(cpus) == max(1, compute_units)
                assert compute_units < 1 or all(used_cpus.count(cpu) == 1 for cpu in cpus)

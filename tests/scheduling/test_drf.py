"""Published and derived test vectors for DRF and for max-min fairness under constraints."""

import numpy as np
import pytest
from support.scheduling import run_to_end

from lomara.scheduling.drf import Claim, compute_drf_allocation
from lomara.scheduling.max_min import Polytope, solve_max_min


def allocate(capacity, demands, weights=None, tenants=None, minimums=None, maximums=None):
    count = len(demands)
    claims = [
        Claim(index, str(tenant), weight, 1.0)
        for index, (tenant, weight) in enumerate(
            zip(tenants or range(count), weights or [1] * count, strict=True)
        )
    ]
    return compute_drf_allocation(
        np.array(capacity, float),
        np.array(demands, float),
        claims,
        np.array(minimums or [0] * count, float),
        np.array(maximums or [np.inf] * count, float),
    )


YARN_WEIGHTS = [2, 1, 1, 0.5]
VECTORS = {
    "Ghodsi": ({"capacity": (9, 18), "demands": [(1, 4), (3, 1)]}, [3, 2]),
    "weighted": (
        {"capacity": (9, 18), "demands": [(1, 4), (3, 1)], "weights": [2, 1]},
        [54 / 13, 18 / 13],
    ),
    "one bottleneck": ({"capacity": (30, 30), "demands": [(1, 3), (1, 1)]}, [5, 15]),
    "YARN maximums": (
        {"capacity": (40,), "demands": [(1,)] * 4, "maximums": [100, 50, 11, 3]},
        [13, 13, 11, 3],
    ),
    "YARN weights and maximums": (
        {
            "capacity": (45,),
            "demands": [(1,)] * 4,
            "weights": YARN_WEIGHTS,
            "maximums": [10, 11, 30, 20],
        },
        [10, 11, 16, 8],
    ),
    "YARN minimums": (
        {
            "capacity": (45,),
            "demands": [(1,)] * 4,
            "weights": YARN_WEIGHTS,
            "minimums": [20, 0, 5, 15],
        },
        [20, 5, 5, 15],
    ),
    "Volcano rescaling": (
        {"capacity": (10, 10), "demands": [(1, 1), (1, 0), (0, 1)], "tenants": "abb"},
        [5, 5, 5],
    ),
    "Volcano blocked nodes": (
        {
            "capacity": (30, 30),
            "demands": [(1, 0), (1, 0), (1, 0), (0, 1), (0, 1)],
            "tenants": "abccd",
        },
        [10, 10, 10, 15, 15],
    ),
}


@pytest.mark.parametrize("name", VECTORS)
def test_drf_vector(name):
    arguments, expected = VECTORS[name]
    assert allocate(**arguments) == pytest.approx(expected)


def test_mesos_order_of_weighted_dominant_shares():
    clients = {"a": ((5, 5), 1), "b": ((6, 6), 2), "c": ((4, 4), 1), "d": ((10, 20), 10)}
    shares = {name: max(usage) / 100 / weight for name, (usage, weight) in clients.items()}
    assert sorted(shares, key=shares.get) == ["d", "b", "c", "a"]


def test_floor_restores_the_slots_that_drf_takes_from_a_large_task():
    arguments = {"capacity": (200, 1000), "demands": [(1, 8), (1, 1)]}
    assert allocate(**arguments) == pytest.approx([77, 123], abs=0.1)
    assert allocate(**arguments, minimums=[95, 95]) == pytest.approx([95, 105])


def allocate_on_servers(servers, demands, allowed, weights):
    polytope = Polytope(len(demands))
    for server_index, capacity in enumerate(servers):
        rows = [polytope.add_row(limit) for limit in capacity]
        for index, demand in enumerate(demands):
            if server_index in allowed[index]:
                polytope.add_variable(np.inf, {index: 1.0, **dict(zip(rows, demand, strict=True))})
    claims = [Claim(index, str(index), weight, 1.0) for index, weight in enumerate(weights)]
    return run_to_end(solve_max_min(polytope, claims, np.full(len(demands), 1e6)))


def test_drfh_vector_pools_heterogeneous_servers():
    amounts = allocate_on_servers([(2, 12), (12, 2)], [(0.2, 1), (1, 0.2)], [(0, 1)] * 2, [1, 1])
    assert amounts == pytest.approx([10, 10], rel=1e-5)


def test_tsf_vector_respects_placement_constraints():
    # TSF weighs each job by the tasks that it could run alone without constraints: 14, 7 and 7.
    amounts = allocate_on_servers(
        [(9, 12), (3, 4), (9, 12)], [(1, 2), (3, 1), (1, 4)], [(0, 1), (1,), (0, 1, 2)], [14, 7, 7]
    )
    assert amounts == pytest.approx([6, 1, 3], rel=1e-5)

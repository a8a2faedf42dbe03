"""The conversions to log format 4 that field names alone do not express, with one module each.

Every replica runs them by itself, so a step reads no clock or file, and sorts a set that it
iterates. They run in the order of the three tables.
"""

from collections.abc import Callable
from typing import Any

from msgspec import Struct

from lomara.core.state import ClusterState, Job, Lease
from lomara.migration.frozen.core import state as frozen
from lomara.migration.frozen.core.context import Context as FrozenContext
from lomara.migration.steps import (
    base_versions,
    best_versions,
    evaluation_leases,
    lease_states,
    update_limits,
)

# Each changes the state of format 3, and may use that format's rules.
PREPARATIONS: list[Callable[[FrozenContext], None]] = [
    update_limits.settle_held_sums,
    evaluation_leases.revoke_evaluation_leases,
]

# By live struct and field: computes the value from the frozen struct. For a field that was renamed,
# has another type or has no default.
DERIVED_FIELDS: dict[tuple[type[Struct], str], Callable[[Any], object]] = {
    (Job, "demand"): evaluation_leases.get_training_demand,
    (Lease, "capacity_state"): lease_states.get_capacity_state,
    (Lease, "result_state"): lease_states.get_result_state,
}

# Each changes the converted state, and may read the prepared state of format 3.
COMPLETIONS: list[Callable[[frozen.ClusterState, ClusterState], None]] = [
    best_versions.keep_best_versions,
    update_limits.start_norm_samples,
    evaluation_leases.reopen_evaluations,
    base_versions.set_base_versions,
]

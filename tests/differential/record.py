"""What the clients of one run saw, as plain data."""

from dataclasses import dataclass, field
from typing import Any

from differential.workload import Tensors

Json = dict[str, Any]


@dataclass
class VersionRecord:
    info: Json
    manifest: Json  # That of version 0 has no updates.
    tensors: Tensors
    arrays: dict[str, Tensors]  # The sums of its evaluations by site, and overall under "".


@dataclass
class TaskRecord:
    spec: Json  # The submitted keys, without defaults.
    versions: list[VersionRecord]
    pending_leases: list[str]
    best_version: int
    parent: tuple[str, int] | None = None  # The task and the version of a fork.
    has_parent_state: bool = False

    def list_updates(self) -> list[Json]:
        return [update for version in self.versions for update in version.manifest["updates"]]

    def list_leases(self) -> list[str]:
        return [update["lease"] for update in self.list_updates()] + self.pending_leases


@dataclass
class RunRecord:
    seed: int
    tasks: dict[str, TaskRecord]
    acknowledged_leases: set[str]  # From the agents' logs.
    gateway_sums: list[set[str]]  # The boxes of each, from the gateways' egress logs.
    site_cells: dict[str, int]  # At the end.
    inline_upload_count: int  # On the live workers of the cluster's own nodes.
    device_counts: set[int]  # The numbers of GPUs that the training leases had.

    # By box: the received and the trained value of the local tensor in each lease, in order.
    local_values: dict[str, list[tuple[str, list[float], list[float]]]] = field(
        default_factory=dict
    )
    has_small_sums: bool = False  # Every site has a min_sum_size from 2 to 7.

    def list_updates(self) -> list[Json]:
        return [update for task in self.tasks.values() for update in task.list_updates()]

    def list_versions(self) -> list[VersionRecord]:
        return [version for task in self.tasks.values() for version in task.versions[1:]]

    def list_lease_tasks(self, lease: str) -> list[str]:
        """Return more than one task for a merged lease."""
        return [name for name, task in self.tasks.items() if lease in task.list_leases()]

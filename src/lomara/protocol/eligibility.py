"""Whether a box may run a job, by its capacity after its site's rules have been applied."""

from collections.abc import Sequence

from lomara.protocol.box import Capacity
from lomara.protocol.tasks import TaskSpec

# Every box's capacity lists its site's approvals, so they are abbreviated. The cluster stores no
# two bundles whose digests share this many digits.
BUNDLE_KEY_LENGTH = 12


def get_bundle_key(digest: str) -> str:
    return digest[:BUNDLE_KEY_LENGTH]


def get_withdrawal_key(tenant: str, task: str) -> str:
    return f"{tenant}/{task}"


def has_code(capacity: Capacity, spec: TaskSpec) -> bool:
    if spec.bundle is None:
        return spec.trainer in capacity.trainers
    return get_bundle_key(spec.bundle) in (capacity.bundles or ())


def is_job_offered(
    capacity: Capacity, spec: TaskSpec, tenants: Sequence[str], tasks: Sequence[str]
) -> bool:
    return (
        spec.dataset in capacity.datasets
        and has_code(capacity, spec)
        and (capacity.tenants is None or all(name in capacity.tenants for name in tenants))
        and not (capacity.withdrawals and is_withdrawn(capacity, tenants, tasks))
    )


def is_withdrawn(capacity: Capacity, tenants: Sequence[str], tasks: Sequence[str]) -> bool:
    keys = (get_withdrawal_key(tenant, task) for tenant in tenants for task in tasks)
    return any(key in capacity.withdrawals for key in keys)

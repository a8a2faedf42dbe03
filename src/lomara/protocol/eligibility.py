"""Whether a box may run a job, by its capacity after its site's rules have been applied."""

from collections.abc import Sequence
from itertools import product

from lomara.protocol.box import (
    ARRAYS_FEATURE,
    CLIPPING_FEATURE,
    CONFIG_LISTS_FEATURE,
    FROZEN_TENSORS_FEATURE,
    LOCAL_TENSORS_FEATURE,
    QUANTIZED_FEATURE,
    TENSOR_ORDER_FEATURE,
    Capacity,
)
from lomara.protocol.site_selection import is_site_selected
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
    capacity: Capacity,
    spec: TaskSpec,
    tenants: Sequence[str],
    tasks: Sequence[str],
    *,
    is_evaluation: bool = False,
) -> bool:
    return (
        spec.dataset in capacity.datasets
        and is_site_selected(spec.get_site_selection(is_evaluation=is_evaluation), capacity.site)
        and has_code(capacity, spec)
        and (capacity.tenants is None or all(name in capacity.tenants for name in tenants))
        and not (capacity.withdrawals and is_withdrawn(capacity, tenants, tasks))
        and find_unmet_condition(capacity, spec) is None
    )


def find_unmet_condition(capacity: Capacity, spec: TaskSpec) -> str | None:
    """Return what the box's site requires of the task, or the task of the box's agent."""
    if capacity.privacy and (
        rule := capacity.privacy.find_violation(spec.privacy, spec.min_updates)
    ):
        return f"their site requires {rule}"
    if spec.privacy and CLIPPING_FEATURE not in capacity.features:
        return "their agent is too old for [privacy]"
    if CONFIG_LISTS_FEATURE not in capacity.features and list in map(type, spec.config.values()):
        return "their agent is too old for an array in [config]"
    if spec.tensor_order and TENSOR_ORDER_FEATURE not in capacity.features:
        return "their agent is too old for `tensor_order`"
    if spec.encoding == "quantized" and QUANTIZED_FEATURE not in capacity.features:
        return 'their agent is too old for encoding = "quantized"'
    if spec.arrays and ARRAYS_FEATURE not in capacity.features:
        return "their agent is too old for [arrays]"
    if spec.local_tensors and LOCAL_TENSORS_FEATURE not in capacity.features:
        return "their agent is too old for `local_tensors`"
    if spec.state_from and get_withdrawal_key(spec.tenant, spec.state_from) in capacity.withdrawals:
        return "their site has withdrawn from the task of `state_from`"
    if spec.frozen_tensors and FROZEN_TENSORS_FEATURE not in capacity.features:
        return "their agent is too old for `frozen_tensors`"
    if spec.gpus > capacity.gpus:
        return f"they declare fewer than gpus={spec.gpus}"
    if spec.memory_mb > capacity.memory_mb:
        return f"they declare less than memory_mb={spec.memory_mb}"
    return None


def is_withdrawn(capacity: Capacity, tenants: Sequence[str], tasks: Sequence[str]) -> bool:
    """Unless `tenants` has one item per task, each task may belong to any of them."""
    is_paired = len(tenants) == len(tasks)
    pairs = zip(tenants, tasks, strict=True) if is_paired else product(tenants, tasks)
    return any(get_withdrawal_key(*pair) in capacity.withdrawals for pair in pairs)

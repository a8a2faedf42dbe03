"""The box's own enforcement of its capacity, when leases start and when their slices change."""

from collections.abc import Iterable

from lomara.protocol.box import Capacity, Grant

_CAPACITY_TOLERANCE = 1e-6  # Relative rounding error of a sum of slices.


def find_refusal(
    capacity: Capacity, grant: Grant, slices: Iterable[tuple[Grant, float]]
) -> str | None:
    """Return why the box cannot start `grant` beside the leases in `slices`, or None."""
    if grant.dataset not in capacity.datasets:
        return "dataset"
    if grant.trainer not in capacity.trainers and (not grant.bundle or capacity.bundles == ()):
        return "trainer"
    if capacity.tenants is not None and not (
        grant.tenants and set(grant.tenants).issubset(capacity.tenants)
    ):
        return "tenant"
    if capacity.privacy and capacity.privacy.find_violation(grant.privacy, grant.min_updates):
        return "privacy"
    if min(grant.slot_count, grant.compute_units, grant.uplink_mbps) <= 0:
        return "slice"
    slices = [(grant, grant.uplink_mbps), *slices]
    return "capacity" if exceeds_capacity(capacity, slices) else None


def exceeds_capacity(capacity: Capacity, slices: Iterable[tuple[Grant, float]]) -> bool:
    """`slices` has each lease's uplink in Mbps, which is 0 if the lease is suspended."""
    slot_count, compute_units, uplink_mbps, suspended_count = 0, 0.0, 0.0, 0
    memory_mb = gpus = 0
    for grant, slice_mbps in slices:
        memory_mb += grant.memory_mb  # A suspended lease keeps its memory and its GPUs.
        gpus += grant.gpus
        if slice_mbps > 0:
            slot_count += grant.slot_count
            compute_units += grant.compute_units
            uplink_mbps += slice_mbps
        else:
            suspended_count += 1
    return (
        slot_count > capacity.slot_count
        or compute_units > capacity.compute_units * (1 + _CAPACITY_TOLERANCE)
        or uplink_mbps > capacity.uplink_mbps * (1 + _CAPACITY_TOLERANCE)
        or suspended_count > capacity.max_suspended_leases
        or memory_mb > capacity.memory_mb
        or gpus > capacity.gpus
    )

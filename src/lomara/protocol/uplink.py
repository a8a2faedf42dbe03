"""How a box's uploads use its uplink. Real and virtual boxes share these rules."""

from collections.abc import Sequence

from lomara.protocol.box import Capacity

# A lower bound on an update's size over its model's size, by encoding.
MIN_UPDATE_FRACTIONS = {"native": 0.9, "bfloat16": 0.2, "int8": 0.1, "quantized": 0.0}


def get_max_uplink(capacity: Capacity, granted_mbps: float, is_uplink_fixed: bool) -> float:
    """Return the most Mbps that a lease can get later, by a new slice or by borrowing."""
    can_grow = capacity.max_suspended_leases > 0 or capacity.borrows_uplink
    return capacity.uplink_mbps if can_grow and not is_uplink_fixed else granted_mbps


def divide_uplink(
    uplink_mbps: float, slices: Sequence[float], is_fixed: Sequence[bool]
) -> list[float]:
    """Return the rate limits of the uploads in progress on a box that borrows uplink.

    Those whose slice is not fixed divide the rest of uplink_mbps in proportion to their slices.
    """
    pairs = list(zip(slices, is_fixed, strict=True))
    borrowing_mbps = sum([mbps for mbps, fixed in pairs if not fixed])
    if not borrowing_mbps:
        return list(slices)
    factor = 1 + max(0.0, uplink_mbps - sum(slices)) / borrowing_mbps
    return [mbps if fixed else mbps * factor for mbps, fixed in pairs]

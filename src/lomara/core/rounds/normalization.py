"""The server's half of FedNova (Wang et al., NeurIPS 2020).

A box divides its delta by the local work that it did. The mean of those is then multiplied by the
round's mean work, so that more training takes a longer step and favours no box.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from lomara.core.state import Job, Lease, ManifestEntry
from lomara.protocol.link import MemberWeight


def get_max_reported_fraction(job: Job, leases: Sequence[Lease]) -> float | None:
    """Return the most work that an update of this sum counts with, or None if each counts with 1.

    With min_sum_size, every update has the mean of its sum, also one of a box that is not elastic.
    """
    if job.spec.privacy:  # The factor would be published without noise.
        return None
    return max((x.work_bounds.max_fraction for x in leases if x.work_bounds), default=None)


def limit_member_work(
    members: dict[str, MemberWeight], max_fraction: float | None
) -> dict[str, MemberWeight]:
    """Apply get_max_reported_fraction's result to the heads that have a work_fraction."""
    return members | {
        task: replace(x, work_fraction=max_fraction and min(x.work_fraction, max_fraction))
        for task, x in members.items()
        if x.work_fraction is not None
    }


def compute_work_scale(entries: Sequence[ManifestEntry]) -> float:
    """Return the mean work_fraction by weight, which the paper calls tau_eff."""
    if all(entry.work_fraction == 1 for entry in entries):
        return 1.0
    total_work = math.fsum(entry.weight * entry.work_fraction for entry in entries)
    return total_work / math.fsum(entry.weight for entry in entries)

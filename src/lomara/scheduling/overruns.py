"""Leases that run far longer than their job's finished ones, as with a hung trainer.

Boxes report no progress, so such a lease may still finish. It may use its own job's entitlement
for that, but no other job's.
"""

from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState, HeldLease
from lomara.scheduling.ledger import WINDOW_SECONDS


def is_overrun(box: BoxState, held: HeldLease, now: float) -> bool:
    """Whether the lease is overdue severalfold, and its job has had a whole window's share."""
    job, lease, capacity = held.job, held.lease, box.capacity
    seconds = job.train_seconds * max(box.slowdown, 1.0) * lease.work_fraction
    seconds += job.download_megabits / capacity.downlink_mbps
    seconds += job.get_upload_megabits(lease.box) / min(lease.uplink_mbps, box.uplink_limit)
    seconds = max(seconds, job.slow_import_seconds.get(lease.box, 0.0))
    min_seconds = max(policy.SAFE_MARGIN * seconds, policy.HORIZON_SECONDS)
    if not lease.train or held.get_run_seconds(now) <= min_seconds:
        return False
    received, _ = job.ledger.get_window_totals(now)
    return received >= job.ledger.entitled_slot_count * WINDOW_SECONDS

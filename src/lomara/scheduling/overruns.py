"""Leases that run far longer than their job's finished ones, as with a hung trainer.

Boxes report no progress, so such a lease may still finish. It may use its own job's entitlement
for that, but no other job's.
"""

from collections.abc import Mapping
from itertools import islice

from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState, HeldLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS

# record_overdue_training examines this many of a job's oldest leases.
_MAX_EXAMINED_COUNT = 16


def is_overrun(box: BoxState, held: HeldLease, now: float) -> bool:
    """Whether the lease is overdue severalfold, and its job has had a whole window's share."""
    if not _is_overdue(box, held, policy.SAFE_MARGIN, now):
        return False
    received, _ = held.job.ledger.get_window_totals(now)
    return received >= held.job.ledger.entitled_slot_count * WINDOW_SECONDS


def record_overdue_training(job: JobState, boxes: Mapping[str, BoxState], now: float) -> None:
    """Until a lease of the job finishes, its overdue ones bound its training time from below."""
    training = job.training_time
    if training.has_result:
        return
    for name, lease_id in islice(job.job.leases.items(), _MAX_EXAMINED_COUNT):
        held = boxes[name].leases.get(lease_id) if name in boxes else None
        if held and _is_overdue(boxes[name], held, policy.MAX_TRAINING_FACTOR, now):
            seconds = held.get_run_seconds(now) - _estimate_transfer_seconds(boxes[name], held)
            seconds = min(seconds / max(held.lease.work_fraction, 1.0), job.requirements.time_limit)
            training.seconds = max(training.seconds, seconds)


def _is_overdue(box: BoxState, held: HeldLease, factor: float, now: float) -> bool:
    """Whether a training lease has run for `factor` times as long as expected."""
    job, lease = held.job, held.lease
    seconds = job.train_seconds if job.training_time.has_result else job.job.spec.train_seconds
    seconds *= max(box.slowdown, 1.0) * lease.work_fraction
    seconds += _estimate_transfer_seconds(box, held)
    seconds = max(seconds, job.slow_import_seconds.get(lease.box, 0.0))
    return lease.train and held.get_run_seconds(now) > max(factor * seconds, policy.HORIZON_SECONDS)


def _estimate_transfer_seconds(box: BoxState, held: HeldLease) -> float:
    """Assume the smallest slice that the lease has had."""
    job, lease = held.job, held.lease
    rate = min(lease.uplink_mbps, box.uplink_limit, *(mbps for _, mbps in held.earlier_slices))
    download_seconds = job.download_megabits / box.capacity.downlink_mbps
    return download_seconds + job.get_upload_megabits(lease.box) / rate

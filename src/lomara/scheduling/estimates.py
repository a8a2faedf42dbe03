"""Estimates of a lease's duration, and what the scheduler learns when a lease ends."""

import math

from lomara.core.jobs.quantization import count_upload_bytes
from lomara.protocol.box import Release
from lomara.protocol.work import compute_upload_reserve
from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState, BoxTime, HeldLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import WINDOW_SECONDS
from lomara.scheduling.requirements import MEGABITS_PER_BYTE
from lomara.scheduling.speeds import estimate_train_seconds, expire_speeds, record_training


def estimate_fixed_seconds(box: BoxState, job: JobState, work_fraction: float) -> float:
    """Return the time of the download and the training, which no uplink slice changes."""
    download_seconds = job.downloads.estimate_seconds(box.box.name, box.capacity.downlink_mbps)
    return download_seconds + estimate_train_seconds(box, job) * work_fraction


def estimate_training_end(box: BoxState, held: HeldLease, now: float) -> float:
    """Return the run time at which a training lease starts its upload.

    That of an elastic lease depends on its slice and its work until then. So call this after each
    change of either, and the result stays once it has passed.
    """
    job, lease = held.job, held.lease
    seconds = estimate_fixed_seconds(box, job, lease.work_fraction)
    if not held.is_adjustable:
        return seconds
    assert lease.work_bounds is not None
    if (run_seconds := held.get_run_seconds(now)) < held.training_end_seconds:
        if held.uplink_mbps:
            reserve = compute_upload_reserve(job.get_upload_megabits(lease.box), held.uplink_mbps)
            min_seconds = estimate_fixed_seconds(box, job, lease.work_bounds.min_fraction)
            seconds = min(seconds, max(run_seconds + lease.deadline - now - reserve, min_seconds))
        held.training_end_seconds = max(seconds, run_seconds + 1e-3)
    return held.training_end_seconds


def estimate_evaluation_seconds(box: BoxState, job: JobState) -> float:
    """Until one is measured, an evaluation is taken to last as long as the training."""
    if job.evaluation_seconds is None:
        return estimate_fixed_seconds(box, job, 1.0)
    return job.evaluation_seconds


def count_megabits(held: HeldLease, start: float, end: float, max_rate: float) -> float:
    """Return what the lease's slices carry between two of its run times, at `max_rate` at most."""
    megabits = 0.0
    for slice_end, uplink_mbps in held.earlier_slices:
        if slice_end > start:
            megabits += (slice_end - start) * min(uplink_mbps, max_rate)
            start = slice_end
    return megabits + (end - start) * min(held.uplink_mbps, max_rate)


def record_grant(job: JobState, seconds: float) -> None:
    job.grant_count += 1
    step = 1 / min(job.grant_count, policy.HISTORY_LENGTH)
    job.lease_seconds += (seconds - job.lease_seconds) * step
    job.squared_seconds += (seconds * seconds - job.squared_seconds) * step


def record_release(
    box: BoxState, held: HeldLease, release: Release, now: float, box_count: int
) -> None:
    """Learn from a lease that was uploaded, or that expired, whose timings are lower bounds.

    A stall looks like a slow box, and an estimate can prevent the lease that would correct it.
    So each estimate expires, after a time that grows with the time that was measured.
    """
    job, lease, is_complete = held.job, held.lease, release.outcome == "uploaded"
    run_seconds = max(held.get_run_seconds(min(now, lease.deadline)), 1e-9)
    train_seconds, upload_seconds = release.train_seconds, release.upload_seconds
    megabits = job.upload_megabits
    if lease.quantization or lease.is_native_forced:
        megabits = count_upload_bytes(lease, release) * MEGABITS_PER_BYTE
    if is_complete:
        ratio = min(run_seconds / (held.planned_seconds + 1e-9), policy.SAFE_MARGIN)
        job.duration_factor += (ratio - job.duration_factor) / policy.HISTORY_LENGTH
        if not (train_seconds or upload_seconds or release.download_seconds):
            # The site's policy withholds timings, so training took what the transfers leave.
            allowed = count_megabits(held, 0.0, run_seconds, box.uplink_limit) + 1e-9
            train_seconds = run_seconds * (1 - megabits / allowed)
            train_seconds -= estimate_fixed_seconds(box, job, 0.0)
    train_seconds /= release.work_fraction or lease.work_fraction
    if is_complete and lease.is_work_changed and release.work_fraction is None:
        train_seconds = 0.0  # The work that took this time is unknown.
    is_lower_bound = not (is_complete or upload_seconds)
    if not is_lower_bound:
        job.training_time.record_result()
    if train_seconds >= policy.MIN_MEASURED_SECONDS and (
        not is_lower_bound or train_seconds > estimate_train_seconds(box, job)
    ):
        expiry_time = now + run_seconds * policy.ESTIMATE_GROWTH**2
        record_training(box, job, BoxTime(train_seconds, is_lower_bound, expiry_time), box_count)
    has_failed = held.restart_seconds or lease.extension_seconds  # Its link was not the cause.
    if upload_seconds < policy.MIN_MEASURED_SECONDS or has_failed:
        return
    allowed = count_megabits(held, run_seconds - upload_seconds, run_seconds, math.inf)
    # An expired upload would not have ended by the deadline.
    seconds = upload_seconds if is_complete else upload_seconds + max(0.0, lease.deadline - now)
    rate = megabits / seconds
    if rate * policy.ESTIMATE_TOLERANCE < allowed / upload_seconds:
        bound = min(box.uplink_limit, rate / policy.ESTIMATE_TOLERANCE)
        box.uplink_limit = rate if is_complete else bound
        box.slow_upload_count += 1
        seconds = run_seconds * policy.ESTIMATE_GROWTH ** min(box.slow_upload_count, 16)
        box.limit_expiry_time = now + min(seconds, WINDOW_SECONDS)
    elif is_complete and (rate > box.uplink_limit or box.uplink_limit == math.inf):
        box.uplink_limit, box.slow_upload_count = math.inf, 0


def record_slow_import(job: JobState, box_name: str, run_seconds: float) -> None:
    """A lease expired after run_seconds because it waited for its trainer's import."""
    job.slow_import_seconds[box_name] = max(job.slow_import_seconds.get(box_name, 0.0), run_seconds)


def expire_estimates(box: BoxState, now: float) -> None:
    if box.limit_expiry_time < now:
        box.uplink_limit = box.limit_expiry_time = math.inf
    expire_speeds(box, now)


def record_failure(box: BoxState, job_name: str, now: float) -> None:
    """The box failed or refused a lease of the job, or sent an invalid update."""
    count, _ = box.failures.get(job_name, (0, 0.0))
    delay = min(policy.FIRST_BACKOFF_SECONDS * 2.0 ** min(count, 16), policy.MAX_BACKOFF_SECONDS)
    box.failures[job_name] = (count + 1, now + delay)

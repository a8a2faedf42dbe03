"""Estimates of each job's real training time, and of each box's real speed and uplink."""

import math

from lomara.core.state import Lease
from lomara.protocol.box import Release
from lomara.scheduling.fleet import Backoff, BoxState
from lomara.scheduling.jobs import JobState

# Running means cover about this many of a job's leases.
JOB_HISTORY_LENGTH = 200
# A measured uplink below this fraction of the slice means that the link is the bottleneck.
UPLINK_SHORTFALL = 0.85
# A stalled server looks like a slow link, and a limit can prevent the lease that would correct it.
# So a limit lasts as long as the upload did, times this factor for each slow one in a row.
UPLINK_LIMIT_GROWTH = 4.0
UPLINK_LIMIT_SECONDS = 600.0
# Shorter phases are mostly latency, and say little about speed.
MIN_MEASURED_SECONDS = 2.0
MAX_SLOWDOWN = 100.0
# After a failure, a box gets the job again after a delay that doubles with each further failure.
FIRST_BACKOFF_SECONDS = 2.0
MAX_BACKOFF_SECONDS = 300.0


def estimate_lease_seconds(
    box: BoxState, job: JobState, uplink_mbps: float, work_fraction: float
) -> float:
    return (
        job.download_megabits / box.capacity.downlink_mbps
        + job.train_seconds * box.slowdown * work_fraction
        + job.upload_megabits
        / (uplink_mbps if uplink_mbps < box.uplink_limit else box.uplink_limit)
    )


def record_grant(job: JobState, lease: Lease, lease_seconds: float) -> None:
    job.grant_count += 1
    step = 1 / (job.grant_count if job.grant_count < JOB_HISTORY_LENGTH else JOB_HISTORY_LENGTH)
    job.lease_seconds += (lease_seconds - job.lease_seconds) * step
    job.lease_uplink += (lease.uplink_mbps - job.lease_uplink) * step


def record_upload(box: BoxState, job: JobState, lease: Lease, release: Release, now: float) -> None:
    """Learn from the timings of a lease that ended with a complete upload."""
    train_seconds = release.train_seconds
    if not (train_seconds or release.download_seconds or release.upload_seconds):
        # The site's policy withholds timings, so training took what the transfers leave.
        transfer_seconds = estimate_lease_seconds(box, job, lease.uplink_mbps, 0.0)
        train_seconds = min(now, lease.deadline) - lease.start_time - transfer_seconds
    if train_seconds >= MIN_MEASURED_SECONDS:
        _record_training(box, job, train_seconds / lease.work_fraction)
    uplink_mbps = job.upload_megabits / max(release.upload_seconds, 1e-9)
    if (
        release.upload_seconds >= MIN_MEASURED_SECONDS
        and uplink_mbps < UPLINK_SHORTFALL * lease.uplink_mbps
    ):
        _limit_uplink(box, uplink_mbps, release.upload_seconds, now)
    elif min(uplink_mbps, lease.uplink_mbps) > box.slow_uplink_mbps:
        box.uplink_limit, box.slow_upload_count = math.inf, 0


def record_expiry(box: BoxState, job: JobState, lease: Lease, release: Release, now: float) -> None:
    """Learn from a lease that ran out of time, whose timings bound the box's speed."""
    if release.train_seconds >= MIN_MEASURED_SECONDS:
        seconds = release.train_seconds / lease.work_fraction
        if release.upload_seconds > 0 or seconds > job.train_seconds * box.slowdown:
            _record_training(box, job, seconds)
    if release.upload_seconds >= MIN_MEASURED_SECONDS:
        # The upload would not have ended by the deadline.
        upload_seconds = release.upload_seconds + max(0.0, lease.deadline - now)
        uplink_mbps = job.upload_megabits / upload_seconds
        if uplink_mbps < UPLINK_SHORTFALL * lease.uplink_mbps:
            limit = min(box.uplink_limit, UPLINK_SHORTFALL * uplink_mbps)
            _limit_uplink(box, limit, release.upload_seconds, now)


def _limit_uplink(box: BoxState, uplink_mbps: float, upload_seconds: float, now: float) -> None:
    seconds = upload_seconds * UPLINK_LIMIT_GROWTH ** min(box.slow_upload_count + 1, 8)
    box.uplink_limit = box.slow_uplink_mbps = uplink_mbps
    box.uplink_limit_expiry = now + min(seconds, UPLINK_LIMIT_SECONDS)
    box.slow_upload_count += 1


def record_failure(box: BoxState, job_name: str, now: float) -> None:
    """The box failed or refused a lease of the job, or sent an invalid update."""
    count = box.failures[job_name].count if job_name in box.failures else 0
    delay = min(FIRST_BACKOFF_SECONDS * 2.0 ** min(count, 16), MAX_BACKOFF_SECONDS)
    box.failures[job_name] = Backoff(count + 1, now + delay)


def _record_training(box: BoxState, job: JobState, seconds: float) -> None:
    """Explain the time as the job's median time multiplied by the box's slowdown.

    Fast boxes report first, so the declared time keeps its weight until the box's own slowdown
    is known. Each report moves the job's time by a bounded factor, whatever the box claims.
    """
    if job.train_seconds < MIN_MEASURED_SECONDS:
        job.train_seconds = MIN_MEASURED_SECONDS
    ratio = seconds / (job.train_seconds * box.slowdown)
    if box.is_speed_measured:
        job.measurement_count += 1
        step = 1 / min(job.measurement_count + 2, JOB_HISTORY_LENGTH)
        job.train_seconds *= min(max(ratio, 0.25), 4.0) ** step
        ratio = math.sqrt(ratio)
    box.slowdown = min(max(box.slowdown * ratio, 1 / MAX_SLOWDOWN), MAX_SLOWDOWN)
    box.is_speed_measured = True

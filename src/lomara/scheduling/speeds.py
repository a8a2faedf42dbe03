"""The training time of each job on each box.

It is the job's median time multiplied by the box's slowdown, unless the job has measured another
time there. A slowdown moves only as far as two jobs agree, each against its own median. So no
job's wrong declaration or hung trainer makes a box look slow or fast to another.
"""

import math
from statistics import median_high, median_low

from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState, BoxTime
from lomara.scheduling.jobs import JobState

_MAX_SLOWDOWN = 100.0
# Until two jobs have measured a box, one job's time there counts within this factor of its median.
_MAX_UNCONFIRMED_SLOWDOWN = 1.6
# A job's own time is dropped within this factor of the box's, which TIME_MARGIN covers.
_AGREEMENT_FACTOR = 1.02
# A fleet keeps about this many BoxTimes, and each box at least two.
_MAX_TIME_COUNT = 600_000
_MAX_BOX_TIME_COUNT = 16


def estimate_train_seconds(box: BoxState, job: JobState) -> float:
    training = job.training_time
    if box.times:
        if own := box.times.get(training):
            return own.seconds
        if not box.is_speed_measured:
            return training.seconds * _estimate_unconfirmed_slowdown(box)
    return training.seconds * box.slowdown


def estimate_slowdown(box: BoxState) -> float:
    return box.slowdown if box.is_speed_measured else _estimate_unconfirmed_slowdown(box)


def _estimate_unconfirmed_slowdown(box: BoxState) -> float:
    """Compare with the job's present median, which by now may have corrected its declaration."""
    for key, item in box.times.items():
        slowdown = item.seconds / max(key.seconds, policy.MIN_MEASURED_SECONDS)
        is_plausible = 1 / _MAX_UNCONFIRMED_SLOWDOWN < slowdown < _MAX_UNCONFIRMED_SLOWDOWN
        if is_plausible and not item.is_lower_bound:
            return slowdown
    return 1.0


def is_measured(box: BoxState, job: JobState) -> bool:
    """Whether the estimate rests on measurements of this box."""
    return box.is_speed_measured or job.training_time in box.times


def record_training(box: BoxState, job: JobState, measurement: BoxTime, box_count: int) -> None:
    training, seconds = job.training_time, measurement.seconds
    own = box.times.pop(training, None)
    if measurement.is_lower_bound:
        training.add_censored_sample()
    elif box.is_speed_measured or own is None or own.is_lower_bound:
        # A fast box reports more often, so it counts once unless its slowdown corrects that.
        running_count = job.lease_count - job.evaluation_lease_count - 1
        training.add_sample(seconds / estimate_slowdown(box), max(running_count, 0))
    median_seconds = max(training.seconds, policy.MIN_MEASURED_SECONDS)
    shared_seconds = training.seconds * box.slowdown
    is_shared = box.is_speed_measured and training.is_calibrated
    if not measurement.is_lower_bound and (not own.is_lower_bound if own else is_shared):
        seconds = math.sqrt(seconds * (own.seconds if own else shared_seconds))
    if is_shared and not measurement.is_lower_bound and _are_close(seconds, shared_seconds):
        box.speed_expiry_time = measurement.expiry_time
        return
    seconds = min(seconds, _MAX_SLOWDOWN * median_seconds)
    box.times[training] = BoxTime(seconds, measurement.is_lower_bound, measurement.expiry_time)
    box.time_expiry_time = min(box.time_expiry_time, measurement.expiry_time)
    max_count = min(max(_MAX_TIME_COUNT // box_count, 2), _MAX_BOX_TIME_COUNT)
    while len(box.times) > max_count:
        del box.times[next(iter(box.times))]
    if len(box.times) > 1 and training.is_calibrated:
        _update_slowdown(box, measurement.expiry_time)


def _update_slowdown(box: BoxState, expiry_time: float) -> None:
    """Take the median of the jobs' slowdowns and the present one, which breaks a tie."""
    times = [(key, item) for key, item in box.times.items() if key.is_calibrated]
    if len(times) < 2:
        return
    slowdowns = [item.seconds / key.seconds for key, item in times]
    slowdown = min(max(box.slowdown, median_low(slowdowns)), median_high(slowdowns))
    box.slowdown = min(max(slowdown, 1 / _MAX_SLOWDOWN), _MAX_SLOWDOWN)
    box.is_speed_measured, box.speed_expiry_time = True, expiry_time
    for key, item in times:
        if _are_close(item.seconds, key.seconds * box.slowdown):
            del box.times[key]


def _are_close(seconds: float, other_seconds: float) -> bool:
    return other_seconds / _AGREEMENT_FACTOR < seconds < other_seconds * _AGREEMENT_FACTOR


def expire_speeds(box: BoxState, now: float) -> None:
    """Forget that a box is slow, since that can prevent the lease that would correct it."""
    if box.speed_expiry_time < now and box.slowdown > 1 and not box.leases:
        box.slowdown, box.is_speed_measured = 1.0, False
    if box.time_expiry_time < now:
        box.times = {
            key: item
            for key, item in box.times.items()
            if item.expiry_time >= now or item.seconds <= key.seconds * box.slowdown
        }
        times = (item.expiry_time for item in box.times.values() if item.expiry_time >= now)
        box.time_expiry_time = min(times, default=math.inf)

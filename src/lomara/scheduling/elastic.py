"""How long an elastic lease trains.

A lease is planned at its nominal work, and needs only the uplink for its least. Its box ends the
training in time for the upload. So more work is an option, which a review takes up or withdraws.
"""

import heapq
import math
from collections.abc import Iterator, Sequence
from itertools import count
from operator import attrgetter

from lomara.core.commands import ChangeWork
from lomara.core.leases.lifecycle import get_base_version
from lomara.protocol.box import ELASTIC_FEATURE
from lomara.protocol.work import UPLOAD_MARGIN
from lomara.scheduling import policy
from lomara.scheduling.estimates import estimate_fixed_seconds, estimate_training_end
from lomara.scheduling.fleet import BoxState, HeldLease
from lomara.scheduling.jobs import JobState
from lomara.scheduling.lag import project_elastic_lag
from lomara.scheduling.speeds import estimate_train_seconds
from lomara.scheduling.work import Work, create_offer, create_remainder, fit_work

_MIN_PRUNED_LENGTH = 1024


def _count_spare_boxes(job: JobState, now: float) -> float:
    """Return the job's unused boxes beyond those that it needs until its next version."""
    supply, core = job.supply, job.job
    lease_size = supply.lease_seconds * supply.slots_per_lease + 1e-9
    if job.is_synchronous:
        lease_size *= policy.USABLE_BOX_FRACTION
    needed_count = job.unit_slot_count * (job.end_time - now) / lease_size
    return supply.box_count - len(core.contributors) - len(core.leases) - needed_count


def _is_last_lease(job: JobState, end_time: float) -> bool:
    """Whether no lease that starts after end_time can still enter the job's synchronous round."""
    omitted_seconds = (1 - job.job.spec.min_work_fraction) * job.train_seconds
    start_time = end_time + policy.REPLACEMENT_SECONDS
    return job.is_synchronous and start_time + job.lease_seconds - omitted_seconds > job.finish_time


def _is_irreplaceable(job: JobState, end_time: float, now: float) -> bool:
    """Whether the job could not make up for a slot that it frees at end_time."""
    is_limited = job.is_owed_max_leases or _count_spare_boxes(job, now) <= 0
    return is_limited or _is_last_lease(job, end_time)


def _compute_round_limit(job: JobState) -> float:
    """Return when an upload must end to enter the open round, before any abort."""
    time, abort_seconds = job.end_time, job.job.spec.abort_seconds
    if abort_seconds and job.count_missing_updates() > 0:
        time = min(time, job.open_time + abort_seconds)
    return time - job.commit_seconds


def _get_seal_margin(job: JobState) -> float:
    """Return the time that an extension leaves for a slow commit, if its seal will not wait."""
    return min(policy.COMMIT_SECONDS, job.job.spec.round_seconds / 4)


def _compute_resumption_limit(box: BoxState, now: float) -> float:
    """Return when the box's suspended leases must resume to finish one after another."""
    works = [create_remainder(box, x, now) for x in box.leases.values() if not x.uplink_mbps]
    uplink_mbps = min(box.capacity.uplink_mbps / max(box.group.lease_count, 1), box.uplink_limit)
    time = math.inf
    for work in sorted(works, key=attrgetter("deadline"), reverse=True):
        seconds = work.estimate_seconds(uplink_mbps) * policy.ESTIMATE_TOLERANCE
        time = min(time, work.deadline) - seconds - policy.SWEEP_SECONDS
    return time


def _find_rival_lag(box: BoxState, open_jobs: Sequence[JobState], time: float) -> float:
    """Return the greatest projected lag of the jobs that could use a slot of the box at `time`."""
    lags = (x.job.projected_lag for x in box.leases.values() if not x.uplink_mbps)
    rival_lag = max(lags, default=-math.inf)
    for job in open_jobs:
        if job.projected_lag <= rival_lag:
            break
        if job.is_open and box.is_available(job) and create_offer(box, job, time):
            return job.projected_lag
    return rival_lag


def _should_extend(job: JobState, urgency: float, rival_lag: float, is_irreplaceable: bool) -> bool:
    """Both lags are in seconds. urgency is that of the lease's job, if it lost the lease."""
    if rival_lag == -math.inf:  # The slot would be idle.
        return True
    if is_irreplaceable:
        is_lagging = job.is_synchronous or urgency > policy.EXTENSION_LAG_SECONDS
        return is_lagging and urgency > rival_lag - policy.IRREPLACEABLE_MARGIN_SECONDS
    min_lag = policy.BUFFERED_EXTENSION_LAG_SECONDS
    if job.is_synchronous:
        min_lag = policy.EXTENSION_LAG_SECONDS
    return urgency > max(min_lag, rival_lag - policy.RIVAL_MARGIN_SECONDS)


def choose_work_fraction(
    box: BoxState, held: HeldLease, open_jobs: Sequence[JobState], urgency: float, now: float
) -> float:
    """Return the work of a lease that is still training. open_jobs are by falling priority."""
    job, lease, bounds = held.job, held.lease, held.lease.work_bounds
    assert bounds is not None
    train_seconds = estimate_train_seconds(box, job) + 1e-9
    done = (held.get_run_seconds(now) - estimate_fixed_seconds(box, job, 0.0)) / train_seconds
    least_fraction = bounds.clamp_fraction(max(done, 1.0))
    if not (held.uplink_mbps and job.is_pending) or lease.successor_id:
        return least_fraction
    upload_seconds = job.get_upload_megabits(lease.box) / min(held.uplink_mbps, box.uplink_limit)
    end_time = now + max(1 - done, 0.0) * train_seconds + upload_seconds
    limit = min(lease.deadline, _compute_round_limit(job))
    is_fresh = lease.model_id == job.job.model_id and job.job.sealed_round is None
    if not is_fresh or end_time >= limit:
        if job.is_synchronous and now < limit and limit >= lease.deadline:
            return lease.work_fraction  # Its box is about to end the training.
        is_needed = job.is_owed_max_leases or urgency > policy.BUFFERED_EXTENSION_LAG_SECONDS
        if job.is_synchronous or not is_needed or job.is_round_late(now):
            return least_fraction
        # A buffered job that lags also accepts a staler update.
        limit = min(lease.deadline, job.compute_finish_time(get_base_version(lease)))
        limit -= max(policy.STALE_UPLOAD_MARGIN * upload_seconds, _get_seal_margin(job))
    limit = min(limit, _compute_resumption_limit(box, now))
    if limit <= end_time or urgency <= policy.MIN_EXTENSION_LAG_SECONDS:
        return least_fraction
    rival_lag = _find_rival_lag(box, open_jobs, now + upload_seconds / 2)
    if not _should_extend(job, urgency, rival_lag, _is_irreplaceable(job, end_time, now)):
        return least_fraction
    if limit >= lease.deadline and box.uplink_limit >= held.uplink_mbps:
        return bounds.max_fraction  # The box knows best when its time is up.
    seconds = limit - now - UPLOAD_MARGIN * upload_seconds
    return bounds.clamp_fraction(max(least_fraction, done + seconds / train_seconds))


def choose_granted_fraction(box: BoxState, offer: Work, uplink_mbps: float, now: float) -> float:
    """Return a grant's work. A trainer that follows no later change gets any extension now."""
    job = offer.job
    if job.elasticity.response != "granted" or offer.evaluation or offer.work_fraction < 1:
        return offer.work_fraction
    end_time = now + offer.estimate_seconds(uplink_mbps)
    is_lagging = job.lag_seconds > policy.LAG_SCALE_SECONDS and _is_irreplaceable(
        job, end_time, now
    )
    # Such a lease cannot yield, so in a fleet of synchronous jobs it would take another's share.
    if not is_lagging or job.fills_fleet or ELASTIC_FEATURE not in box.capacity.features:
        return offer.work_fraction
    limit = min(offer.deadline, _compute_round_limit(job), _compute_resumption_limit(box, now))
    seconds = limit - _get_seal_margin(job) - now
    fraction = fit_work(box, job, min(uplink_mbps, box.uplink_limit), seconds)
    return min(max(fraction, 1.0), job.job.spec.max_work_fraction)


class WorkPlanner:
    """Reviews each adjustable lease from shortly before its nominal work until its upload."""

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, BoxState, HeldLease]] = []  # By review time.
        self._counter = count()
        self._max_length = _MIN_PRUNED_LENGTH
        self._ending_jobs: dict[str, JobState] = {}  # By lease ID. See JobState.ending_slot_count.

    def add_lease(self, box: BoxState, held: HeldLease, now: float) -> None:
        if len(self._heap) > self._max_length:  # A follower reviews no lease.
            self._heap = [x for x in self._heap if x[2].leases.get(x[3].lease.id) is x[3]]
            heapq.heapify(self._heap)
            self._max_length = 2 * len(self._heap) + _MIN_PRUNED_LENGTH
        if held.is_adjustable:
            seconds = estimate_fixed_seconds(box, held.job, policy.FIRST_REVIEW_FRACTION)
            seconds = min(seconds, estimate_training_end(box, held, now))
            self._schedule_review(box, held, now + seconds - held.get_run_seconds(now))

    def remove_lease(self, held: HeldLease) -> None:
        if job := self._ending_jobs.pop(held.lease.id, None):
            job.ending_slot_count -= held.lease.slot_count

    def iterate_changes(self, jobs: Sequence[JobState], now: float) -> Iterator[ChangeWork | None]:
        """Yield None for each review without a change, so that the caller can bound its time."""
        if not self._heap or self._heap[0][0] > now:
            return
        open_jobs = sorted((x for x in jobs if x.is_open), key=attrgetter("priority"), reverse=True)
        while self._heap and self._heap[0][0] <= now:
            _, _, box, held = heapq.heappop(self._heap)
            if box.leases.get(held.lease.id) is held and held.is_adjustable:
                yield self._review_lease(box, held, open_jobs, now)

    def _review_lease(
        self, box: BoxState, held: HeldLease, open_jobs: Sequence[JobState], now: float
    ) -> ChangeWork | None:
        job, lease, run_seconds = held.job, held.lease, held.get_run_seconds(now)
        if run_seconds >= estimate_training_end(box, held, now):
            self._record_upload_start(held, now)
            return None
        urgency = project_elastic_lag(job, lease.slot_count / 2, now)
        fraction = choose_work_fraction(box, held, open_jobs, urgency, now)
        train_seconds = estimate_train_seconds(box, job)
        interval = max(train_seconds * policy.REVIEW_FRACTION, policy.MIN_REVIEW_SECONDS)
        interval = min(interval, policy.MAX_REVIEW_SECONDS)
        if estimate_fixed_seconds(box, job, fraction) <= run_seconds + 1e-6:
            self._record_upload_start(held, now)
        else:
            self._schedule_review(box, held, now + interval)
        if abs(fraction - lease.work_fraction) <= policy.WORK_TOLERANCE:
            return None
        return ChangeWork(lease.id, fraction)

    def _schedule_review(self, box: BoxState, held: HeldLease, time: float) -> None:
        heapq.heappush(self._heap, (time, next(self._counter), box, held))

    def _record_upload_start(self, held: HeldLease, now: float) -> None:
        """A slot that will be empty until the seal counts as lost now, so other leases extend."""
        job, lease = held.job, held.lease
        end_time = now + job.get_upload_megabits(lease.box) / lease.uplink_mbps
        if (
            _is_last_lease(job, end_time)
            and end_time + policy.REPLACEMENT_SECONDS < job.finish_time
        ):
            self._ending_jobs[lease.id] = job
            job.ending_slot_count += lease.slot_count

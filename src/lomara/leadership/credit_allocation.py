"""Dividing the workers' credits among the jobs when they are short. See journal/credits.md."""

import math
from collections.abc import Callable, Collection
from itertools import compress
from statistics import fmean

import numpy as np
from numpy.typing import NDArray

from lomara.core.state import ClusterState, Job, Worker
from lomara.leadership.credits import CreditLedger
from lomara.protocol.api import ServerResource, ShareStatus
from lomara.scheduling.scan_timer import compute_scan_interval

FloatArray = NDArray[np.float64]

# Real seconds. A job counts as limited for LIMITED_SECONDS after a grant was withheld from it.
REFRESH_SECONDS = 0.5
LIMITED_SECONDS = 3.0
# A refresh visits each job of each worker, so many jobs make it rarer.
REFRESH_SECONDS_PER_JOB = 0.002
MAX_REFRESH_SECONDS = 2.0
# Leases end all the time, so a job with this part of its limit counts as held back by it.
REACHED_FRACTION = 0.9
# A job may always use this part of its weighted share of the scarce resource itself. A job of
# tiny updates thus keeps its boxes while the spool is short, at almost no cost to the others.
EXEMPT_FRACTION = 0.05
# A job that runs in bursts cannot hold its limit all the time. Its limit is therefore multiplied
# by a power of the median window share over its own, up to this factor. A surplus lowers no limit,
# because the windows that begin after the surplus would contain only its repayment.
CORRECTION_EXPONENT = 6
MAX_CORRECTION = 2.0
# The others leave room for its mean, so its bursts need this much beyond the workers' time credits.
BURST_OVERDRAFT = 0.2
# If the mean queue of the centre's workers stays above these real seconds for a round, gateways'
# sums exceed the centre's credits. Their leases are then limited in proportion to the queue, down
# to this fraction. See journal/sum-bursts.md.
MAX_CENTRAL_QUEUE_SECONDS = 10.0
MIN_CENTRAL_FRACTION = 0.5
MAX_BURST_PERIOD_SECONDS = 300.0  # Cluster seconds. Gateways send several sums in a longer round.
# A job whose leases upload less than this fraction of the mean lease's rate is not limited.
MIN_LIMITED_COST_FRACTION = 0.25
_MAX_LEVEL = 64.0
_BISECTION_COUNT = 24


class CreditAllocator:
    """Limits every job to the same fraction, the level, of its entitlement.

    Entitlements follow the weights, so the shortfall does too. What a job leaves unused raises the
    level. There is no limit until a grant finds no credit.
    """

    def __init__(
        self, state: ClusterState, ledger: CreditLedger, get_share: Callable[[str], ShareStatus]
    ) -> None:
        """get_share takes a task's name."""
        self._state = state
        self._ledger = ledger
        self._get_share = get_share
        self._limited_times: dict[str, float] = {}  # The latest, by job name.
        self._mean_counts: dict[str, float] = {}  # Of running leases in about one round.
        self._refresh_time = -math.inf
        self._queue_start_time = math.inf  # Since when the centre's queue has been too long.
        self.lease_limits: dict[str, int] = {}  # By job name.
        self.resource: ServerResource | None = None  # The one that limits the fleet.

    def is_limited(self, job_name: str) -> bool:
        return self.resource is not None and job_name in self._limited_times

    def get_limited_job_names(self) -> Collection[str]:
        return self._limited_times.keys()

    def describe_limit(self, job_name: str) -> str:
        cause = f"the servers are short of credits for {self.resource}"
        if job_name in self.lease_limits:
            owner = "its" if len(self._state.jobs[job_name].tasks) == 1 else "its merged group's"
            return f"{cause}, and {owner} part by weight is {self.lease_limits[job_name]} leases"
        size = self._state.jobs[job_name].upload_bytes
        return f"{cause}: no worker can take an update of {size} bytes"

    def record_refusal(self, job_name: str) -> None:
        """The job could have had a lease, but for the credits or its limit."""
        self._limited_times[job_name] = self._state.time

    def plan(self, workers: Collection[Worker]) -> bool:
        """`workers` are those that may get leases. Return whether lease_limits was refreshed."""
        state = self._state
        if state.time < self._refresh_time:
            return False
        self._refresh_time = state.get_time_after(self._get_refresh_seconds())
        self._ledger.refresh_rates()
        for job_name, limit in self.lease_limits.items():
            if self._ledger.get_running_count(job_name) >= REACHED_FRACTION * limit:
                self.record_refusal(job_name)
        min_time = state.time - state.clock.to_cluster_seconds(LIMITED_SECONDS)
        self._limited_times = {
            name: time
            for name, time in self._limited_times.items()
            if time >= min_time and name in state.jobs and workers
        }
        self.lease_limits, self.resource = {}, None
        if self._limited_times:
            self._compute_limits(workers)
        else:
            self._mean_counts.clear()
        self._limit_forwarded_updates(workers)
        self._ledger.max_pool_pressure = 1 + BURST_OVERDRAFT * bool(self.lease_limits)
        return True

    def _get_refresh_seconds(self) -> float:
        seconds = compute_scan_interval(self._state, REFRESH_SECONDS_PER_JOB, MAX_REFRESH_SECONDS)
        return max(seconds, REFRESH_SECONDS)

    def _compute_limits(self, workers: Collection[Worker]) -> None:
        max_spool_bytes = max(worker.info.spool_bytes for worker in workers)
        if any(
            self._state.jobs[name].upload_bytes > max_spool_bytes for name in self._limited_times
        ):
            self.resource = "spool"
        jobs = [
            job
            for job in self._state.list_active_jobs()
            if job.upload_bytes <= max_spool_bytes
            and self._state.tasks[job.tasks[0]].status == "running"
        ]
        counts = np.array([self._ledger.get_running_count(job.name) for job in jobs], dtype=float)
        entitled_counts = self._compute_entitled_counts(jobs, counts)
        is_limited = np.array([job.name in self._limited_times for job in jobs], dtype=bool)
        if not entitled_counts[is_limited].any():
            return
        demands = np.where(is_limited, math.inf, np.maximum(counts, self._update_means(jobs)))

        accounts = [self._ledger.accounts[worker.info.name] for worker in workers]
        lease_rates, byte_rates = np.array([self._ledger.get_lease_rates(job) for job in jobs]).T
        lease_costs = lease_rates / sum(item.credits.leases_per_second for item in accounts)
        byte_costs = byte_rates / sum(item.credits.bytes_per_second for item in accounts)
        time_level, time_limits = _divide_capacity(
            lease_costs + byte_costs, entitled_counts, demands, 1.0
        )

        spool_bytes = sum(worker.info.spool_bytes for worker in workers)
        sizes = np.array([job.upload_bytes for job in jobs], dtype=float)
        # Updates that await their receipts, and the leases of offline boxes, hold spool too.
        other_bytes = max(0.0, sum(worker.reserved_bytes for worker in workers) - sizes @ counts)
        spool_level, spool_limits = _divide_capacity(
            sizes, entitled_counts, demands, max(0.0, spool_bytes - other_bytes)
        )

        if spool_level < time_level:
            self.resource = "spool"
        elif self.resource is None:
            self.resource = "leases" if lease_costs @ counts >= byte_costs @ counts else "bytes"
        limits = np.minimum(time_limits, spool_limits).tolist()
        self.lease_limits = {
            job.name: max(1, round(limit))
            for job, limit in zip(jobs, limits, strict=True)
            if limit < math.inf
        }

    def _limit_forwarded_updates(self, workers: Collection[Worker]) -> None:
        """Gateways forward `quantized` updates, so those cost the centre by their number.

        Fewer leases of another encoding would make its sums no fewer and no smaller. A limit takes
        effect a lease and a hold later, so it cannot shorten a queue that drains in every round.
        """
        state, accounts = self._state, self._ledger.accounts
        queues = [accounts[x.info.name].credits.queue_seconds for x in workers if not x.info.site]
        if not 0 < len(queues) < len(workers) or fmean(queues) <= MAX_CENTRAL_QUEUE_SECONDS:
            self._queue_start_time = math.inf
            return
        self._queue_start_time = min(self._queue_start_time, state.time)
        jobs = [job for job in state.list_active_jobs() if job.spec.encoding == "quantized"]
        counts = np.array([self._ledger.get_running_count(job.name) for job in jobs], dtype=float)
        entitled_counts = self._compute_entitled_counts(jobs, counts)
        lease_rates = np.array([self._ledger.get_lease_rates(job)[0] for job in jobs])
        costs = lease_rates * [job.expected_upload_bytes for job in jobs]
        if not (byte_rates := entitled_counts * costs).any():
            return
        periods = [min(job.spec.round_seconds, MAX_BURST_PERIOD_SECONDS) for job in jobs]
        if state.time < self._queue_start_time + np.average(periods, weights=byte_rates):
            return
        fraction = max(MIN_CENTRAL_FRACTION, MAX_CENTRAL_QUEUE_SECONDS / fmean(queues))
        min_cost = MIN_LIMITED_COST_FRACTION * byte_rates.sum() / entitled_counts.sum()
        is_costly = costs >= min_cost
        # The other jobs' shares would otherwise correct the limits away.
        jobs = list(compress(jobs, is_costly))
        limits = fraction * self._compute_entitled_counts(jobs, counts[is_costly])
        for job, limit in zip(jobs, limits.tolist(), strict=True):
            if limit < self.lease_limits.get(job.name, math.inf):
                self.lease_limits[job.name], self.resource = max(1, round(limit)), "bytes"

    def _update_means(self, jobs: list[Job]) -> list[float]:
        seconds, means = self._state.clock.to_cluster_seconds(self._get_refresh_seconds()), {}
        for job in jobs:
            count = self._ledger.get_running_count(job.name)
            mean = self._mean_counts.get(job.name, count)
            means[job.name] = mean + (count - mean) * min(1.0, seconds / job.spec.round_seconds)
        self._mean_counts = means
        return list(means.values())

    def _compute_entitled_counts(self, jobs: list[Job], counts: FloatArray) -> FloatArray:
        """Return each job's entitlement in leases, corrected by its recent share."""
        entitled_counts, window_shares = np.zeros(len(jobs)), np.full(len(jobs), math.nan)
        for index, job in enumerate(jobs):
            shares = [self._get_share(task) for task in job.tasks]
            running_slot_count = sum(share.running_slot_count for share in shares)
            slots_per_lease = max(1.0, running_slot_count / max(counts[index], 1.0))
            entitled_counts[index] = sum(x.entitled_slot_count for x in shares) / slots_per_lease
            if shares[0].window_share:
                window_shares[index] = shares[0].window_share
        if np.isnan(window_shares).all():
            return entitled_counts
        ratios = np.nan_to_num(np.nanmedian(window_shares) / window_shares, nan=1.0)
        corrections = np.clip(ratios**CORRECTION_EXPONENT, 1.0, MAX_CORRECTION)
        return np.asarray(entitled_counts * corrections)


def _divide_capacity(
    costs: FloatArray, entitled_counts: FloatArray, demands: FloatArray, capacity: float
) -> tuple[float, FloatArray]:
    """Return the highest level at which the jobs' leases fit `capacity`, and their limits there.

    costs are per lease. A job holds the lesser of its limit and its demand.
    """
    if not costs.all():
        return math.inf, np.full(len(costs), math.inf)
    exempt_counts = EXEMPT_FRACTION * capacity * entitled_counts / entitled_counts.sum() / costs
    low_level, high_level = 0.0, _MAX_LEVEL
    for _ in range(_BISECTION_COUNT):
        level = (low_level + high_level) / 2
        limits = np.maximum(level * entitled_counts, exempt_counts)
        if costs @ np.minimum(limits, demands) > capacity:
            high_level = level
        else:
            low_level = level
    return low_level, np.maximum(low_level * entitled_counts, exempt_counts)

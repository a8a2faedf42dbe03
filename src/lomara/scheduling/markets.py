"""What the slots and compute of one kind of box earn per second, at the jobs' mean prices."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from lomara.core.state import CAPACITY_TOLERANCE
from lomara.protocol.box import Capacity
from lomara.scheduling.demands import create_demand
from lomara.scheduling.drf import FloatArray
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.jobs import JobState

# Decisions look ahead for a job whose price, times one of these factors, exceeds what it displaces.
HARD_JOB_FACTOR = 1.5  # It is synchronous, needs a whole box, or needs most of its boxes.
BASE_FACTOR = 0.62
FACTOR_PER_NEEDED_FRACTION = 0.5
# In ranking those jobs, a round with boxes to spare still counts this much.
MIN_RANKED_SCARCITY = 0.3
# A lease displaces what fits now, and later what fits beside it on the empty box.
PRESENT_WEIGHT = 0.6


class Rates(dict[tuple[int, float], float]):
    """Maps free slots and compute units to the total price of the best streams that fit there."""

    def __init__(self, capacity: Capacity, streams: Iterable[tuple[float, float]]) -> None:
        self._tolerance = CAPACITY_TOLERANCE * capacity.compute_units
        self._totals = totals = {(0, 0.0): 0.0}
        limit = capacity.compute_units + self._tolerance
        for size, price in streams:
            for (slot_count, units), total in list(totals.items()):
                if slot_count < capacity.slot_count and units + size <= limit:
                    key = (slot_count + 1, units + size)
                    totals[key] = max(total + price, totals.get(key, 0.0))

    def __missing__(self, free: tuple[int, float]) -> float:
        fitting = (
            total
            for (slot_count, units), total in self._totals.items()
            if slot_count <= free[0] and units <= free[1] + self._tolerance
        )
        rate = self[free] = max(fitting, default=0.0)
        return rate


def list_streams(jobs: Iterable[JobState], slot_count: int) -> list[tuple[float, float]]:
    """Return the compute units and price of each stream. `jobs` have falling mean prices.

    A job runs once per round, so a stream is as many jobs as keep one slot busy. It has the compute
    of its largest job and the price of its cheapest. The lookahead values the rest of their prices.
    """
    streams: list[tuple[float, float]] = []
    duties: defaultdict[float, float] = defaultdict(float)  # Not yet in a stream, by compute units.
    prices: dict[float, float] = {}
    counts: Counter[float] = Counter()
    for job in jobs:
        if counts[job.compute_units] >= slot_count:
            continue
        duties[job.compute_units] += job.duty
        prices[job.compute_units] = job.mean_price
        total = 0.0
        for size in sorted(duties):
            total += duties[size]
            if total >= 1:
                streams.append((size, job.mean_price))
                counts[size] += 1
                # The largest jobs go first, since small ones fit any later stream.
                left = total - 1
                for member in sorted(member for member in duties if member <= size):
                    duties[member] = min(left, duties[member])
                    left -= duties[member]
                break
    top_price = streams[0][1] if streams else min(prices.values(), default=0.0)
    return streams + [
        (size, min(prices[size], top_price) * duty) for size, duty in duties.items() if duty > 0
    ]


class Market:
    def __init__(self, capacity: Capacity, jobs: Sequence[JobState], job_count: int) -> None:
        """`jobs` can run on the box, and have falling mean prices. Vectors have `job_count`."""
        self.expiry_time = math.inf
        self._full = (capacity.slot_count, capacity.compute_units)
        self._slices: defaultdict[tuple[int, float], list[int]] = defaultdict(list)
        self._displaced_rates: dict[tuple[int, float], FloatArray] = {}
        self.slot_counts = np.ones(job_count)
        slot_counts = [job.count_slots(capacity) for job in jobs]
        backfill_jobs = []
        for job, slot_count in zip(jobs, slot_counts, strict=True):
            self._slices[slot_count, job.compute_units].append(job.index)
            if slot_count > 1:
                self.slot_counts[job.index] = slot_count
            elif job.quota is None and job.mean_price:
                backfill_jobs.append(job)
        self._has_wide_jobs = max(slot_counts, default=1) > 1
        self._backfill_jobs = backfill_jobs
        self.rates = Rates(capacity, list_streams(backfill_jobs, capacity.slot_count))
        # The shortest job may have had its lease in this round.
        seconds = sorted(job.lease_seconds for job in backfill_jobs)[:2]
        self.backfill_seconds = seconds[-1] if seconds else math.inf

        displaced = {size: self.compute_displaced_rate(self._full, size) for size in self._slices}
        ranks = []
        for job, slot_count in zip(jobs, slot_counts, strict=True):
            rate, price = displaced[slot_count, job.compute_units], job.mean_price
            factor = BASE_FACTOR + FACTOR_PER_NEEDED_FRACTION * job.needed_box_fraction
            if price and (job.quota is not None or job.is_scarce or slot_count > 1):
                factor = HARD_JOB_FACTOR
                if job.quota is None or job.quota.is_start_window_open:
                    price = max(price, job.price)
            if price * slot_count * factor > rate or (price and (job.is_scarce or job.quota)):
                scarcity = min(1.0, MIN_RANKED_SCARCITY + job.sum_scarcities(1, 1))
                premium = (price * slot_count * HARD_JOB_FACTOR - rate) * job.duty * scarcity
                ranks.append((-premium, job.index, job, rate))
        # The jobs that decisions look ahead for, with the rate that each displaces.
        self.premium_jobs = {job: rate for _, _, job, rate in sorted(ranks)}

    def compute_deficits(self, prices: FloatArray, free: tuple[int, float]) -> FloatArray:
        """Return how far each job is below the rate that it displaces: infinity if not offered."""
        rates = self._displaced_rates.get(free)
        if rates is None:
            rates = self._displaced_rates[free] = np.full(len(self.slot_counts), math.inf)
            for size, indices in self._slices.items():
                present = self.compute_displaced_rate(free, size)
                later = self.compute_displaced_rate(self._full, size)
                rates[indices] = later + PRESENT_WEIGHT * (present - later)
        return rates - (prices * self.slot_counts if self._has_wide_jobs else prices)

    def find_waiting_price(self, box: BoxState, best_job: JobState, now: float) -> float:
        """Return the price of the best other job that may start here with its next version."""
        for job in self._backfill_jobs:
            is_running = job.job.leases.get(box.box.name) in box.leases
            is_candidate = job is not best_job and job.is_open and not is_running
            if is_candidate and create_demand(box, job, 1.0, False, now):
                return job.mean_price
        return 0.0

    def compute_displaced_rate(self, free: tuple[int, float], size: tuple[int, float]) -> float:
        return self.rates[free] - self.rates[free[0] - size[0], free[1] - size[1]]

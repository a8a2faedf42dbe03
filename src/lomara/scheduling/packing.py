"""Which leases fit on a box together, with which slices, and whether the others can wait."""

import math
from collections.abc import Iterable, Sequence
from copy import copy
from operator import attrgetter

from msgspec import Struct

from lomara.protocol.resources import Resources, sum_resources
from lomara.scheduling import policy
from lomara.scheduling.fleet import BoxState
from lomara.scheduling.work import Work, compute_least_uplink


class Packing(Struct, gc=False):
    """A set of leases that run together, and the capacity that they leave."""

    slot_count: int
    compute_units: float
    uplink_mbps: float
    works: list[Work]
    value: float = 0.0
    resources: Resources | None = None  # None: the box declares none, so no lease has any.

    def add(self, work: Work) -> bool:
        """Add the work if it fits, and return whether it did."""
        if work.slot_count > self.slot_count or work.least_uplink > self.uplink_mbps:
            return False
        # A lease keeps the units of its grant when its task changes or its job is split.
        compute_units = work.held.lease.compute_units if work.held else work.compute_units
        compute_units = compute_units or work.job.compute_units
        if compute_units > self.compute_units:
            return False
        if self.resources:
            if not self.resources.covers(work.resources):
                return False
            self.reserve_resources(work.resources)
        self.slot_count -= work.slot_count
        self.compute_units -= compute_units
        self.uplink_mbps -= work.least_uplink
        self.value += work.value * work.slot_count
        self.works.append(work)
        return True

    def reserve_resources(self, resources: Resources) -> None:
        """Take the memory and the GPUs of a lease, which keeps them while it is suspended."""
        if self.resources:
            self.resources = self.resources.subtract(resources)

    def has_resources_for(self, works: Iterable[Work]) -> bool:
        return not self.resources or self.resources.covers(
            sum_resources(w.resources for w in works)
        )

    def fill(self, works: Iterable[Work]) -> "Packing":
        """Return this empty packing's copy with each of the works that fits, in their order."""
        packing = Packing(
            self.slot_count, self.compute_units, self.uplink_mbps, [], 0.0, self.resources
        )
        for work in works:
            if packing.slot_count and work not in packing.works:
                packing.add(work)
        return packing


def divide_uplink(works: Sequence[Work], uplink_mbps: float) -> list[float]:
    """Return slices in proportion to the works' parts, but each at least its least_uplink."""
    level = math.inf
    for _ in works:  # The level only falls, and each pass but the last fixes another slice.
        free, total = uplink_mbps, 0.0
        for work in works:
            if work.part and work.part * level > work.least_uplink:
                total += work.part
            else:
                free -= work.least_uplink
        level = free / total if total else 0.0
        for work in works:
            if work.part * level < work.least_uplink and work.part:
                break
        else:
            break
    return [max(work.part * level, work.least_uplink) for work in works]


def keep_slices(works: list[Work], best_slices: list[float], uplink_mbps: float) -> list[float]:
    """Return slices that change no running lease if they are nearly as good, or `best_slices`."""
    slices, free, new_total = [], uplink_mbps, 0.0
    for work, best in zip(works, best_slices, strict=False):
        if present := (work.held and work.held.uplink_mbps) or (0.0 if work.part else best):
            free -= present
        else:
            new_total += best
        slices.append(present)
    for index, best in enumerate(best_slices):
        work = works[index]
        uplink = slices[index] = slices[index] or best * min(1.0, free / new_total)
        tolerance = policy.SLICE_TOLERANCE * work.job.lease_seconds
        is_slow = uplink < work.least_uplink or work.megabits * (1 / uplink - 1 / best) > tolerance
        if uplink < best and is_slow:
            return best_slices
    return slices if free >= -1e-12 * uplink_mbps else best_slices


def _is_suspension_costly(work: Work) -> bool:
    """An early seal may revoke a suspended lease, and a job at max_leases cannot replace one."""
    job, is_suspended = work.job, work.held and not work.held.uplink_mbps
    if job.may_seal_early and job.projected_lag > 0:
        return True
    return (
        job.lag_seconds > policy.FLOOR_LAG_SECONDS and not is_suspended and job.is_owed_max_leases
    )


def can_wait(
    box: BoxState, empty: Packing, works: list[Work], waiting: list[Work], margin: float, now: float
) -> bool:
    """Return whether the box can suspend `waiting`, if each resumes as soon as it fits.

    They must meet their deadlines even if their uploads take `margin` times as long.
    """
    max_suspended_count, factor = box.capacity.max_suspended_leases, policy.ESTIMATE_TOLERANCE
    if not empty.has_resources_for(works + waiting):
        return False
    if len(waiting) > max_suspended_count or any(map(_is_suspension_costly, waiting)):
        return False
    if not (box.is_speed_measured or box.times):
        factor = policy.UNMEASURED_MARGIN
    rate_limit = min(empty.uplink_mbps, box.uplink_limit)
    seconds = sum(w.estimate_seconds(rate_limit) for w in works + waiting) * max(factor, margin)
    if all(now + seconds < work.deadline for work in waiting):
        return True  # Even one after another, they would all end in time.
    running = list(map(copy, works))
    waiting = sorted(map(copy, waiting), key=attrgetter("deadline"))
    for work in waiting:
        work.fixed_seconds *= factor
        work.megabits *= margin
    while waiting and running:
        rates = [min(rate, box.uplink_limit) for rate in divide_uplink(running, empty.uplink_mbps)]
        ends = [w.fixed_seconds + w.megabits / rate for w, rate in zip(running, rates, strict=True)]
        step = min(ends)
        now += step
        for work, rate, end in zip(running, rates, ends, strict=True):
            work.megabits = min(work.megabits, rate * (end - step))
            work.fixed_seconds = max(0.0, work.fixed_seconds - step)
        works = [work for work, end in zip(running, ends, strict=True) if end > step] + waiting
        for work in works:
            least = compute_least_uplink(work.fixed_seconds, work.megabits, work.deadline - now)
            if least <= (rate_limit if work.part else min(work.least_uplink, rate_limit)):
                work.least_uplink = least if work.part else work.least_uplink
            elif work in waiting:
                return False
        running = empty.fill(works).works
        waiting = [work for work in waiting if work not in running]
    return not waiting

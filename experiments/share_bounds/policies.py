"""Small online policies, each of which keeps the share of one case.

python experiments/share_bounds/policies.py 7.133 7.390
"""

import argparse
import math
from collections.abc import Iterator
from itertools import combinations

from cases import Case, create_cases, describe_result
from replay import PUBLICATION_SECONDS, SUM_SECONDS, compute_lease_seconds, replay_policy

from lomara.core.commands import ChangeSlices, Command, DelayRound, GrantLease
from lomara.core.leases.queued import can_follow
from lomara.core.state import Box, ClusterState, Job, Lease
from lomara.simulation.population import Population

LATE_DEADLINE_SECONDS = 1000.0  # A lease that ends too late is revoked as stale before that.
QUEUING_SECONDS = 5.0


class BasePolicy:
    """Every lease has its box's whole uplink, so none is slowed to add device time."""

    def __init__(self, case: Case) -> None:
        self.horizon = case.workload.duration_seconds
        self.lease_seconds = {
            (task.name, box.name): compute_lease_seconds(box, task, box.capacity.uplink_mbps)
            for box in Population(case.workload).create_boxes()
            for task in case.workload.tasks
        }

    def create_grant(
        self, state: ClusterState, box: Box, job: Job, follows: str = ""
    ) -> GrantLease:
        uplink, deadline = box.capacity.uplink_mbps, state.time + LATE_DEADLINE_SECONDS
        units = job.spec.compute_units
        return GrantLease(box.name, job.name, 1, units, uplink, deadline, predecessor_id=follows)

    def list_free_boxes(self, state: ClusterState, job: Job) -> list[Box]:
        boxes = state.boxes.values() if state.time < self.horizon else ()
        return [box for box in boxes if accepts_lease(box, job) and not find_running_lease(box)]


def accepts_lease(box: Box, job: Job) -> bool:
    is_used = box.name in job.leases or box.name in job.contributors
    return bool(box.worker) and job.demand == "train" and not is_used


def find_running_lease(box: Box) -> Lease | None:
    return next((x for x in box.leases.values() if x.running and not x.suspended), None)


def count_running_leases(state: ClusterState, job: Job) -> int:
    return sum(state.boxes[box].leases[lease].running for box, lease in job.leases.items())


def create_resumption(box: Box) -> list[Command]:
    suspended = [x.id for x in box.leases.values() if x.running and x.suspended]
    if suspended and box.free_slot_count:
        return [ChangeSlices(box.name, {suspended[0]: box.capacity.uplink_mbps})]
    return []


def create_suspension(box: Box) -> list[Command]:
    lease = find_running_lease(box)
    return [ChangeSlices(box.name, {lease.id: 0.0})] if lease else []


class QueuedMaxLeases(BasePolicy):
    """K15: queue a successor whenever a version appears during a lease. It uses no speed."""

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        job = state.jobs["a"]
        for box in [state.boxes[name] for name in job.leases]:
            lease = find_running_lease(box)
            if lease and job.demand == "train" and can_follow(state, job, lease):
                yield self.create_grant(state, box, job, lease.id)
        boxes = self.list_free_boxes(state, job)
        boxes.sort(key=lambda box: box.next_sequence)
        running_count = sum(find_running_lease(box) is not None for box in state.boxes.values())
        for box in boxes[: job.spec.max_leases - running_count]:
            yield self.create_grant(state, box, job)


class GapFilling(BasePolicy):
    """7.133: `b` starts at once, with queued successors. `a` runs while `b` awaits a version."""

    uses_successors = True
    late_seconds = 170

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        small, large, now = state.jobs["a"], state.jobs["b"], state.time
        fastest = sorted(state.boxes, key=lambda name: self.lease_seconds["b", name])[:5]
        # `a` needs 3 versions of 5 updates in a window, so it also takes a box without gaps.
        is_late = now > 200 * state.tasks["a"].versions[-1].number + self.late_seconds
        for box in state.boxes.values():
            lease = find_running_lease(box)
            is_owed = box.name in fastest and box.name not in small.contributors
            if is_late and is_owed and small.demand == "train" and now < self.horizon:
                yield from create_resumption(box)
                if box in self.list_free_boxes(state, small):
                    yield self.create_grant(state, box, small)
            elif lease and lease.job == "b":
                is_due = (
                    lease.start_time + self.lease_seconds["b", box.name] < now + QUEUING_SECONDS
                )
                is_open = self.uses_successors and large.demand == "train" and now < self.horizon
                if is_due and is_open and can_follow(state, large, lease):
                    yield self.create_grant(state, box, large, lease.id)
            elif accepts_lease(box, large) and now < self.horizon:
                yield from create_suspension(box)
                if box.free_slot_count:
                    yield self.create_grant(state, box, large)
            elif box.free_slot_count:
                yield from create_resumption(box)
                if box.name in fastest and box in self.list_free_boxes(state, small):
                    yield self.create_grant(state, box, small)
        for job in (small, large):  # Leases that a seal would revoke finish first.
            if not job.open_round.delayed_end_time:
                yield DelayRound(job.name, job.open_round.open_time + 2 * job.spec.round_seconds)


class GapFillingWithoutSuccessors(GapFilling):
    uses_successors = False


class StrictPriority(BasePolicy):
    """7.390: `task` has its 15 slots on 28 boxes, and suspends `other` there. It uses no speed."""

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        task, other, boxes = state.jobs["task"], state.jobs["other"], list(state.boxes.values())
        for box in boxes[:28] if state.time < self.horizon else ():
            if accepts_lease(box, task) and count_running_leases(state, task) < 15:
                yield from create_suspension(box)
                if box.free_slot_count:
                    yield self.create_grant(state, box, task)
        for box in boxes:
            yield from create_resumption(box)
        for box in self.list_free_boxes(state, other):
            if box.free_slot_count:
                yield self.create_grant(state, box, other)
        if not other.open_round.delayed_end_time:
            yield DelayRound("other", other.open_round.open_time + 2 * other.spec.round_seconds)


class BestFit(BasePolicy):
    """A synchronous task at max_leases: a slot's last lease goes to the box that fills the round.

    It knows a box's time only after a lease there, and uses the others for the earlier leases.
    """

    def __init__(self, case: Case) -> None:
        super().__init__(case)
        self._measured: dict[str, float] = {}

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        (job,) = state.jobs.values()
        spec, opened = job.spec, job.open_round.open_time
        self._measured |= {name: self.lease_seconds[job.name, name] for name in job.contributors}
        if not job.open_round.delayed_end_time:
            yield DelayRound(job.name, opened + 2 * spec.round_seconds)
        # The greatest whole number of leases that leaves half a lease for an unknown box.
        lease_count = math.floor(2 * spec.round_seconds / spec.train_seconds - 0.5)
        left_seconds = opened + lease_count * spec.train_seconds * 1.05 - state.time
        while len(job.leases) - self._count_uploaded(state, job) < spec.max_leases:
            boxes = self.list_free_boxes(state, job)
            if not boxes or left_seconds < 0.6 * spec.train_seconds:
                return
            measured = [box for box in boxes if box.name in self._measured]
            if measured and left_seconds < 1.6 * spec.train_seconds:
                box = min(measured, key=lambda x: abs(self._measured[x.name] - left_seconds))
            else:
                box = min(boxes, key=lambda x: x.next_sequence)
            yield self.create_grant(state, box, job)

    def _count_uploaded(self, state: ClusterState, job: Job) -> int:
        return len(job.leases) - count_running_leases(state, job)


class FixedBoxes(BasePolicy):
    """7.89: every round has the same slow boxes, or two in a row, that fill it best."""

    def __init__(self, case: Case) -> None:
        super().__init__(case)
        seconds = {box: value for (_, box), value in self.lease_seconds.items()}
        slowest = sorted(seconds, key=seconds.__getitem__, reverse=True)

        def compute_share(chains: list[tuple[str, ...]]) -> float:
            totals = [sum(seconds[name] for name in chain) for chain in chains]
            return sum(totals) / 5 / (max(totals) + SUM_SECONDS + PUBLICATION_SECONDS)

        candidates = []
        for index in range(10):
            chains = [(name,) for name in slowest[index : index + 3]]
            for _ in range(2):  # A round may have 7 updates.
                unused = set(seconds).difference(*chains)
                pairs = combinations(sorted(unused), 2)
                chains.append(max(pairs, key=lambda pair: compute_share([*chains, pair])))
            candidates.append(chains)
        self._chains = max(candidates, key=compute_share)

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        job = state.jobs["a"]
        if not job.open_round.delayed_end_time:
            yield DelayRound("a", job.open_round.open_time + job.spec.round_seconds)
        for chain in self._chains if state.time < self.horizon else ():
            boxes = [state.boxes[name] for name in chain]
            unused = [box for box in boxes if accepts_lease(box, job)]
            if unused and not any(map(find_running_lease, boxes)):
                yield self.create_grant(state, unused[0], job)


class IdleUntilRestart(BasePolicy):
    """7.262: each task has half of the boxes, which idle until a lease fits before the abort."""

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        for index, job in enumerate(state.jobs.values()):
            abort_time = job.open_round.open_time + (job.spec.abort_seconds or math.inf)
            for box in self.list_free_boxes(state, job):
                is_own = len(state.jobs) == 1 or int(box.name[-1]) % 2 == index
                end_time = state.time + self.lease_seconds[job.name, box.name] + SUM_SECONDS
                if is_own and box.free_slot_count == 2 and end_time < abort_time:
                    yield self.create_grant(state, box, job)


class SlowedUploads(BasePolicy):
    """A fast box gets the slice with which its lease lasts a round. That adds no training."""

    def __call__(self, state: ClusterState) -> Iterator[Command]:
        job = state.jobs["a"]
        for box in self.list_free_boxes(state, job):
            grant, megabits = self.create_grant(state, box, job), job.upload_bytes * 8 / 1e6
            spare_seconds = job.spec.round_seconds - 3 - self.lease_seconds["a", box.name]
            grant.uplink_mbps = megabits / (megabits / grant.uplink_mbps + max(spare_seconds, 0))
            yield grant


POLICIES = {
    "short-leases-at-max-leases": [QueuedMaxLeases],
    "synchronous-at-max-leases": [BestFit],
    "boxes-faster-than-declared": [SlowedUploads],
    "7.89": [FixedBoxes],
    "7.133": [GapFilling, GapFillingWithoutSuccessors],
    "7.262-versions": [IdleUntilRestart],
    "7.390": [StrictPriority],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(POLICIES))
    for name in parser.parse_args().cases:
        case = create_cases()[name]
        for policy_class in POLICIES[name]:
            shares, description = describe_result(replay_policy(case, policy_class(case)))
            print(f"{name}, {policy_class.__name__}: {description}, {shares}", flush=True)


if __name__ == "__main__":
    main()

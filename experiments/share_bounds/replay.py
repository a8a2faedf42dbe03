"""Runs a policy in place of the scheduler, under the real controller, simulator and checker."""

from collections.abc import Callable, Iterator
from unittest.mock import patch

from cases import Case

from lomara.core.commands import Command
from lomara.core.state import ClusterState
from lomara.scheduling.scheduler import Scheduler
from lomara.simulation.population import SimulatedBox
from lomara.simulation.virtual.timeline import TICK_SECONDS
from lomara.simulation.workload import WorkloadTask
from lomara.verification.history import Event

Policy = Callable[[ClusterState], Iterator[Command]]

# From an upload's end to the tick in which the leader has its sum.
SUM_SECONDS = 2.25
# From a seal to the publication.
PUBLICATION_SECONDS = 0.5


def compute_lease_seconds(box: SimulatedBox, task: WorkloadTask, uplink_mbps: float) -> float:
    megabits = task.update_bytes * 8 / 1e6
    transfer_seconds = megabits / box.capacity.downlink_mbps + megabits / uplink_mbps
    return transfer_seconds + task.train_seconds / box.speed


def replay_policy(case: Case, policy: Policy) -> list[Event]:
    """The policy sees the replicated state once in each tick. A refused decision is an error."""

    class PolicyScheduler(Scheduler):
        def plan(self, should_stop: Callable[[], bool] = lambda: False) -> Iterator[Command]:
            self.follow()
            self.has_pending_work = False
            yield from policy(self.state)

    def raise_refusal(_guard: object, error: Exception) -> None:
        raise error

    with (
        patch("lomara.simulation.virtual.simulator.IDLE_PLAN_SECONDS", TICK_SECONDS),
        patch("lomara.leadership.scheduler_guard.Scheduler", PolicyScheduler),
        patch("lomara.leadership.scheduler_guard.SchedulerGuard.record_refusal", raise_refusal),
    ):
        return case.run()

"""Evaluation leases on the state machine alone, also at a site with min_sum_size."""

import asyncio
import math

from support.scenario import WORKER, Scenario

from lomara.core import commands
from lomara.core.leases.lifecycle import find_lease
from lomara.core.updates.metrics import compute_means
from lomara.gateway.evaluations import HeldEvaluations, MeanReporter
from lomara.gateway.privacy import compute_sum_id
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Release


def create_scalars(loss, task="task"):
    return {task: {"loss": loss} if math.isfinite(loss) else {"not_finite.loss": 1.0}}


def send_evaluation(scenario, lease, loss, sample_count=10, task="task"):
    scenario.report(link.BoxSent(Evaluation(lease, sample_count, create_scalars(loss, task))))


def send_release(scenario, lease, outcome, error_type=None):
    scenario.report(link.BoxSent(Release(lease, outcome, error_type)))


def list_pending(scenario, task="task"):
    """Return the versions of the task that each box may be leased, in order."""
    pending = scenario.get_job(task).pending_evaluations
    numbers = {box: [x.version for x in items if x.task == task] for box, items in pending.items()}
    return {box: numbers[box] for box in sorted(numbers) if numbers[box]}


def grant_evaluation(scenario, box, task="task", version=None):
    """By default of the latest version."""
    job, deadline = scenario.get_job(task), scenario.state.time + 180
    if version is None:
        version = scenario.state.tasks[task].versions[-1].number
    key = (task, version)
    scenario.apply(
        commands.GrantLease(box, job.name, 1, 1.0, 0.1, deadline, 1.0, WORKER, evaluation=key)
    )
    return job.leases[box]


def run_evaluation_lease(scenario, box, loss, sample_count=10, task="task", version=None):
    lease = grant_evaluation(scenario, box, task, version)
    send_evaluation(scenario, lease, loss, sample_count, task)
    send_release(scenario, lease, "evaluated")


def get_result(version):
    return compute_means(version.evaluation).get("loss"), version.evaluation_count


class Site(Scenario):
    """The scenario's only worker is a gateway, with the real pooling of evaluations."""

    def __init__(self, min_sum_size, boxes):
        super().__init__()
        self.start_gateway(WORKER, min_sum_size)
        self.apply(commands.RemoveBoxes(list("abc")))
        self.released_means = []  # Every EvaluationsPooled that has left the site.
        self.restart_gateway(boxes)

    def start_gateway(self, name, min_sum_size):
        info = link.WorkerInfo(name, "node", "", "", "", 10**9, None, "site", min_sum_size)
        self.apply(commands.StartSession(info, self.session))

    def restart_gateway(self, boxes):
        if self.state.boxes:
            self.session = f"session{next(self.counter)}"
            self.start_gateway(WORKER, self.state.gateway_sites["site"])
        self.held = HeldEvaluations(self.state.gateway_sites["site"])
        for box in boxes:
            self.join(box)

    def deliver_orders(self, seconds=1, *, loses_reports=False):
        orders = [x for x in self.advance(seconds) if isinstance(x, link.PoolEvaluations)]
        assert decode_snapshot(encode_snapshot(self.state, b""))[0] == self.state
        reports = []
        for order in orders:
            asyncio.run(MeanReporter("", self.held, None, reports.append).report_mean(order))
        self.released_means += reports
        if not loses_reports:
            for report in reports:
                self.report(report)

    def hold_evaluation(self, box, loss, sample_count=10, task="task", version=None):
        lease = grant_evaluation(self, box, task, version)
        self.held.add_evaluation(Evaluation(lease, sample_count, create_scalars(loss, task)))
        self.report(link.EvaluationHeld(lease))
        send_release(self, lease, "evaluated")

    def hold_updates(self, boxes):
        leases = list(map(self.grant, boxes))
        for lease in leases:
            send_release(self, lease, "uploaded")
        return leases

    def is_deferred(self, leases):
        request = link.ReserveMembers(compute_sum_id(leases), leases, True, may_defer=True)
        (reply,) = self.report(request)
        assert all(bool(find_lease(self.state, x).sum_id) != reply.is_deferred for x in leases)
        return reply.is_deferred

    @property
    def task(self):
        return self.state.tasks["task"]

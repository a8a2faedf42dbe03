"""Runs a workload against the production controller, and returns the history."""

from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import asdict, replace

from lomara.core.commands import ChangeTask, SetWeight, SubmitTask
from lomara.core.state import ClusterState, Round
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.tasks import ModelInfo
from lomara.simulation.population import Population
from lomara.simulation.virtual.boxes import VirtualFleet
from lomara.simulation.virtual.servers import ServerCapacity
from lomara.simulation.virtual.sites import VirtualSites
from lomara.simulation.virtual.timeline import Subject, Timeline
from lomara.simulation.virtual.worker import COPY_COUNT, NODE_NAMES, WORKER_INFO, VirtualWorker
from lomara.simulation.workload import (
    Scale,
    WeightChange,
    Workload,
    WorkloadEvent,
    WorkloadTask,
    create_task_spec,
    list_weight_changes,
)
from lomara.verification import history

# Any node fault stops the control plane for this long. A leader's also moves the leadership.
OUTAGE_SECONDS = 4.0
# Without reports, the controller plans only this often.
IDLE_PLAN_SECONDS = 1.0


class Simulator:
    def __init__(
        self,
        workload: Workload,
        scale: Scale | None = None,
        solo_task: str | None = None,
        *,
        servers: ServerCapacity | None = None,
        gateway_hold_seconds: float | None = None,
    ) -> None:
        """`workload` is already scaled; `scale` is for the record and the servers.

        Only solo_task is submitted. With gateway_hold_seconds, each site has a gateway."""
        weight_changes = list_weight_changes(workload)
        if solo_task is not None:
            tasks = tuple(task for task in workload.tasks if task.name == solo_task)
            workload = replace(workload, tasks=tasks)
        self._workload = workload
        self._scale = scale or Scale()
        self._events: list[history.Event] = []
        self._record = self._events.append
        self.timeline = timeline = Timeline()
        self._worker = VirtualWorker(workload, timeline)
        population = Population(workload)
        self._fleet = VirtualFleet(population, timeline, self._worker, self._record)
        self._sites: VirtualSites | None = None
        if gateway_hold_seconds is not None:
            self._sites = VirtualSites(
                population, gateway_hold_seconds, timeline, self._worker, self._fleet, self._record
            )
        self.controller = Controller(ClusterState(COPY_COUNT))
        self.controller.start_epoch(1, NODE_NAMES[0])
        servers = servers or ServerCapacity()
        self._credits = servers.create_credits(self._scale.time_scale)
        # By the resource that limited the fleet.
        self.limited_seconds: defaultdict[str, float] = defaultdict(float)
        info = replace(WORKER_INFO, spool_bytes=servers.get_spool_bytes())
        self._session = self.controller.connect(link.LinkHello(info, None, 0.0))
        self._sequence = 0
        self._outage_end_time = 0.0
        self._tenant_weights = workload.tenant_weights
        self._task_weights: dict[str, float] = {}  # Set before the task's submission.
        # With their tasks and the version number that they publish.
        self._sealed_rounds: dict[int, tuple[Round, tuple[str, ...], int]] = {}

        for name, weight in self._tenant_weights.items():
            self.controller.apply(SetWeight("tenant", name, weight))
        for task in workload.tasks:
            self._schedule(task.start_seconds, self._submit_task, task)
            if task.stop_seconds is not None:
                self._schedule(task.stop_seconds, self._cancel_task, task)
        for change in weight_changes:
            self._schedule(change.time, self._set_weight, change)
        for event in workload.events:
            if event.is_node_fault:
                self._schedule(event.at_seconds, self._start_fault, event)

    def _schedule(
        self, time: float, callback: Callable[[Subject, float], None], subject: Subject
    ) -> None:
        if time < self._workload.duration_seconds:
            self.timeline.schedule(time, callback, subject)

    def get_central_bytes(self) -> tuple[int, int]:
        """Return the centre's ingress and egress so far."""
        return self._worker.ingress_bytes, self._worker.egress_bytes

    def run_until(self, time: float) -> None:
        self._run_tick()
        while self.timeline.now < time:
            self._run_tick()

    def run(self) -> list[history.Event]:
        """Run to the workload's end, let the running leases finish, and return the history."""
        self.run_until(self._workload.duration_seconds)
        end = history.End(
            self._workload.duration_seconds,
            central_ingress_bytes=self._worker.ingress_bytes,
            central_egress_bytes=self._worker.egress_bytes,
            gateway_count=len(self._fleet.gateways),
            **asdict(self._scale),
        )
        for name, task in self.controller.state.tasks.items():
            if task.status == "running":  # No further grant may suspend a lease.
                self.controller.apply(ChangeTask(name, "pause"))
        while self._fleet.running_count or self._sealed_rounds or not self._are_sums_committed():
            self._run_tick()
        self._record(end)
        state = self.controller.state
        for name, task in state.tasks.items():
            job = state.jobs[task.job]
            rounds = filter(None, (job.sealed_round, job.open_round))
            leases = [entry.lease for current in rounds for entry in current.entries]
            self._record(history.Pending(self.timeline.now, name, leases))
        return history.combine_histories([self._events])

    def _are_sums_committed(self) -> bool:
        return self._worker.is_idle and (self._sites is None or self._sites.is_idle)

    def _run_tick(self) -> None:
        self.timeline.run_tick()
        if self.timeline.now < self._outage_end_time:
            return
        controller, worker = self.controller, self._worker
        if not (worker.reports or self._sites) and self.timeline.now % IDLE_PLAN_SECONDS:
            return
        if resource := controller.get_server_limit():
            self.limited_seconds[resource] += self.timeline.now - controller.state.time
        controller.advance(self.timeline.now)
        reports, worker.reports = worker.reports, []
        self._sequence += bool(reports)
        controller.receive(
            WORKER_INFO.name,
            self._session,
            link.ReportFrame(self._sequence, reports, self._credits),
        )
        if self._sites:
            self._sites.send_frames(controller)
        if self._sealed_rounds:
            self._record_versions()
        controller.plan()
        # A real leader plans many times in one tick.
        while controller.has_more_decisions:
            controller.plan()
        if error := controller.scheduler_guard.last_error:
            raise error
        for worker_name, orders in controller.take_output()[1].items():
            gateway = self._fleet.gateways.get(worker_name)
            if gateway is None or gateway.is_running:
                for order in orders:
                    self._deliver(order)
                    if gateway:
                        gateway.handle_order(order)
                    elif type(order) is link.SumVerdict:
                        worker.handle_verdict(order)

    def _deliver(self, order: link.Order) -> None:
        jobs = self.controller.state.jobs
        if type(order) is link.GrantLeases:
            self._fleet.start_leases(order, jobs[order.terms.job].upload_bytes)
        elif type(order) is link.SendSlices:
            self._fleet.send_slices(order)
        elif type(order) is link.SumVerdict:
            self._fleet.record_receipts(order.acknowledged)
        elif type(order) is link.WelcomeBox:
            for lease_id in order.revoked:
                self._fleet.revoke_lease(lease_id)
        elif type(order) is link.RevokeLease:
            self._fleet.revoke_lease(order.lease)
        elif type(order) is link.CompactSums:
            self._worker.compact_sums(order)
        elif type(order) is link.ComposeJob:
            self._worker.compose_job(order, jobs[order.job].download_bytes)
        elif type(order) is link.AggregateRound:
            job = jobs[order.inputs.job]
            assert job.sealed_round is not None
            number = self.controller.state.tasks[job.tasks[0]].versions[-1].number + 1
            self._sealed_rounds[job.sealed_round.id] = (job.sealed_round, job.tasks, number)
            self._worker.aggregate_round(order)

    def _record_versions(self) -> None:
        state = self.controller.state
        sealed_ids = {job.sealed_round.id for job in state.jobs.values() if job.sealed_round}
        for round_id in [key for key in self._sealed_rounds if key not in sealed_ids]:
            published, tasks, number = self._sealed_rounds.pop(round_id)
            if state.tasks[tasks[0]].versions[-1].number < number:
                continue  # A split has passed the round to its groups.
            leases = [entry.lease for entry in published.entries]
            for name in tasks:
                version = state.tasks[name].versions[-1]
                self._record(
                    history.VersionPublished(
                        state.time,
                        name,
                        version.number,
                        leases,
                        version.due_time,
                        version.digest,
                        version.node,
                    )
                )

    def _submit_task(self, task: WorkloadTask, _time: float) -> None:
        if self._postpone(self._submit_task, task):
            return
        task = replace(task, weight=self._task_weights.get(task.name, task.weight))
        size = task.update_bytes
        info = ModelInfo(size, size // 4, 1.0, size if task.merge_family else 0)
        spec = create_task_spec(self._workload, task)
        self.controller.advance(self.timeline.now)
        self.controller.apply(SubmitTask(spec, info, self._worker.create_blob(size)))
        tenant_weight = self._tenant_weights[task.tenant]
        self._record(history.TaskStart(self.timeline.now, task.name, tenant_weight, **asdict(task)))

    def _cancel_task(self, task: WorkloadTask, _time: float) -> None:
        if not self._postpone(self._cancel_task, task):
            self.controller.apply(ChangeTask(task.name, "cancel"))
            self._record(history.TaskStop(self.timeline.now, task.name))

    def _set_weight(self, change: WeightChange, _time: float) -> None:
        if self._postpone(self._set_weight, change):
            return
        weights = self._tenant_weights if change.kind == "tenant" else self._task_weights
        weights[change.name] = change.weight
        if change.kind == "tenant" or change.name in self.controller.state.tasks:
            self.controller.apply(SetWeight(change.kind, change.name, change.weight))
            self._record(history.WeightSet(self.timeline.now, change.name, change.weight))

    def _postpone(self, callback: Callable[[Subject, float], None], subject: Subject) -> bool:
        """A client retries until the outage is over. Return whether there is one."""
        if self.timeline.now >= self._outage_end_time:
            return False
        self.timeline.schedule(self._outage_end_time, callback, subject)
        return True

    def _start_fault(self, event: WorkloadEvent, time: float) -> None:
        state = self.controller.state
        successor = NODE_NAMES[(NODE_NAMES.index(state.leader) + 1) % len(NODE_NAMES)]
        is_leader_hit = event.target in ("leader", "minority")
        nodes = (state.leader if is_leader_hit else successor,)
        self._record(history.FaultStart(time, event.action, nodes))
        end_time = min(event.end_seconds, self._workload.duration_seconds)
        # Only one node is ever cut off here: the next fault may make this one the leader again.
        later = [other.at_seconds for other in self._workload.events if other.is_node_fault]
        end_time = min([end_time, *(start for start in later if start > time)])
        self._record(history.FaultEnd(end_time, event.action, nodes))
        self._outage_end_time = self.timeline.now + OUTAGE_SECONDS
        if is_leader_hit:
            self.controller = Controller.load(self.controller.save())
            self.controller.start_epoch(state.epoch + 1, successor)

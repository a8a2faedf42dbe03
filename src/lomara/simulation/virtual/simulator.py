"""Runs a workload against the production controller, and returns the history."""

from collections import defaultdict
from collections.abc import Callable, Iterable

from msgspec.structs import asdict, replace

from lomara.core.commands import AddCell, AssignSite, ChangeTask, SetWeight, SubmitTask
from lomara.core.jobs.inputs import list_pending_rounds
from lomara.core.rounds.packed_parts import list_entries
from lomara.core.state import Round
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.cells import ROOT_CELL
from lomara.simulation.population import Population
from lomara.simulation.site_cells import divide_sites
from lomara.simulation.sizes import create_task_start, describe_task_model
from lomara.simulation.virtual.boxes import VirtualFleet
from lomara.simulation.virtual.cells import VirtualCell, get_next_node
from lomara.simulation.virtual.exchange import CellExchange, Value
from lomara.simulation.virtual.servers import ServerCapacity
from lomara.simulation.virtual.sites import VirtualSites
from lomara.simulation.virtual.timeline import Subject, Timeline
from lomara.simulation.virtual.worker import VirtualWorker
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
        cell_count: int = 1,
        exchange: CellExchange | None = None,
    ) -> None:
        """`workload` is already scaled; `scale` is for the record and the servers.

        Only solo_task is submitted. With gateway_hold_seconds, each site has a gateway.
        With `exchange`, this process simulates one cell, and its history is that cell's part.
        """
        weight_changes = list_weight_changes(workload)
        if solo_task is not None:
            tasks = tuple(task for task in workload.tasks if task.name == solo_task)
            workload = replace(workload, tasks=tasks)
        self._workload = workload
        self._scale = scale or Scale()
        self._events: list[history.Event] = []
        self._record = self._events.append
        self.timeline = timeline = Timeline()
        servers = servers or ServerCapacity()
        spool_bytes = servers.get_spool_bytes() // cell_count
        credits = servers.create_credits(self._scale.time_scale * cell_count)
        self._exchange, self._cell_count = exchange, cell_count
        numbers = [exchange.cell] if exchange else range(cell_count)
        cell_workers = {number: VirtualWorker(workload, timeline, number) for number in numbers}
        self.cells = [
            VirtualCell(number, worker, spool_bytes, credits, exchange)
            for number, worker in cell_workers.items()
        ]
        self._has_root = ROOT_CELL in numbers
        self._worker = self.cells[0].worker
        population = Population(workload)
        site_cells = divide_sites(population.sites, cell_count)
        self._add_cells(site_cells)
        workers = {site: cell_workers[x] for site, x in site_cells.items() if x in numbers}
        self._fleet = VirtualFleet(population, timeline, workers, self._record)
        self._sites: VirtualSites | None = None
        if gateway_hold_seconds is not None:
            self._sites = VirtualSites(
                population, gateway_hold_seconds, timeline, workers, self._fleet, self._record
            )
        # By the resource that limited the fleet.
        self.limited_seconds: defaultdict[str, float] = defaultdict(float)
        self._outage_end_time = 0.0
        self._tenant_weights = workload.tenant_weights
        self._task_weights: dict[str, float] = {}  # Set before the task's submission.
        # With their tasks and the version number that they publish.
        self._sealed_rounds: dict[int, tuple[Round, tuple[str, ...], int]] = {}

        if self._has_root:
            self._schedule_requests(weight_changes)
        for event in workload.events:
            if event.is_node_fault:
                self._schedule(event.at_seconds, self._start_fault, event)

    @property
    def controller(self) -> Controller:
        """The root's leader."""
        return self.cells[0].controller

    @controller.setter
    def controller(self, controller: Controller) -> None:
        self.cells[0].controller = controller

    def _add_cells(self, site_cells: dict[str, int]) -> None:
        numbers = range(ROOT_CELL + 1, self._cell_count)
        if self._has_root:
            for number in numbers:
                self.controller.apply(AddCell(number))
        self._connect_to_root(numbers)
        if self._has_root and numbers:
            for site, number in site_cells.items():
                self.controller.apply(AssignSite(site, number))
            self.controller.take_output()
            self.cells[0].send_frames(self.cells, is_answered=False)
        for cell in self.cells:
            if cell.number != ROOT_CELL:  # Before its boxes connect.
                cell.receive_frames()

    def _connect_to_root(self, numbers: Iterable[int]) -> None:
        for number in numbers:
            for cell in self.cells:
                if cell.number in (ROOT_CELL, number):
                    cell.connect(number if cell.number == ROOT_CELL else ROOT_CELL)

    def _gather(self, values: list[Value]) -> list[Value]:
        """Concatenate the `values` of all processes, in the order of their cells."""
        parts = self._exchange.gather(values) if self._exchange else [values]
        return [value for part in parts for value in part]

    def _schedule_requests(self, weight_changes: list[WeightChange]) -> None:
        for name, weight in self._tenant_weights.items():
            self.controller.apply(SetWeight("tenant", name, weight))
        for task in self._workload.tasks:
            self._schedule(task.start_seconds, self._submit_task, task)
            if task.stop_seconds is not None:
                self._schedule(task.stop_seconds, self._cancel_task, task)
        for change in weight_changes:
            self._schedule(change.time, self._set_weight, change)

    def _schedule(
        self, time: float, callback: Callable[[Subject, float], None], subject: Subject
    ) -> None:
        if time < self._workload.duration_seconds:
            self.timeline.schedule(time, callback, subject)

    def get_central_bytes(self) -> tuple[int, int]:
        """Return the centre's ingress and egress so far."""
        counts = self._gather([(x.worker.ingress_bytes, x.worker.egress_bytes) for x in self.cells])
        return sum(ingress for ingress, _ in counts), sum(egress for _, egress in counts)

    def run_until(self, time: float) -> None:
        self._run_tick()
        while self.timeline.now < time:
            self._run_tick()

    def run(self) -> list[history.Event]:
        """Run to the workload's end, let the running leases finish, and return the history."""
        self.run_until(self._workload.duration_seconds)
        ingress_bytes, egress_bytes = self.get_central_bytes()
        end = history.End(
            self._workload.duration_seconds,
            central_ingress_bytes=ingress_bytes,
            central_egress_bytes=egress_bytes,
            gateway_count=len(self._gather(list(self._fleet.gateways))),
            **asdict(self._scale),
        )
        for name, task in self.controller.state.tasks.items():
            # No further grant may suspend a lease.
            if self._has_root and task.status == "running":
                self.controller.apply(ChangeTask(name, "pause"))
        while not all(self._gather([self._is_drained()])):
            self._run_tick()
        pending_leases = self._gather(list(map(_list_pending_leases, self.cells)))
        own_seconds, self.limited_seconds = self.limited_seconds, defaultdict(float)
        for resource, seconds in self._gather(list(own_seconds.items())):
            self.limited_seconds[resource] += seconds
        if self._has_root:
            self._record(end)
            for name in self.controller.state.tasks:
                leases = [lease for by_task in pending_leases for lease in by_task.get(name, ())]
                self._record(history.Pending(self.timeline.now, name, leases))
        return history.combine_histories([self._events])

    def _is_drained(self) -> bool:
        if self._fleet.running_count or self._sealed_rounds:
            return False
        if self._sites and not self._sites.is_idle:
            return False
        jobs = (job for cell in self.cells for job in cell.controller.state.jobs.values())
        if self._cell_count > 1 and any(job.sealed_round for job in jobs):
            return False
        return all(cell.worker.is_idle for cell in self.cells)

    def _run_tick(self) -> None:
        self.timeline.run_tick()
        if self.timeline.now < self._outage_end_time:
            return
        has_input = self._worker.reports or self._sites or self._cell_count > 1
        is_due = self.timeline.now >= self.controller.scheduler.successors.next_time
        if has_input or is_due or not self.timeline.now % IDLE_PLAN_SECONDS:
            for cell in self.cells:
                self._run_batch(cell)

    def _run_batch(self, cell: VirtualCell) -> None:
        controller = cell.controller
        if resource := controller.get_server_limit():
            seconds = self.timeline.now - controller.state.time
            self.limited_seconds[resource] += seconds / self._cell_count
        controller.advance(self.timeline.now)
        cell.receive_frames()
        if self._sites:
            self._sites.send_frames(controller, cell.worker)
        if self._sealed_rounds and controller.state.is_root:
            self._record_versions()
        controller.plan()
        # A real leader plans many times in one tick.
        while controller.has_more_decisions:
            controller.plan()
        if error := controller.scheduler_guard.last_error:
            raise error
        orders_by_worker = controller.take_output()[1]
        cell.send_frames(self.cells)
        for worker_name, orders in orders_by_worker.items():
            gateway = self._fleet.gateways.get(worker_name)
            if gateway is None or gateway.is_running:
                for order in orders:
                    self._deliver(cell, order)
                    if gateway:
                        gateway.handle_order(order)
                    elif type(order) is link.SumVerdict:
                        cell.worker.handle_verdict(order)

    def _deliver(self, cell: VirtualCell, order: link.Order) -> None:
        jobs = cell.controller.state.jobs
        if type(order) is link.GrantLeases:
            self._fleet.start_leases(order, jobs[order.terms.job].upload_bytes)
        elif type(order) is link.SendSlices:
            self._fleet.send_slices(order)
        elif type(order) is link.SendWork:
            self._fleet.set_work(order.message)
        elif type(order) is link.SumVerdict:
            self._fleet.record_receipts(order.acknowledged)
        elif type(order) is link.WelcomeBox:
            for lease_id in order.revoked:
                self._fleet.revoke_lease(lease_id)
        elif type(order) is link.RevokeLease:
            self._fleet.revoke_lease(order.lease)
        elif type(order) is link.ListBlobs:
            cell.inventories.append(link.Inventory(order.requested_time, list(order.digests)))
        elif type(order) is link.CompactSums:
            cell.worker.compact_sums(order)
        elif type(order) is link.ComposeJob:
            cell.worker.compose_job(order, jobs[order.job].download_bytes)
        elif type(order) is link.AggregateRound:
            job = jobs[order.inputs.job]
            assert job.sealed_round is not None
            number = self.controller.state.tasks[job.tasks[0]].versions[-1].number + 1
            self._sealed_rounds[job.sealed_round.id] = (job.sealed_round, job.tasks, number)
            cell.worker.aggregate_round(order)

    def _record_versions(self) -> None:
        state = self.controller.state
        sealed_ids = {job.sealed_round.id for job in state.jobs.values() if job.sealed_round}
        for round_id in [key for key in self._sealed_rounds if key not in sealed_ids]:
            published, tasks, number = self._sealed_rounds.pop(round_id)
            if state.tasks[tasks[0]].versions[-1].number < number:
                continue  # A split has passed the round to its groups.
            leases = [entry.lease for entry in list_entries(published)]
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
        model = self._worker.create_blob(task.update_bytes)
        spec = create_task_spec(self._workload, task)
        self.controller.advance(self.timeline.now)
        self.controller.apply(SubmitTask(spec, describe_task_model(task), model))
        tenant_weight = self._tenant_weights[task.tenant]
        self._record(create_task_start(self.timeline.now, task, tenant_weight))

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
        leaders = self._gather([cell.controller.state.leader for cell in self.cells])
        leader = leaders[ROOT_CELL]
        is_leader_hit = event.target in ("leader", "minority")
        nodes = (leader if is_leader_hit else get_next_node(leader),)
        end_time = min(event.end_seconds, self._workload.duration_seconds)
        # Only one node is ever cut off here: the next fault may make this one the leader again.
        later = [other.at_seconds for other in self._workload.events if other.is_node_fault]
        end_time = min([end_time, *(start for start in later if start > time)])
        if self._has_root:
            self._record(history.FaultStart(time, event.action, nodes))
            self._record(history.FaultEnd(end_time, event.action, nodes))
        self._outage_end_time = self.timeline.now + OUTAGE_SECONDS
        for cell in self.cells:
            if leaders[cell.number] in nodes:
                cell.fail_over()
        numbers = range(ROOT_CELL + 1, self._cell_count)
        self._connect_to_root(x for x in numbers if leader in nodes or leaders[x] in nodes)


def _list_pending_leases(cell: VirtualCell) -> dict[str, list[str]]:
    """Return the cell's acknowledged updates that no version includes, by task name."""
    state = cell.controller.state
    return {
        name: [
            x.lease
            for item in list_pending_rounds(state.jobs[task.job])
            for x in list_entries(item)
        ]
        for name, task in state.tasks.items()
    }

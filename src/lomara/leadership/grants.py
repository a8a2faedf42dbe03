"""The orders that deliver leases to boxes."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from lomara.core.blobs import get_blob
from lomara.core.jobs import get_optimizer
from lomara.core.leases import get_lease_jobs
from lomara.core.slices import list_changed_slices
from lomara.core.state import ClusterState, Job, Lease, Task, Worker
from lomara.core.task_records import get_lease_record
from lomara.protocol.identifiers import FIRST_HISTORY_ID, UNASSIGNED_TASK_ID
from lomara.protocol.link import (
    DisconnectBox,
    GrantLeases,
    LeaseOrder,
    LeaseTerms,
    Order,
    RevokeLease,
    SendSlices,
)
from lomara.protocol.tasks import Member, TaskSpec

# The largest max_update_norm and max_sample_count, which apply to a task that sets none.
MAX_BOUND = 10**15


def _create_member(state: ClusterState, task: Task) -> Member:
    """With a lossy encoding, add a pattern that matches no tensor and names the task's IDs.

    Agents of every release store the rounding residual of an update under the grant's members, so
    this keeps it from another task of the same name, and from another history.
    """
    patterns = task.spec.head_tensors
    has_own_ids = (task.id, state.history_id) != (UNASSIGNED_TASK_ID, FIRST_HISTORY_ID)
    if task.spec.encoding != "native" and has_own_ids:
        patterns += (f"__task_{task.id}_history_{state.history_id}__",)
    return Member(task.spec.name, patterns)


def _has_all_tasks(state: ClusterState, lease: Lease) -> bool:
    """A merged job's lease outlives a member's deletion, after which the name can be taken."""
    return all(
        task in state.tasks and state.tasks[task].submit_time <= lease.start_time
        for task in lease.tasks
    )


def _get_due_time(job: Job) -> float:
    return 0.0 if job.spec.target_updates else job.open_round.open_time + job.spec.round_seconds


def _create_terms(state: ClusterState, lease: Lease) -> LeaseTerms:
    # A task's spec may have changed since the grant.
    specs = [get_lease_record(state, lease, state.tasks[task]).spec for task in lease.tasks]
    job = get_lease_jobs(state, lease)[0]
    privacy = job.spec.privacy
    return LeaseTerms(
        job=lease.job,
        members=[_create_member(state, state.tasks[task]) for task in lease.tasks],
        base_versions=list(lease.base_versions),
        tenants=list(dict.fromkeys(spec.tenant for spec in specs)),
        dataset=job.spec.dataset,
        trainer=specs[0].trainer_id,
        configs=[spec.config for spec in specs],
        scalars=job.scalars,
        encoding=job.spec.encoding,
        train_seconds=job.spec.train_seconds,
        model=get_blob(state, lease.model_id),
        # Workers enforce the sensitivity to which a private task's noise is calibrated.
        max_update_norm=privacy.clip_norm if privacy else job.spec.max_update_norm or MAX_BOUND,
        max_sample_count=1 if privacy else job.spec.max_sample_count or MAX_BOUND,
        buffer_tensors=get_optimizer(state, job)[0].buffer_tensors,
        task_ids=tuple(state.tasks[task].id for task in lease.tasks),
        history_id=state.history_id,
        is_uplink_fixed=job.spec.uplink_mbps is not None,
        due_time=_get_due_time(job),
        privacy=privacy,
        min_updates=job.spec.min_updates,
    )


class GrantWriter:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._terms: dict[str, tuple[TaskSpec, LeaseTerms]] = {}  # The last used, by job name.

    def create_orders(
        self, leases: Iterable[Lease], resliced_boxes: Iterable[str] = ()
    ) -> Iterator[tuple[str, GrantLeases | SendSlices]]:
        """Yield (worker name, order): the grants of each job and base version, then the slices.

        Every grant carries its box's changed slices, so a lost order cannot overfill the box.
        """
        state = self._state
        unsent_boxes = dict.fromkeys(resliced_boxes)
        orders: dict[tuple[str, str, str], GrantLeases] = {}
        for lease in leases:
            box = state.boxes[lease.box]
            if not lease.running or lease.suspended or box.worker is None:
                continue
            unsent_boxes.pop(box.name, None)
            key = (box.worker, lease.job, lease.model_id)
            order = orders.get(key)
            if order is None:
                order = orders[key] = GrantLeases(state.leader, self._get_terms(lease), [])
            order.leases.append(
                LeaseOrder(
                    lease.id,
                    box.connection,
                    lease.slot_count,
                    lease.compute_units,
                    lease.uplink_mbps,
                    lease.deadline,
                    lease.work_fraction,
                    lease.train,
                    lease.evaluate,
                    lease.measure_affinity,
                    lease.upload_worker,
                    slices=list_changed_slices(box) or None,
                )
            )
        for (worker_name, _, _), order in orders.items():
            yield worker_name, order
        slice_orders: defaultdict[str, SendSlices] = defaultdict(lambda: SendSlices({}))
        for box in filter(None, map(state.boxes.get, unsent_boxes)):
            if box.worker is not None and (slices := list_changed_slices(box)):
                slice_orders[box.worker].slices[box.connection] = slices
        yield from slice_orders.items()

    def create_repeated_orders(self, worker: Worker, last_time: float) -> list[Order]:
        """Return the orders about its boxes that the worker may have missed since `last_time`."""
        state = self._state
        leases = [lease for box in worker.boxes for lease in state.boxes[box].leases.values()]
        recent = (
            lease
            for lease in leases
            if lease.start_time >= last_time and _has_all_tasks(state, lease)
        )
        resliced_boxes = (
            lease.box
            for lease in leases
            if lease.change_time is not None and lease.change_time >= last_time
        )
        return [
            *(DisconnectBox(box, number) for number, box in worker.displaced_connections.items()),
            *(RevokeLease(lease.id) for lease in leases if lease.holding and not lease.running),
            *(order for _, order in self.create_orders(recent, resliced_boxes)),
        ]

    def _get_terms(self, lease: Lease) -> LeaseTerms:
        """A job's terms change only with its spec, its open round, its model and their copies."""
        state = self._state
        job = get_lease_jobs(state, lease)[0]
        cached_spec, terms = self._terms.get(lease.job, (None, None))
        if (
            terms is None
            or cached_spec is not job.spec
            or terms.due_time != _get_due_time(job)
            or terms.model != get_blob(state, lease.model_id)
        ):
            if len(self._terms) > len(state.jobs):
                self._terms.clear()
            terms = _create_terms(state, lease)
            self._terms[lease.job] = job.spec, terms
        return terms

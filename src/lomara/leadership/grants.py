"""The orders that deliver leases to boxes."""

import logging
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from lomara.core.blobs import get_blob
from lomara.core.compatibility import (
    accepts_base_scalars,
    accepts_exact_statistics,
    accepts_fractional_counts,
    accepts_slice_scales,
    has_own_head_rules,
)
from lomara.core.jobs.composition import combine_specs, list_scalars
from lomara.core.jobs.members import find_head_patterns, list_buffer_tensors
from lomara.core.jobs.patches import list_lease_patches
from lomara.core.leases.elastic import list_work_orders
from lomara.core.leases.extensions import can_extend_leases, get_extension_limit
from lomara.core.leases.lifecycle import get_lease_jobs
from lomara.core.leases.slices import list_changed_slices
from lomara.core.leases.states import STOPPED_STATES
from lomara.core.rounds.sealing import get_end_time
from lomara.core.state import ClusterState, Lease, Worker
from lomara.core.tasks.frozen import find_job_frozen
from lomara.core.tasks.local_tensors import (
    describe_local_tensors,
    has_withdrawn_source,
    list_ended_sources,
    remove_sources,
)
from lomara.core.tasks.records import list_lease_records
from lomara.core.updates.limits import create_limits
from lomara.protocol.box import MAX_QUEUED_SECONDS
from lomara.protocol.identifiers import FIRST_HISTORY_ID, UNASSIGNED_TASK_ID
from lomara.protocol.limits import UpdateLimits
from lomara.protocol.link import (
    DisconnectBox,
    GrantLeases,
    LeaseOrder,
    LeaseTerms,
    Order,
    RevokeLease,
    SendSlices,
)
from lomara.protocol.tasks import RESIDUAL_ENCODINGS, Member, TaskSpec, list_tensor_orders
from lomara.protocol.values import BASE_SCALARS_MARKER, FrozenBlob, get_non_finite_marker

# The largest max_sample_count, which applies to a task that sets none.
MAX_BOUND = 10**15
# Besides those of each best_metric. It covers four tasks' scalars, and bounds a ticket's size.
_MAX_MARKER_COUNT = 128

logger = logging.getLogger(__name__)


def _get_residual_history_id(state: ClusterState, lease: Lease) -> int:
    """In a history that 0.5.0 began, each cell has its own ID, and a moved site keeps its first."""
    if state.residual_history_ids and (box := state.boxes.get(lease.box)):
        return state.residual_history_ids.get(box.site, state.history_id)
    return state.history_id


def _create_member(spec: TaskSpec, task_id: str, history_id: int) -> Member:
    """With a lossy encoding, add a pattern that matches no tensor and names the task's IDs.

    Agents of every release store the rounding residual of an update under the grant's members, so
    this keeps it from another task of the same name, and from another history.
    """
    patterns = spec.head_tensors
    has_own_ids = (task_id, history_id) != (UNASSIGNED_TASK_ID, FIRST_HISTORY_ID)
    if spec.encoding in RESIDUAL_ENCODINGS and has_own_ids:
        patterns += (f"__task_{task_id}_history_{history_id}__",)
    return Member(spec.name, patterns)


def _get_due_time(state: ClusterState, lease: Lease) -> float:
    job = get_lease_jobs(state, lease)[0]
    return 0.0 if job.spec.target_updates else get_end_time(job)


def _get_raised_minimum(state: ClusterState, lease: Lease) -> int:
    """Only the open round accepts the update of a box that needs this minimum."""
    return get_lease_jobs(state, lease)[0].open_round.min_box_count


def _create_lease_limits(state: ClusterState, lease: Lease) -> UpdateLimits:
    specs = [record.spec for record in list_lease_records(state, lease)]
    return create_limits(state, get_lease_jobs(state, lease)[0], specs)


def _find_lease_frozen(state: ClusterState, lease: Lease) -> FrozenBlob | None:
    return find_job_frozen(state, get_lease_jobs(state, lease)[0])


def _list_markers(state: ClusterState, specs: list[TaskSpec]) -> tuple[str, ...]:
    """Let an update say that a scalar is not finite. Any of them may rank the versions later."""
    names = (*list_scalars(specs)[:_MAX_MARKER_COUNT], *(spec.best_metric for spec in specs))
    markers = tuple(get_non_finite_marker(name) for name in dict.fromkeys(names) if name)
    return (*markers, BASE_SCALARS_MARKER) if markers and accepts_base_scalars(state) else markers


def _get_terms_key(state: ClusterState, lease: Lease) -> Hashable:
    return (
        lease.job,
        lease.task_ids,
        lease.record_indexes,
        lease.model_id,
        lease.base_versions,
        lease.quantization,
        lease.is_native_forced,
        _get_residual_history_id(state, lease),
    )


def _create_terms(state: ClusterState, lease: Lease) -> LeaseTerms:
    """Return the terms of the grant, though its tasks may have been changed or deleted since."""
    specs = [record.spec for record in list_lease_records(state, lease)]
    task_ids = tuple(task_id for _, task_id in lease.task_keys)
    spec, privacy = combine_specs(specs), specs[0].privacy
    tasks = state.find_tasks(lease.task_keys)
    limits = tuple(member.max_sample_count or MAX_BOUND for member in specs)
    history_id = _get_residual_history_id(state, lease)
    return LeaseTerms(
        job=lease.job,
        members=[_create_member(*pair, history_id) for pair in zip(specs, task_ids, strict=True)],
        base_versions=list(lease.base_versions),
        tenants=list(dict.fromkeys(member.tenant for member in specs)),
        dataset=spec.dataset,
        trainer=spec.trainer_id,
        configs=[member.config for member in specs],
        tensor_orders=list_tensor_orders(specs),
        scalars=list_scalars(specs) + _list_markers(state, specs),
        encoding="native" if lease.is_native_forced else spec.encoding,
        quantization=lease.quantization,
        train_seconds=spec.train_seconds,
        model=get_blob(state, lease.model_id),
        limits=_create_lease_limits(state, lease),
        max_sample_count=1 if privacy else spec.max_sample_count or MAX_BOUND,
        # A deleted member's head enters no model, so its statistics need no pattern.
        buffer_tensors=list_buffer_tensors(spec, tasks),
        task_ids=task_ids,
        history_id=state.history_id,
        is_uplink_fixed=spec.uplink_mbps is not None,
        due_time=_get_due_time(state, lease),
        privacy=privacy,
        min_updates=max(spec.min_updates, _get_raised_minimum(state, lease)),
        member_scalars={x.name: list_scalars([x]) for x in specs} if len(specs) > 1 else None,
        patches=list_lease_patches(state, get_lease_jobs(state, lease)[0], lease),
        frozen=_find_lease_frozen(state, lease),
        arrays=spec.arrays or None,
        local=describe_local_tensors(state, lease, spec),
        max_sample_counts=limits if len(set(limits)) > 1 else (),
        head_buffer_tensors=find_head_patterns(state, spec, tasks),
        pools_head_work=has_own_head_rules(state),
        has_exact_statistics=accepts_exact_statistics(state),
        has_slice_scales=accepts_slice_scales(state) and spec.encoding in ("int8", "quantized"),
        is_dithered=lease.is_native_forced,
        accepts_fractional_counts=accepts_fractional_counts(state),
    )


class _SharedTerms(NamedTuple):
    """What one call of create_orders derives once for all leases with equal _get_terms_key."""

    terms: LeaseTerms
    extension_limit: float


class GrantWriter:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._terms: dict[str, tuple[Hashable, LeaseTerms]] = {}  # The last used, by job name.

    def create_orders(
        self, leases: Iterable[Lease], resliced_boxes: Iterable[str] = ()
    ) -> Iterator[tuple[str, GrantLeases | SendSlices]]:
        """Yield (worker name, order): the grants of each job and base version, then the slices.

        Every grant carries its box's changed slices, so a lost order cannot overfill the box.
        """
        state = self._state
        unsent_boxes = dict.fromkeys(resliced_boxes)
        orders: dict[tuple[str, bool, int], GrantLeases] = {}
        shared_terms: dict[Hashable, _SharedTerms] = {}
        for lease in leases:
            box = state.boxes.get(lease.box)
            if (
                lease.capacity_state not in ("running", "queued")
                or box is None
                or box.worker is None
            ):
                continue
            is_queued = lease.capacity_state == "queued"
            if (shared := shared_terms.get(terms_key := _get_terms_key(state, lease))) is None:
                if (shared := self._find_terms(lease)) is None:
                    continue
                shared_terms[terms_key] = shared
            if has_withdrawn_source(shared.terms, box.capacity):
                restricted = shared._replace(terms=remove_sources(shared.terms))
                shared = shared_terms.setdefault((terms_key, "without sources"), restricted)
            order = orders.get(key := (box.worker, is_queued, id(shared)))
            if order is None:
                order = orders[key] = GrantLeases(state.leader, shared.terms, [])
            extension_seconds = shared.extension_limit * can_extend_leases(box)
            unsent_boxes.pop(box.name, None)
            job = state.jobs.get(lease.job)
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
                    lease.measure_affinity,
                    lease.upload_worker,
                    slices=list_changed_slices(box) or None,
                    discard_residual=job is not None and box.name in job.invalid_boxes,
                    max_extension_seconds=max(0.0, extension_seconds - lease.extension_seconds),
                    work_bounds=lease.work_bounds,
                )
            )
            order.leases[-1].memory_mb, order.leases[-1].gpus = lease.memory_mb, lease.gpus
            if is_queued:
                order.leases[-1].follows = lease.predecessor_id
                order.leases[-1].start_deadline = lease.start_time + MAX_QUEUED_SECONDS
        # A box drops a queued grant that arrives before its predecessor.
        for (worker_name, _, _), order in sorted(orders.items(), key=lambda item: item[0][1]):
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
        recent = (lease for lease in leases if lease.start_time >= last_time)
        resliced_boxes = (
            lease.box
            for lease in leases
            if lease.change_time is not None and lease.change_time >= last_time
        )
        return [
            *(DisconnectBox(box, number) for number, box in worker.displaced_connections.items()),
            *(RevokeLease(lease.id) for lease in leases if lease.capacity_state in STOPPED_STATES),
            *(order for _, order in self.create_orders(recent, resliced_boxes)),
            *(order for box in worker.boxes for order in list_work_orders(state.boxes[box])),
        ]

    def _find_terms(self, lease: Lease) -> _SharedTerms | None:
        """Skip a faulty lease, which then expires. Every later leader would fail on it too."""
        try:
            return _SharedTerms(self._get_terms(lease), get_extension_limit(self._state, lease))
        except Exception:
            logger.exception("cannot create the grant of lease %s", lease.id)
            return None

    def _get_terms(self, lease: Lease) -> LeaseTerms:
        """A key's terms change with the open round, limits, model copies and ended sources."""
        state, key = self._state, _get_terms_key(self._state, lease)
        cached_key, terms = self._terms.get(lease.job, (None, None))
        if (
            terms is None
            or cached_key != key
            or terms.history_id != state.history_id
            or terms.min_updates < _get_raised_minimum(state, lease)
            or terms.due_time != _get_due_time(state, lease)
            or terms.model != get_blob(state, lease.model_id)
            or (terms.frozen and terms.frozen != _find_lease_frozen(state, lease))
            or (terms.local and terms.local.ended_source_ids != list_ended_sources(state, lease))
        ):
            if len(self._terms) > len(state.jobs):
                self._terms.clear()
            terms = _create_terms(state, lease)
            self._terms[lease.job] = key, terms
        elif terms.limits != (limits := _create_lease_limits(state, lease)):
            terms = replace(terms, limits=limits)
            self._terms[lease.job] = key, terms
        return terms

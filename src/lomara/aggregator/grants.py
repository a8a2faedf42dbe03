"""Conversion of the leader's order for a lease into the box's Grant."""

from lomara.aggregator.context import IngestContext
from lomara.aggregator.tickets import Ticket
from lomara.protocol.box import Grant, GrantedFrozen, GrantedPatch
from lomara.protocol.link import GrantLeases, LeaseOrder
from lomara.protocol.patches import VersionPatch
from lomara.protocol.values import FrozenBlob


def _describe_patch(patch: VersionPatch) -> GrantedPatch:
    return GrantedPatch(patch.base_digest, patch.blob.digest, patch.blob.size)


def _describe_frozen(frozen: FrozenBlob) -> GrantedFrozen:
    return GrantedFrozen(frozen.sha256, frozen.blob.digest, frozen.blob.size)


def create_grant(
    context: IngestContext,
    order: GrantLeases,
    lease: LeaseOrder,
    ticket: Ticket,
    bulk_address: str,
    cluster_time: float,
) -> Grant:
    terms = order.terms
    return Grant(
        lease=lease.lease,
        node=order.node,
        members=terms.members,
        base_versions=terms.base_versions,
        tenants=terms.tenants,
        privacy=terms.privacy,
        min_updates=terms.min_updates,
        dataset=terms.dataset,
        trainer=terms.trainer,
        configs=terms.configs,
        tensor_orders=terms.tensor_orders,
        scalars=ticket.scalars,
        member_scalars=terms.member_scalars,
        encoding=terms.encoding,
        quantization=terms.quantization,
        slot_count=lease.slot_count,
        compute_units=lease.compute_units,
        memory_mb=lease.memory_mb,
        gpus=lease.gpus,
        uplink_mbps=lease.uplink_mbps,
        timeout_seconds=max(0.0, lease.deadline - cluster_time),
        train_seconds=ticket.train_seconds,
        work_fraction=lease.work_fraction,
        train=lease.train,
        evaluate=not lease.train,
        measure_affinity=lease.measure_affinity,
        model_digest=terms.model.digest,
        model_size=terms.model.size,
        bulk_address=bulk_address,
        ticket=context.issue_ticket(ticket, lease),
        buffer_tensors=terms.buffer_tensors,
        head_buffer_tensors=terms.head_buffer_tensors,
        has_exact_statistics=terms.has_exact_statistics,
        has_slice_scales=terms.has_slice_scales,
        is_dithered=terms.is_dithered,
        accepts_fractional_counts=terms.accepts_fractional_counts,
        commit_wall_time=context.link.frame_wall_time,
        slices=lease.slices,
        is_uplink_fixed=terms.is_uplink_fixed,
        task_ids=terms.task_ids,
        history_id=terms.history_id,
        discard_residual=lease.discard_residual,
        max_extension_seconds=lease.max_extension_seconds,
        frozen=_describe_frozen(terms.frozen) if terms.frozen else None,
        patches=None if terms.patches is None else tuple(map(_describe_patch, terms.patches)),
        work_bounds=lease.work_bounds,
        arrays=None if lease.train else terms.arrays,
        local=terms.local,
        follows=lease.follows,
        start_timeout_seconds=max(0.0, lease.start_deadline - cluster_time),
    )

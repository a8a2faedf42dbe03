"""The contents of the orders on a job's rounds."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from lomara.core.blobs import get_blob
from lomara.core.compatibility import (
    copies_versions_as_patches,
    delegates_manifests,
    packs_residuals,
)
from lomara.core.jobs.keyframes import needs_keyframe
from lomara.core.jobs.members import create_head_rules, find_head_patterns, get_optimizer
from lomara.core.jobs.patches import plan_patch_bits
from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.rounds.learning_rates import (
    compute_mean_staleness,
    compute_recent_staleness,
    set_default_learning_rate,
)
from lomara.core.rounds.normalization import compute_work_scale
from lomara.core.rounds.packed_parts import list_weighted_entries
from lomara.core.rounds.statistics import plan_statistics
from lomara.core.state import ClusterState, Job, Round
from lomara.core.tasks.frozen import find_job_frozen
from lomara.core.tasks.privacy import compute_noise_deviation
from lomara.protocol.link import AggregateRound, ComposeJob, RoundInputs, SumInput
from lomara.protocol.manifests import encode_manifests
from lomara.protocol.member_table import pack_matrix
from lomara.protocol.tasks import list_tensor_orders
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob

MANIFEST_FORMAT_VERSION = 1


def create_inputs(
    state: ClusterState, job: Job, source: Round, pending_blobs: Mapping[str, Blob] | None = None
) -> RoundInputs:
    """pending_blobs has, by ID, the sums of `source` that are not in the state."""
    assert job.model_id is not None
    sums = [
        SumInput(
            (pending_blobs or {}).get(item.blob_id) or get_blob(state, item.blob_id),
            item.start_index,
            item.end_index,
            item.scale,
            item.members,
        )
        for item in source.sums
    ]
    return RoundInputs(job.name, source.id, job.members, get_blob(state, job.model_id), sums)


def create_aggregation(
    state: ClusterState, job: Job, sealed: Round, pending_blobs: Mapping[str, Blob] | None = None
) -> AggregateRound:
    state_id = job.optimizer_state_id
    optimizer, variance_tensors = get_optimizer(state, job)
    entries = list_weighted_entries(sealed)
    staleness = compute_recent_staleness(optimizer, job.recent_staleness, entries)
    manifest = {
        "format_version": MANIFEST_FORMAT_VERSION,
        "total_weight": sealed.total_weight,
        "updates": [replace(x, members=None) if x.members else x for x in sealed.entries],
    }
    if noise_deviation := compute_noise_deviation(state, job, sealed):
        manifest["noise_deviation"] = noise_deviation
    if (work_scale := compute_work_scale(entries)) != 1:
        manifest["work_scale"] = work_scale
    weights = HeadWeights(sealed, job.tasks)
    statistics = plan_statistics(state, job, sealed, weights)
    if statistics and not statistics.base_weights:
        manifest["has_lost_base"] = True
    patch_bits = plan_patch_bits(state, job)
    order = AggregateRound(
        inputs=create_inputs(state, job, sealed, pending_blobs),
        total_weight=sealed.total_weight,
        optimizer=set_default_learning_rate(optimizer, staleness),
        optimizer_state=get_blob(state, state_id) if state_id else None,
        optimizer_members=job.optimizer_members,
        manifest=msgspec.json.encode(manifest),
        head_rules=create_head_rules(state, job, weights),
        variance_tensors=variance_tensors,
        noise_deviation=noise_deviation,
        statistics=statistics,
        frozen=find_job_frozen(state, job),
        patch_bits=patch_bits,
        has_keyframe=job.keyframe_id is not None,
        work_scale=work_scale,
        mean_staleness=compute_mean_staleness(entries) if patch_bits else 0.0,
        has_unknown_variances=state.tasks[job.tasks[0]].info.has_unknown_statistics,
        tensor_orders=list_tensor_orders(state.tasks[name].spec for name in job.tasks),
        member_table=None if weights.matrix is None else pack_matrix(job.tasks, weights.matrix),
        packed_entries=tuple(packed.data for _, packed in sealed.packed_parts),
    )
    if patch_bits and job.leased_model_id and copies_versions_as_patches(state):
        order.patch_base = get_blob(state, job.leased_model_id)
    order.packs_residuals = bool(patch_bits) and packs_residuals(state)
    if order.member_table and not delegates_manifests(state):
        order.manifest, *other_manifests = encode_manifests(order)
        order.other_manifests, order.member_table = tuple(other_manifests), None
    return order


def compute_order_digest(order: AggregateRound) -> str:
    """Cover every field of the order, except for the sequence and the locations of its sums."""
    sums = [
        SumInput(replace(item.blob, nodes=[]), 0, 0, item.scale, item.members)
        for item in sorted(order.inputs.sums, key=lambda item: item.blob.id)
    ]
    canonical_order = replace(order, inputs=replace(order.inputs, sums=sums), digest="")
    return compute_digest(msgspec.msgpack.encode(canonical_order))


def create_composition(state: ClusterState, job: Job) -> ComposeJob:
    model_ids = [state.tasks[task].versions[-1].model_id for task in job.tasks]
    models = [get_blob(state, model_id) for model_id in model_ids if model_id]
    trunk = get_blob(state, job.trunk_id) if job.trunk_id else None
    round_id = (job.sealed_round or job.open_round).id
    patterns = get_optimizer(state, job)[0].buffer_tensors
    order = ComposeJob(job.name, round_id, job.members, models, trunk, job.spec.encoding, patterns)
    order.needs_keyframe = needs_keyframe(state, job)
    tasks = [state.tasks[name] for name in job.tasks]
    order.head_buffer_tensors = find_head_patterns(state, job.spec, tasks)
    return order

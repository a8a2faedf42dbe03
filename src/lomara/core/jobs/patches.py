"""A job's chain of version patches. It only saves bytes, so any patch may be dropped."""

from collections.abc import Collection

from lomara.core.blobs import add_blob, get_blob, release_blob
from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version, get_version_limit
from lomara.core.state import ClusterState, Job, Lease, StoredPatch
from lomara.protocol.link import RoundAggregated
from lomara.protocol.patches import (
    MAX_PATCH_COUNT,
    VersionPatch,
    choose_patch_bits,
    count_retained_patches,
    has_patches,
)

# The weight of one download in a job's mean_patch_count.
_MEAN_WEIGHT = 1 / 32


def plan_patch_bits(state: ClusterState, job: Job) -> float | None:
    """Return the size of the sealed round's patch for each parameter, or None to round nothing."""
    number = get_latest_version(state, job) + 1
    is_final = number == get_version_limit(state, job, "max_versions", number + 1)
    if not has_patches(job.spec.encoding) or is_final:
        return None
    return choose_patch_bits(job.mean_patch_count)


def append_patch(context: Context, job: Job, report: RoundAggregated) -> None:
    """Call before report.model replaces the job's model."""
    state = context.state
    if report.patch is None or (job.patches and job.patches[-1].model_id != job.leased_model_id):
        drop_patches(context, job, len(job.patches))
    if report.patch is None:
        return
    assert job.leased_model_id is not None
    base = state.blobs[job.leased_model_id]
    patch_id = add_blob(state, report.patch)
    job.patches.append(StoredPatch(patch_id, base.id, base.digest, report.model.id))
    sizes = [state.blobs[patch.blob_id].size for patch in job.patches]
    drop_patches(context, job, len(sizes) - count_retained_patches(sizes, report.model.size))


def drop_patches(context: Context, job: Job, count: int) -> None:
    """Release the `count` oldest ones."""
    for patch in job.patches[:count]:
        release_blob(context, patch.blob_id)
    del job.patches[:count]


def drop_unreadable_patches(context: Context, job: Job, blob_ids: Collection[str]) -> None:
    """The older patches go too, because no chain can pass the gap."""
    counts = [index + 1 for index, patch in enumerate(job.patches) if patch.blob_id in blob_ids]
    if counts:
        drop_patches(context, job, max(counts))
        context.mark_job(job)


def list_lease_patches(
    state: ClusterState, job: Job, lease: Lease
) -> tuple[VersionPatch, ...] | None:
    """Return the chain that ends with the lease's model, or None if no later patch can follow."""
    if not has_patches(job.spec.encoding) or lease.tasks != job.tasks:
        return None
    model_ids = [patch.model_id for patch in job.patches]
    count = model_ids.index(lease.model_id) + 1 if lease.model_id in model_ids else 0
    return tuple(
        VersionPatch(get_blob(state, patch.blob_id), patch.base_id, patch.base_digest)
        for patch in job.patches[:count]
    )


def record_patch_count(job: Job, patch_count: int) -> None:
    """Count a download of patch_count patches, as its box has reported it."""
    change = min(patch_count, MAX_PATCH_COUNT) - job.mean_patch_count
    job.mean_patch_count += change * _MEAN_WEIGHT

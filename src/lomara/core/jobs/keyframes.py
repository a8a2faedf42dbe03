"""The keyframe that a large `quantized` job leases in place of its version 0.

It only saves bytes. The first round's deltas are added to the exact model, so it may be dropped.
"""

from lomara.core.blobs import add_blob, release_blob
from lomara.core.compatibility import drops_keyframe_on_failure
from lomara.core.context import Context
from lomara.core.jobs.demand import get_latest_version
from lomara.core.state import ClusterState, Job, StoredPatch
from lomara.protocol.link import StoredKeyframe
from lomara.protocol.patches import KEYFRAME_BASE, MIN_KEYFRAME_MODEL_BYTES, has_patches

# After this many round_seconds under min_updates, any failure drops the keyframe.
_OVERDUE_ROUND_COUNT = 2


def needs_keyframe(state: ClusterState, job: Job) -> bool:
    """A task of one version gets none, since no later round could correct what its boxes saw."""
    return (
        has_patches(job.spec.encoding)
        and job.download_bytes >= MIN_KEYFRAME_MODEL_BYTES
        and get_latest_version(state, job) == 0
        and job.spec.max_versions not in (0, 1)
    )


def add_keyframe(state: ClusterState, job: Job, keyframe: StoredKeyframe) -> None:
    job.keyframe_id, patch_id = add_blob(state, keyframe.model), add_blob(state, keyframe.patch)
    job.patches.append(StoredPatch(patch_id, KEYFRAME_BASE, KEYFRAME_BASE, job.keyframe_id))


def release_keyframe(context: Context, job: Job) -> None:
    """Its patch stays in the chain while later patches follow it."""
    release_blob(context, job.keyframe_id)
    job.keyframe_id = None


def drop_failed_keyframe(context: Context, job: Job, model_id: str, error_type: str | None) -> None:
    """A lease of model_id has failed or was rejected, which the rounding may have caused.

    Most errors are a single box's, which must not cost the other boxes their saving.
    """
    state = context.state
    # The order for a sealed round's patch already names its base.
    is_droppable = model_id == job.keyframe_id and job.sealed_round is None
    if not (is_droppable and drops_keyframe_on_failure(state)):
        return
    if error_type == "invalid_tensors" or _is_first_round_overdue(state, job):
        release_keyframe(context, job)
        context.mark_job(job)


def _is_first_round_overdue(state: ClusterState, job: Job) -> bool:
    """An abort resets the round's open_time, so the time counts from the submission."""
    submit_time = max(state.tasks[name].submit_time for name in job.tasks)
    return (
        job.open_round.box_count < job.spec.min_updates
        and state.time >= submit_time + _OVERDUE_ROUND_COUNT * job.spec.round_seconds
    )

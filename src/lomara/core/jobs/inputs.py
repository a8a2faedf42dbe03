"""The blobs that a job needs for its next versions, and that no live node can read."""

from typing import Literal

from lomara.core.state import ClusterState, Job, Round
from lomara.core.tasks.frozen import get_frozen_blob_id

InputKind = Literal["model", "optimizer state", "acknowledged updates", "bundle", "frozen tensors"]
# No recovery can do without these. Their owner has to send them again.
UPLOADED_KINDS = frozenset({"bundle", "frozen tensors"})


def list_pending_rounds(job: Job) -> list[Round]:
    return [job.sealed_round, job.open_round] if job.sealed_round else [job.open_round]


def get_bundle_blob_id(state: ClusterState, job: Job) -> str | None:
    bundle = state.bundles.get(job.spec.bundle or "")
    return bundle.blob_id if bundle else None


def find_unreadable_inputs(state: ClusterState, job: Job) -> dict[str, InputKind]:
    """Return the kind of each unreadable input, by blob ID. A job with any gets no lease."""
    if not (state.unreadable_blob_ids or job.remote_sums):
        return {}
    latest_versions = [state.tasks[name].versions[-1] for name in job.tasks]
    model_ids = [job.model_id]
    if job.model_id is None:  # It is composed from these.
        model_ids = [job.trunk_id, *(version.model_id for version in latest_versions)]
    inputs: dict[str | None, InputKind] = dict.fromkeys(model_ids, "model")
    if latest_versions[0].number != job.spec.max_versions:
        inputs[job.optimizer_state_id] = "optimizer state"
        for pending in list_pending_rounds(job):
            for item in pending.sums:
                inputs[item.blob_id] = "acknowledged updates"
    inputs[get_bundle_blob_id(state, job)] = "bundle"
    inputs[get_frozen_blob_id(state, state.tasks[job.tasks[0]])] = "frozen tensors"
    found = {key: kind for key, kind in inputs.items() if key and key in state.unreadable_blob_ids}
    if latest_versions[0].number != job.spec.max_versions:
        found |= {x.blob_id: "acknowledged updates" for x in job.remote_sums if x.is_unreadable}
    return found

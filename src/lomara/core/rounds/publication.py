"""Publication of a sealed round as the next version of each member task."""

from collections.abc import Sequence

from lomara.core.blobs import add_blob, discard_blobs, is_referenceable, release_blob, retain_blob
from lomara.core.context import Context
from lomara.core.jobs.demand import finish_if_complete, refresh_demand
from lomara.core.jobs.families import record_affinity
from lomara.core.jobs.keyframes import release_keyframe
from lomara.core.jobs.members import record_staleness
from lomara.core.jobs.patches import append_patch
from lomara.core.jobs.quantization import record_round_weights
from lomara.core.rounds.head_weights import HeadWeights
from lomara.core.rounds.sealing import advance_round
from lomara.core.state import ClusterState, Job, Round, RoundSummary, Task, Version
from lomara.core.tasks.changes import apply_due_changes
from lomara.core.tasks.early_stopping import stop_if_not_improving
from lomara.core.tasks.retention import apply_retention
from lomara.core.updates.base_metrics import publish_base_metrics
from lomara.core.updates.limits import find_dominant_boxes, forget_old_norms, record_model_norm
from lomara.protocol.link import RoundAggregated
from lomara.protocol.tasks import MOMENT_NAMES
from lomara.protocol.values import Blob, FileInfo

MAX_SUMMARY_COUNT = 200


def list_result_blobs(report: RoundAggregated) -> list[Blob]:
    blobs = [report.model, report.manifest, *report.member_models, *report.other_manifests]
    return blobs + [blob for blob in (report.optimizer_state, report.patch) if blob]


def publish_round(context: Context, report: RoundAggregated) -> None:
    """Publish the first valid result for the sealed round, and discard any other."""
    state = context.state
    job = state.jobs.get(report.job)
    sealed = job.sealed_round if job else None
    blobs = list_result_blobs(report)
    if (
        job is None
        or sealed is None
        or sealed.id != report.round_id
        or sealed.awaited_cells
        or not all(is_referenceable(state, blob) for blob in blobs)
    ):
        discard_blobs(context, blobs)
        return

    assert sealed.due_time is not None
    models = report.member_models or [report.model]
    manifests = (
        report.manifest,
        *(report.other_manifests or [report.manifest] * (len(models) - 1)),
    )
    files: Sequence[FileInfo | Blob] = report.whole_models or models  # What users pull.
    weights = HeadWeights(sealed, job.tasks)
    dominant_boxes = find_dominant_boxes(state, sealed, weights)
    for name, model, file, manifest in zip(job.tasks, models, files, manifests, strict=True):
        task = state.tasks[name]
        version = Version(
            number=task.versions[-1].number + 1,
            digest=file.digest,
            size=file.size,
            model_id=add_blob(state, model),
            manifest_id=add_blob(state, manifest),
            update_count=sealed.update_count,
            due_time=sealed.due_time,
            publish_time=state.time,
            node=state.leader,
            job=job.name,
            metrics=sealed.metrics.get(name, {}),
            site_metrics=sealed.site_metrics.get(name, {}),
            box_samples=sealed.box_samples.get(name, {}),
            publish_wall_time=state.find_wall_time(),
        )
        task.dominant_box = dominant_boxes.get(name)
        for site, means in sealed.site_metrics.get(name, {}).items():
            means.version, task.site_metrics[site] = version.number, means
        if base_metrics := sealed.base_metrics.get(name):
            publish_base_metrics(task, version, base_metrics)
        append_version(context, job, task, version)

    append_patch(context, job, report)
    release_keyframe(context, job)
    replaced_ids = [job.model_id, job.optimizer_state_id]
    job.model_id = add_blob(state, report.model)
    record_model_norm(state, job, report.model_norm)
    optimizer_state = report.optimizer_state
    job.optimizer_state_id = add_blob(state, optimizer_state) if optimizer_state else None
    job.optimizer_members = job.members
    record_staleness(state, job, sealed, weights)
    record_round_weights(job, sealed)
    _keep_optimizer_state(state, job)
    job.stored_base_versions = report.stored_base_versions or ()
    job.may_have_statistics = report.stored_base_versions is not None
    for blob_id in replaced_ids:
        release_blob(context, blob_id)
    release_blob(context, job.trunk_id)
    job.trunk_id = None
    end_sealed_round(context, job, sealed)
    if job.measure_affinity and len(job.tasks) > 1:
        _record_summary(state, job, sealed)

    apply_due_changes(context, job)
    refresh_demand(context, job, changed=True)
    stop_if_not_improving(context, job)
    advance_round(context, job)


def _keep_optimizer_state(state: ClusterState, job: Job) -> None:
    """Let a fork of the latest version continue its moments."""
    if len(job.tasks) == 1 and MOMENT_NAMES[job.spec.optimizer.name]:
        version = state.tasks[job.tasks[0]].versions[-1]
        version.optimizer_state_id = job.optimizer_state_id
        version.recent_staleness = max([job.recent_staleness, *job.head_staleness.values()])
        retain_blob(state, job.optimizer_state_id)


def end_sealed_round(context: Context, job: Job, sealed: Round) -> None:
    """Call once the round's version is the job's latest."""
    for item in sealed.sums:
        release_blob(context, item.blob_id)
    job.sealed_round, boxes = None, context.state.boxes
    job.empty_members = {name: x for name, x in job.empty_members.items() if name in boxes}
    forget_old_norms(context, job)


def append_version(context: Context, job: Job, task: Task, version: Version) -> None:
    """Make `version` the latest of a member of `job`."""
    task.versions.append(version)
    job.contributors, job.moved_contributors = set(), {}
    apply_retention(context, task)
    finish_if_complete(context.state, task, job)


def _record_summary(state: ClusterState, job: Job, sealed: Round) -> None:
    affinity = None
    if sealed.affinity_count:
        affinity = [[cell / sealed.affinity_count for cell in row] for row in sealed.affinity_total]
        record_affinity(state, job, affinity)
    means = [sealed.metrics.get(name, {}).get("loss") for name in job.tasks]
    losses = [mean.total / mean.weight if mean and mean.weight else None for mean in means]
    job.summaries.append(RoundSummary(affinity, sealed.affinity_count, losses))
    # The first summary stays: it is the reference for training progress.
    del job.summaries[1:-MAX_SUMMARY_COUNT]

"""The leader's part of the requests that transfer blobs. It handles only their metadata."""

import time

import msgspec

from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.api.operations.tasks import describe_misplaced_keys, hide_other_tenants
from lomara.coordinator.api.operations.versions import select_version
from lomara.coordinator.api.site_selection import (
    check_site_names,
    has_unnamed_sites,
    list_site_warnings,
    omit_unnamed_sites,
)
from lomara.coordinator.api.withheld_metrics import check_stored_arrays, list_withheld_metrics
from lomara.core.blobs import get_blob
from lomara.core.commands import SubmitTask
from lomara.core.jobs.families import find_joinable_job
from lomara.core.jobs.quantization import estimate_job_sizes
from lomara.core.state import LOST_DIGEST
from lomara.core.tasks.frozen import get_frozen_blob_id
from lomara.core.tasks.retention import get_retained_version
from lomara.core.tasks.spec_limits import check_submission_limits
from lomara.leadership.encoding_advice import advise_encoding
from lomara.leadership.feasibility import (
    Infeasibility,
    check_feasibility,
    find_merged_infeasibility,
)
from lomara.leadership.round_orders import MANIFEST_FORMAT_VERSION
from lomara.leadership.share_estimation import advise_work_bounds, forecast_outlook
from lomara.protocol import api
from lomara.protocol.errors import LomaraError
from lomara.protocol.identifiers import create_task_id
from lomara.protocol.link import WorkerInfo
from lomara.protocol.placement import select_storage_workers
from lomara.protocol.tasks import ModelInfo, TaskSpec
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob, FileInfo


class _TenantRequest(msgspec.Struct):
    tenant: str
    held_blob_time: float | None = None  # Of a blob that the coordinator is still storing.


class BlobLocation(msgspec.Struct):
    blob: Blob
    workers: list[WorkerInfo]  # The live workers that may serve it.
    version: int | None = None
    content: bytes = b""  # Of a blob that no node stores.
    # If set, the file to send is `whole_model`: the blob joined with these frozen tensors.
    frozen: "BlobLocation | None" = None
    whole_model: FileInfo | None = None


class BackupStart(msgspec.Struct):
    cluster_time: float  # Blobs that a later state references are not deleted during the backup.
    cell_count: int = 1


class StorageTargets(msgspec.Struct):
    cluster_time: float
    copy_count: int
    workers: list[WorkerInfo]
    fallback_workers: list[WorkerInfo] = []
    zones: dict[str, str] = {}
    excluded_nodes: tuple[str, ...] = ()


def locate_blob(call: Call, blob: Blob, version: int | None = None) -> BlobLocation:
    workers = call.state.list_node_workers()
    return BlobLocation(blob, [info for info in workers if info.node in blob.nodes], version)


def _locate_version_blob(call: Call, *, is_manifest: bool) -> BlobLocation:
    task = call.get_task()
    version = select_version(task, call.parameters["version"])
    if is_manifest and version.number == 0:
        raise LomaraError("not_found", "version 0 is the initial model and has no manifest")
    if version.digest == LOST_DIGEST:
        raise LomaraError(
            "not_found",
            f"version {version.number} of task {task.spec.name!r} has no model or manifest: an "
            "earlier release published it without writing that to the log",
        )
    version = get_retained_version(task, version.number)
    if is_manifest and version.restored_from is not None:
        content = msgspec.json.encode(api.Manifest(MANIFEST_FORMAT_VERSION, 0.0, []))
        blob = Blob("", compute_digest(content), len(content), [])
        return BlobLocation(blob, [], version.number, content)
    blob_id = version.manifest_id if is_manifest else version.model_id
    if blob_id is None:
        raise LomaraError(
            "not_found",
            f"the manifest of version {version.number} of task {task.spec.name!r} was deleted: "
            "a recovery found no copy of it",
        )
    location = locate_blob(call, get_blob(call.state, blob_id), version.number)
    if not is_manifest and (frozen_id := get_frozen_blob_id(call.state, task)):
        location.frozen = locate_blob(call, get_blob(call.state, frozen_id))
        location.whole_model = FileInfo(version.digest, version.size)
    return location


def pull_model(call: Call) -> BlobLocation:
    return _locate_version_blob(call, is_manifest=False)


def get_manifest(call: Call) -> BlobLocation:
    return _locate_version_blob(call, is_manifest=True)


def download_blob(call: Call) -> BlobLocation:
    blob_id, query = call.parameters["blob"], call.decode_body(api.BlobQuery)
    call.controller.deletions.record_download(query.snapshot_time)
    if blob_id in call.state.blobs:
        return locate_blob(call, get_blob(call.state, blob_id))
    # Released since the snapshot: its copies remain, but the state no longer says where.
    nodes = [node.name for node in call.node.cluster.aggregators]
    return locate_blob(call, Blob(blob_id, query.digest, query.size, nodes))


def hold_cell_blobs(call: Call) -> api.Empty:
    """In another cell, before the root begins a backup."""
    call.controller.deletions.record_snapshot_request()
    return api.Empty()


def create_snapshot(call: Call) -> Change:
    call.controller.deletions.record_snapshot_request()
    # A restore reads these from the snapshot's audit log.
    detail = f"cluster_id={call.node.cluster.cluster_id} cluster_time={call.state.time!r}"
    return Change([], "cluster", detail, BackupStart(call.state.time, 1 + len(call.state.peers)))


def list_storage_targets(call: Call) -> StorageTargets:
    state, request = call.state, call.decode_body(_TenantRequest)
    call.check_tenant(request.tenant)
    if request.held_blob_time is not None:
        call.controller.health.hold_horizon(request.held_blob_time)
    workers = state.list_node_workers()
    return StorageTargets(
        state.time,
        state.copy_count,
        *select_storage_workers(workers, state.draining_nodes, state.copy_count),
        state.zones,
        call.controller.health.list_excluded_aggregators(),
    )


def _find_family_infeasibility(
    call: Call, spec: TaskSpec, info: ModelInfo, model_bytes: int
) -> Infeasibility | None:
    """Return why no box can run the merged job that a new task is about to join."""
    state = call.state
    if spec.name in state.tasks or (job := find_joinable_job(state, spec)) is None:
        return None
    specs = [spec, *(state.tasks[name].spec for name in job.tasks)]
    infos = [info, *(state.tasks[name].info for name in job.tasks)]
    sizes = estimate_job_sizes(spec, infos, model_bytes)
    return find_merged_infeasibility(
        call.controller.scheduler, specs, *sizes, call.controller.cells.cluster_fleet
    )


def review_new_task(
    call: Call, spec: TaskSpec, info: ModelInfo, model_bytes: int
) -> tuple[list[str], api.Outlook | None]:
    """Refuse a submission or a fork, or return its warnings and what it can expect."""
    check_submission_limits(call.state, spec, info)
    scheduler, cluster = call.controller.scheduler, call.controller.cells.cluster_fleet
    sizes = estimate_job_sizes(spec, [info], model_bytes)
    check_site_names(call.state, spec)
    check_stored_arrays(call.state, spec)
    warnings = list_site_warnings(call.state, spec)
    warnings += check_feasibility(scheduler, omit_unnamed_sites(call.state, spec), *sizes, cluster)
    if (
        infeasibility := None
        if warnings
        else _find_family_infeasibility(call, spec, info, model_bytes)
    ):
        warnings.append(infeasibility.description)
    warnings += list_withheld_metrics(call, spec)
    if spec.local_tensors and spec.max_versions == 0 and spec.state_from is None:
        warnings.append("without `state_from`, every box evaluates the initial local_tensors")
    warnings += describe_misplaced_keys(spec.config)
    if cells := call.controller.cells.list_unlinked_cells():
        warnings.append(
            f"the task is pending in the cells {cells}, which have no link to the root. It "
            "publishes no version until they return; see `lomara status`"
        )
    warnings += advise_encoding(scheduler, spec, info, model_bytes, cluster)
    outlook = None
    if not has_unnamed_sites(call.state, spec):
        outlook = forecast_outlook(scheduler, spec, *sizes, cluster)
    if outlook and infeasibility:
        outlook = api.Outlook(0.0, 0.0, 0.0, infeasibility.setting, [])
    if outlook and outlook.warning:
        warnings.append(outlook.warning)
    else:
        warnings += advise_work_bounds(spec, outlook)
    return warnings, hide_other_tenants(call, outlook)


def submit_task(call: Call) -> Change:
    command = call.decode_body(SubmitTask)
    command.task_id = create_task_id(time.time())
    spec, model = command.spec, command.model
    call.check_tenant(spec.tenant)
    warnings, outlook = review_new_task(call, spec, command.info, model.size)
    warnings += command.info.warnings
    budget = command.info.privacy
    if budget and budget.last_version < (spec.max_versions or 0):
        warnings.append(f"the privacy budget ends the task at version {budget.last_version}")
    # A repetition may list the tensors in another undeclared order, which changes its digest.
    existing = call.state.tasks.get(spec.name)
    digest = existing.initial_digest if existing else (command.whole_model or model).digest
    return Change(
        [command],
        spec.name,
        f"tenant={spec.tenant} digest={(command.whole_model or model).digest}",
        api.SubmitResponse(spec.name, digest, warnings, outlook),
        is_response_stored=True,
    )


QUERIES: tuple[Query, ...] = (pull_model, get_manifest, download_blob, list_storage_targets)
ACTIONS: tuple[Action, ...] = (create_snapshot, submit_task)

"""Commands on bundles. Each validates first, so a refusal changes nothing."""

from itertools import chain

from msgspec.structs import replace

from lomara.core.blobs import (
    add_blob,
    discard_blobs,
    has_live_copies,
    is_referenceable,
    release_blob,
)
from lomara.core.boxes.site_rules import set_site_rules
from lomara.core.commands import AddBundle, DeleteBundle
from lomara.core.context import Context
from lomara.core.jobs.demand import refresh_demand
from lomara.core.site_state import Bundle
from lomara.core.state import ClusterState
from lomara.core.tasks.storage_quotas import check_storage_growth
from lomara.protocol.eligibility import get_bundle_key
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.values import Blob

MAX_TENANT_BUNDLE_COUNT = 1000


def get_tenant_bundle(state: ClusterState, tenant: str, digest: str) -> Bundle:
    bundle = state.bundles.get(digest)
    if bundle is None or tenant not in bundle.tenants:
        raise LomaraError(
            "not_found", f"tenant {tenant!r} has no bundle {digest}; see `lomara bundle push`"
        )
    return bundle


def check_bundle(state: ClusterState, spec: TaskSpec) -> None:
    if spec.bundle is not None:
        get_tenant_bundle(state, spec.tenant, spec.bundle)


def add_bundle(context: Context, command: AddBundle) -> None:
    state, digest, tenant = context.state, command.digest, command.tenant
    others = [bundle for other, bundle in state.bundles.items() if other != digest]
    if sum(tenant in bundle.tenants for bundle in others) >= MAX_TENANT_BUNDLE_COUNT:
        raise LomaraError("too_large", f"tenant {tenant!r} has {MAX_TENANT_BUNDLE_COUNT} bundles")
    bundle = state.bundles.get(digest)
    if bundle is None or tenant not in bundle.tenants:
        check_storage_growth(state, tenant, command.archive.size)
    if bundle:
        if not has_live_copies(state, bundle.blob_id):
            previous_id, bundle.blob_id = bundle.blob_id, _add_archive(state, command.archive)
            release_blob(context, previous_id)
            for job in state.jobs.values():
                if job.spec.bundle == digest:
                    refresh_demand(context, job, changed=True)
        else:
            discard_blobs(context, [command.archive])
        bundle.tenants = sorted({*bundle.tenants, tenant})
        return
    if get_bundle_key(digest) in map(get_bundle_key, state.bundles):
        raise LomaraError(
            "conflict", f"another digest starts with {get_bundle_key(digest)}; change any file"
        )
    blob_id = _add_archive(state, command.archive)
    state.bundles[digest] = Bundle(
        blob_id, command.file_count, command.entry, [tenant], state.wall_time, command.arrays or {}
    )


def _add_archive(state: ClusterState, archive: Blob) -> str:
    if not is_referenceable(state, archive):
        raise LomaraError(
            "unavailable", f"the bundle was not stored on {state.copy_count} nodes in time"
        )
    return add_blob(state, archive)


def check_never_run(state: ClusterState, tenant: str, digest: str) -> None:
    """Also refuse a bundle that a task of this cell may still run."""
    for name, task in state.tasks.items():
        digests = [task.spec.bundle, *(item.changes.get("bundle") for item in task.pending_changes)]
        if task.spec.tenant == tenant and digest in digests:
            raise LomaraError("conflict", f"task {name!r} names bundle {digest}")
    for record in chain.from_iterable(state.task_records.values()):
        # A snapshot of format 2 may have a record without sites, of a task that was never leased.
        if record.sites and (record.spec.tenant, record.spec.bundle) == (tenant, digest):
            raise LomaraError(
                "conflict", f"bundle {digest} has run at a site, and is kept for that site's record"
            )


def delete_bundle(context: Context, command: DeleteBundle) -> None:
    state, digest, tenant = context.state, command.digest, command.tenant
    bundle = get_tenant_bundle(state, tenant, digest)
    check_never_run(state, tenant, digest)
    bundle.tenants.remove(tenant)
    if bundle.tenants:
        return
    del state.bundles[digest]
    release_blob(context, bundle.blob_id)
    for site, rules in list(state.site_rules.items()):
        if digest in rules.approvals:
            approvals = {key: value for key, value in rules.approvals.items() if key != digest}
            set_site_rules(context, site, replace(rules, approvals=approvals))

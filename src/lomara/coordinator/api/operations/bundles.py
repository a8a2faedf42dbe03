"""The leader's part of the requests about bundles."""

from lomara.coordinator.api.access import can_access_site, can_access_tenant
from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.api.operations.blobs import BlobLocation, locate_blob
from lomara.coordinator.api.operations.sites import change_rules, get_rules
from lomara.core.blobs import get_blob
from lomara.core.boxes.site_rules import get_site_rules
from lomara.core.commands import AddBundle, DeleteBundle
from lomara.core.site_state import Bundle
from lomara.core.tasks.bundles import check_never_run
from lomara.protocol import api, site_api
from lomara.protocol.eligibility import get_bundle_key
from lomara.protocol.errors import LomaraError

MAX_APPROVAL_COUNT = 100  # Of one site.


def _list_tenants(call: Call, bundle: Bundle) -> list[str]:
    return [tenant for tenant in bundle.tenants if can_access_tenant(call.identity, tenant)]


def _get_bundle(call: Call) -> tuple[str, Bundle]:
    digest = call.parameters["bundle"]
    bundle = call.state.bundles.get(digest)
    if bundle is None:
        raise LomaraError("not_found", f"bundle {digest} does not exist; expected all 64 digits")
    if not _list_tenants(call, bundle):
        raise LomaraError("forbidden", f"bundle {digest} belongs to another tenant")
    return digest, bundle


def list_bundles(call: Call) -> site_api.BundleList:
    state, bundles = call.state, {}
    for digest, bundle in state.bundles.items():
        if tenants := _list_tenants(call, bundle):
            size = state.blobs[bundle.blob_id].size
            bundles[digest] = site_api.BundleInfo(
                digest,
                size,
                bundle.file_count,
                bundle.entry,
                tenants,
                bundle.wall_time,
                arrays=bundle.arrays,
            )
    for task in call.list_tasks():
        if task.spec.bundle in bundles:
            bundles[task.spec.bundle].tasks.append(task.spec.name)
    for site, rules in sorted(state.site_rules.items()):
        if can_access_site(call.identity, site):
            for digest in bundles.keys() & rules.approvals.keys():
                bundles[digest].approving_sites.append(site)
    return site_api.BundleList(list(bundles.values()))


def pull_bundle(call: Call) -> BlobLocation:
    digest, bundle = _get_bundle(call)
    site = call.identity.scope
    if call.identity.role == "box" and digest not in get_site_rules(call.state, site).approvals:
        raise LomaraError("forbidden", f"site {site!r} has not approved bundle {digest}")
    return locate_blob(call, get_blob(call.state, bundle.blob_id))


def push_bundle(call: Call) -> Change:
    command = call.decode_body(AddBundle)
    call.check_tenant(command.tenant)
    _check_key_unapproved(call, command.digest)
    existing = call.state.bundles.get(command.digest)
    info = site_api.BundleInfo(
        command.digest,
        command.archive.size,
        command.file_count,
        command.entry,
        [command.tenant],
        existing.wall_time if existing else call.state.wall_time,
        arrays=command.arrays or {},
    )
    return Change(
        [command], command.digest, f"tenant={command.tenant}", info, is_response_stored=True
    )


def _check_key_unapproved(call: Call, digest: str) -> None:
    """An approval outlives a bundle that a restore has lost, and boxes know it by its key."""
    key = get_bundle_key(digest)
    for rules in call.state.site_rules.values():
        if any(other != digest and get_bundle_key(other) == key for other in rules.approvals):
            raise LomaraError("conflict", f"another digest starts with {key}; change any file")


def check_bundle_unused(call: Call) -> api.Empty:
    """In another cell, before the root deletes the bundle."""
    call.check_tenant(call.parameters["tenant"])
    check_never_run(call.state, call.parameters["tenant"], call.parameters["bundle"])
    return api.Empty()


def delete_bundle(call: Call) -> Change:
    tenant, digest = call.parameters["tenant"], call.parameters["bundle"]
    call.check_tenant(tenant)
    return Change([DeleteBundle(tenant, digest)], digest, f"tenant={tenant}")


def approve_bundle(call: Call) -> Change:
    rules, (digest, _) = get_rules(call), _get_bundle(call)
    approval = site_api.Approval(call.identity.name, call.state.wall_time)
    approvals = {**rules.approvals, digest: rules.approvals.get(digest, approval)}
    if len(approvals) > MAX_APPROVAL_COUNT:
        raise LomaraError(
            "too_large", f"the site has {MAX_APPROVAL_COUNT} approvals; revoke those not in use"
        )
    return change_rules(call, f"bundle={digest}", approvals=approvals)


def revoke_approval(call: Call) -> Change:
    rules, digest = get_rules(call), call.parameters["bundle"]
    if digest not in rules.approvals:
        _get_bundle(call)
    approvals = {key: value for key, value in rules.approvals.items() if key != digest}
    return change_rules(call, f"bundle={digest}", approvals=approvals)


QUERIES: tuple[Query, ...] = (list_bundles, pull_bundle)
ACTIONS: tuple[Action, ...] = (push_bundle, delete_bundle, approve_bundle, revoke_approval)

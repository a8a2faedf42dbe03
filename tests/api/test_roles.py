"""Every role against every route. The expectations are independent of the route table."""

import dataclasses

import msgspec
import pytest

from lomara.coordinator.access_recorder import AccessUpdate
from lomara.coordinator.api.calls import Envelope
from lomara.coordinator.api.routes import SERVED_ROUTES
from lomara.core.cluster.access_record import AccessRecord, copy_access_rules
from lomara.protocol import api, routes
from lomara.protocol.bundles import compute_bundle_digest, pack_bundle
from lomara.protocol.enrolment import decode_site_token, decode_user_token
from lomara.security.certificates import create_private_key, create_signing_request
from lomara.security.identity import Identity
from lomara.testing.api_cluster import (
    BOX,
    MEMBER,
    OPERATOR,
    OTHER_MEMBER,
    SITE_ADMIN,
    create_spec,
    wait_until,
)

CALLERS = {
    "operator": OPERATOR,
    "member": MEMBER,
    "other_member": OTHER_MEMBER,
    "site_admin": SITE_ADMIN,
    "other_site_admin": Identity("site_admin", "sol", "south"),
    "monitor": Identity("monitor", "prometheus"),
    "backup": Identity("backup", "nightly"),
    "box": BOX,
    "gateway": Identity("gateway", "north-gateway", "north"),
    "fleet": Identity("fleet", "shard"),
    "coordinator": Identity("node", "node2"),
    "aggregator": Identity("node", "store0"),
    "anonymous": None,
}
USERS = "operator member other_member site_admin other_site_admin monitor"
CLIENTS = f"{USERS} box gateway fleet"
EVERYONE = f"{CLIENTS} backup coordinator aggregator anonymous"
# Tasks belong to the tenant of `member`, and boxes and tokens to the site of `site_admin`. In this
# order every permitted request succeeds.
# The tests issue their certificates offline, so the cluster has no record of this user.
MEMBER_REVOCATION = {"kind": "user", "name": MEMBER.name, "force": True}
PERMITTED_CALLERS = {
    "get_health": EVERYONE,
    "get_readiness": EVERYONE,
    "enrol_box": EVERYONE,
    "get_endpoints": CLIENTS,
    "renew_certificate": f"{CLIENTS} backup",
    "get_status": USERS,
    "get_openapi": USERS,
    "get_root": USERS,
    "get_asset": USERS,
    "list_sites": USERS,
    "list_gateways": "operator site_admin other_site_admin monitor",
    "get_gateway_settings": "gateway",
    "get_usage": USERS,
    "compare_tasks": "operator member monitor",
    "list_results": "operator member other_member monitor",
    "list_datasets": "operator member other_member monitor",
    "get_arrays": "operator member",
    "list_tenants": "operator member other_member monitor",
    "list_site_metrics": "operator member monitor",
    "get_metrics": "operator monitor",
    "list_tasks": "operator member other_member monitor",
    "list_families": "operator member other_member monitor",
    "list_recent_versions": "operator member other_member monitor",
    "get_share_history": "operator member other_member monitor",
    "get_task": "operator member monitor",
    "list_versions": "operator member monitor",
    "get_version": "operator member monitor",
    "get_manifest": "operator member",
    "pull_model": "operator member",
    "list_pending_leases": "operator member",
    "download_blob": "operator backup",
    "create_snapshot": "operator backup",
    "list_quotas": "operator member other_member monitor",
    "set_quota": "operator",
    "set_task_weight": "operator member",
    "set_tenant_weight": "operator",
    "drain_node": "operator",
    "create_user": "operator",
    "enrol_user": EVERYONE,
    "create_user_token": "operator",
    "list_outdated_certificates": "operator",
    "list_revocations": "operator",
    "get_audit_log": "operator",
    "create_site_token": "operator site_admin",
    "delete_site_tokens": "operator site_admin",
    "set_revocation": "operator site_admin",
    "push_bundle": "operator member",
    "list_bundles": USERS,
    "approve_bundle": "site_admin",
    "pull_bundle": "operator member site_admin other_site_admin box",
    "revoke_approval": "operator site_admin",
    "delete_bundle": "operator member",
    "get_site": "operator site_admin monitor",
    "list_site_boxes": "operator site_admin monitor",
    "list_site_tasks": "operator site_admin",
    "get_site_cell": "operator site_admin monitor",
    "set_site_cell": "operator fleet",
    "pause_site": "operator site_admin",
    "resume_site": "operator site_admin",
    "set_site_hours": "operator site_admin",
    "withdraw_site": "operator site_admin",
    "rejoin_site": "operator site_admin",
    "submit_task": "operator member",
    "split_family": "operator member",
    "update_task": "operator member",
    "fork_task": "operator member",
    "preview_recovery": "operator member",
    "recover_task": "operator member",
    "pin_version": "operator member",
    "pause_task": "operator member",
    "resume_task": "operator member",
    "cancel_task": "operator member",
    "delete_task": "operator member",
    "probe": "coordinator",
    "copy_samples": "coordinator",
    "save_replica": "coordinator",
    "save_access": "coordinator",
    "forward": "coordinator",
}
ARCHIVE = pack_bundle({"trainer.py": b""})
ROUTES_BY_NAME = {route.name: route for route in SERVED_ROUTES}


def test_matrix_covers_every_route():
    assert set(PERMITTED_CALLERS) == set(ROUTES_BY_NAME)


async def prepare_requests(cluster):
    """Create the objects that the routes act on. Return a function that calls a route by name."""
    await cluster.submit()
    cluster.join_boxes({"north-1": "north"})
    await cluster.publish_version()
    await cluster.submit(create_spec("ct", merge_family="chest", head_tensors=("head",)))
    token = (await cluster.call(routes.CREATE_SITE_TOKEN, {"site": "north"})).json["token"]
    signing = {"certificate_request": create_signing_request(create_private_key())}
    enrolment = {"secret": decode_site_token(token).secret, "box": "north-2", **signing}
    await cluster.call(routes.ENROL_BOX, enrolment, None)
    blob = cluster.state.blobs[cluster.state.tasks["xray"].versions[0].model_id]
    invitation = {"name": "invited", "role": "monitor"}
    user_token = (await cluster.call(routes.CREATE_USER_TOKEN, invitation)).json["token"]
    bodies = {
        "enrol_user": {"secret": decode_user_token(user_token).secret, **signing},
        "create_user_token": {"name": "other", "role": "monitor"},
        "list_outdated_certificates": {"serial_prefix": "1"},
        "enrol_box": enrolment,
        "renew_certificate": signing,
        "create_user": {"name": "new", "role": "operator", **signing},
        "create_site_token": {"site": "north"},
        "set_revocation": {"kind": "box", "name": "north-2"},
        "set_task_weight": {"weight": 2},
        "set_tenant_weight": {"weight": 2},
        "set_quota": {"storage_bytes": 10**12},
        "recover_task": {"accept_data_loss": True},
        "update_task": {"changes": {"config": {"rates": [1, 2]}}},
        "compare_tasks": {"tasks": "xray", "metric": "training/loss"},
        "fork_task": {"name": "xray-fork"},
        "split_family": {"groups": [["ct"]]},
        "download_blob": {"digest": blob.digest, "size": blob.size},
    }
    parameters = {"task": "xray", "version": 1, "tenant": "radiology", "family": "chest"}
    parameters |= {"site": "north", "blob": blob.id, "node": "store2"}
    parameters["bundle"] = compute_bundle_digest(ARCHIVE)
    push_path = routes.PUSH_BUNDLE.format_path(**parameters)
    await cluster.send("POST", push_path, OPERATOR, data=ARCHIVE)

    async def call_route(name, identity, node):
        route = ROUTES_BY_NAME[name]
        if name == "submit_task":
            return await cluster.submit(create_spec("mri"), identity=identity, node=node)
        if name == "push_bundle":
            return await cluster.send("POST", push_path, identity, node, data=ARCHIVE)
        if name == "forward":
            data = msgspec.msgpack.encode(Envelope("get_audit_log", OPERATOR, body=b"{}"))
            return await cluster.send("POST", route.path, identity, cluster.leader, data=data)
        if name == "save_access":
            record = AccessRecord(1, 0.0, copy_access_rules(cluster.state))
            data = msgspec.msgpack.encode(AccessUpdate((0, 0.0, 0), 0.0, record))
            return await cluster.send("POST", route.path, identity, node, data=data)
        if name == "save_replica":
            return await cluster.send("POST", route.path, identity, json={"cluster_time": 0})
        path = "/dashboard/" if name == "get_asset" else route.format_path(**parameters)
        options = {"params" if route.method == "GET" else "json": bodies.get(name)}
        return await cluster.send(route.method, path, identity, node, **options)

    return call_route


@pytest.mark.slow
@pytest.mark.parametrize("node_role", ["leader", "follower"])
async def test_each_route_admits_exactly_its_callers(api_cluster, node_role):
    call_route = await prepare_requests(api_cluster)
    for name, permitted in PERMITTED_CALLERS.items():
        permitted, node = permitted.split(), getattr(api_cluster, node_role)
        audit_log = list(api_cluster.state.audit_log)
        for caller in CALLERS.keys() - permitted:
            expected = "unauthenticated" if caller == "anonymous" else "forbidden"
            assert (await call_route(name, CALLERS[caller], node)).code == expected, (name, caller)
        assert api_cluster.state.audit_log == audit_log
        for caller in permitted:
            if name == "delete_task":  # The previous caller may have deleted it.
                await api_cluster.submit()
                await api_cluster.call(routes.CANCEL_TASK, task="xray")
            if name == "delete_bundle":
                await call_route("push_bundle", OPERATOR, node)
            reply = await call_route(name, CALLERS[caller], node)
            assert reply.code == "ok", (name, caller, reply.body)
            route = ROUTES_BY_NAME[name]
            if issubclass(route.response, msgspec.Struct):
                msgspec.json.decode(reply.body, type=route.response)
            if route in routes.ROUTES and route.method != "GET" and caller != "box":
                entry = api_cluster.state.audit_log[-1]
                identity = CALLERS[caller]
                actor = f"{identity.role}:{identity.name}" if identity else "anonymous"
                assert (entry.action, entry.actor) == (name, actor)


async def test_revoked_user_is_refused_on_every_route(api_cluster):
    call_route = await prepare_requests(api_cluster)
    former = Identity("operator", "former")
    assert (await call_route("get_status", former, None)).code == "ok"
    await api_cluster.call(routes.SET_REVOCATION, {"kind": "user", "name": "former", "force": True})
    await api_cluster.wait_for_replicas()
    for name, permitted in PERMITTED_CALLERS.items():
        if "operator" in permitted:
            assert (await call_route(name, former, None)).code == "unauthenticated", name


async def test_revocation_holds_on_a_follower_that_has_not_applied_it(api_cluster):
    await api_cluster.submit()
    follower = api_cluster.follower
    api_cluster.logs[follower].is_paused = True
    await api_cluster.call(routes.SET_REVOCATION, MEMBER_REVOCATION)
    assert api_cluster.drivers[follower].controller.state.revoked["user"] == []
    for route in (
        routes.PULL_MODEL,
        routes.GET_STATUS,
        routes.LIST_SITES,
        routes.GET_SHARE_HISTORY,
    ):
        reply = await api_cluster.call(route, None, MEMBER, follower, task="xray", version=0)
        assert reply.code == "unauthenticated"


async def test_reinstatement_holds_on_a_follower_that_has_not_applied_it(api_cluster):
    revocation, follower = MEMBER_REVOCATION, api_cluster.follower
    await api_cluster.call(routes.SET_REVOCATION, revocation)
    await api_cluster.wait_for_replicas()
    api_cluster.logs[follower].is_paused = True
    await api_cluster.call(routes.SET_REVOCATION, revocation | {"revoked": False})
    assert api_cluster.drivers[follower].controller.state.revoked["user"] == [MEMBER.name]
    assert (await api_cluster.call(routes.LIST_TASKS, None, MEMBER, follower)).code == "ok"

    api_cluster.logs[follower].is_partitioned = True
    api_cluster.logs[follower].is_paused = False
    await wait_until(lambda: api_cluster.drivers[follower].leader is None)
    assert (await api_cluster.call(routes.GET_STATUS, None, MEMBER, follower)).status == 401


async def test_listings_omit_other_tenants_and_sites(api_cluster):
    await api_cluster.submit(create_spec(merge_family="chest", head_tensors=("head",)))
    api_cluster.join_boxes({"north-1": "north", "south-1": "south"})
    await api_cluster.publish_version()
    await api_cluster.call(
        routes.SET_TENANT_WEIGHT, {"weight": 3, "force": True}, tenant="radiology"
    )
    await api_cluster.wait_for_replicas()
    for route in (
        routes.LIST_TASKS,
        routes.LIST_RECENT_VERSIONS,
        routes.LIST_FAMILIES,
        routes.LIST_SITES,
        routes.GET_SHARE_HISTORY,
    ):
        assert b"xray" in (await api_cluster.call(route, identity=MEMBER)).body
        reply = await api_cluster.call(route, identity=OTHER_MEMBER)
        assert reply.code == "ok"
        assert not any(name in reply.body for name in (b"xray", b"radiology", b"chest"))
    sites = (await api_cluster.call(routes.LIST_SITES, identity=SITE_ADMIN)).json["sites"]
    assert [(site["name"], site["online_box_count"]) for site in sites] == [("north", 1)]


async def test_outlook_omits_the_tasks_of_other_tenants(api_cluster, monkeypatch):
    for spec in (create_spec(), create_spec("ct"), create_spec("ecg", tenant="cardiology")):
        await api_cluster.submit(spec)
    share = api.ShareStatus(0, 0, None, 0, outlook=api.Outlook(1, 1, 0.5, "weight", ["ct+ecg"]))
    controller = api_cluster.drivers[api_cluster.leader].controller
    monkeypatch.setattr(controller, "explain_share", lambda _: share)
    for identity, expected in ((MEMBER, ["ct"]), (OPERATOR, ["ct", "ecg"])):
        reply = await api_cluster.call(routes.GET_TASK, identity=identity, task="xray")
        assert reply.json["share"]["outlook"]["conflicting_tasks"] == expected


@pytest.mark.parametrize(
    ("query", "changes"),
    [("?from_version=30", {"config": {"rate": 1}}), ("", {"optimizer": {"learning-rate": None}})],
)
async def test_change_with_an_ignored_key_is_refused(api_cluster, query, changes):
    await api_cluster.submit()
    route = dataclasses.replace(routes.UPDATE_TASK, path=routes.UPDATE_TASK.path + query)
    reply = await api_cluster.call(route, {"changes": changes}, task="xray")
    assert reply.code == "invalid"


async def test_action_from_a_web_page_is_refused(api_cluster):
    await api_cluster.submit()
    headers = {"Origin": "https://example.invalid"}
    reply = await api_cluster.call(routes.CANCEL_TASK, headers=headers, task="xray")
    assert (reply.code, api_cluster.state.tasks["xray"].status) == ("forbidden", "running")

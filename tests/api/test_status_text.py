"""Submission and status name the real reason for which a task does not run."""

import msgspec
import pytest
from msgspec.structs import replace
from support.lease_states import create_lease
from support.scenario import Scenario
from support.status_scenarios import FAMILY, join_box

from lomara.cli.task import _describe_task
from lomara.coordinator.api.operations.sites import _describe_box
from lomara.core.commands import ChangeSlices
from lomara.protocol import api, link, routes
from lomara.protocol.box import Release
from lomara.testing.api_cluster import (
    CAPACITY,
    MEMBER,
    OPERATOR,
    OTHER_MEMBER,
    create_spec,
    wait_until,
)


def get_share(cluster):
    return cluster.drivers[cluster.leader].controller.explain_share("xray")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("setting", "value"),
    [
        ("dataset", "absent"),
        ("trainer", "absent"),
        ("tenant", "cardiology"),
        ("compute_units", 9.0),
        ("uplink_mbps", 900.0),
        ("train_seconds", 9000),
        ("min_updates", 2),
    ],
)
async def test_key_that_no_box_meets_is_the_limiting_setting(api_cluster, setting, value):
    await join_box(api_cluster, replace(CAPACITY, tenants=("radiology",)))
    reply = await api_cluster.submit(create_spec(target_updates=2, **{setting: value}))
    assert reply.json["outlook"]["limiting_setting"] == setting
    await wait_until(lambda: get_share(api_cluster).reason == reply.json["warnings"][0])
    outlook = get_share(api_cluster).outlook
    assert (outlook.limiting_setting, outlook.expected_share) == (setting, 0)


async def test_submission_and_status_show_the_share_bound_of_fast_boxes(api_cluster):
    await join_box(api_cluster)
    scheduler = api_cluster.drivers[api_cluster.leader].controller.scheduler
    box = scheduler.fleet.boxes["north-1"]
    box.slowdown, box.is_speed_measured = 0.5, True
    reply = (await api_cluster.submit(create_spec(train_seconds=60, target_updates=None))).json
    (warning,) = reply["warnings"]
    assert "at best about 50%" in warning and "Set round_seconds = 30" in warning
    assert reply["outlook"]["limiting_setting"] == "round_seconds"

    reply = await api_cluster.call(routes.GET_TASK, task="xray")
    task = msgspec.convert(reply.json, api.TaskDetail)
    task.share.outlook = api.Outlook(1.0, 0.5, 0.5, "round_seconds", [], warning)
    assert _describe_task(task)["warning"] == warning


async def test_paused_or_offline_box_is_not_said_to_lack_the_dataset(api_cluster):
    await join_box(api_cluster)
    await api_cluster.call(routes.PAUSE_SITE, site="north")
    reply = (await api_cluster.submit()).json
    (warning,) = reply["warnings"]
    assert "1 with dataset 'scans' are at a paused site" in warning and "0 offer" not in warning
    assert reply["outlook"]["limiting_setting"] == ""
    await wait_until(lambda: get_share(api_cluster).reason == warning)

    rules = api_cluster.state.site_rules
    paused = rules["north"]
    rules["north"] = replace(paused, is_paused=False, is_outside_hours=True)
    assert "are at a site outside its hours" in get_share(api_cluster).reason
    rules["north"] = paused

    await api_cluster.call(routes.RESUME_SITE, site="north")
    api_cluster.report(link.BoxLeft("north-1", 1, 0.0))
    await wait_until(lambda: "1 with dataset 'scans' are offline" in get_share(api_cluster).reason)


async def test_incomplete_family_waits_for_its_members(api_cluster):
    await join_box(api_cluster)
    await api_cluster.submit(create_spec(merge_size=2, **FAMILY))
    await wait_until(lambda: get_share(api_cluster).eligible_box_count)
    share = get_share(api_cluster)
    assert share.reason == "its merge family has 1 of merge_size=2 tasks"
    assert (share.outlook.limiting_setting, share.outlook.expected_share) == ("merge_size", 0)
    (family,) = (await api_cluster.call(routes.LIST_FAMILIES)).json["families"]
    assert family["measuring"] and family["is_waiting"]


async def test_site_counts_a_merged_upload_once_for_every_caller(api_cluster):
    tenants = ("radiology", "cardiology")
    for name, tenant in (("ct", tenants[0]), ("ecg", tenants[1]), ("xray", tenants[0])):
        spec = create_spec(name, tenant=tenant, merge_tenants=tenants, merge_size=3, **FAMILY)
        await api_cluster.submit(spec)
    await join_box(api_cluster)
    await api_cluster.publish_version()
    await api_cluster.wait_for_replicas()
    for identity, task_count in ((OPERATOR, 3), (MEMBER, 2), (OTHER_MEMBER, 1)):
        (site,) = (await api_cluster.call(routes.LIST_SITES, identity=identity)).json["sites"]
        assert (sum(site["update_counts"].values()), site["update_count"]) == (task_count, 1)


@pytest.mark.parametrize(
    "keys",
    [
        {"max_versions": 0, "evaluation_box_count": 1, "min_updates": 5, "target_updates": 5},
        {"train_seconds": 400, "min_work_fraction": 0.1},
    ],
)
async def test_task_that_runs_is_not_said_to_lack_boxes(api_cluster, keys):
    await join_box(api_cluster)
    assert (await api_cluster.submit(create_spec(**keys))).json["warnings"] == []
    await wait_until(lambda: api_cluster.get_job("xray").leases)
    task = (await api_cluster.call(routes.GET_TASK, task="xray")).json
    assert (task["stall"], task["share"]["eligible_box_count"]) == ("", 1)
    assert task["share"]["outlook"]["limiting_setting"] != "min_updates"


async def test_failures_on_some_boxes_are_no_stall_while_others_train(api_cluster):
    await api_cluster.submit()
    api_cluster.join_boxes(dict.fromkeys("abcd", "north"))
    leases = api_cluster.get_job("xray").leases
    await wait_until(lambda: len(leases) == 4)
    api_cluster.report(*(link.BoxSent(Release(leases[box], "failed")) for box in "abc"))
    await wait_until(lambda: "leases failed" in get_share(api_cluster).reason)
    assert (await api_cluster.call(routes.GET_TASK, task="xray")).json["stall"] == ""


def test_suspended_lease_is_not_running_on_its_box():
    scenario = Scenario()
    scenario.submit()
    lease = create_lease(scenario, "running")
    for uplink_mbps, expected in ((0.0, []), (5.0, ["task"])):
        scenario.apply(ChangeSlices("a", {lease: uplink_mbps}))
        assert _describe_box(scenario.state, "a", False).running_tasks == expected


async def test_merged_task_tells_its_own_slots_from_those_of_its_group(api_cluster):
    for name in ("ct", "xray"):
        await api_cluster.submit(create_spec(name, max_leases=2, train_seconds=60, **FAMILY))
    api_cluster.join_boxes(dict.fromkeys("abcd", "north"))
    await api_cluster.publish_version()
    await wait_until(lambda: get_share(api_cluster).running_slot_count == 1)
    await wait_until(lambda: get_share(api_cluster).entitled_slot_count == pytest.approx(1))
    share = get_share(api_cluster)
    assert share.outlook.limiting_setting == "max_leases"
    assert share.outlook.entitled_slot_count == pytest.approx(1)
    assert share.reason == "its merged group holds max_leases=2 leases"

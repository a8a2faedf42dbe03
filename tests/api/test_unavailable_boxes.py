"""Status and dashboard give the cause and the count when 2 of a task's 5 boxes do not run it."""

import pytest
from msgspec.structs import replace
from support.leader import Leader

from api.browser import open_dashboard, requires_chromium
from lomara.coordinator.api.stalls import describe_stall
from lomara.core.commands import SetSiteRules, SubmitTask
from lomara.core.site_state import Bundle
from lomara.protocol import link, routes
from lomara.protocol.box import Hello, Release
from lomara.protocol.site_api import Approval, SiteRules
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.values import Blob
from lomara.testing.api_cluster import CAPACITY, MEMBER, create_spec, wait_until

DIGEST = "a" * 64
SITES = {"a": "north", "b": "north", "c": "north", "d": "south", "e": "south"}


def create_leader(**keys):
    leader = Leader()
    leader.controller.state.bundles[DIGEST] = Bundle("0-bundle", 1, "trainer", ["radiology"], 0.0)
    for site in ("north", "south"):
        set_rules(leader, site)
    for box, site in SITES.items():
        hello = Hello(1, box, site, replace(CAPACITY, bundles=None), [], [])
        leader.report("c", link.BoxJoined(1, hello))
    keys |= {"target_updates": None, "train_seconds": 40}
    spec = create_spec(trainer=None, bundle=DIGEST, **keys)
    model = Blob("0-xray", "digest", 1000, ["a", "b"])
    leader.controller.apply(SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))
    return leader


def set_rules(leader, site, **rules):
    defaults = {"approvals": {DIGEST: Approval("sam", 0.0)}}
    leader.controller.apply(SetSiteRules(site, SiteRules(**defaults | rules)))


def get_status(leader, seconds, failing_boxes=""):
    """Return the task's stall and share after that time."""
    state = leader.controller.state
    for _ in range(seconds):
        leader.collect_orders(link.DisconnectBox, 1)
        for lease in filter(None, map(state.jobs["xray"].leases.get, failing_boxes)):
            leader.report("c", link.BoxSent(Release(lease, "failed", "KeyError")))
    share = leader.controller.explain_share("xray")
    return describe_stall(state, state.tasks["xray"], share), share


@pytest.mark.parametrize(
    ("cause", "rules", "expected_text", "expected_setting"),
    [
        ("paused", {"is_paused": True}, "are at a paused site", ""),
        ("outside_hours", {"is_outside_hours": True}, "are at a site outside its hours", ""),
        ("withdrawn", {"withdrawals": ("radiology/xray",)}, "have withdrawn from it", ""),
        ("unapproved", {"approvals": {}}, "lack their site's approval", "bundle"),
        ("offline", {}, "are offline", ""),
        ("failing", {}, "failed their last lease", ""),
    ],
)
def test_stall_names_the_cause_and_the_count(cause, rules, expected_text, expected_setting):
    leader = create_leader(min_updates=5)
    set_rules(leader, "south", **rules)
    if cause == "offline":
        leader.report("c", *(link.BoxLeft(box, 1, 0.0) for box in "de"))

    stall, share = get_status(leader, 70, "de" if cause == "failing" else "")

    assert f"2 with dataset 'scans' {expected_text}" in stall
    assert share.unavailable_box_counts == {cause: 2}
    assert (share.outlook.limiting_setting, share.outlook.expected_share) == (expected_setting, 0)


def test_min_updates_is_at_fault_if_all_boxes_together_are_too_few():
    leader = create_leader(min_updates=6)
    set_rules(leader, "south", is_paused=True)
    assert get_status(leader, 5)[1].outlook.limiting_setting == "min_updates"


@pytest.mark.parametrize(
    ("key", "value"), [("tensor_order", ("head", "trunk")), ("encoding", "quantized")]
)
def test_key_that_the_agents_are_too_old_for_is_at_fault(key, value):
    leader = create_leader(min_updates=5, **{key: value})
    assert get_status(leader, 5)[1].outlook.limiting_setting == key


def test_failing_boxes_are_not_taken_for_slow_ones():
    stall, share = get_status(create_leader(min_updates=1), 170, "bcde")
    assert share.window_share < 0.5
    assert (stall, share.outlook.limiting_setting) == ("", "")
    assert share.unavailable_box_counts == {"failing": 4}


@pytest.mark.slow
@requires_chromium
async def test_dashboard_names_withdrawn_boxes(api_cluster):
    await api_cluster.submit(create_spec(min_updates=5, target_updates=5))
    api_cluster.join_boxes(SITES)
    await wait_until(lambda: api_cluster.state.online_box_count == 5)
    await api_cluster.call(routes.WITHDRAW_SITE, site="south", task="xray")
    expected = "2 with dataset 'scans' have withdrawn from it"
    async with open_dashboard(api_cluster.create_profile(MEMBER)) as dashboard:
        await dashboard.expect_text(dashboard.view.locator(".task .problem"), expected)
        await dashboard.open_link("xray", f"Unavailable boxes: {expected}")
        assert "The setting that limits it" not in await dashboard.view.inner_text()

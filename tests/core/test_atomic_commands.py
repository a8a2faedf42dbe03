"""A command applies whole or not at all, and a loaded snapshot equals the state that was saved."""

from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace
from support.api_calls import create_call
from support.scenario import FAMILY, Scenario

from lomara.client.client import Client
from lomara.client.specs import compare_specs
from lomara.coordinator.api.operations.tasks import get_task
from lomara.core import commands
from lomara.core.site_state import TaskRecord
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol.api import TaskDetail
from lomara.protocol.errors import LomaraError

BUNDLE = "1" * 64


@pytest.mark.parametrize("from_version", [None, 2])
def test_pending_change_that_repeats_the_weight_survives_a_weight_change(from_version):
    scenario = Scenario()
    scenario.submit(weight=2.0)
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    scenario.apply(commands.UpdateTask("task", {"weight": 2.0, "config": {"x": 1}}, from_version))
    scenario.apply(commands.SetWeight("task", "task", 3.0))
    scenario.apply(commands.UpdateTask("task", {"config": {"y": 2}}))
    with pytest.raises(LomaraError, match="lomara weight task"):
        scenario.apply(commands.UpdateTask("task", {"weight": 2.0}))

    scenario.report(scenario.create_aggregation_report())

    spec = scenario.state.tasks["task"].spec
    assert (spec.weight, spec.config) == (3.0, {"x": 1, "y": 2})


def test_task_file_reverts_a_change_that_waits_for_an_aggregation():
    scenario = Scenario()
    scenario.submit(config={"rate": 1.0})
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    scenario.apply(commands.UpdateTask("task", {"config": {"rate": 10.0}}))
    detail = get_task(create_call(scenario, "task"))
    detail = msgspec.json.decode(msgspec.json.encode(detail), type=TaskDetail)

    assert compare_specs(detail, detail.spec, from_version=None) == {"config": {"rate": 1.0}}
    client, spec = mock.Mock(get_task=lambda _: detail), replace(detail.spec, config={"rate": 10.0})
    response = Client.update_task(client, "task", spec)
    assert (response.from_version, response.warnings) == (2, ["the task already has this spec"])


def test_task_file_is_compared_with_a_pending_change_that_has_an_outdated_weight():
    scenario = Scenario()
    scenario.submit(weight=2.0)
    scenario.apply(commands.UpdateTask("task", {"weight": 2.0, "min_updates": 2}, 3))
    scenario.apply(commands.SetWeight("task", "task", 3.0))
    detail = get_task(create_call(scenario, "task"))
    detail = msgspec.json.decode(msgspec.json.encode(detail), type=TaskDetail)

    assert compare_specs(detail, detail.spec, from_version=4) == {"min_updates": 1}


def create_unleased_member():
    """Task y joins the job of x, which has a lease."""
    scenario = Scenario()
    box = scenario.state.boxes["a"]
    box.capacity = replace(box.capacity, bundles=(BUNDLE[:12],))
    keys = FAMILY | {"trainer": None, "bundle": BUNDLE, "merge_tenants": ("x", "y")}
    for name in "xy":
        scenario.apply(commands.AddBundle(name, BUNDLE, scenario.create_blob(), 1, "entry"))
    scenario.submit("x", tenant="x", **keys)
    scenario.grant("a", "x")
    scenario.submit("y", tenant="y", **keys)
    return scenario


def test_loading_a_snapshot_adds_no_task_record():
    state = create_unleased_member().state
    assert decode_snapshot(encode_snapshot(state, b""))[0] == state


def test_stored_record_without_sites_does_not_keep_a_bundle():
    scenario = create_unleased_member()
    scenario.state.task_records["y/"] = [TaskRecord(scenario.state.tasks["y"].spec)]
    for name in "yx":
        for action in ("cancel", "delete"):
            scenario.apply(commands.ChangeTask(name, action))

    scenario.apply(commands.DeleteBundle("y", BUNDLE))

    with pytest.raises(LomaraError, match="has run at a site"):
        scenario.apply(commands.DeleteBundle("x", BUNDLE))

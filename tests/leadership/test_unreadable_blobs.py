"""The leader stops leasing a task whose model no live node can read."""

from unittest import mock

import pytest
from msgspec.structs import replace
from support.blob_copies import set_copies
from support.leader import MODEL_ID, Leader
from support.scenario import WORKER, Scenario

from lomara.core import commands
from lomara.leadership.share_estimation import forecast_outlook
from lomara.leadership.unreadable_blobs import UnreadableBlobMonitor
from lomara.protocol import link
from lomara.protocol.api import Outlook
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.values import Blob


def stop_holders(leader):
    leader.connect("d")
    del leader.sessions["a"], leader.sessions["b"]


def test_task_is_leased_again_when_a_holder_returns_under_the_next_leader():
    leader = Leader()
    stop_holders(leader)
    leader.collect_orders(link.GrantLeases, 8)
    leader.join_box("box")
    assert leader.collect_orders(link.GrantLeases, 5) == []
    assert leader.controller.explain_share("task").entitled_slot_count == 0

    leader.fail_over()
    for node in "acd":
        leader.connect(node)

    assert leader.collect_orders(link.GrantLeases, 5)
    assert not leader.controller.state.unreadable_blob_ids


def test_lease_outlasts_a_restart_of_the_holders_but_not_their_loss():
    leader = Leader()
    leader.join_box("box")
    assert leader.collect_orders(link.GrantLeases, 2)
    stop_holders(leader)

    assert leader.collect_orders(link.RevokeLease, 18) == []
    assert leader.collect_orders(link.RevokeLease, 5) == [link.RevokeLease("box:1")]


def test_corrupt_copies_are_unreadable_until_one_is_verified():
    leader = Leader()
    leader.collect_orders(link.GrantLeases, 1)
    for node in "ab":
        leader.report(node, link.CopyLost(MODEL_ID))
    leader.collect_orders(link.GrantLeases, 1)
    assert leader.controller.state.unreadable_blob_ids == {MODEL_ID}

    leader.report("a", link.CopyStored(MODEL_ID))
    leader.collect_orders(link.GrantLeases, 1)

    assert not leader.controller.state.unreadable_blob_ids


@pytest.mark.parametrize("is_sealed", [False, True])
def test_task_continues_without_the_inputs_that_its_backup_lacks(is_sealed):
    """`lomara restore --accept-missing-blobs` leaves these blobs without a copy."""
    scenario = Scenario()
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    report = scenario.create_aggregation_report()
    report.optimizer_state = scenario.create_blob()
    scenario.report(report)
    scenario.upload(scenario.grant("a"))
    state, job = scenario.state, scenario.get_job()
    for blob_id in (job.optimizer_state_id, job.open_round.sums[0].blob_id):
        set_copies(state, blob_id, [])
    scenario.advance(60 if is_sealed else 1)
    worker_info = state.workers[WORKER].info
    scenario.apply(commands.RestoreBackup(7))
    scenario.apply(commands.StartSession(worker_info, "session"))
    scenario.join("a")

    monitor = UnreadableBlobMonitor(state, mock.Mock(has_disk_failed=lambda _: False))
    for command in monitor.generate_commands():
        scenario.apply(command)
    assert job.demand == "none"
    scenario.apply(commands.RecoverTask("task"))

    assert job.optimizer_state_id is None
    scenario.upload(lease := scenario.grant("a"))
    assert scenario.publish() == [lease]


def test_stalled_task_blames_no_setting_and_conflicts_with_no_task():
    leader = Leader()
    leader.connect("d")
    leader.join_box("box")
    state = leader.controller.state
    for name, holders in (("stalled", ["a", "b"]), ("other", ["c", "d"]), ("third", ["c", "d"])):
        spec = replace(state.tasks["task"].spec, name=name, max_staleness=0)
        model = Blob(f"0-{name}", "digest", 1000, holders)
        leader.controller.apply(commands.SubmitTask(spec, ModelInfo(1000, 250, 1.0), model))
    leader.collect_orders(link.GrantLeases, 2)
    del leader.sessions["a"], leader.sessions["b"]
    leader.collect_orders(link.GrantLeases, 40)

    for name in ("task", "stalled"):
        share = leader.controller.explain_share(name)
        assert "no live node can read" in share.reason
        assert share.outlook == Outlook(0.0, 0.0, 0.0, "", [])
    assert "stalled" not in leader.controller.explain_share("other").outlook.conflicting_tasks


def test_forecast_gives_a_stalled_task_no_entitlement():
    leader = Leader()
    leader.join_box("box")
    stop_holders(leader)
    leader.collect_orders(link.GrantLeases, 40)
    spec = replace(leader.controller.state.tasks["task"].spec, name="new", train_seconds=60)

    outlook = forecast_outlook(leader.controller.scheduler, spec, 1000, 1000)

    assert outlook.fleet_fraction == pytest.approx(1.0)

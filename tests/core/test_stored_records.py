"""Bundles, evaluations, usage and sites' records after a loss, a restart or an upgrade."""

import pytest
from core.test_state_machine import Scenario
from core.test_usage import START_TIME, get_usage

from lomara.core import commands
from lomara.core.migration import upgrade_state
from lomara.core.task_records import get_records
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Resolve
from lomara.protocol.errors import LomaraError

DIGEST = "0" * 64


@pytest.fixture
def scenario():
    return Scenario()


def push_bundle(scenario, blob):
    scenario.apply(commands.AddBundle("tenant", DIGEST, blob, 1, "trainer:train"))
    return blob.id


@pytest.mark.parametrize("holders", [[], ["offline0", "offline1"], ["node0", "node1"]])
def test_repeated_push_replaces_an_archive_that_lacks_copies(scenario, holders):
    scenario.apply(commands.StartSession(link.WorkerInfo("node1/0", "node1", "", "", "", 1), "s"))
    first_id = push_bundle(scenario, scenario.create_blob())
    scenario.state.blobs[first_id].copies = dict.fromkeys(holders, 0.0)

    second_id = push_bundle(scenario, scenario.create_blob())

    expected_id = first_id if "node0" in holders else second_id
    assert list(scenario.state.blobs) == [scenario.state.bundles[DIGEST].blob_id] == [expected_id]


def test_push_that_cannot_replace_a_lost_archive_fails(scenario):
    scenario.state.blobs[push_bundle(scenario, scenario.create_blob())].copies.clear()
    with pytest.raises(LomaraError, match="not stored on 2 nodes"):
        push_bundle(scenario, scenario.create_blob(["node0"]))


@pytest.mark.parametrize(("is_complete", "expected_bytes"), [(False, 0), (True, 100)])
def test_upload_in_a_hello_counts_only_if_it_arrived(scenario, is_complete, expected_bytes):
    scenario.apply(commands.SetWallTime(START_TIME))
    scenario.submit()
    lease = scenario.grant("a")
    for _ in range(2):
        scenario.join("a", uploaded=[lease])
        if is_complete:
            scenario.store_sum(lease)
        scenario.report(link.BoxSent(Resolve(lease)))

    assert get_usage(scenario.state) == {("2026-12", "site"): (0, 0, expected_bytes, 100)}


@pytest.mark.parametrize(
    ("format_version", "expected_weights"), [(1, [100_000, 500]), (2, [200_000, 200_000])]
)
def test_evaluation_has_the_weight_of_its_log_format(scenario, format_version, expected_weights):
    scenario.state.format_version = format_version
    scenario.submit(evaluation_box_count=1)
    for _ in expected_weights:
        lease = scenario.grant("a")
        scenario.report(link.BoxSent(Evaluation(lease, 200_000, {"task": {"loss": 1.0}})))
        scenario.upload(lease)
        scenario.publish()

    versions = scenario.state.tasks["task"].versions[:2]
    assert [version.evaluation["loss"].weight for version in versions] == expected_weights


def test_lease_in_a_log_of_format_1_has_no_times(scenario):
    scenario.state.format_version = 1
    scenario.submit()
    scenario.grant("a")

    use = get_records(scenario.state, scenario.state.tasks["task"])[0].sites["site"]
    assert (use.lease_count, use.first_wall_time, use.last_wall_time) == (1, None, None)


def test_upgrade_clears_a_stored_time_from_1970(scenario):
    scenario.state.format_version = 2
    scenario.submit()
    scenario.grant("a")
    use = get_records(scenario.state, scenario.state.tasks["task"])[0].sites["site"]
    use.first_wall_time, use.last_wall_time = 10.0, START_TIME
    scenario.advance(20)

    upgrade_state(scenario.context, 3)

    assert (use.first_wall_time, use.last_wall_time) == (None, START_TIME)

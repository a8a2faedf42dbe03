"""Bundles, evaluations, usage and sites' records after a loss, a restart or an upgrade."""

import pytest
from support.blob_copies import set_copies
from support.scenario import Scenario
from support.usage import START_TIME, get_usage

from lomara.core import commands
from lomara.protocol import link
from lomara.protocol.box import Resolve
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
    set_copies(scenario.state, first_id, holders)

    second_id = push_bundle(scenario, scenario.create_blob())

    expected_id = first_id if "node0" in holders else second_id
    assert list(scenario.state.blobs) == [scenario.state.bundles[DIGEST].blob_id] == [expected_id]


def test_push_that_cannot_replace_a_lost_archive_fails(scenario):
    set_copies(scenario.state, push_bundle(scenario, scenario.create_blob()), [])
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

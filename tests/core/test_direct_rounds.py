"""CommitRound acknowledges sums without copies, so it must publish them or change nothing."""

import msgspec
import pytest
from msgspec.structs import replace
from support.min_boxes import declare_min_boxes
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core.commands import CommitRound, HeldSum, PreemptLease
from lomara.protocol import link
from lomara.protocol.errors import LomaraError


def hold_sum(scenario, *leases):
    updates = [link.Update(lease, 10, 10.0, 1.0, {}) for lease in leases]
    return HeldSum(WORKER, link.SumStored(scenario.create_blob(nodes=()), updates))


def create_command(scenario, *sums, task="task"):
    job, create_blob = scenario.get_job(task), scenario.create_blob
    members = [create_blob() for _ in job.tasks] if len(job.tasks) > 1 else []
    result = link.RoundAggregated(
        job.name, job.open_round.id, create_blob(), 1.0, members, create_blob(), None
    )
    return CommitRound(list(sums), result)


def start_round(**keys):
    """Return a round with one stored update, and the command that would add the other two."""
    scenario = Scenario()
    scenario.submit(**{"min_updates": 3, "target_updates": 3} | keys)
    first, second, third = (scenario.grant(box) for box in "abc")
    scenario.upload(first)
    return scenario, create_command(scenario, hold_sum(scenario, second), hold_sum(scenario, third))


def assert_refused(scenario, command):
    encoded_state = msgspec.msgpack.encode(scenario.state)
    with pytest.raises(LomaraError, match="cannot be committed"):
        scenario.apply(command)
    assert msgspec.msgpack.encode(scenario.state) == encoded_state
    assert not any(scenario.context.orders.values())


def test_one_command_acknowledges_seals_and_publishes():
    scenario, command = start_round()

    orders = scenario.apply(command)

    version = scenario.state.tasks["task"].versions[-1]
    assert (version.number, version.update_count) == (1, 3)
    assert version.model_id == command.result.model.id
    assert [order.acknowledged for order in orders] == [["b:1"], ["c:1"]]
    assert all(blob.copies for blob in scenario.state.blobs.values())


def test_sum_that_is_stored_after_its_publication_is_acknowledged_and_not_added_again():
    scenario, command = start_round()
    scenario.apply(command)
    blob = replace(command.sums[0].report.blob, nodes=["node0", "node1"])

    verdict = scenario.store_sum("b:1", blob=blob)

    assert verdict.acknowledged == ["b:1"]
    assert scenario.get_job().open_round.entries == []
    assert_refused(scenario, command)


def revoke_member(scenario, command):
    scenario.apply(PreemptLease("c:1"))


def store_member(scenario, command):
    scenario.store_sum("c:1")


def omit_open_lease(scenario, command):
    del command.sums[1]


def repeat_member(scenario, command):
    command.sums.append(hold_sum(scenario, "c:1"))


def raise_min_boxes(scenario, command):
    declare_min_boxes(scenario, "c", 4, uploaded=["c:1"])


def remove_samples(scenario, command):
    command.sums[0].report.updates[0].sample_count = 0


def change_origin(scenario, command):
    command.sums[0].report.origin = link.SumOrigin("0-other", ())


def remove_model_copy(scenario, command):
    command.result.model.nodes.pop()


def remove_manifest_copy(scenario, command):
    command.result.manifest.nodes.pop()


def change_round(scenario, command):
    command.result.round_id += 1


@pytest.mark.parametrize(
    "change",
    [
        revoke_member,
        store_member,
        omit_open_lease,
        repeat_member,
        raise_min_boxes,
        remove_samples,
        change_origin,
        remove_model_copy,
        remove_manifest_copy,
        change_round,
    ],
)
def test_command_is_refused_as_a_whole(change):
    scenario, command = start_round(min_updates=2)

    change(scenario, command)

    assert_refused(scenario, command)


@pytest.mark.parametrize("keys", [{"min_updates": 4, "target_updates": 4}, {"min_sites": 2}])
def test_round_under_a_minimum_is_refused(keys):
    assert_refused(*start_round(**keys))


def test_merged_update_without_samples_of_a_member_is_left_to_the_general_path():
    scenario = Scenario()
    for name in "xy":
        scenario.submit(name, merge_size=2, **FAMILY)
    scenario.compose("x")
    held_sum = hold_sum(scenario, scenario.grant("a", "x"))
    held_sum.report.updates[0].members = {"y": link.MemberWeight(0, 0.0)}

    assert_refused(scenario, create_command(scenario, held_sum, task="x"))

    held_sum.report.updates[0].members = None
    scenario.apply(create_command(scenario, held_sum, task="x"))
    assert [scenario.state.tasks[name].versions[-1].number for name in "xy"] == [1, 1]

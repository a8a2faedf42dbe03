"""A queued grant keeps every rule of a lease when its box starts it."""

import pytest
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.leases.lifecycle import find_lease, get_answer
from lomara.protocol import link
from lomara.protocol.box import QUEUED_GRANTS_FEATURE, Capacity, Hello, Receipt, Release
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import SiteRules


class QueuingScenario(Scenario):
    def join(self, box, running=(), uploaded=(), features=(QUEUED_GRANTS_FEATURE,)):
        capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",), None, 1, features=features)
        hello = Hello(1, box, "site", capacity, list(running), list(uploaded))
        return self.report(link.BoxJoined(1, hello))

    def queue(self, predecessor, task="next", uplink_mbps=5.0):
        box, job = predecessor.partition(":")[0], self.get_job(task)
        grant = commands.GrantLease(box, job.name, 1, 1.0, uplink_mbps, self.state.time + 180)
        grant.upload_worker, grant.predecessor_id = WORKER, predecessor
        self.apply(grant)
        return job.queued_leases[box]

    def release(self, lease, outcome="uploaded"):
        return self.report(link.BoxSent(Release(lease, outcome)))

    def get_state(self, lease):
        return find_lease(self.state, lease).capacity_state

    def publish_version(self, task="task"):
        self.upload(self.grant("c", task))
        return self.publish(task)


@pytest.fixture
def scenario():
    scenario = QueuingScenario()
    scenario.submit(max_staleness=2)
    scenario.submit("next", max_staleness=0)
    return scenario


def test_queued_lease_takes_no_capacity_until_its_predecessor_is_uploaded(scenario):
    first = scenario.grant("a")
    second, box = scenario.queue(first), scenario.state.boxes["a"]
    assert (box.free_slot_count, scenario.state.tasks["next"].running_count) == (1, 0)
    scenario.advance(3)

    scenario.release(first)

    assert (box.free_slot_count, scenario.state.tasks["next"].running_count) == (1, 1)
    assert box.leases[second].start_time == 3
    assert scenario.upload(second).acknowledged == [second]


def test_larger_successor_reserves_the_difference(scenario):
    scenario.submit("third")
    first = scenario.grant("a", uplink_mbps=2.0)
    with pytest.raises(LomaraError, match="exceeds"):
        scenario.queue(first, uplink_mbps=11.0)
    scenario.queue(first, uplink_mbps=8.0)

    with pytest.raises(LomaraError, match="exceeds"):
        scenario.grant("a", "third", uplink_mbps=3.0)
    third = scenario.grant("a", "third", uplink_mbps=2.0)
    for slices in ({third: 3.0}, {first: 1.0}, {first: 0.0}):
        with pytest.raises(LomaraError):
            scenario.apply(commands.ChangeSlices("a", slices))


def test_box_without_the_feature_gets_no_queued_grant(scenario):
    scenario.join("a", features=())
    with pytest.raises(LomaraError, match="does not declare"):
        scenario.queue(scenario.grant("a"))


@pytest.mark.parametrize("keys", [{"max_leases": 5}, FAMILY])
def test_limited_or_mergeable_task_follows_no_other_task(scenario, keys):
    scenario.submit("special", **keys)
    with pytest.raises(LomaraError, match="cannot follow"):
        scenario.queue(scenario.grant("a"), "special")


def test_task_follows_itself_only_on_a_later_version(scenario):
    scenario.apply(commands.UpdateTask("task", {"max_leases": 2}))
    first = scenario.grant("a")
    with pytest.raises(LomaraError, match="cannot follow"):
        scenario.queue(first, "task")
    scenario.publish_version()
    second = scenario.queue(first, "task")
    scenario.release(first)
    assert scenario.state.tasks["task"].running_count == 1

    for lease in (second, first):  # The later update is acknowledged first.
        scenario.release(lease)
        scenario.store_sum(lease)

    assert scenario.publish() == [second, first]
    assert not scenario.get_job().leases


def test_task_with_a_residual_does_not_follow_itself(scenario):
    scenario.submit("lossy", encoding="int8", max_staleness=2)
    first = scenario.grant("a", "lossy")
    scenario.publish_version("lossy")
    with pytest.raises(LomaraError, match="cannot follow"):
        scenario.queue(first, "lossy")


def test_task_with_local_tensors_does_not_follow_itself(scenario):
    scenario.submit("personal", local_tensors=("head",), max_staleness=2)
    for box in "ac":
        scenario.join(box, features=(QUEUED_GRANTS_FEATURE, "local_tensors", "frozen_tensors"))
    first = scenario.grant("a", "personal")
    scenario.publish_version("personal")

    with pytest.raises(LomaraError, match="cannot follow"):
        scenario.queue(first, "personal")


@pytest.mark.parametrize("withdrawn", ["first", "second", "task"])
def test_withdrawal_revokes_a_lease_that_may_copy_that_tasks_local_tensors(scenario, withdrawn):
    scenario.join("a", features=("local_tensors", "frozen_tensors"))
    for name, source in (("first", None), ("second", "first"), ("third", "second")):
        scenario.submit(name, local_tensors=("head",), state_from=source)
    lease = find_lease(scenario.state, scenario.grant("a", "third"))

    scenario.apply(commands.SetSiteRules("site", SiteRules(withdrawals=(f"tenant/{withdrawn}",))))

    assert lease.running == (withdrawn == "task")


def test_fresher_successor_hides_no_stale_lease_from_a_seal(scenario):
    first, other = scenario.grant("a"), scenario.grant("b")
    scenario.publish_version()
    second = scenario.queue(first, "task")
    scenario.upload(first)
    for _ in range(2):
        scenario.publish_version()

    assert get_answer(scenario.state, other).code == "stale"
    assert get_answer(scenario.state, second) is None


@pytest.mark.parametrize(
    "command",
    [
        commands.SetSiteRules("site", SiteRules(is_paused=True)),
        commands.SetSiteRules("site", SiteRules(withdrawals=("tenant/next",))),
        commands.ChangeTask("next", "pause"),
        commands.ChangeTask("next", "cancel"),
        commands.UpdateTask("next", {"max_leases": 3}),
        commands.UpdateTask("next", {"config": {"rate": 1}}),
        commands.PreemptLease("a:1"),
        commands.SetRevoked("box", "a", True),
        None,  # A seal makes it stale.
    ],
)
def test_revoked_grant_keeps_the_slot_if_its_box_may_have_started_it(scenario, command):
    first = scenario.grant("a")
    second = scenario.queue(first)
    if command is None:
        scenario.upload(scenario.grant("c", "next"))

    assert link.RevokeLease(second) in scenario.apply(command or commands.AdvanceTime(60))
    scenario.release(first)
    assert scenario.get_state(second) == "stopped"
    assert scenario.state.boxes["a"].free_slot_count == 1
    scenario.release(second, "revoked")

    assert scenario.state.boxes["a"].free_slot_count == 2
    assert scenario.store_sum(second).acknowledged == []
    assert not scenario.state.tasks["next"].error_counts


def test_failed_predecessor_revokes_its_successor(scenario):
    first = scenario.grant("a")
    second = scenario.queue(first)

    assert scenario.release(first, "failed") == [link.RevokeLease(second)]


def test_expired_grant_frees_its_predecessor_for_another(scenario):
    first = scenario.grant("a")
    scenario.release(scenario.queue(first), "revoked")

    assert scenario.get_state(scenario.queue(first)) == "queued"


def test_update_can_overtake_the_release_of_its_predecessor(scenario):
    first = scenario.grant("a")
    second = scenario.queue(first)

    assert scenario.store_sum(second).acknowledged == [second]
    scenario.upload(first)
    scenario.release(second)

    assert not scenario.state.boxes["a"].leases
    assert get_answer(scenario.state, second) == Receipt(second)


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize(
    ("running", "uploaded", "expected_states"),
    [
        (["a:1"], [], {"a:1": "running"}),
        (["a:2"], ["a:1"], {"a:1": "released", "a:2": "running"}),
        (["a:2"], [], {"a:2": "running"}),
        ([], ["a:1", "a:2"], {"a:1": "released", "a:2": "released"}),
        (["a:1", "a:2"], [], {"a:1": "running"}),
        ([], [], {}),
    ],
)
def test_hello_says_whether_the_grant_started(
    scenario, is_offline, running, uploaded, expected_states
):
    scenario.queue(scenario.grant("a"))
    if is_offline:
        scenario.report(link.BoxLeft("a", 1, 0.0))

    scenario.join("a", running, uploaded)

    leases = scenario.state.boxes["a"].leases
    assert {key: lease.capacity_state for key, lease in leases.items()} == expected_states


def test_returning_successor_exceeds_no_max_leases(scenario):
    scenario.apply(commands.UpdateTask("task", {"max_leases": 1}))
    first, other = scenario.grant("a"), scenario.grant("b")
    scenario.report(link.BoxLeft("b", 1, 0.0))
    scenario.publish_version()
    second = scenario.queue(first, "task")
    scenario.release(first)
    scenario.report(link.BoxLeft("a", 1, 0.0))
    scenario.join("b", [other])
    third = scenario.queue(other, "task")
    scenario.release(other)

    scenario.join("a", [second], [first])

    assert scenario.state.tasks["task"].running_count == 1
    assert scenario.get_state(third) == "running"

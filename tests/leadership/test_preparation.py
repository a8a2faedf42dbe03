"""Which short rounds the leader prepares, and which prepared results it publishes."""

import pytest
from msgspec.structs import replace
from support.scenario import WORKER, Scenario

from lomara.core.commands import CommitRound, PublishRound, UpdateTask
from lomara.leadership.controller import Controller
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.placement import SHORT_ROUND_SECONDS


class PreparingLeader(Scenario):
    """Its three boxes train the second round of a synchronous task."""

    def __init__(self, first_round_seconds=1.0, target_updates=3):
        super().__init__()
        self.submit(target_updates=3, max_staleness=0)
        self.advance(first_round_seconds)
        for lease in [self.grant(box) for box in "abc"]:
            self.upload(lease)
        self.report(self.create_aggregation_report())
        self.apply(UpdateTask("task", {"target_updates": target_updates}))
        self.leases = [self.grant(box) for box in "abc"]
        self.start_term()

    def start_term(self):
        self.controller = Controller(self.state)
        self.controller.preparer.is_enabled = True
        self.controller.connect(link.LinkHello(self.state.workers[WORKER].info, self.session, 0.0))
        self.send_reports()
        self.controller.take_output()

    def send_reports(self, *reports):
        """Return the hints that follow them."""
        self.controller.receive(WORKER, self.session, link.ReportFrame(next(self.counter), reports))
        self.controller.plan()
        return [hint for _, hint in self.controller.preparer.take_hints()]

    def create_sum(self, *leases):
        updates = [link.Update(lease, 10, 10.0, 1.0, {}) for lease in leases]
        return link.SumStored(self.create_blob(nodes=()), updates)

    def hold_sums(self):
        """Return two held sums with all updates, and the order that the second one causes."""
        self.send_reports(*(link.BoxSent(Release(lease, "uploaded")) for lease in self.leases))
        sums = [self.create_sum(self.leases[0]), self.create_sum(*self.leases[1:])]
        assert self.send_reports(link.SumHeld(sums[0])) == []
        (hint,) = self.send_reports(link.SumHeld(sums[1]))
        assert hint.sources == {item.blob.id: WORKER for item in sums}
        return sums, hint.order

    def send_result(self, order):
        inputs, model, manifest = order.inputs, self.create_blob(), self.create_blob()
        result = link.RoundAggregated(inputs.job, inputs.round_id, model, 1.0, [], manifest, None)
        return self.send_reports(link.RoundPrepared(order.digest, result))

    def get_latest_number(self):
        return self.state.tasks["task"].versions[-1].number


def add_copies(report):
    return replace(report, blob=replace(report.blob, nodes=["node0", "node1"]))


@pytest.mark.parametrize("target_updates", [3, "all"])
def test_one_batch_acknowledges_publishes_and_grants(target_updates):
    leader = PreparingLeader(target_updates=target_updates)
    _, order = leader.hold_sums()
    assert not leader.controller.has_orders

    assert leader.send_result(order) == []

    commands, orders = leader.controller.take_output()
    assert sum(isinstance(command, CommitRound) for command in commands) == 1
    verdicts = [order for order in orders[WORKER] if isinstance(order, link.SumVerdict)]
    assert [lease for verdict in verdicts for lease in verdict.acknowledged] == leader.leases
    (grants,) = (order for order in orders[WORKER] if isinstance(order, link.GrantLeases))
    assert (grants.terms.base_versions, len(grants.leases)) == ([2], 3)


def test_result_is_still_used_after_its_sums_were_stored_in_another_sequence():
    leader = PreparingLeader()
    sums, order = leader.hold_sums()
    leader.send_reports(*map(add_copies, reversed(sums)))
    assert not leader.controller.has_orders

    leader.send_result(order)

    commands, orders = leader.controller.take_output()
    assert any(isinstance(command, PublishRound) for command in commands)
    assert not any(isinstance(order, link.AggregateRound) for order in orders[WORKER])
    assert leader.get_latest_number() == 2


@pytest.mark.parametrize("cause", ["rejected member", "changed optimizer"])
def test_outdated_result_is_not_published_and_the_sums_are_stored(cause):
    leader = PreparingLeader()
    sums, order = leader.hold_sums()
    if cause == "rejected member":
        leader.send_reports(link.UpdateRejected(leader.leases[0], "invalid", "not finite"))
    else:
        leader.controller.apply(UpdateTask("task", {"optimizer": {"learning_rate": 0.5}}))

    hints = leader.send_result(order)

    assert link.StoreSum(sums[1].blob.id) in hints
    assert leader.get_latest_number() == 1
    assert leader.get_job().open_round.entries == []


def test_worker_of_a_box_without_its_release_is_asked_for_its_reports():
    leader = PreparingLeader()

    hints = leader.send_reports(link.SumHeld(leader.create_sum(*leader.leases)))

    assert [type(hint) for hint in hints] == [link.PrepareRound, link.SendReports]


def test_reducer_fetches_an_early_sum_of_another_worker():
    leader = PreparingLeader()
    report = leader.create_sum(leader.leases[0])

    leader.controller.preparer.record_sum("node1/0", link.SumHeld(report))

    expected_hint = link.FetchSum(report.blob, "node1/0")
    assert leader.controller.preparer.take_hints() == [(WORKER, expected_hint)]


def test_sum_is_stored_at_once_if_its_round_ends_soon():
    leader = PreparingLeader()
    leader.controller.advance(leader.state.time + 59.9)
    report = leader.create_sum(leader.leases[0])

    assert link.StoreSum(report.blob.id) in leader.send_reports(link.SumHeld(report))


def test_next_leader_ignores_a_result_that_it_did_not_order():
    leader = PreparingLeader()
    _, order = leader.hold_sums()
    leader.start_term()

    leader.send_result(order)

    assert leader.get_latest_number() == 1


@pytest.mark.parametrize(
    "settings", [{"first_round_seconds": 2 * SHORT_ROUND_SECONDS}, {"target_updates": 2}]
)
def test_sum_is_stored_at_once_in_a_long_round_or_one_that_other_updates_can_still_enter(settings):
    leader = PreparingLeader(**settings)
    report = leader.create_sum(*leader.leases[:2])

    assert leader.send_reports(link.SumHeld(report)) == [link.StoreSum(report.blob.id)]

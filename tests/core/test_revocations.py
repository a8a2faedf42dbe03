"""What the revocation of a box, a site or a serial does to uncommitted updates and evaluations."""

import pytest
from core.test_changes import change_task
from core.test_evaluations import get_result, send_evaluation, send_release
from core.test_lease_states import ACKNOWLEDGED, LEASE_STATES, create_lease
from core.test_min_sum_size import Site
from core.test_state_machine import Scenario

from lomara.core.commands import SetRevoked, SetSiteRules
from lomara.core.evaluation_pools import INCOMPLETE_SECONDS, LOST_SECONDS, RECONNECT_SECONDS
from lomara.protocol.box import Hello
from lomara.protocol.link import BoxJoined, BoxLeft
from lomara.protocol.site_api import SiteRules


@pytest.mark.parametrize("lease_state", LEASE_STATES)
@pytest.mark.parametrize("kind", ["box", "site"])
def test_update_is_not_acknowledged_after_a_revocation(kind, lease_state):
    scenario = Scenario()
    scenario.submit()
    lease = create_lease(scenario, lease_state)

    scenario.apply(SetRevoked(kind, "a" if kind == "box" else scenario.state.boxes["a"].site, True))
    scenario.store_sum(lease)

    is_reserved = kind == "box" and lease_state.startswith("reserved")
    expected_count = int(is_reserved or lease_state in (*ACKNOWLEDGED, "sealed"))
    assert scenario.state.tasks["task"].acknowledged_count == expected_count


@pytest.mark.parametrize(("serial", "expected_count"), [("1a", 0), ("2b", 1)])
def test_revoked_serial_rejects_the_updates_of_its_own_leases(serial, expected_count):
    scenario = Scenario()
    scenario.submit()
    box = scenario.state.boxes["a"]
    scenario.report(BoxJoined(2, Hello(1, "a", box.site, box.capacity, [], []), "1a"))
    lease = scenario.grant("a")
    scenario.report(BoxJoined(3, Hello(1, "a", box.site, box.capacity, [], [lease]), "2b"))

    scenario.apply(SetRevoked("serial", serial, True))
    scenario.store_sum(lease)

    assert scenario.state.tasks["task"].acknowledged_count == expected_count


@pytest.mark.parametrize(
    ("kind", "name", "expected_count"),
    [("box", "a", 0), ("site", "site", 0), ("serial", "1a", 0), ("box", "b", 1)],
)
def test_evaluation_does_not_count_after_a_revocation(kind, name, expected_count):
    scenario = Scenario()
    scenario.submit(evaluation_box_count=2)
    box = scenario.state.boxes["a"]
    scenario.report(BoxJoined(2, Hello(1, "a", "site", box.capacity, [], []), "1a"))
    lease = scenario.grant("a")

    scenario.apply(SetRevoked(kind, name, True))
    send_evaluation(scenario, lease, 1.0)

    version = scenario.state.tasks["task"].versions[0]
    assert (version.evaluation_count, version.pending_count) == (expected_count, 0)


def test_mean_omits_an_evaluation_that_follows_a_revocation():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    leases = list(map(site.grant, "abc"))

    site.apply(SetRevoked("box", "a", True))
    site.report(BoxLeft("a", site.state.boxes["a"].connection, 0.0))
    for lease, loss in zip(leases, (100, 1, 3), strict=True):
        site.evaluate(lease, loss)
    site.deliver_orders(RECONNECT_SECONDS)

    assert get_result(site.task.versions[0]) == (2, 2)


def test_mean_omits_the_cancelled_evaluation_of_a_readmitted_box():
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    revoked_lease, *leases = map(site.grant, "abc")
    site.apply(SetRevoked("box", "a", True))
    site.evaluate(revoked_lease, 100)

    site.apply(SetRevoked("box", "a", False))
    send_release(site, site.grant("a"), "uploaded")
    for lease, loss in zip(leases, (1, 3), strict=True):
        site.evaluate(lease, loss)
    site.deliver_orders(INCOMPLETE_SECONDS + 1)

    assert get_result(site.task.versions[0]) == (2, 2)


@pytest.mark.parametrize(("new_loss", "expected_result"), [(None, (2, 2)), (5, (3, 3))])
def test_cancellation_outlasts_the_deletion_of_its_empty_pool(new_loss, expected_result):
    site = Site(2, "abc")
    site.submit(evaluation_box_count=3)
    revoked_lease = site.grant("a")
    site.apply(SetRevoked("box", "a", True))
    site.evaluate(revoked_lease, 100)
    assert not site.state.evaluation_pools

    site.apply(SetRevoked("box", "a", False))
    for lease, loss in zip(list(map(site.grant, "abc")), (new_loss, 1, 3), strict=True):
        if loss is None:
            send_release(site, lease, "uploaded")
        else:
            site.evaluate(lease, loss)
    site.deliver_orders(INCOMPLETE_SECONDS + 1)

    assert get_result(site.task.versions[0]) == expected_result


def test_cancellation_outlasts_the_publication_of_the_next_version():
    site = Site(2, "abcd")
    site.submit(evaluation_box_count=2, min_updates=2, target_updates=2)
    revoked_lease, lease = map(site.grant, "ab")
    training_leases = site.hold_updates("cd")
    site.apply(SetRevoked("box", "a", True))
    site.evaluate(revoked_lease, 100)
    site.apply(SetRevoked("box", "a", False))
    send_release(site, site.grant("a"), "failed")
    site.evaluate(lease, 1)

    site.store_sum(*training_leases)
    site.publish()
    site.deliver_orders()

    assert (len(site.task.versions), site.task.versions[0].evaluation_count) == (2, 0)
    site.deliver_orders(LOST_SECONDS + 1)
    assert not site.task.versions[0].cancelled_leases


@pytest.mark.parametrize("min_sum_size", [1, 2])
@pytest.mark.parametrize(
    ("rules", "expected_count"),
    [
        (SiteRules(is_paused=True), 0),
        (SiteRules(is_outside_hours=True), 0),
        (SiteRules(withdrawals=("tenant/task",)), 0),
        (SiteRules(withdrawals=("tenant/other",)), 2),
    ],
)
def test_evaluation_does_not_count_after_its_site_forbids_it(min_sum_size, rules, expected_count):
    site = Site(min_sum_size, "ab")
    site.submit(evaluation_box_count=2)
    leases = list(map(site.grant, "ab"))

    site.apply(SetSiteRules("site", rules))
    for lease in leases:
        (send_evaluation if min_sum_size == 1 else Site.evaluate)(site, lease, 1.0)
    site.deliver_orders()

    version = site.task.versions[0]
    assert (version.evaluation_count, version.pending_count) == (expected_count, 0)


def test_result_of_a_previous_config_does_not_count_after_the_next_publication():
    site = Site(2, "abcd")
    site.submit(evaluation_box_count=2, min_updates=2, target_updates=2)
    revoked_lease = site.grant("a")
    change_task(site, config={"threshold": 1})
    site.evaluate(revoked_lease, 100)
    next_lease, lease = map(site.grant, "ab")
    training_leases = site.hold_updates("cd")
    send_release(site, next_lease, "uploaded")
    site.evaluate(lease, 1, outcome="failed")

    site.store_sum(*training_leases)
    site.publish()
    site.deliver_orders()

    assert (len(site.task.versions), site.task.versions[0].evaluation_count) == (2, 0)

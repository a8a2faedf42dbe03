"""What the revocation of a box, a site or a serial does to uncommitted updates and evaluations."""

import pytest
from support.lease_states import ACKNOWLEDGED, LEASE_STATES, create_lease
from support.scenario import Scenario

from lomara.core.commands import SetRevoked
from lomara.protocol.box import Hello
from lomara.protocol.link import BoxJoined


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

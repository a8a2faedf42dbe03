"""What the revocation of a box or a site does to the updates that have no receipt."""

import pytest
from core.test_lease_states import ACKNOWLEDGED, LEASE_STATES, create_lease
from core.test_state_machine import Scenario

from lomara.core.commands import SetRevoked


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

"""The flags of a stored lease become its two states."""

import pytest
from support.frozen_scenario import WORKER, FrozenScenario

from lomara.migration.frozen.core import commands
from lomara.migration.frozen.protocol import link
from lomara.migration.frozen.protocol.box import Capacity, Hello

CAPACITY = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",), max_suspended_leases=1)


def apply_event(scenario, lease, event):
    match event:
        case "suspend":
            scenario.apply(commands.ChangeSlices("a", {lease: 0.0}))
        case "leave":
            scenario.send_report(link.BoxLeft("a", 1, 0.0))
        case "revoke":
            scenario.apply(commands.PreemptLease(lease))
        case "release":
            scenario.release_lease(lease, "uploaded")
        case "claim":
            scenario.send_report(link.BoxJoined(1, Hello(1, "a", "site", CAPACITY, [], [lease])))
        case "reserve":
            scenario.send_report(link.ReserveMembers("0" * 32, [lease], is_exclusive=True))
        case "acknowledge":
            update = link.Update(lease, 10, 10, 1.0, {})
            scenario.send_report(link.SumStored(scenario.create_blob(), [update]))


@pytest.mark.parametrize(
    ("events", "expected_states"),
    [
        ([], ("running", "open")),
        (["suspend"], ("suspended", "open")),
        (["leave"], ("stopped", "open")),
        (["suspend", "revoke"], ("stopped_suspended", "rejected")),
        (["suspend", "release"], ("released", "open")),
        (["claim"], ("released", "claimed")),
        (["release", "reserve"], ("released", "reserved")),
        (["acknowledge"], ("running", "acknowledged")),
    ],
)
def test_stored_lease_gets_its_states(events, expected_states):
    scenario = FrozenScenario(3)
    scenario.send_report(link.BoxJoined(1, Hello(1, "a", "site", CAPACITY, [], [])))
    scenario.submit_task()
    lease_id = scenario.grant_lease("a")
    for event in events:
        apply_event(scenario, lease_id, event)

    lease = scenario.convert_state().boxes["a"].leases[lease_id]

    assert (lease.capacity_state, lease.result_state) == expected_states
    assert lease.upload_worker == WORKER

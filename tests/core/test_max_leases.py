"""A lease that resumes after a reconnection never takes its task over max_leases."""

import pytest
from support.scenario import Scenario
from support.shared_leases import create_shared_lease

from lomara.core.leases.lifecycle import find_lease
from lomara.protocol import link


@pytest.mark.parametrize(("max_leases", "expected_boxes"), [(2, "ab"), (3, "abc")])
def test_resumed_lease_displaces_the_one_that_replaced_it(max_leases, expected_boxes):
    scenario = Scenario()
    scenario.submit(max_leases=max_leases)
    leases = {box: scenario.grant(box) for box in "ab"}
    scenario.report(link.BoxLeft("a", 1, 0.0))
    leases["c"] = scenario.grant("c")
    scenario.join("a", running=[leases["a"]], connection=2)

    running = [box for box, lease in leases.items() if find_lease(scenario.state, lease).running]
    assert running == list(expected_boxes)
    assert scenario.state.tasks["task"].running_count == max_leases


def test_replacement_that_reconnects_last_is_revoked_in_its_welcome():
    scenario, leases = Scenario(), {}
    scenario.submit(max_leases=1)
    for box in "ab":
        leases[box] = scenario.grant(box)
        scenario.report(link.BoxLeft(box, 1, 0.0))
    scenario.join("a", running=[leases["a"]], connection=2)
    (welcome,) = scenario.join("b", running=[leases["b"]], connection=2)

    assert welcome.revoked == [leases["b"]]
    assert scenario.state.tasks["task"].running_count == 1


def test_replacement_keeps_its_device_time_after_a_long_outage():
    scenario = Scenario()
    scenario.submit(max_leases=1)
    original = scenario.grant("a")
    scenario.report(link.BoxLeft("a", 1, 0.0))
    replacement = scenario.grant("b")
    scenario.state.time += 21
    (welcome,) = scenario.join("a", running=[original], connection=2)

    assert welcome.revoked == [original]
    assert find_lease(scenario.state, replacement).running
    assert scenario.state.tasks["task"].running_count == 1


@pytest.mark.parametrize(("other_limit", "expected_boxes"), [(None, "ac"), (2, "ac"), (1, "bc")])
def test_limit_of_one_group_ends_no_lease_that_the_other_can_keep(other_limit, expected_boxes):
    scenario, shared = create_shared_lease(x={"max_leases": 1}, y={"max_leases": other_limit})
    scenario.report(link.BoxLeft("a", 1, 0.0))
    leases = {"a": shared.id, "b": scenario.grant("b", "x"), "c": scenario.grant("c", "y")}
    scenario.state.time += 21
    scenario.join("a", running=[shared.id], connection=2)

    running = [box for box, lease in leases.items() if find_lease(scenario.state, lease)]
    running = [box for box in running if find_lease(scenario.state, leases[box]).running]
    assert running == list(expected_boxes)
    assert scenario.state.tasks["x"].running_count == 1

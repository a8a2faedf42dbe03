"""Past its end, a synchronous round still gets the leases without which it cannot be sealed."""

import pytest
from support.evaluations import Site
from support.families import create_family, publish_first_version, upload_update
from support.scenario import Scenario
from support.task_changes import change_task, set_capacity

from lomara.leadership.controller import Controller
from lomara.protocol.box import PrivacyRules
from lomara.scheduling.jobs import JobState


def test_round_gets_the_box_that_only_a_contributors_min_boxes_requires():
    scenario = Scenario()
    set_capacity(scenario, "a", privacy=PrivacyRules(min_boxes=3))
    scenario.submit(min_updates=3, max_staleness=0)
    for box in "ab":
        scenario.upload(scenario.grant(box))
    change_task(scenario, min_updates=2)
    scenario.advance(119)

    Controller(scenario.state).plan()

    assert list(scenario.get_job().leases) == ["c"]


def test_min_boxes_also_applies_to_the_boxes_with_samples_of_a_member():
    keys = {"max_staleness": 0, "min_updates": 1}
    scenario = create_family(x=keys, y=keys)
    publish_first_version(scenario)
    assert upload_update(scenario, scenario.grant("a", "x"))
    assert upload_update(scenario, scenario.grant("b", "x"), y=0)
    scenario.get_job("y").open_round.min_box_count = 2
    scenario.advance(119)

    Controller(scenario.state).plan()

    assert list(scenario.get_job("y").leases) == ["c"]


@pytest.mark.parametrize(("min_sum_size", "lease_count"), [(1, 1), (3, 3)])
def test_round_gets_enough_simultaneous_leases_for_a_sum(min_sum_size, lease_count):
    site = Site(min_sum_size, "abcde")
    site.submit(min_updates=1, max_staleness=0)
    site.advance(119)
    controller = Controller(site.state)

    for _ in range(10):
        controller.plan()
        site.state.time += 1

    assert len(site.get_job().leases) == lease_count


@pytest.mark.parametrize("max_staleness", [0, 1])
def test_lone_lease_of_a_pooled_site_leaves_its_partners_missing(max_staleness):
    """An asynchronous job that is ahead of its share gets only the leases that its round lacks."""
    site = Site(3, "abcde")
    site.submit(min_updates=1, max_staleness=max_staleness)
    site.advance(119)
    site.grant("a")
    job = JobState(site.get_job(), site.state.time)

    job.update_times(site.state)

    assert job.count_missing_updates() == 3

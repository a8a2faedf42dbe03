"""With target_updates = "all", a round seals once every eligible box has contributed."""

import pytest
from support.scheduled_scenario import ScheduledScenario

from lomara.core.commands import UpdateTask
from lomara.core.jobs.composition import combine_specs
from lomara.protocol import link
from lomara.protocol.box import Release
from lomara.protocol.tasks import TaskSpec

KEYS = {"train_seconds": 5, "round_seconds": 300, "min_updates": 1, "compute_units": 2}


class UnequalScenario(ScheduledScenario):
    """Box c needs 15 s more than the others, or fails."""

    does_c_fail = False

    def advance_lease(self, lease):
        if lease.box == "c" and self.does_c_fail:
            self.report(link.BoxSent(Release(lease.id, "failed", "ValueError")))
            return
        if lease.box == "c":
            self.run_seconds.setdefault(lease.id, -15)
        super().advance_lease(lease)


def start_task(compute_units=(4, 4, 4), **keys):
    scenario = UnequalScenario(compute_units)
    scenario.submit()
    scenario.apply(UpdateTask("task", KEYS | {"target_updates": "all"} | keys))
    scenario.start_leader()
    return scenario


def list_update_counts(scenario):
    return [version.update_count for version in scenario.state.tasks["task"].versions[1:]]


@pytest.mark.parametrize("max_staleness", [0, 2])
def test_each_round_waits_for_the_slowest_box_and_no_longer(max_staleness):
    scenario = start_task(max_staleness=max_staleness)
    scenario.run_for(90)
    assert list_update_counts(scenario) == [3] * 4


def test_round_without_the_key_waits_for_round_seconds():
    scenario = start_task(target_updates=None)
    scenario.run_for(90)
    assert list_update_counts(scenario) == []


def test_box_that_cannot_run_the_task_delays_no_round():
    scenario = start_task(compute_units=(4, 4, 1))
    scenario.run_for(30)
    assert list_update_counts(scenario)[:4] == [2] * 4


def test_failing_box_delays_no_round():
    scenario = start_task()
    scenario.does_c_fail = True
    scenario.run_for(30)
    assert list_update_counts(scenario)[:4] == [2] * 4


def test_round_seals_when_its_last_missing_box_goes_offline():
    scenario = start_task()
    scenario.run_for(10)
    assert list_update_counts(scenario) == []
    scenario.report(link.BoxLeft("c", 1, 0.0))
    scenario.run_for(3)
    assert list_update_counts(scenario) == [2]


def test_round_waits_for_an_uploaded_update_of_an_offline_box():
    scenario = start_task(max_staleness=0)
    scenario.run_for(10)
    lease_id = scenario.get_job().leases["c"]
    scenario.report(link.BoxSent(Release(lease_id, "uploaded")))
    scenario.report(link.BoxLeft("c", 1, 0.0))
    scenario.controller.plan()
    assert scenario.get_job().sealed_round is None
    assert scenario.store_sum(lease_id).acknowledged == [lease_id]
    scenario.run_for(2)
    assert list_update_counts(scenario) == [3]


def test_complete_round_still_needs_min_updates():
    scenario = start_task(compute_units=(4, 4, 1), min_updates=3)
    scenario.run_for(60)
    assert list_update_counts(scenario) == []


def test_round_waits_for_boxes_that_max_leases_postpones():
    scenario = start_task(max_leases=1)
    scenario.run_for(70)
    assert list_update_counts(scenario) == [3] * 2


def test_change_and_failover_complete_the_open_round():
    scenario = start_task(target_updates=None)
    scenario.run_for(200)
    scenario.apply(UpdateTask("task", {"target_updates": "all"}))
    scenario.start_leader()
    scenario.run_for(25)
    assert list_update_counts(scenario)[0] == 3


@pytest.mark.parametrize(
    ("targets", "expected"), [((5, "all"), "all"), ((None, "all"), None), ((5, 7), 7)]
)
def test_merged_job_takes_the_latest_target(targets, expected):
    names = {"name": "task", "tenant": "tenant", "dataset": "data", "trainer": "trainer"}
    specs = [TaskSpec(**names, **KEYS, target_updates=target) for target in targets]
    assert combine_specs(specs).target_updates == expected

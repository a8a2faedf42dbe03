"""The list of pending leases says which of them do not count toward min_updates."""

from core.test_outliers import OutlierScenario
from core.test_spec_limits import create_call

from lomara.coordinator.api.task_operations import list_pending_leases


def test_pending_list_names_the_outlier_that_keeps_a_round_below_its_minimum():
    scenario = OutlierScenario(min_updates=3)
    leases = scenario.upload_round([1, 1e9, 1])
    scenario.advance(1000)

    pending = list_pending_leases(create_call(scenario, "task"))

    assert (pending.leases, pending.outliers) == (leases, [leases[1]])

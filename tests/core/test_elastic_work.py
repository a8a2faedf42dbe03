"""A lease's work stays within its bounds, and a round counts what the boxes report."""

import pytest
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.leases.lifecycle import find_lease
from lomara.core.rounds.normalization import compute_work_scale
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import ELASTIC_FEATURE, Capacity, Hello, Release, SetWork
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import ModelInfo, PrivacyBudget, PrivacySpec, TaskSpec

BOUNDS = {"min_work_fraction": 0.5, "max_work_fraction": 3.0}


class ElasticScenario(Scenario):
    """Box `c` has an agent of an earlier release."""

    def join(self, box, running=()):
        features = ("clipping",) if box == "c" else ("clipping", ELASTIC_FEATURE)
        capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",), features=features)
        return self.report(link.BoxJoined(1, Hello(1, box, "site", capacity, list(running), [])))

    def submit_model(self, info, **keys):
        keys |= {"tenant": "tenant", "dataset": "data", "trainer": "trainer", "min_updates": 1}
        spec = TaskSpec(name="task", train_seconds=10, round_seconds=60, **keys)
        self.apply(commands.SubmitTask(spec, info, self.create_blob()))

    def store_work(self, box, work_fraction, sample_count=10):
        update = link.Update(self.grant(box), sample_count, sample_count, 1.0, {})
        update.work_fraction = work_fraction
        self.report(link.SumStored(self.create_blob(), [update]))
        return self.get_job().open_round.entries[-1].work_fraction


@pytest.fixture
def scenario():
    return ElasticScenario()


def test_change_is_sent_again_after_a_reconnection_and_a_failover(scenario):
    scenario.submit(**BOUNDS)
    lease_id = scenario.grant("a")
    expected = link.SendWork(SetWork(lease_id, 2.0))

    assert scenario.apply(commands.ChangeWork(lease_id, 2.0)) == [expected]
    assert expected in scenario.join("a", running=[lease_id])
    (worker,) = scenario.state.workers.values()
    assert expected in GrantWriter(scenario.state).create_repeated_orders(worker, 100.0)


@pytest.mark.parametrize(
    ("box", "work_fraction"), [("a", 0.4), ("a", 3.1), ("a", float("nan")), ("c", 1.0)]
)
def test_change_outside_the_bounds_is_refused(scenario, box, work_fraction):
    scenario.submit(**BOUNDS)
    lease_id = scenario.grant(box)

    with pytest.raises(LomaraError, match="cannot apply"):
        scenario.apply(commands.ChangeWork(lease_id, work_fraction))
    assert find_lease(scenario.state, lease_id).work_fraction == 1


def test_change_of_a_released_lease_is_refused(scenario):
    scenario.submit(**BOUNDS)
    lease_id = scenario.grant("a")
    scenario.report(link.BoxSent(Release(lease_id, "uploaded")))

    with pytest.raises(LomaraError, match="no running elastic lease"):
        scenario.apply(commands.ChangeWork(lease_id, 2.0))


def test_report_counts_up_to_the_bound_and_only_from_an_elastic_lease(scenario):
    scenario.submit(**BOUNDS)

    assert scenario.store_work("a", 1e9, sample_count=10) == 3
    assert scenario.store_work("b", 0.5, sample_count=20) == 0.5
    assert scenario.store_work("c", 2.0, sample_count=50) == 1
    assert compute_work_scale(scenario.get_job().open_round.entries) == (30 + 10 + 50) / 80


def test_task_without_bounds_ignores_a_report(scenario):
    scenario.submit()

    assert scenario.store_work("a", 2.0) == 1


def test_private_task_ignores_a_report(scenario):
    info = ModelInfo(100, 25, 1.0, privacy=PrivacyBudget(1.0, [(5, 1.0)], 5))
    scenario.submit_model(info, privacy=PrivacySpec(1.0, 1.0), max_versions=5, **BOUNDS)

    assert scenario.store_work("a", 2.0) == 1


def test_model_with_unknown_statistics_is_not_normalized(scenario):
    info = ModelInfo(100, 25, 1.0, has_unknown_statistics=True)
    scenario.submit_model(info, min_work_fraction=0.5, max_staleness=0)

    assert find_lease(scenario.state, scenario.grant("a")).work_bounds is None

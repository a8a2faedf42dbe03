"""Reports and orders that name a deleted task, or a lease or a round of a lost history."""

import pytest
from support.scenario import FAMILY, WORKER, Scenario

from lomara.core import commands
from lomara.core.state import Family
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link

HISTORY_ID = 10**6


@pytest.fixture
def scenario():
    return Scenario()


def restore_backup(scenario):
    info = scenario.state.workers[WORKER].info
    scenario.apply(commands.RestoreBackup(HISTORY_ID))
    scenario.apply(commands.StartSession(info, "session"))


def delete_task(scenario, name):
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask(name, action))


@pytest.mark.parametrize(("model_id", "task_id"), [("0-other", "1-own"), (None, "1-other")])
def test_sum_for_another_model_or_task_leaves_the_lease_open(scenario, model_id, task_id):
    scenario.submit()
    job = scenario.get_job()
    job.task_ids = ("1-own",)
    update = link.Update(scenario.grant("a"), 1, 1.0, 1.0, {})

    def store_sum(origin):
        return scenario.report(link.SumStored(scenario.create_blob(), [update], origin))[-1]

    verdict = store_sum(link.SumOrigin(model_id or job.model_id, (task_id,)))
    assert [rejection.code for rejection in verdict.rejected] == ["conflict"]
    assert not verdict.acknowledged + job.open_round.entries
    assert store_sum(link.SumOrigin(job.model_id, job.task_ids)).acknowledged == [update.lease]


def test_aggregation_of_a_lost_history_is_not_published(scenario):
    scenario.submit()
    lease = scenario.grant("a")
    scenario.upload(lease)
    scenario.advance(60)
    report = scenario.create_aggregation_report()
    restore_backup(scenario)

    scenario.report(report)

    assert len(scenario.state.tasks["task"].versions) == 1
    assert scenario.publish() == [lease]


def test_known_and_new_boxes_count_leases_in_the_range_of_the_history(scenario):
    scenario.submit()
    restore_backup(scenario)
    for box in ("a", "new"):
        scenario.join(box)
        assert scenario.grant(box) == f"{box}:{HISTORY_ID}000000001"
        assert [x.code for x in scenario.store_sum(f"{box}:1").rejected] == ["not_found"]


def test_repeated_grant_has_no_settings_of_a_later_task_of_the_same_name(scenario):
    for name in ("x", "y"):
        scenario.submit(name, merge_size=2, **FAMILY)
    scenario.compose("x")
    scenario.grant("a", "x")
    scenario.advance(1)
    task_ids = scenario.get_job("x").task_ids
    delete_task(scenario, "y")
    scenario.submit("y", tenant="other", config={"study": "private"})

    orders = GrantWriter(scenario.state).create_repeated_orders(scenario.state.workers[WORKER], 0)

    (terms,) = (order.terms for order in orders)
    assert (terms.tenants, terms.configs, terms.task_ids) == (["tenant"], [{}, {}], task_ids)


def test_task_inherits_no_affinity_from_a_deleted_one_of_its_name(scenario):
    for name in ("x", "y"):
        scenario.submit(name, **FAMILY)
    scenario.state.families["chest"] = Family(["x", "y"], [[1.0, 0.2], [0.3, 0.4]])

    task = scenario.state.tasks["x"]
    delete_task(scenario, "x")
    scenario.apply(commands.SubmitTask(task.spec, task.info, scenario.create_blob(), "1-new"))

    assert scenario.state.families["chest"] == Family(["y"], [[0.4]])

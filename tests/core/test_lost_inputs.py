"""A forced recovery from a log that lacks publications, which deleted their inputs (7.261)."""

import pytest
from core.test_identity import restore_backup as start_history
from core.test_state_machine import FAMILY, Scenario

from lomara.core import commands
from lomara.core.rounds import list_sum_ids


@pytest.fixture
def scenario():
    return Scenario()


def recover_cluster(scenario):
    start_history(scenario)
    for box in "abc":
        scenario.join(box)


def report_missing(scenario, blob_ids, nodes=("node0", "node1")):
    for node in nodes:
        scenario.apply(commands.ReconcileCopies(node, blob_ids, []))


@pytest.mark.parametrize("is_sealed", [False, True])
def test_round_with_deleted_sums_is_trained_again(scenario, is_sealed):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    job = scenario.get_job()
    sum_ids = list_sum_ids(job.open_round)
    scenario.advance(60 if is_sealed else 1)
    recover_cluster(scenario)

    report_missing(scenario, sum_ids, ["node0"])
    assert (job.sealed_round or job.open_round).entries
    report_missing(scenario, sum_ids, ["node1"])
    scenario.upload(lease := scenario.grant("a"))

    assert scenario.publish() == [lease]


def test_open_round_outlives_the_discarded_sealed_round(scenario):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    recover_cluster(scenario)
    scenario.upload(lease := scenario.grant("b"))

    report_missing(scenario, list_sum_ids(scenario.get_job().sealed_round))

    assert scenario.get_job().contributors == {"b"}
    assert scenario.publish() == [lease]


@pytest.mark.parametrize("is_recovered", [False, True])
def test_receipt_of_the_current_history_is_never_discarded(scenario, is_recovered):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    if is_recovered:
        recover_cluster(scenario)
    scenario.upload(scenario.grant("b"))

    report_missing(scenario, list_sum_ids(scenario.get_job().open_round)[:1])

    assert len(scenario.get_job().open_round.entries) == 2


def test_deleted_merged_model_and_optimizer_state_are_replaced(scenario):
    for name in ("x", "y"):
        scenario.submit(name, merge_size=2, **FAMILY)
    scenario.compose("x")
    scenario.upload(scenario.grant("a", "x"))
    scenario.advance(60)
    report = scenario.create_aggregation_report("x")
    report.optimizer_state = scenario.create_blob()
    scenario.report(report)
    recover_cluster(scenario)
    job = scenario.get_job("x")
    scenario.grant("b", "x")

    report_missing(scenario, [job.model_id, job.optimizer_state_id])

    assert (job.model_id, job.optimizer_state_id) == (None, None)
    scenario.compose("x")
    scenario.upload(lease := scenario.grant("a", "x"))
    assert scenario.publish("x") == [lease]


@pytest.mark.xfail(strict=True, reason="7.261")
def test_round_with_a_deleted_sum_and_a_later_receipt_can_publish(scenario):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    job = scenario.get_job()
    sum_ids = list_sum_ids(job.open_round)
    recover_cluster(scenario)
    scenario.upload(lease := scenario.grant("b"))

    report_missing(scenario, sum_ids)

    assert scenario.publish() == [lease]


@pytest.mark.xfail(strict=True, reason="7.261")
def test_task_whose_latest_model_was_deleted_has_a_model_to_train(scenario):
    """The survivor missed retain_versions versions, and only a pinned model is left."""
    scenario.submit(retain_versions=1)
    scenario.apply(commands.PinVersion("task", 0, True))
    scenario.upload(scenario.grant("a"))
    scenario.publish()
    recover_cluster(scenario)
    job = scenario.get_job()

    report_missing(scenario, [job.model_id])

    assert job.demand == "train"
    assert scenario.state.blobs[job.model_id].copies


@pytest.mark.parametrize("recovered_positions", [[], None], ids=["first history", "restore"])
def test_inputs_are_kept_without_a_forced_recovery(scenario, recovered_positions):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    report = scenario.create_aggregation_report()
    report.optimizer_state = scenario.create_blob()
    scenario.report(report)
    scenario.upload(lease := scenario.grant("a"))
    scenario.state.recovered_positions = recovered_positions
    if recovered_positions is None:
        recover_cluster(scenario)
    job = scenario.get_job()
    blob_ids = [job.optimizer_state_id, *list_sum_ids(job.open_round)]

    report_missing(scenario, blob_ids)
    for node in ("node0", "node1"):
        scenario.apply(commands.ReconcileCopies(node, [], blob_ids))

    assert job.optimizer_state_id == report.optimizer_state.id
    assert scenario.publish() == [lease]


@pytest.mark.parametrize("is_sealed", [False, True])
def test_restore_discards_the_inputs_that_the_backup_lacks(scenario, is_sealed):
    """`lomara restore --accept-missing-blobs` (7.317)."""
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    report = scenario.create_aggregation_report()
    report.optimizer_state = scenario.create_blob()
    scenario.report(report)
    scenario.upload(scenario.grant("a"))
    job = scenario.get_job()
    blob_ids = [job.optimizer_state_id, *list_sum_ids(job.open_round)]
    scenario.advance(60 if is_sealed else 1)
    for blob_id in blob_ids:
        scenario.state.blobs[blob_id].copies = {}
    scenario.state.recovered_positions = None

    recover_cluster(scenario)

    assert job.optimizer_state_id is None
    scenario.upload(lease := scenario.grant("a"))
    assert scenario.publish() == [lease]

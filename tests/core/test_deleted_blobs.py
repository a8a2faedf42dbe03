"""A blob that was deleted can never be referenced, whatever changes before its report repeats."""

import pytest
from support.scenario import FAMILY, Scenario

from lomara.core import commands
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import link
from lomara.protocol.errors import LomaraError


def create_sum_report(scenario):
    scenario.submit()
    update = link.Update(scenario.grant("a"), 10, 10, 1.0, {})
    return link.SumStored(scenario.create_blob(), [update])


def create_compaction_report(scenario):
    scenario.submit()
    for box in "ab":
        scenario.upload(scenario.grant(box))
    return link.SumsCompacted(scenario.get_job().open_round.id, 2, scenario.create_blob())


def create_aggregation_report(scenario):
    scenario.submit()
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    return scenario.create_aggregation_report()


def create_composition_report(scenario):
    for name in ("x", "y"):
        scenario.submit(name, **FAMILY)
    job = scenario.get_job("x")
    return link.JobComposed(job.name, job.open_round.id, scenario.create_blob())


@pytest.mark.parametrize(
    "create_report",
    [
        create_sum_report,
        create_compaction_report,
        create_aggregation_report,
        create_composition_report,
    ],
)
def test_refused_report_stays_refused_with_a_lower_copy_count(create_report):
    scenario = Scenario()
    report = create_report(scenario)
    scenario.context.deleted_blob_ids.clear()
    scenario.apply(commands.SetCopyCount(3))
    scenario.report(report)
    deleted_ids = set(scenario.context.deleted_blob_ids)
    scenario.apply(commands.SetCopyCount(2))
    scenario.advance(5)
    snapshot = encode_snapshot(scenario.state, b"")
    scenario.state = scenario.context.state = decode_snapshot(snapshot)[0]

    orders = scenario.report(report)

    assert deleted_ids
    assert deleted_ids.isdisjoint(scenario.state.blobs)
    assert not any(order.acknowledged for order in orders if isinstance(order, link.SumVerdict))


def test_update_of_a_refused_sum_is_acknowledged_in_a_new_sum():
    scenario = Scenario()
    scenario.submit()
    lease = scenario.grant("a")
    assert scenario.store_sum(lease, blob=scenario.create_blob(["node0"])).acknowledged == []
    assert scenario.store_sum(lease).acknowledged == [lease]


def test_submission_cannot_reference_the_model_of_a_deleted_task():
    scenario = Scenario()
    scenario.submit("template")
    template = scenario.state.tasks["template"]
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("template", action))
    submission = commands.SubmitTask(template.spec, template.info, scenario.create_blob())
    scenario.apply(submission)
    for action in ("cancel", "delete"):
        scenario.apply(commands.ChangeTask("template", action))

    with pytest.raises(LomaraError):
        scenario.apply(submission)


def test_tombstones_end_at_the_horizon():
    scenario = Scenario()
    scenario.submit()
    blob = scenario.create_blob()
    scenario.store_sum("a:9", blob=blob)
    assert scenario.state.deleted_blobs
    scenario.advance(300.5)

    assert not scenario.state.deleted_blobs
    assert scenario.store_sum(scenario.grant("a"), blob=blob).acknowledged == []

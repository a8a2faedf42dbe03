"""When a version is owed results, and what the best version and early stopping make of that."""

import math

import pytest
from support.evaluations import (
    Site,
    get_result,
    grant_evaluation,
    list_pending,
    run_evaluation_lease,
    send_release,
)
from support.panels import PanelScenario
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.evaluations.pending import is_evaluation_awaited, list_undecided_numbers
from lomara.core.evaluations.record import MAJORITY_TIMEOUT_SECONDS
from lomara.core.evaluations.state import MAX_FAILURE_COUNT, MEMBER_TIMEOUT_SECONDS
from lomara.core.tasks.retention import find_best_version
from lomara.core.updates.box_samples import MAX_SAMPLED_BOX_COUNT, add_box_samples
from lomara.core.updates.metrics import compute_means
from lomara.protocol import link
from lomara.protocol.box import Evaluation
from lomara.protocol.errors import LomaraError

QUICK = {"step_seconds": 1}


def get_outcome(scenario):
    """Return best_version, undecided_versions and is_evaluating."""
    state, task = scenario.state, scenario.state.tasks["task"]
    best = find_best_version(task)
    undecided = list_undecided_numbers(state, task)
    return best and best.number, undecided, is_evaluation_awaited(state, task)


def publish_quickly(scenario, count, box="a0", loss=1.0):
    """Unlike PanelScenario.publish_versions, this takes a few seconds for each version."""
    for _ in range(count):
        lease = scenario.grant(box)
        send_release(scenario, lease, "uploaded")
        update = link.Update(lease, 10, 10, 1.0, {"task": {"loss": loss}})
        scenario.report(link.SumStored(scenario.create_blob(), [update]))
        scenario.report(scenario.create_aggregation_report())
        if isinstance(scenario, PanelScenario):
            scenario.run_evaluations(**QUICK)


def create_outage(**keys):
    """Box a0 prefers each later version, and the mean with b0, which is offline, version 1."""
    scenario = PanelScenario("a0 b0", range(50, 0, -1), evaluation_box_count=2, **keys)
    scenario.overrides = {("b0", number): 50 + 10 * abs(number - 1) for number in range(50)}
    scenario.run_evaluations()
    scenario.disconnect("b0")
    scenario.advance(61)
    return scenario


def test_member_that_returns_decides_the_best_version():
    scenario = create_outage(max_versions=4)
    publish_quickly(scenario, 4)
    assert get_outcome(scenario) == (4, [0, 1, 2, 3], True)

    scenario.connect("b0")
    scenario.run_evaluations()
    assert (get_outcome(scenario), scenario.list_retained()) == ((1, [], False), [1, 4])


def test_offline_member_owes_nothing_after_its_timeout_and_cannot_change_a_final_best():
    scenario = create_outage(max_versions=4)
    publish_quickly(scenario, 4)
    scenario.advance(MEMBER_TIMEOUT_SECONDS)
    assert get_outcome(scenario) == (4, [], False)

    scenario.connect("b0")
    scenario.run_evaluations()
    assert get_outcome(scenario) == (4, [], False)


def test_outage_stops_no_task_early_and_the_skipped_versions_are_listed():
    scenario = create_outage(early_stopping_versions=2)
    scenario.losses = list(range(50, 100))  # Box a0 alone finds no improvement on version 0.
    publish_quickly(scenario, 15)

    skipped = scenario.task.evaluation_record.skipped_numbers
    assert (scenario.task.stop_version, len(skipped)) == (None, 5)
    assert sorted(skipped + scenario.list_retained()) == list(range(16))


def test_timeout_does_not_run_while_the_task_is_paused():
    scenario = create_outage()
    publish_quickly(scenario, 2)
    scenario.apply(commands.ChangeTask("task", "pause"))
    scenario.advance(10 * MEMBER_TIMEOUT_SECONDS)
    scenario.apply(commands.ChangeTask("task", "resume"))
    scenario.connect("b0")
    scenario.run_evaluations()

    assert get_outcome(scenario) == (1, [], False)


@pytest.mark.parametrize("returns", [True, False])
def test_versions_await_a_panel_whose_dataset_is_unavailable(returns):
    keys = {"evaluation_box_count": 1, "evaluation_sites": ("b",), "max_versions": 3}
    scenario = PanelScenario("a0 b0", **keys)
    scenario.run_evaluations()
    scenario.connect("b0", datasets=())
    publish_quickly(scenario, 3)
    scenario.advance(10 * MEMBER_TIMEOUT_SECONDS)
    assert get_outcome(scenario) == (0, [1, 2, 3], True)

    if returns:
        scenario.connect("b0")
        scenario.run_evaluations()
    scenario.advance(MAJORITY_TIMEOUT_SECONDS)
    assert get_outcome(scenario) == (3 if returns else 0, [], False)
    assert scenario.task.evaluation_record.skipped_numbers == ([] if returns else [1, 2, 3])


@pytest.mark.parametrize(("seconds", "expected"), [(200, 2), (400, 1)])
def test_last_version_is_retried_until_the_timeout(seconds, expected):
    scenario = PanelScenario("a0", evaluation_box_count=1, max_versions=2)
    scenario.publish_versions(1)
    scenario.failing_boxes = {"a0"}
    publish_quickly(scenario, 1)
    for _ in range(seconds):
        scenario.run_evaluations(**QUICK) if list_pending(scenario) else scenario.advance(1)
    scenario.failing_boxes = set()
    scenario.run_evaluations()

    assert get_outcome(scenario) == (expected, [], False)


def test_cancelled_task_has_no_final_best_until_its_last_round_is_published():
    scenario = PanelScenario("a0")
    publish_quickly(scenario, 1)
    scenario.upload(scenario.grant("a0"))
    scenario.apply(commands.ChangeTask("task", "cancel"))
    assert get_outcome(scenario) == (1, [2], False)

    scenario.publish()
    assert get_outcome(scenario) == (1, [], False)


def test_task_that_was_cancelled_in_its_last_round_resumes_for_its_evaluations():
    scenario = PanelScenario("a0", max_versions=1, evaluation_box_count=1)
    scenario.upload(scenario.grant("a0"))
    scenario.apply(commands.ChangeTask("task", "cancel"))
    scenario.publish()

    scenario.apply(commands.ChangeTask("task", "resume"))

    assert scenario.state.tasks["task"].status == "finished"
    assert scenario.get_job().pending_evaluations
    with pytest.raises(LomaraError, match="finished at max_versions=1"):
        scenario.apply(commands.ChangeTask("task", "resume"))


def test_deleting_or_pinning_a_model_changes_no_best_version_of_a_cycle():
    """Version 1 beats 0 on box a0, 2 beats 1 on a1, and 0 beats 2 on a0."""
    scenario = PanelScenario("a0", [5, 4, 3], evaluation_box_count=1, retain_versions=10)
    scenario.publish_versions(1)
    for previous, box in (("a0", "a1"), ("a1", "a0")):
        scenario.disconnect(previous)
        scenario.connect(box)
        scenario.overrides["a0", 2] = 6
        scenario.losses.append(9)
        scenario.publish_versions(1)
    scenario.apply(commands.PinVersion("task", 0, True))
    scenario.update_task(retain_versions=1)

    assert (get_outcome(scenario), scenario.list_retained()) == ((2, [], False), [0, 2, 3])


def test_pause_of_a_site_that_has_answered_delays_nothing():
    for max_versions in (0, 1):
        scenario = PanelScenario("a0 b0", evaluation_box_count=2, max_versions=max_versions)
        scenario.busy_boxes = {"b0"}
        scenario.publish_versions(max_versions)
        scenario.set_rules("a", is_paused=True)
        scenario.busy_boxes = set()
        scenario.run_evaluations()
        assert get_outcome(scenario) == (max_versions, [], False)


@pytest.mark.parametrize("boxes", ["a0 b0", "a0 a1 b0"])
def test_paused_site_delays_only_what_it_lacks_if_the_panel_has_every_box(boxes):
    scenario = PanelScenario(boxes, evaluation_box_count=10, max_versions=2)
    scenario.busy_boxes = {"b0"}
    scenario.publish_versions(1)
    scenario.set_rules("a", is_paused=True)
    scenario.busy_boxes = set()
    scenario.run_evaluations(**QUICK)
    assert get_outcome(scenario) == (1, [], False)

    publish_quickly(scenario, 1, "b0")
    scenario.advance(2 * MAJORITY_TIMEOUT_SECONDS)
    assert is_evaluation_awaited(scenario.state, scenario.task)
    scenario.set_rules("a")
    scenario.run_evaluations()
    assert get_outcome(scenario) == (2, [], False)
    assert scenario.task.versions[-1].evaluation_count == len(boxes.split())


def run_site_evaluations(site, get_loss):
    """get_loss takes a box and a version, and returns None for a box without rows."""
    for _ in range(5):
        site.deliver_orders(2)
        for box, (number, *_) in list_pending(site).items():
            if (loss := get_loss(box, number)) is None:
                lease = grant_evaluation(site, box, version=number)
                send_release(site, lease, "failed", "evaluate.no_samples")
            elif site.state.boxes[box].site == "site":
                site.hold_evaluation(box, loss, version=number)
            else:
                run_evaluation_lease(site, box, loss, version=number)


def create_two_sites(pooled_boxes="ab"):
    """Box z is at a site without min_sum_size."""
    site = Site(2, pooled_boxes)
    site.site = "other"
    site.join("z")
    return site


def test_non_finite_result_in_a_mean_of_too_few_boxes_is_no_advantage():
    site = create_two_sites()
    site.submit(evaluation_box_count=3, best_metric="loss", target_updates=1, max_versions=1)
    publish_quickly(site, 1, "z")
    losses = {"a": [0.3, math.inf], "b": [0.3, 25.0], "z": [0.3, 0.29]}
    run_site_evaluations(site, lambda box, number: losses[box][number])

    assert get_outcome(site) == (0, [], False)


def test_change_of_config_at_a_site_with_min_sum_size_still_stops_early():
    site = Site(2, "ab")
    keys = {"best_metric": "loss", "early_stopping_versions": 2, "target_updates": 1}
    site.submit(evaluation_box_count=2, **keys)
    for number in range(4):
        run_site_evaluations(site, lambda box, number: abs(number - 1))
        if number == 1:
            site.apply(commands.UpdateTask("task", {"config": {"rate": 2}}, None))
        if number < 3:
            publish_quickly(site, 1, "a")

    assert (site.task.stop_version, get_outcome(site)) == (3, (1, [], False))


@pytest.mark.parametrize("max_versions", [0, 1])
@pytest.mark.parametrize(("pooled_boxes", "expected_count"), [("ab", 1), ("abc", 3)])
def test_box_without_rows_has_answered_and_enters_no_mean(
    max_versions, pooled_boxes, expected_count
):
    site = create_two_sites(pooled_boxes)
    keys = {"best_metric": "loss", "target_updates": 1, "max_versions": max_versions}
    site.submit(evaluation_box_count=len(pooled_boxes) + 1, **keys)
    publish_quickly(site, max_versions, "z")
    run_site_evaluations(site, lambda box, number: None if box == "a" else 1.0 - number)

    assert (site.task.status, get_outcome(site)) == ("finished", (max_versions, [], False))
    assert site.task.versions[-1].evaluation_count == expected_count
    assert all(len(mean.evaluations) == 2 for mean in site.released_means)


@pytest.mark.parametrize("max_versions", [0, 1])
def test_box_with_rows_replaces_one_without(max_versions):
    scenario = Scenario()
    scenario.submit(evaluation_box_count=1, max_versions=max_versions)
    [box] = list_pending(scenario)
    send_release(scenario, grant_evaluation(scenario, box), "failed", "evaluate.no_samples")
    scenario.advance(1)
    [other] = list_pending(scenario)
    run_evaluation_lease(scenario, other, 2.0)

    assert get_result(scenario.state.tasks["task"].versions[0]) == (2.0, 1)


def test_box_that_restarts_in_each_evaluation_is_replaced():
    scenario = Scenario()
    scenario.submit(evaluation_box_count=1, max_versions=0)
    [box] = list_pending(scenario)
    for _ in range(MAX_FAILURE_COUNT):
        grant_evaluation(scenario, box)
        scenario.join(box)
        scenario.advance(10)

    assert len(list_pending(scenario).keys() - {box}) == 1
    assert scenario.state.tasks["task"].error_counts == {"evaluate.lost": MAX_FAILURE_COUNT}


@pytest.mark.parametrize("max_versions", [0, 5])
@pytest.mark.parametrize(("before", "after"), [([], ["auc"]), (["auc"], [])])
def test_no_mean_has_a_scalar_that_only_some_leases_declared(max_versions, before, after):
    scenario = Scenario()
    scenario.submit(evaluation_box_count=2, max_versions=max_versions, scalars=tuple(before))
    for box in list_pending(scenario):
        if box in list_pending(scenario):
            lease = grant_evaluation(scenario, box)
            scenario.report(link.BoxSent(Evaluation(lease, 10, {"task": {"loss": 1, "auc": 1}})))
            send_release(scenario, lease, "evaluated")
        scenario.apply(commands.UpdateTask("task", {"scalars": after}, None))

    version = scenario.state.tasks["task"].versions[0]
    assert version.evaluation_count == (1 if max_versions else 2)
    expected = {"loss": 1} | dict.fromkeys(before if max_versions else [], 1)
    all_means = [version.evaluation, *(site.means for site in version.site_evaluations.values())]
    assert [compute_means(means) for means in all_means] == [expected] * 2


@pytest.mark.parametrize("boxes", ["a0 b0", "a0 a1"])
def test_round_that_a_box_without_a_finite_metric_missed_has_no_advantage(boxes):
    first, second = boxes.split()
    scenario = PanelScenario(boxes, target_updates=2)
    scenario.publish_round({first: 3.0})
    scenario.publish_round({first: 2.0, second: math.nan})

    assert scenario.get_best() == 2


def test_round_with_another_box_of_the_site_than_the_non_finite_one_has_no_advantage():
    scenario = PanelScenario("a0 a1 a2", target_updates=2)
    for losses in (
        {"a0": 4.0, "a2": math.nan},
        {"a0": 3.0, "a1": 3.0},
        {"a0": 2.0, "a2": math.nan},
    ):
        scenario.publish_round(losses)

    assert scenario.get_best() == 3


def test_box_that_becomes_non_finite_counts_although_its_site_has_more_boxes():
    scenario = PanelScenario("a0 a1 a2", target_updates=2)
    scenario.publish_round({"a0": 3.0, "a1": 3.0})
    scenario.publish_round({"a0": 2.0, "a1": math.nan, "a2": 2.0})

    assert scenario.get_best() == 1


@pytest.mark.parametrize(("non_finite_count", "expected"), [(4, 2), (15, 1)])
def test_rounds_without_common_boxes_differ_only_by_a_significant_count(non_finite_count, expected):
    boxes = [f"a{index}" for index in range(40)]
    scenario = PanelScenario(" ".join(boxes), target_updates=20)
    scenario.publish_round(dict.fromkeys(boxes[:20], 3.0) | {"a0": math.nan})
    non_finite_boxes = dict.fromkeys(boxes[-non_finite_count:], math.nan)
    scenario.publish_round(dict.fromkeys(boxes[20:], 2.0) | non_finite_boxes)

    assert scenario.get_best() == expected


def test_bounded_samples_of_two_rounds_keep_their_common_boxes():
    boxes = [f"box{index}" for index in range(20 * MAX_SAMPLED_BOX_COUNT)]
    samples = [{}, {}]
    for sample, order in zip(samples, (boxes, boxes[::-1]), strict=True):
        for box in order:
            add_box_samples(sample, {"loss": {box: True}})

    first, second = (sample["loss"].keys() for sample in samples)
    assert max(len(first), len(second)) <= MAX_SAMPLED_BOX_COUNT <= 2 * len(first & second)


def test_extension_restarts_the_count_of_early_stopping():
    scenario = PanelScenario("a0", early_stopping_versions=3, max_versions=3)
    publish_quickly(scenario, 3)
    scenario.update_task(max_versions=20)
    while scenario.task.status == "running":
        publish_quickly(scenario, 1)

    assert scenario.task.stop_version == 6


@pytest.mark.parametrize("box_count", [0, 1])
def test_task_without_a_finite_metric_stops_early(box_count):
    keys = {"evaluation_box_count": box_count, "early_stopping_versions": 3}
    scenario = PanelScenario("a0", [math.nan] * 4, **keys)
    for _ in range(3):
        scenario.publish_round({"a0": math.nan})
        scenario.run_evaluations()

    assert (scenario.task.status, scenario.get_best()) == ("finished", None)


def test_member_that_fails_and_then_stays_offline_owes_nothing():
    scenario = PanelScenario("a0 b0", evaluation_box_count=2, max_versions=1)
    scenario.failing_boxes = {"b0"}
    scenario.run_evaluations()
    scenario.disconnect("b0")
    scenario.publish_versions(1)
    scenario.advance(MEMBER_TIMEOUT_SECONDS)

    assert get_outcome(scenario) == (1, [], False)


def test_box_that_has_rows_again_also_evaluates_the_best_version():
    scenario = PanelScenario("a0 b0", [5, 4], evaluation_box_count=2)
    scenario.overrides = {("b0", 1): 50}
    send_release(scenario, grant_evaluation(scenario, "b0"), "failed", "evaluate.no_samples")
    scenario.publish_versions(1)

    assert get_outcome(scenario) == (0, [], False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.112: a backlog goes to any box")
def test_box_without_features_is_leased_no_version_below_one_that_it_trained():
    """An agent of 0.1.0's second release declares none, and then empties its state_directory."""
    scenario = PanelScenario("a0", evaluation_box_count=1)
    scenario.run_evaluations()
    scenario.busy_boxes.add("a0")
    publish_quickly(scenario, 3)  # The last round trains version 2.
    scenario.busy_boxes.clear()
    scenario.evaluations.clear()

    scenario.run_evaluations()

    assert [version for _, version in scenario.evaluations if version < 2] == []

"""Evaluations and the best version, on the state machine alone."""

import contextlib
import math
import random
from collections import defaultdict

import pytest
from core.test_changes import change_task, get_terms
from core.test_lease_states import apply_actions
from core.test_state_machine import FAMILY, Scenario

from lomara.core import commands
from lomara.core.leases import find_lease
from lomara.core.metrics import compute_means
from lomara.core.retention import find_best_version
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.leadership.grants import GrantWriter
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Release
from lomara.protocol.errors import LomaraError

RANKED = {"best_metric": "loss", "retain_versions": 1, "max_staleness": 0}


@pytest.fixture
def scenario():
    return Scenario()


def create_scalars(loss):
    return {"task": {"loss": loss} if math.isfinite(loss) else {"not_finite.loss": 1.0}}


def send_evaluation(scenario, lease, loss, sample_count=10):
    scenario.report(link.BoxSent(Evaluation(lease, sample_count, create_scalars(loss))))


def send_release(scenario, lease, outcome):
    scenario.report(link.BoxSent(Release(lease, outcome)))


def run_evaluation_lease(scenario, box, loss):
    send_evaluation(scenario, lease := scenario.grant(box), loss)
    send_release(scenario, lease, "evaluated")


def run_round(scenario, *losses, sample_counts=(10, 10, 10)):
    """Evaluate the latest version, with None for a missing result, and publish the next one."""
    for box, loss, sample_count in zip("abc", losses, sample_counts, strict=False):
        lease = scenario.grant(box)
        if loss is not None:
            send_evaluation(scenario, lease, loss, sample_count)
        scenario.upload(lease)
    scenario.publish()


def run_training_round(scenario, *losses):
    for box, loss in zip("abc", losses, strict=False):
        send_release(scenario, lease := scenario.grant(box), "uploaded")
        update = link.Update(lease, 10, 10, 1.0, create_scalars(loss))
        scenario.report(link.SumStored(scenario.create_blob(), [update]))
    scenario.publish()


def get_best_number(scenario):
    return find_best_version(scenario.state.tasks["task"]).number


def get_result(version):
    return compute_means(version.evaluation).get("loss"), version.evaluation_count


def test_partial_evaluation_does_not_delete_the_best_model(scenario):
    scenario.submit(evaluation_box_count=2, **RANKED)
    for losses in ((2.0, 2.2), (3.0, 5.0), (3.0, 5.0)):
        run_round(scenario, *losses)
    slow = scenario.grant("b")
    run_round(scenario, 0.1)
    assert get_best_number(scenario) == 0

    send_evaluation(scenario, slow, 9.0)
    assert get_best_number(scenario) == 0


def test_version_that_becomes_the_best_late_keeps_its_model(scenario):
    scenario.submit(evaluation_box_count=2, **RANKED)
    slow = scenario.grant("c")
    for _ in range(4):
        run_round(scenario, 3.0, 2.0)
    send_evaluation(scenario, slow, 0.5)
    assert get_best_number(scenario) == 0

    run_round(scenario, 3.0, 2.0)
    versions = scenario.state.tasks["task"].versions
    assert [version.number for version in versions if version.model_id] == [0, 4, 5]


@pytest.mark.parametrize(
    "patch", [{"evaluation_box_count": 1}, {"best_metric": "accuracy"}, {"best_mode": "max"}]
)
def test_change_of_the_ranking_keeps_the_best_model(scenario, patch):
    scenario.submit(**RANKED)
    for loss in (3.0, 1.0, 2.0, 4.0):
        run_training_round(scenario, loss)
    change_task(scenario, **patch)
    run_round(scenario, 7.0)
    change_task(scenario, **dict.fromkeys(patch) | {"best_metric": "loss"})
    assert get_best_number(scenario) == 2

    change_task(scenario, best_metric=None)
    assert [x.number for x in scenario.state.tasks["task"].versions if x.model_id] == [5]


@pytest.mark.parametrize(("first_count", "last_count"), [(3, 1), (1, 3)])
@pytest.mark.parametrize("improved_number", [1, 3])
def test_change_of_evaluation_box_count_makes_no_result_missing(
    scenario, first_count, last_count, improved_number
):
    scenario.submit(evaluation_box_count=first_count, **RANKED)
    for number in range(7):
        if number == 2:
            change_task(scenario, evaluation_box_count=last_count)
        losses = [0.5 if number == improved_number else 1.0, 1.0, 4.0]
        run_round(scenario, *losses[: first_count if number < 2 else last_count])

    versions = scenario.state.tasks["task"].versions[:-1]
    assert get_best_number(scenario) == min(versions, key=lambda x: get_result(x)[0]).number


def test_member_that_is_split_off_needs_only_its_own_evaluation_box_count(scenario):
    scenario.submit(evaluation_box_count=1, **RANKED, **FAMILY)
    scenario.submit("other", evaluation_box_count=3, **FAMILY)
    scenario.compose("task")
    for box, loss in zip("abc", (1.0, 1.0, 4.0), strict=True):
        send_evaluation(scenario, lease := scenario.grant(box), loss)
        scenario.upload(lease)
    scenario.apply(commands.SplitJob([["task"], ["other"]]))
    scenario.publish()
    for loss in (0.1, 0.5, 0.5):
        run_round(scenario, loss)

    assert get_best_number(scenario) == 1


def test_lower_evaluation_box_count_completes_the_latest_version(scenario):
    scenario.submit(evaluation_box_count=3, max_versions=1, **RANKED)
    run_round(scenario, 1.0, 1.0, 4.0)
    run_evaluation_lease(scenario, "a", 0.1)
    assert get_best_number(scenario) == 0

    change_task(scenario, evaluation_box_count=1)
    assert get_best_number(scenario) == 1


def test_lower_retain_versions_keeps_the_best_model_of_a_waiting_change(scenario):
    scenario.submit()
    for loss in (1.0, 2.0, 3.0):
        run_training_round(scenario, loss)
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    change_task(scenario, retain_versions=1, best_metric="loss")
    scenario.publish()

    assert get_best_number(scenario) == 1


@pytest.mark.parametrize(
    ("losses", "expected_number", "error_type"),
    [
        ((math.inf, 0.1), 0, "evaluate.not_finite"),
        ((math.nan, math.nan), 0, "evaluate.not_finite"),
        ((None, 0.5), 0, "evaluate.no_evaluation"),
        ((1.0, None), 1, "evaluate.no_evaluation"),
    ],
)
def test_missing_or_non_finite_result_is_no_advantage(
    scenario, losses, expected_number, error_type
):
    scenario.submit(evaluation_box_count=2, **RANKED)
    for round_losses in ((1.9, 0.5), losses, (2.0, 0.5)):
        run_round(scenario, *round_losses, sample_counts=(900, 100))

    assert get_best_number(scenario) == expected_number
    assert list(scenario.state.tasks["task"].error_counts) == [error_type]


def test_non_finite_training_metric_is_no_advantage(scenario):
    scenario.submit(**RANKED)
    run_training_round(scenario, 2.0, 0.5)
    run_training_round(scenario, math.inf, 0.5)

    assert get_best_number(scenario) == 1
    assert scenario.state.tasks["task"].error_counts == {"not_finite": 1}
    terms = get_terms(scenario, GrantWriter(scenario.state), scenario.grant("a"))
    assert "not_finite.loss" in terms.scalars


def test_non_finite_training_metric_is_no_advantage_for_a_later_best_metric(scenario):
    scenario.submit(**RANKED | {"best_metric": None, "retain_versions": 10})
    run_training_round(scenario, 2.0, 0.5)
    run_training_round(scenario, math.inf, 0.5)
    terms = get_terms(scenario, GrantWriter(scenario.state), scenario.grant("a"))
    scenario.apply(commands.UpdateTask("task", {"best_metric": "loss"}, None))

    assert get_best_number(scenario) == 1
    assert "not_finite.loss" in terms.scalars


def test_second_lease_of_a_box_does_not_evaluate_again(scenario):
    scenario.submit(evaluation_box_count=10)
    for box, loss in (("a", 1.0), ("a", 1.0), ("b", 4.0)):
        send_evaluation(scenario, lease := scenario.grant(box), loss)
        send_release(scenario, lease, "failed")

    assert get_result(scenario.state.tasks["task"].versions[0]) == (2.5, 2)


def test_resumption_finishes_a_task_whose_evaluation_box_count_was_lowered(scenario):
    scenario.submit(max_versions=0, evaluation_box_count=5)
    run_evaluation_lease(scenario, "a", 1.0)
    apply_actions(scenario, "cancel")
    change_task(scenario, evaluation_box_count=1)
    apply_actions(scenario, "resume")
    assert scenario.state.tasks["task"].status == "finished"


def test_resumption_repeats_no_evaluation_and_finishes_a_complete_task(scenario):
    scenario.submit(max_versions=0, evaluation_box_count=2)
    run_evaluation_lease(scenario, "a", 1.0)
    apply_actions(scenario, "cancel", "resume")
    with pytest.raises(LomaraError, match="has contributed"):
        scenario.grant("a")

    lease = scenario.grant("b")
    apply_actions(scenario, "cancel")
    send_evaluation(scenario, lease, 4.0)
    apply_actions(scenario, "resume")
    task = scenario.state.tasks["task"]
    assert (task.status, get_result(task.versions[0])) == ("finished", (2.5, 2))
    change_task(scenario, evaluation_box_count=3)
    assert task.status == "running"


@pytest.mark.parametrize("scalars", [None, {}, {"task": {}}, {"task": {"undeclared": 1.0}}])
def test_evaluation_lease_without_a_result_fails(scenario, scalars):
    scenario.submit(max_versions=0, evaluation_box_count=1)
    stop_reasons = []  # The scheduler delays a box's next lease after "failed".
    scenario.context.observer.on_lease_stopped = lambda _, reason, *rest: stop_reasons.append(
        reason
    )
    lease = scenario.grant("a")
    if scalars is not None:
        scenario.report(link.BoxSent(Evaluation(lease, 10, scalars)))
    send_release(scenario, lease, "evaluated")
    run_evaluation_lease(scenario, "b", 4.0)

    task = scenario.state.tasks["task"]
    assert (task.status, get_result(task.versions[0])) == ("finished", (4.0, 1))
    assert (stop_reasons, task.error_counts) == (["failed", "evaluated"], {"no_evaluation": 1})


def test_finished_task_repeats_a_failed_evaluation_only_after_a_change(scenario):
    scenario.submit(max_versions=1, evaluation_box_count=1)
    run_round(scenario, 1.0)
    for outcome in ("revoked", "failed"):
        send_release(scenario, scenario.grant("a"), outcome)
    with pytest.raises(LomaraError, match="has contributed"):
        scenario.grant("a")
    change_task(scenario, config={"batch_size": 1})
    run_evaluation_lease(scenario, "a", 4.0)

    assert get_result(scenario.state.tasks["task"].versions[1]) == (4.0, 1)


@pytest.mark.parametrize("is_paused", [False, True])
def test_box_that_only_evaluated_a_version_trains_it(scenario, is_paused):
    scenario.submit(max_versions=0, evaluation_box_count=10)
    send_evaluation(scenario, lease := scenario.grant("a"), 1.0)
    if not is_paused:
        send_release(scenario, lease, "evaluated")
    change_task(scenario, max_versions=5)
    if is_paused:
        apply_actions(scenario, "pause")
        send_release(scenario, lease, "evaluated")
        apply_actions(scenario, "resume")

    training = find_lease(scenario.state, scenario.grant("a"))
    assert (training.train, training.evaluate) == (True, False)


def test_each_member_counts_a_box_once_across_a_merge_and_a_split(scenario):
    def run_lease(box, loss, names):
        lease = scenario.grant(box, "x")
        scalars = {name: {"loss": loss} for name in names}
        scenario.report(link.BoxSent(Evaluation(lease, 10, scalars)))
        send_release(scenario, lease, "failed")

    scenario.submit("x", evaluation_box_count=3, **FAMILY)
    run_lease("a", 1.0, "x")
    scenario.submit("y", evaluation_box_count=3, **FAMILY)
    scenario.compose("x")
    run_lease("a", 1.0, "xy")
    run_lease("b", 4.0, "x")
    scenario.apply(commands.SplitJob([["x"], ["y"]]))
    run_lease("b", 4.0, "x")

    x, y = scenario.state.tasks.values()
    assert [get_result(task.versions[0]) for task in (x, y)] == [(2.5, 2), (1.0, 1)]
    assert y.error_counts["evaluate.no_metric"] == 1


def test_max_sample_count_of_one_member_leaves_the_other_mean_alone(scenario):
    scenario.submit("x", evaluation_box_count=2, max_sample_count=10, **FAMILY)
    scenario.submit("y", evaluation_box_count=2, **FAMILY)
    scenario.compose("x")
    for box, sample_count, loss in (("a", 10, 1.0), ("b", 30, 5.0)):
        scalars = {name: {"loss": loss} for name in "xy"}
        scenario.report(link.BoxSent(Evaluation(scenario.grant(box, "x"), sample_count, scalars)))

    assert [get_result(x.versions[0]) for x in scenario.state.tasks.values()] == [(3, 2), (4, 2)]


class EvaluationOracle:
    """Boxes that fail, repeat themselves and report late, each with its own loss and samples."""

    def __init__(self, seed):
        self.random, self.scenario = random.Random(seed), Scenario()
        self.losses = defaultdict(self.random.random)  # By version and box.
        self.sample_counts = {box: self.random.randint(1, 1000) for box in "abc"}
        self.reporters = defaultdict(set)  # By version.
        self.grants = {}  # By box: the lease's ID, base version, `train` and `evaluate`.
        keys = RANKED | {"max_staleness": seed % 3, "evaluation_box_count": 3 + seed % 2}
        self.scenario.submit(max_versions=12, **keys)
        self.task = self.scenario.state.tasks["task"]

    def advance_box(self, box):
        scenario, generator = self.scenario, self.random
        if box not in self.grants:
            with contextlib.suppress(LomaraError):
                lease = find_lease(scenario.state, scenario.grant(box))
                self.grants[box] = (lease.id, lease.base_versions[0], lease.train, lease.evaluate)
            return
        lease_id, number, train, evaluate = self.grants[box]
        if evaluate and generator.random() < 0.95:
            send_evaluation(scenario, lease_id, self.losses[number, box], self.sample_counts[box])
            self.reporters[number].add(box)
        step = generator.choice(["wait", "restart", "finish", "finish"])
        if step == "wait":
            return
        del self.grants[box]
        if step == "restart":
            scenario.join(box)
        elif train:
            scenario.upload(lease_id)
        else:
            send_release(scenario, lease_id, "evaluated")

    def run_step(self):
        scenario, draw = self.scenario, self.random.random()
        if draw < 0.85:
            self.advance_box(self.random.choice("aabbc"))
        elif draw < 0.88 and self.task.status == "running":
            apply_actions(scenario, self.random.choice(["pause", "cancel"]), "resume")
        elif scenario.get_job().sealed_round:
            scenario.report(scenario.create_aggregation_report())
        else:
            scenario.advance(60)

    def compute_mean(self, number):
        counts = {box: self.sample_counts[box] for box in sorted(self.reporters[number])}
        total = sum(self.losses[number, box] * count for box, count in counts.items())
        return total / sum(counts.values()) if counts else None

    def check_versions(self):
        for version in self.task.versions:
            mean, count = self.compute_mean(version.number), len(self.reporters[version.number])
            assert get_result(version) == (pytest.approx(mean), count)
        complete = [number for number, boxes in self.reporters.items() if len(boxes) == 3]
        if not complete:
            return
        expected, best = min(complete, key=self.compute_mean), get_best_number(self.scenario)
        assert self.task.versions[expected].model_id
        if best != expected:  # It lacks results, and must be better on the boxes that it has.
            assert best not in complete
            differences = (
                (self.losses[best, box] - self.losses[expected, box]) * self.sample_counts[box]
                for box in self.reporters[best]
            )
            assert sum(differences) < 0


@pytest.mark.parametrize("seed", range(30))
def test_means_and_best_version_equal_the_oracle(seed):
    oracle = EvaluationOracle(seed)
    for _ in range(400):
        oracle.run_step()
        oracle.check_versions()

    state = oracle.scenario.state
    assert oracle.task.versions[-1].number > 5
    assert decode_snapshot(encode_snapshot(state, b""))[0] == state

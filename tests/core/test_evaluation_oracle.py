"""Random histories of evaluation leases, against means and a best version computed directly."""

import contextlib
import random
from collections import defaultdict

import pytest
from support.evaluations import (
    get_result,
    grant_evaluation,
    list_pending,
    send_evaluation,
    send_release,
)
from support.scenario import Scenario

from lomara.core.commands import ChangeTask
from lomara.core.leases.lifecycle import find_lease
from lomara.core.tasks.retention import find_best_version
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol.errors import LomaraError

BOX_NAMES = "abc"


class EvaluationOracle:
    """Boxes that fail, restart, repeat a result and report late, each with its own samples."""

    def __init__(self, seed):
        self.generator, self.scenario = random.Random(seed), Scenario()
        self.losses = defaultdict(self.generator.random)  # By version and box.
        self.sample_counts = {box: self.generator.randint(1, 1000) for box in BOX_NAMES}
        self.reporters = defaultdict(set)  # By version.
        self.grants = {}  # By box: the lease's ID and version.
        self.scenario.submit(
            max_versions=12,
            best_metric="loss",
            retain_versions=1,
            max_staleness=seed % 3,
            evaluation_box_count=3 + seed % 2,
        )
        self.task = self.scenario.state.tasks["task"]

    def start_lease(self, box):
        scenario, numbers = self.scenario, list_pending(self.scenario).get(box)
        if numbers and self.generator.random() < 0.8:
            self.grants[box] = grant_evaluation(scenario, box, version=numbers[0]), numbers[0]
            return
        with contextlib.suppress(LomaraError):  # The box has contributed to the open round.
            scenario.upload(scenario.grant(box))

    def advance_lease(self, box):
        scenario, (lease_id, number) = self.scenario, self.grants[box]
        if self.generator.random() < 0.95:
            lease = find_lease(scenario.state, lease_id)
            if lease and lease.decision == "open":
                self.reporters[number].add(box)
            send_evaluation(scenario, lease_id, self.losses[number, box], self.sample_counts[box])
        step = self.generator.choice(["wait", "restart", "finish", "finish"])
        if step == "wait":
            return
        del self.grants[box]
        if step == "restart":
            scenario.join(box)
        else:
            send_release(scenario, lease_id, "evaluated")

    def run_step(self):
        scenario, draw = self.scenario, self.generator.random()
        box = self.generator.choice("aabbc")
        if draw < 0.85 and box in self.grants:
            self.advance_lease(box)
        elif draw < 0.85:
            self.start_lease(box)
        elif draw < 0.88 and self.task.status == "running":
            for action in (self.generator.choice(["pause", "cancel"]), "resume"):
                scenario.apply(ChangeTask("task", action))
        elif scenario.get_job().sealed_round:
            scenario.report(scenario.create_aggregation_report())
        else:
            scenario.advance(60)

    def compute_mean(self, number, boxes):
        counts = {box: self.sample_counts[box] for box in sorted(boxes)}
        total = sum(self.losses[number, box] * count for box, count in counts.items())
        return total / sum(counts.values()) if counts else None

    def check_versions(self):
        for version in self.task.versions:
            boxes = self.reporters[version.number]
            mean = self.compute_mean(version.number, boxes)
            assert get_result(version) == (pytest.approx(mean), len(boxes))
        complete = [number for number, boxes in self.reporters.items() if boxes == set(BOX_NAMES)]
        if not complete:
            return
        expected = min(complete, key=lambda number: self.compute_mean(number, BOX_NAMES))
        best = find_best_version(self.task).number
        assert self.task.versions[expected].model_id
        if best != expected:  # It lacks results, and must be better on the boxes that it has.
            boxes = self.reporters[best]
            assert best not in complete
            assert self.compute_mean(best, boxes) < self.compute_mean(expected, boxes)


@pytest.mark.parametrize("seed", range(30))
def test_means_and_best_version_equal_the_oracle(seed):
    oracle = EvaluationOracle(seed)
    for _ in range(400):
        oracle.run_step()
        oracle.check_versions()

    state = oracle.scenario.state
    assert oracle.task.versions[-1].number > 5
    assert decode_snapshot(encode_snapshot(state, b""))[0] == state

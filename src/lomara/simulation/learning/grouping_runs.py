"""Single runs of the grouping benchmark: one method on one layout and seed, at a fixed cost.

A round of one task costs 1. Device time and bytes both grow with the parameter count, so each
further head adds HEAD_COST, and a round that measures affinity costs double.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from lomara.core.state import RoundSummary
from lomara.grouping.decision import decide_split
from lomara.simulation.learning.federation import Federation, TrainingJob, summarize_round
from lomara.simulation.models.data import OUTPUT_SIZE
from lomara.simulation.models.families import ModelFamily, Samples
from lomara.simulation.models.network import AffinityMeasure

# The planted cluster of each of the six tasks.
LAYOUTS = {
    "3+3": (0, 0, 0, 1, 1, 1),
    "2+2+2": (0, 0, 1, 1, 2, 2),
    "3+2+1": (0, 0, 0, 1, 1, 2),
    "related": (0, 0, 0, 0, 0, 0),
    "unrelated": (0, 1, 2, 3, 4, 5),
}
INPUT_SIZE = 64
BOX_COUNT = 200
ROUND_BOX_COUNT = 20
DROPOUT_PROBABILITY = 0.1
LEARNING_RATE = 0.1
BUDGET_PER_TASK = 50
HEAD_COST = OUTPUT_SIZE / (INPUT_SIZE + OUTPUT_SIZE)
EXPENSIVE_HEAD_COST = 0.29  # Implied by the timings in MAS (arXiv 2307.11285).
RANDOM_SPLIT_ROUND = 15

Partition = list[list[str]]


class CurvePoint(NamedTuple):
    cost: float
    expensive_cost: float  # The same rounds at EXPENSIVE_HEAD_COST.
    loss: float


class SplitRun(NamedTuple):
    groups: Partition
    split_round: int
    curve: list[CurvePoint]
    task_losses: list[float]


def _draw_gaussian_inputs(generator: np.random.Generator, count: int) -> Samples:
    inputs = generator.standard_normal((count, INPUT_SIZE), np.float32)
    return Samples(inputs, inputs)


def create_federation(layout: str, seed: int) -> Federation:
    family = ModelFamily(INPUT_SIZE, _draw_gaussian_inputs, False, LEARNING_RATE)
    return Federation(family, LAYOUTS[layout], BOX_COUNT, seed)


def group_by_cluster(task_names: Sequence[str], clusters: Sequence[int]) -> Partition:
    groups: dict[int, list[str]] = {}
    for name, cluster in zip(task_names, clusters, strict=True):
        groups.setdefault(cluster, []).append(name)
    return list(groups.values())


class _Run:
    """Jobs that start as one merged job and take rounds in step until the budget is spent."""

    def __init__(self, federation: Federation, learning_rate: float) -> None:
        self.jobs = [TrainingJob(federation, federation.initial_models, learning_rate)]
        self.summaries: list[RoundSummary] = []
        self.cost = self.expensive_cost = 0.0
        self._budget = BUDGET_PER_TASK * len(federation.task_names)
        self._generator = np.random.default_rng([federation.seed, 3])

    def run_rounds(self, measure: AffinityMeasure | None = None) -> Iterator[int]:
        """Yield the number of rounds that this call has finished, after each."""
        factor = 2 if measure else 1
        round_count = 0
        while self.cost + factor * self._get_round_cost(HEAD_COST) <= self._budget:
            self.cost += factor * self._get_round_cost(HEAD_COST)
            self.expensive_cost += factor * self._get_round_cost(EXPENSIVE_HEAD_COST)
            for job in self.jobs:
                results = job.run_round(self._select_boxes(), self._generator, measure)
                if measure:
                    self.summaries.append(summarize_round(results))
            round_count += 1
            yield round_count

    def split(self, groups: Partition) -> None:
        self.jobs = self.jobs[0].split(groups)

    def compute_task_losses(self) -> list[float]:
        losses = {
            name: quality.loss
            for job in self.jobs
            for name, quality in zip(job.task_names, job.evaluate(), strict=True)
        }
        return [losses[name] for name in sorted(losses)]

    def measure_point(self) -> CurvePoint:
        loss = float(np.mean(self.compute_task_losses()))
        return CurvePoint(self.cost, self.expensive_cost, loss)

    def _get_round_cost(self, head_cost: float) -> float:
        return sum(1 + head_cost * (len(job.task_names) - 1) for job in self.jobs)

    def _select_boxes(self) -> list[int]:
        selected = self._generator.choice(BOX_COUNT, ROUND_BOX_COUNT, replace=False)
        is_online = self._generator.random(ROUND_BOX_COUNT) >= DROPOUT_PROBABILITY
        indices: list[int] = selected[is_online].tolist()
        return indices


def run_fixed_split(
    federation: Federation, groups: Partition, split_round: int, learning_rate: float
) -> list[float]:
    """Train merged for split_round rounds, then in `groups`. Return each task's test loss."""
    run = _Run(federation, learning_rate)
    if split_round == 0:
        run.split(groups)
    for round_count in run.run_rounds():
        if round_count == split_round:
            run.split(groups)
    return run.compute_task_losses()


def run_measured_split(
    federation: Federation, measure: AffinityMeasure, stop_at_split: bool = False
) -> SplitRun:
    """Train merged and measure affinity until the production rule decides, then in its groups."""
    run = _Run(federation, LEARNING_RATE)
    curve = []
    groups = None
    for _ in run.run_rounds(measure):
        curve.append(run.measure_point())
        if groups := decide_split(federation.task_names, run.summaries):
            break
    groups = groups or [federation.task_names]  # The budget ended before the decision.
    run.split(groups)
    if not stop_at_split:
        curve.extend(run.measure_point() for _ in run.run_rounds())
    return SplitRun(groups, len(run.summaries), curve, run.compute_task_losses())

"""The grouping benchmark: merge-and-split against tuned baselines, at equal cost."""

import math
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import product
from statistics import fmean, median
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from lomara.simulation.learning.grouping_runs import (
    BUDGET_PER_TASK,
    LAYOUTS,
    RANDOM_SPLIT_ROUND,
    SplitRun,
    create_federation,
    group_by_cluster,
    run_fixed_split,
    run_measured_split,
)

# Each baseline is reported at its best rate on the evaluated seeds. Merge-and-split is not tuned.
BASELINE_LEARNING_RATES = (0.025, 0.05, 0.1, 0.2, 0.4)


class Baseline(Struct):
    loss: float
    learning_rate: float


class LayoutReport(Struct):
    partition_recovery: float
    lookahead_partition_recovery: float
    median_split_round: float
    loss: float  # The mean test loss of merge-and-split over tasks and seeds.
    baselines: dict[str, Baseline]
    # The median cost of reaching independent training's final loss, over its cost.
    # None: most runs did not reach it within the budget.
    cost_ratio: float | None
    cost_ratio_expensive_heads: float | None
    worst_task_loss_ratio: float  # Over independent training, among all tasks and seeds.


class GroupingReport(Struct):
    seeds: list[int]
    partition_recovery: float
    layouts: dict[str, LayoutReport]


class _SeedResult(NamedTuple):
    run: SplitRun
    is_recovered: bool
    is_recovered_by_lookahead: bool
    baseline_losses: dict[str, dict[float, list[float]]]  # By baseline, learning rate and task.


def run_grouping_benchmark(seeds: Sequence[int], executor: Executor) -> GroupingReport:
    futures = {key: executor.submit(_run_seed, *key) for key in product(LAYOUTS, seeds)}
    layouts = {
        layout: _summarize_layout([futures[layout, seed].result() for seed in seeds])
        for layout in LAYOUTS
    }
    recovery = fmean(report.partition_recovery for report in layouts.values())
    return GroupingReport(list(seeds), recovery, layouts)


def _run_seed(layout: str, seed: int) -> _SeedResult:
    federation = create_federation(layout, seed)
    names = federation.task_names
    planted = group_by_cluster(names, LAYOUTS[layout])
    schedules = {"independent": ([[name] for name in names], 0), "all_in_one": ([names], 0)}
    if 1 < len(planted) < len(names):
        clusters = np.random.default_rng([seed, 4]).permutation(LAYOUTS[layout]).tolist()
        schedules["random_split"] = (group_by_cluster(names, clusters), RANDOM_SPLIT_ROUND)
    baseline_losses = {
        baseline: {
            rate: run_fixed_split(federation, groups, split_round, rate)
            for rate in BASELINE_LEARNING_RATES
        }
        for baseline, (groups, split_round) in schedules.items()
    }
    run = run_measured_split(federation, "cosine")
    lookahead_run = run_measured_split(federation, "lookahead", stop_at_split=True)
    return _SeedResult(run, run.groups == planted, lookahead_run.groups == planted, baseline_losses)


def _tune_baseline(results: Sequence[_SeedResult], name: str) -> Baseline:
    loss, learning_rate = min(
        (fmean(fmean(result.baseline_losses[name][rate]) for result in results), rate)
        for rate in BASELINE_LEARNING_RATES
    )
    return Baseline(loss, learning_rate)


def _summarize_layout(results: Sequence[_SeedResult]) -> LayoutReport:
    baselines = {name: _tune_baseline(results, name) for name in results[0].baseline_losses}
    ratios, expensive_ratios, task_ratios = [], [], []
    for result in results:
        independent = result.baseline_losses["independent"][baselines["independent"].learning_rate]
        budget = BUDGET_PER_TASK * len(independent)
        point = next((p for p in result.run.curve if p.loss <= fmean(independent)), None)
        ratios.append(point.cost / budget if point else math.inf)
        expensive_ratios.append(point.expensive_cost / budget if point else math.inf)
        task_ratios.append(float(np.divide(result.run.task_losses, independent).max()))
    return LayoutReport(
        partition_recovery=fmean(result.is_recovered for result in results),
        lookahead_partition_recovery=fmean(result.is_recovered_by_lookahead for result in results),
        median_split_round=median(result.run.split_round for result in results),
        loss=fmean(fmean(result.run.task_losses) for result in results),
        baselines=baselines,
        cost_ratio=_get_finite_median(ratios),
        cost_ratio_expensive_heads=_get_finite_median(expensive_ratios),
        worst_task_loss_ratio=max(task_ratios),
    )


def _get_finite_median(values: Sequence[float]) -> float | None:
    value = median(values)
    return value if math.isfinite(value) else None

"""Time to a target quality by max_staleness, round_seconds and encoding, in virtual time.

One task with 200 MB updates holds SLOT_COUNT slots of a fleet with the consortium's links. The
tiny models really train, through the production encoding and aggregation.

Run: OPENBLAS_NUM_THREADS=1 python benchmarks/convergence.py
"""

import heapq
import math
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from statistics import fmean, median
from typing import NamedTuple

import numpy as np

from lomara.aggregation import Term
from lomara.cli.output import print_table
from lomara.protocol.tasks import Encoding
from lomara.simulation.learning.federation import Federation, LocalResult, TrainingJob
from lomara.simulation.models.families import FAMILIES

BOX_COUNT = 400
SLOT_COUNT = 40
MODEL_MEGABITS = 200 * 8
TRAIN_SECONDS = 60
MIN_UPDATES = 5
DURATION_SECONDS = 9000
DROPOUT_RATE = -math.log(0.9) / 300
SLOW_UPLINK_MBPS = 8
SIZE_FACTORS = {"native": 1, "bfloat16": 1 / 2, "int8": 1 / 4}
SEEDS = range(10)
# The target is this fraction of the way from version 0 to the best score of any setting.
TARGET_FRACTION = 0.9
WORKER_COUNT = 4


class Setting(NamedTuple):
    encoding: Encoding
    max_staleness: int
    round_seconds: float
    # True, as in production: divide by the weights before the staleness discount, so that a stale
    # round is a smaller step. False: the alternative of journal/staleness.md.
    is_damped: bool


class Lease(NamedTuple):
    end_time: float
    box_index: int
    base_version: int
    result: LocalResult | None  # None: the box drops out.


class Outcome(NamedTuple):
    curve: list[tuple[float, float]]  # The time and held-out score of each version.
    slow_box_participation: float


def simulate_training(federation: Federation, setting: Setting) -> Outcome:
    generator = np.random.default_rng([federation.seed, 5])
    is_slow = generator.random(BOX_COUNT) < 0.25
    uplinks = generator.uniform(
        np.where(is_slow, 5, SLOW_UPLINK_MBPS), np.where(is_slow, SLOW_UPLINK_MBPS, 20)
    )
    durations = (
        MODEL_MEGABITS / (8 * uplinks)
        + TRAIN_SECONDS * generator.lognormal(0, 0.2, BOX_COUNT)
        + MODEL_MEGABITS * SIZE_FACTORS[setting.encoding] / uplinks
    )
    job = TrainingJob(
        federation, federation.initial_models, federation.family.learning_rate, setting.encoding
    )
    curve = [(0.0, job.evaluate()[0].score)]
    running: list[Lease] = []
    received: list[tuple[LocalResult, int]] = []
    contributors = []
    leased_versions = np.full(BOX_COUNT, -1)
    is_busy = np.zeros(BOX_COUNT, np.bool_)
    now, due_time = 0.0, setting.round_seconds
    while now < DURATION_SECONDS:
        version = len(curve) - 1
        horizon = max(due_time - now, 0) + setting.max_staleness * setting.round_seconds
        eligible = np.flatnonzero(~is_busy & (leased_versions < version) & (durations <= horizon))
        for index in generator.permutation(eligible)[: SLOT_COUNT - len(running)]:
            duration = min(durations[index], generator.exponential(1 / DROPOUT_RATE))
            result = job.train_box(index, generator) if duration == durations[index] else None
            heapq.heappush(running, Lease(now + duration, index, version, result))
            is_busy[index], leased_versions[index] = True, version
        if len(received) >= MIN_UPDATES and (not running or running[0].end_time > due_time):
            now = max(now, due_time)
            publish_round(job, received, setting.is_damped)
            curve.append((now, job.evaluate()[0].score))
            received, due_time = [], now + setting.round_seconds
        elif running:
            now, index, base_version, result = heapq.heappop(running)
            is_busy[index] = False
            if result and version - base_version <= setting.max_staleness:
                received.append((result, version - base_version))
                contributors.append(index)
        else:
            now = max(now, due_time)
            due_time = now + setting.round_seconds  # The round is delayed.
    participation = is_slow[contributors].mean() / is_slow.mean() if contributors else 0.0
    return Outcome(curve, participation)


def publish_round(
    job: TrainingJob, received: list[tuple[LocalResult, int]], is_damped: bool
) -> None:
    terms = [
        Term(result.update, result.sample_count * (1 + staleness) ** -0.5)
        for result, staleness in received
    ]
    sample_count = sum(result.sample_count for result, _ in received)
    job.publish(terms, sample_count if is_damped else sum(term.factor for term in terms))


SETTINGS = [
    *(Setting("native", 0, seconds, True) for seconds in (180, 240, 300, 420)),
    *(
        Setting("native", staleness, seconds, is_damped)
        for staleness, seconds, is_damped in product((1, 2, 4), (60, 120, 180, 300), (False, True))
    ),
    *(
        Setting(encoding, staleness, seconds, True)
        for encoding in ("bfloat16", "int8")
        for staleness, seconds in ((0, 120), (0, 180), (0, 420), (2, 60), (2, 120))
    ),
]


def run_settings(key: tuple[str, int]) -> list[tuple[float, float, float]]:
    """Return each setting's time to the target, final score and slow-box participation."""
    family, seed = key
    federation = Federation(FAMILIES[family], [0], BOX_COUNT, seed)
    outcomes = [simulate_training(federation, setting) for setting in SETTINGS]
    initial = outcomes[0].curve[0][1]
    best = max(score for outcome in outcomes for _, score in outcome.curve)
    target = initial + TARGET_FRACTION * (best - initial)
    return [
        (
            next((time for time, score in outcome.curve if score >= target), math.inf),
            fmean(score for _, score in outcome.curve[-3:]),
            outcome.slow_box_participation,
        )
        for outcome in outcomes
    ]


def main() -> None:
    keys = list(product(FAMILIES, SEEDS))
    with ProcessPoolExecutor(WORKER_COUNT) as executor:
        results = dict(zip(keys, executor.map(run_settings, keys), strict=True))
    rows = []
    for index, setting in enumerate(SETTINGS):
        row: list[object] = [*setting, round(fmean(results[key][index][2] for key in keys), 2)]
        for family in FAMILIES:
            times, scores, _ = zip(*(results[family, seed][index] for seed in SEEDS), strict=True)
            row += [median(times), round(fmean(scores), 4)]
        rows.append(row)
    columns = [f"{family}_{unit}" for family in FAMILIES for unit in ("seconds", "score")]
    print_table([*Setting._fields, "slow_boxes", *columns], rows)


if __name__ == "__main__":
    main()

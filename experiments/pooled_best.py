"""How much the best version loses when the boxes of a min_sum_size mean change.

Usage: python experiments/pooled_best.py FIRST_SEED SEED_COUNT

It gives generated means to the state machine's own update_standing. The true best version has the
least mean loss on all boxes. Boxes differ by a factor, and each has its own noise and optimum.
"""

import math
import random
import statistics
import sys
from types import SimpleNamespace

from lomara.core.evaluations.ranking import update_standing
from lomara.core.state import BoxResult, Mean, Ranking, Standing

VERSION_COUNT = 40
# The number of boxes, the kind of change, and the probability that a box misses a version.
WORKLOADS = [
    (3, "outages", 0),
    (6, "outages", 0),
    (4, "join", 0),
    (4, "departure", 0),
    (3, "settings", 0),
    (3, "learning rate", 0),
    (3, "divergence", 0),
    (6, "none", 0.1),
    (30, "none", 0.05),
    (300, "none", 0.02),
    (30, "spike", 0.05),
]


def generate_losses(generator, box_count):
    """Return each version's loss on each box."""
    rate, optimum = generator.uniform(3, 15), generator.uniform(10, 60)
    noise, initial_excess = generator.choice([0.001, 0.003, 0.01]), generator.choice([0.1, 1.8])
    boxes = [(generator.lognormvariate(0, 0.4), generator.gauss(0, 3)) for _ in range(box_count)]
    losses = []
    for number in range(VERSION_COUNT):
        floor, excess = 0.4 + generator.gauss(0, noise), initial_excess * math.exp(-number / rate)
        losses.append(
            [
                factor * floor
                + excess
                + 0.01 * max(0, number - optimum - shift)
                + generator.gauss(0, noise / 2)
                for factor, shift in boxes
            ]
        )
    return losses


def generate_task(generator, box_count, kind, miss_probability):
    """Return the true loss of each version, and its results."""
    losses, change_number = generate_losses(generator, box_count), generator.randrange(2, 38)
    absences = {
        "join": [(0, 0, change_number)],
        "departure": [(0, change_number, VERSION_COUNT)],
        "divergence": [(0, change_number, change_number + generator.randint(2, 30))],
    }.get(kind, [])
    if kind == "outages":
        for start in generator.sample(range(1, VERSION_COUNT), generator.randint(1, 3)):
            absences.append(
                (generator.randrange(box_count), start, start + generator.randint(1, 12))
            )
    if kind == "divergence":
        for row in losses[change_number:]:
            row[:] = [value + 2 for value in row]
    if kind == "learning rate":
        step = generator.uniform(-0.1, 0.5)
        for row in losses[change_number:]:
            row[:] = [value + step for value in row]
    if kind == "spike":
        for row in losses[change_number : change_number + generator.randint(1, 3)]:
            scale = 10 ** generator.uniform(0.3, 6)
            row[:] = [value * scale for value in row]
    factor, results = generator.lognormvariate(0, 0.5) if kind == "settings" else 1, []
    for number, row in enumerate(losses):
        absent = {box for box, start, end in absences if start <= number < end}
        absent.update(box for box in range(box_count) if generator.random() < miss_probability)
        boxes = [x for x in range(box_count) if x not in absent]
        boxes = boxes if len(boxes) >= 2 else range(box_count)
        revision = int(kind in ("settings", "learning rate") and number >= change_number)
        scalars = {"loss": factor**revision * statistics.fmean(row[box] for box in boxes)}
        results.append({f"box{x}": BoxResult(1.0, scalars, revision, "pool") for x in boxes})
    return list(map(statistics.fmean, losses)), results


def rank_versions(results):
    """Return the best version's number, and those of the others that keep their model."""
    ranking, versions = Ranking("loss", False, True), []
    standing = Standing(ranking, None)
    task = SimpleNamespace(
        find_version=versions.__getitem__,
        evaluation_record=SimpleNamespace(ranking=ranking),
        spec=SimpleNamespace(early_stopping_versions=None),
    )
    for number, items in enumerate(results):
        mean = Mean(total=sum(x.scalars["loss"] for x in items.values()), weight=len(items))
        versions.append(
            SimpleNamespace(number=number, model_id="id", results=items, evaluation={"loss": mean})
        )
        update_standing(task, standing, versions[-1])
    return standing.best_number, getattr(standing, "incomparable_numbers", ())


def main(first_seed, seed_count):
    print("boxes, change, misses | best is right | is kept | excess loss: mean, max | least kept")
    for workload in WORKLOADS:
        excesses, kept_excesses = [], []
        for seed in range(first_seed, first_seed + seed_count):
            losses, results = generate_task(random.Random(f"{seed}{workload}"), *workload)
            best, others = rank_versions(results)
            excesses.append(losses[best] - min(losses))
            kept_excesses.append(min(losses[x] for x in (best, *others)) - min(losses))
        print(
            f"{workload!s:24} | {excesses.count(0):3} | {kept_excesses.count(0):3} | "
            f"{statistics.fmean(excesses):.4f}, {max(excesses):.3f} | "
            f"{statistics.fmean(kept_excesses):.4f}"
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

"""Compares each variant with `native`, over the seeds that both have.

late_gain is what `native` still gained in the last fifth of its rounds. The bits are for one
trained parameter of one update, with headers and each box's first download.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from runs import Result

from lomara.cli.output import print_table

# The final quality is the mean over the scored versions in this last fraction of the rounds.
FINAL_FRACTION = 0.1
# Each target is such a fraction of the way from version 0 to the final quality of `native`.
TARGET_FRACTIONS = (0.9, 0.97)
COLUMNS = (
    "model",
    "updates",
    "boxes",
    "rounds",
    "variant",
    "native_quality",
    "difference",
    "by_seed",
    "late_gain",
    *(f"rounds_to_{fraction:.0%}" for fraction in TARGET_FRACTIONS),
    "upload_bits",
    "download_bits",
)


def compute_late_quality(result: Result, end_fraction: float = 1.0) -> float:
    """Return the mean quality in the FINAL_FRACTION of the rounds before end_fraction of them."""
    end = round(end_fraction * result.run.round_count)
    start = end - FINAL_FRACTION * result.run.round_count
    return np.mean([value for number, value in result.qualities.items() if start < number <= end])


def compute_rounds_to_target(results: Sequence[Result], target: float) -> float:
    """Interpolate where the mean curve of `results` first reaches `target`."""
    numbers = list(results[0].qualities)
    curve = np.mean([list(result.qualities.values()) for result in results], axis=0)
    if curve.max() < target:
        return np.inf
    end = max(1, np.argmax(curve >= target))
    return np.interp(target, curve[end - 1 : end + 1], numbers[end - 1 : end + 1])


def format_round_counts(natives: Sequence[Result], others: Sequence[Result], target: float) -> str:
    native_count, count = (compute_rounds_to_target(runs, target) for runs in (natives, others))
    return f"{native_count:.1f}, {count:.1f} ({count / native_count - 1:+.0%})"


def compare_results(natives: Sequence[Result], others: Sequence[Result]) -> list[str]:
    """Return the values of COLUMNS from native_quality on."""
    native_qualities = np.array([compute_late_quality(result) for result in natives])
    differences = [compute_late_quality(result) for result in others] - native_qualities
    earlier_quality = np.mean([compute_late_quality(result, 0.8) for result in natives])
    initial_quality = np.mean([result.qualities[0] for result in natives])
    targets = np.interp(TARGET_FRACTIONS, (0, 1), (initial_quality, native_qualities.mean()))
    value_count = sum(result.update_count * result.parameter_count for result in others)
    return [
        f"{native_qualities.mean():.2f}",
        f"{differences.mean():+.2f}",
        " ".join(f"{difference:+.2f}" for difference in differences),
        f"{native_qualities.mean() - earlier_quality:+.2f}",
        *(format_round_counts(natives, others, target) for target in targets),
        f"{8 * sum(result.upload_bytes for result in others) / value_count:.2f}",
        f"{8 * sum(result.download_bytes for result in others) / value_count:.2f}",
    ]


def print_report(results: Sequence[Result]) -> None:
    results_by_run = {result.run: result for result in results}
    cells = defaultdict(list)
    for run, result in sorted(results_by_run.items()):
        native = results_by_run.get(replace(run, variant="native"))
        if native and run.variant != "native":
            key = run.model, run.update_count, run.box_count, run.round_count, run.variant
            cells[key].append((native, result))
    rows = [[*key, *compare_results(*zip(*pairs, strict=True))] for key, pairs in cells.items()]
    print_table(COLUMNS, rows)

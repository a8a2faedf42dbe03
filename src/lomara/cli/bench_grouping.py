"""`lomara bench grouping`."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lomara.cli.output import print_table
from lomara.cli.reporting import save_report
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.simulation.learning.grouping_report import GroupingReport

MAX_SEED_COUNT = 1000


def run_grouping(
    seeds: Annotated[str, typer.Option(help="A-B: the seeds from A to B inclusive.")] = "0-9",
    report: Annotated[Path | None, typer.Option(help="Write the report to a JSON file.")] = None,
    processes: Annotated[
        int | None, typer.Option(min=1, help="Worker processes. Default: one per core.")
    ] = None,
) -> None:
    """Compare merge-and-split with tuned baselines at equal cost. A seed takes 100 CPU-seconds."""

    from concurrent.futures import ProcessPoolExecutor

    from lomara.runtime.process import count_usable_cores
    from lomara.simulation.learning.grouping_report import run_grouping_benchmark

    seed_range = _parse_seeds(seeds)
    if report is not None and not report.parent.is_dir():
        raise LomaraError("not_found", f"--report: directory {report.parent} does not exist")
    executor = ProcessPoolExecutor(processes or count_usable_cores())
    try:
        result = run_grouping_benchmark(seed_range, executor)
    finally:
        executor.shutdown(cancel_futures=True)
    _print_report(result)
    save_report(result, report)


def _parse_seeds(text: str) -> range:
    match = re.fullmatch(r"(\d{1,18})(?:-(\d{1,18}))?", text)
    seeds = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
    if not seeds:
        raise LomaraError("invalid", f"--seeds is {text!r}; expected A-B with 0 <= A <= B")
    if len(seeds) > MAX_SEED_COUNT:
        raise LomaraError(
            "too_large", f"--seeds has {len(seeds)} seeds; the limit is {MAX_SEED_COUNT}"
        )
    return seeds


def _print_report(report: "GroupingReport") -> None:
    baseline_names = ("independent", "random_split", "all_in_one")
    headers = ("layout", "recovery", "lookahead", "split_round", "loss", *baseline_names)
    print_table(
        (*headers, "cost_ratio", "at_29%_per_head"),
        [
            (
                name,
                layout.partition_recovery,
                layout.lookahead_partition_recovery,
                layout.median_split_round,
                layout.loss,
                *(
                    layout.baselines[key].loss if key in layout.baselines else None
                    for key in baseline_names
                ),
                layout.cost_ratio,
                layout.cost_ratio_expensive_heads,
            )
            for name, layout in report.layouts.items()
        ],
    )
    print(f"partition_recovery: {report.partition_recovery:.3f} over {len(report.seeds)} seeds")

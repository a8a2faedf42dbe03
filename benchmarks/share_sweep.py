"""Simulate many workloads, and print the worst shares of each.

python benchmarks/share_sweep.py --seeds 1000-1199
python benchmarks/share_sweep.py --seeds 100-104 --variants
python benchmarks/share_sweep.py hard-late-arrivals hard-synchronous
"""

import argparse
import os
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from consortium_variants import VARIANTS, create_variant

from lomara.simulation.virtual.generator import generate_workload
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.virtual.solo import simulate_alone
from lomara.simulation.workload import Workload, load_workload
from lomara.verification.report import Report, create_report
from lomara.verification.share import PROMISED_SHARE


def create_workloads(arguments: argparse.Namespace) -> dict[str, Workload]:
    workloads = {name: load_workload(name) for name in arguments.workloads}
    if not arguments.seeds:
        return workloads
    first, last = map(int, arguments.seeds.split("-"))
    seeds = range(first, last + 1)
    if arguments.variants:
        pairs = product(VARIANTS, seeds)
        return workloads | {f"{name}:{seed}": create_variant(name, seed) for name, seed in pairs}
    return workloads | {
        str(seed): generate_workload(seed, is_extreme=arguments.extreme) for seed in seeds
    }


def simulate_workload(workload: Workload) -> Report:
    events, simulate = Simulator(workload).run(), partial(simulate_alone, workload)
    return create_report(events, include_bound=False, simulate_alone=simulate)


def format_row(name: str, report: Report) -> str:
    judged = {name: task for name, task in report.tasks.items() if task.worst_share is not None}
    worst_task = min(judged, key=lambda name: judged[name].worst_share, default="-")
    versions = sorted(task.version_count for task in report.tasks.values())
    excluded_count = sum(bool(task.exclusion) for task in report.tasks.values())
    broken = [name for name, result in report.promises.items() if result.verdict == "broken"]
    broken += [
        f"{name} {task.miss} ({task.worst_share:.2f}, alone {task.solo_share or 0:.2f})"
        for name, task in report.tasks.items()
        if task.miss
    ]
    return (
        f"{name:<28}{report.box_count:>6}{report.worst_share or 0:>7.3f}"
        f"{report.worst_useful_share or 0:>7.3f}  {worst_task:<18}"
        f"{f'{versions[0]}-{versions[-1]}':>8}{excluded_count:>9}  " + ", ".join(broken)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help="Files or built-in names.")
    parser.add_argument("--seeds", help="An inclusive range A-B of generated workloads.")
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument("--extreme", action="store_true", help="Generate extreme workloads.")
    kinds.add_argument("--variants", action="store_true", help="Vary the consortium instead.")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    workloads = create_workloads(arguments)

    print(f"{'workload':<28} boxes  share useful  worst task        versions excluded  broken")
    reports = []
    with ProcessPoolExecutor(arguments.processes) as executor:
        results = executor.map(simulate_workload, workloads.values())
        for name, report in zip(workloads, results, strict=True):
            print(format_row(name, report), flush=True)
            reports.append(report)
    tasks = [task for report in reports for task in report.tasks.values()]
    for (unit, items), key in product(
        (("workload", reports), ("task", tasks)), ("worst_share", "worst_useful_share")
    ):
        shares = [share for item in items if (share := getattr(item, key)) is not None]
        kept_count = sum(share >= PROMISED_SHARE for share in shares)
        print(
            f"{key} by {unit}: {kept_count} of {len(shares)} at or "
            f"above {PROMISED_SHARE}; median {statistics.median(shares):.3f}, "
            f"mean {statistics.mean(shares):.3f}, least {min(shares):.3f}"
        )
    for label, kinds in (("any miss", ("conflict", "self-limited")), ("a conflict", ("conflict",))):
        counts = [sum(task.miss in kinds for task in report.tasks.values()) for report in reports]
        print(
            f"with {label}: {sum(map(bool, counts))} of {len(reports)} workloads, "
            f"{sum(counts)} of {len(tasks)} tasks"
        )
    print(f"tasks that the oracle excludes: {sum(bool(task.exclusion) for task in tasks)}")


if __name__ == "__main__":
    main()

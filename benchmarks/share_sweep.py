"""Simulate many workloads, and print the worst shares of each.

python benchmarks/share_sweep.py --seeds 1000-1199
python benchmarks/share_sweep.py --seeds 100-104 --variants
python benchmarks/share_sweep.py --seeds 1000-1049 --training-factor 4
python benchmarks/share_sweep.py --seeds 2000-2099 --extreme --work-fractions 0.5-3
python benchmarks/share_sweep.py hard-late-arrivals hard-synchronous
"""

import argparse
import os
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import get_args

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import msgspec
from consortium_variants import VARIANTS, create_variant
from msgspec.structs import replace

from lomara.protocol.link import GrantLeases, Order
from lomara.protocol.tasks import Encoding
from lomara.simulation.virtual.cells import VirtualCell
from lomara.simulation.virtual.generator import generate_workload
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.virtual.solo import simulate_alone
from lomara.simulation.workload import Workload, load_workload, set_encoding, set_work_fractions
from lomara.verification.report import Report, create_report
from lomara.verification.share import PROMISED_SHARE


class MisdeclaredSimulator(Simulator):
    """The first tenant's tasks train for training_factor times their train_seconds."""

    def __init__(self, workload: Workload, training_factor: float) -> None:
        super().__init__(workload)
        self._tenant, self._training_factor = workload.tenants[0].name, training_factor

    def _deliver(self, cell: VirtualCell, order: Order) -> None:
        if isinstance(order, GrantLeases) and order.terms.tenants == [self._tenant]:
            seconds = order.terms.train_seconds * self._training_factor
            order = replace(order, terms=replace(order.terms, train_seconds=seconds))
        super()._deliver(cell, order)


def create_workloads(arguments: argparse.Namespace) -> dict[str, Workload]:
    workloads = {name: load_workload(name) for name in arguments.workloads}
    if not arguments.seeds:
        return workloads
    first, last = map(int, arguments.seeds.split("-"))
    seeds = range(first, last + 1)
    if arguments.variants is not None:
        pairs = product(arguments.variants or VARIANTS, seeds)
        return workloads | {f"{name}:{seed}": create_variant(name, seed) for name, seed in pairs}
    return workloads | {
        str(seed): generate_workload(seed, is_extreme=arguments.extreme) for seed in seeds
    }


def simulate_workload(arguments: argparse.Namespace, workload: Workload) -> Report:
    workload = set_encoding(workload, arguments.encoding)
    workload = set_work_fractions(workload, arguments.work_fractions)
    if arguments.without_suspension:
        classes = tuple(replace(item, max_suspended_leases=0) for item in workload.fleet.classes)
        workload = replace(workload, fleet=replace(workload.fleet, classes=classes))
    if arguments.training_factor == 1:
        simulate = None if arguments.skip_solo_runs else partial(simulate_alone, workload)
        return create_report(
            Simulator(workload).run(), include_bound=False, simulate_alone=simulate
        )
    events = MisdeclaredSimulator(workload, arguments.training_factor).run()
    report = create_report(events, include_bound=False)
    names = [task.name for task in workload.tasks if task.tenant != workload.tenants[0].name]
    report.tasks = {name: task for name, task in report.tasks.items() if name in names}
    for key in ("worst_share", "worst_useful_share"):
        shares = (getattr(task, key) for task in report.tasks.values())
        setattr(report, key, min((share for share in shares if share is not None), default=None))
    return report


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
        f"{report.worst_useful_share or 0:>7.3f}{report.updates_per_hour or 0:>10.0f}"
        f"  {worst_task:<18}"
        f"{f'{versions[0]}-{versions[-1]}':>8}{excluded_count:>9}  " + ", ".join(broken)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help="Files or built-in names.")
    parser.add_argument("--seeds", help="An inclusive range A-B of generated workloads.")
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument("--extreme", action="store_true", help="Generate extreme workloads.")
    kinds.add_argument(
        "--variants", nargs="*", choices=VARIANTS, help="Vary the consortium instead."
    )
    parser.add_argument("--without-suspension", action="store_true", help="On every box.")
    parser.add_argument(
        "--training-factor",
        type=float,
        default=1.0,
        help="The first tenant's real over its declared train_seconds. Only the others are judged.",
    )
    parser.add_argument("--work-fractions", metavar="MIN-MAX", help="Of every task, as 0.5-3.")
    parser.add_argument("--encoding", choices=get_args(Encoding), help="Of every task.")
    parser.add_argument("--skip-solo-runs", action="store_true", help="Classify no miss.")
    parser.add_argument("--output", type=Path, help="Write the reports, by workload, as JSON.")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    workloads = create_workloads(arguments)

    print(
        f"{'workload':<28} boxes  share useful updates/h"
        "  worst task        versions excluded  broken"
    )
    reports = []
    with ProcessPoolExecutor(arguments.processes) as executor:
        results = executor.map(partial(simulate_workload, arguments), workloads.values())
        for name, report in zip(workloads, results, strict=True):
            print(format_row(name, report), flush=True)
            reports.append(report)
    if arguments.output:
        arguments.output.write_bytes(
            msgspec.json.encode(dict(zip(workloads, reports, strict=True)))
        )
    rates = [report.updates_per_hour for report in reports if report.updates_per_hour]
    print(f"updates_per_hour: geometric mean {statistics.geometric_mean(rates or [1]):.0f}")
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

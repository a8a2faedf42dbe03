"""The workloads of the share's expected failures, as in tests/scheduling."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from lomara.core.commands import Command, UpdateTask
from lomara.protocol.link import GrantLeases, Order
from lomara.simulation.virtual.cells import VirtualCell
from lomara.simulation.virtual.generator import generate_workload
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import (
    BoxClass,
    Dataset,
    Fleet,
    Scale,
    Tenant,
    Workload,
    WorkloadTask,
    load_workload,
)
from lomara.verification.history import Event, LeaseEnd
from lomara.verification.report import create_report

LARGE_TASK_PATH = Path(__file__).parents[2] / "tests/scheduling/workloads/large-task-arrives.toml"


@dataclass(frozen=True)
class Case:
    workload: Workload
    commands: tuple[tuple[float, Command], ...] = ()  # With their times, in order.
    create_simulator: Callable[[Workload], Simulator] = Simulator

    def run(self) -> list[Event]:
        simulator = self.create_simulator(self.workload)
        simulator.run_until(0)
        for time, command in self.commands:
            if time > simulator.timeline.now:
                simulator.run_until(time)
            simulator.controller.apply(command)
        return simulator.run()


class UnderstatingSimulator(Simulator):
    """The task `other` trains for 4 times its train_seconds."""

    def _deliver(self, cell: VirtualCell, order: Order) -> None:
        if isinstance(order, GrantLeases) and order.terms.job == "other":
            terms = replace(order.terms, train_seconds=4 * order.terms.train_seconds)
            order = replace(order, terms=terms)
        super()._deliver(cell, order)


def create_task(name: str, **keys: object) -> WorkloadTask:
    defaults = {"dataset": "common", "model": "sensor", "update_mb": 2, "compute_units": 1}
    defaults |= {"train_seconds": 60, "round_seconds": 60, "min_updates": 1}
    return WorkloadTask(name, name, **(defaults | keys))


def create_boxes(box_count: int, slot_count: int = 2, uplink_mbps: float = 10) -> BoxClass:
    name = f"class-{slot_count}-4-{uplink_mbps}"
    return BoxClass(name, box_count, slot_count, 4, (uplink_mbps,) * 2, (100, 100))


def create_workload(
    classes: list[BoxClass], tasks: list[WorkloadTask], seconds: float = 700, **keys: float
) -> Workload:
    rare, absent = Dataset("rare", box_fraction=0.1), Dataset("absent", box_fraction=0)
    fleet, tenants = Fleet(tuple(classes), **keys), tuple(Tenant(x.name, 1) for x in tasks)
    return Workload(
        "test", 1, seconds, fleet, (Dataset("common"), rare, absent), tenants, tuple(tasks), ()
    )


def remove_suspension(workload: Workload) -> Workload:
    classes = tuple(replace(item, max_suspended_leases=0) for item in workload.fleet.classes)
    return replace(workload, fleet=replace(workload.fleet, classes=classes))


def create_synchronous_workloads() -> dict[str, Workload]:
    workloads = {}
    for name, task_count, speed_sigma, dropout, update_mb, train, seconds, max_leases in [
        ("on-unequal-boxes", 4, 0.3, 0.0, 20, 80, 180, None),
        ("on-less-unequal-boxes", 4, 0.2, 0.0, 20, 80, 180, None),
        ("needing-every-box", 3, 0.0, 0.0, 2, 80, 120, None),
        ("round-not-dividing-window", 1, 0.3, 0.1, 2, 155, 240, None),
        ("at-max-leases", 1, 0.2, 0.0, 2, 55, 100, 10),
    ]:
        keys = {"update_mb": update_mb, "train_seconds": train, "round_seconds": seconds}
        keys |= {"max_staleness": 0, "max_leases": max_leases}
        tasks = [create_task(f"t{index}", **keys) for index in range(task_count)]
        workloads[f"synchronous-{name}"] = create_workload(
            [create_boxes(100)], tasks, 1000, speed_sigma=speed_sigma, dropout_probability=dropout
        )
    keys = {"update_mb": 5, "min_updates": 5, "max_staleness": 0}
    tasks = [
        create_task(f"t{index}", start_seconds=2 * index, train_seconds=34, **keys)
        for index in range(3)
    ]
    workload = create_workload([create_boxes(60)], tasks, 1300, speed_sigma=0.2)
    workloads |= {f"staggered-{seed}": replace(workload, seed=seed) for seed in range(10, 22)}
    tasks = [
        create_task(f"t{train}", round_seconds=seconds, train_seconds=train, **keys)
        for seconds, train in [(180, 70), (240, 100), (240, 110)]
    ]
    tasks.append(
        create_task("limited", round_seconds=120, max_leases=12, update_mb=5, min_updates=5)
    )
    boxes = BoxClass("box", 80, 2, 4, (5, 20), (50, 200))
    workload = create_workload([boxes], tasks, 1500, speed_sigma=0.2, dropout_probability=0.1)
    return workloads | {"max-leases-beside-synchronous": replace(workload, seed=4)}


def create_workloads() -> dict[str, Workload]:
    workloads = create_synchronous_workloads()
    for name, seed, seconds in [
        ("whole-boxes-without-room", 4027, 1800),
        ("seed-24-without-room", 24, 900),
        ("seed-6031-without-room", 6031, 1800),
        ("seed-6033-without-room", 6033, 1800),
        ("unequal-slices", 40, 1800),
        ("raised-weight", 74, 1250),
    ]:
        workload = replace(generate_workload(seed), duration_seconds=seconds)
        workloads[name] = remove_suspension(workload) if "without-room" in name else workload
    workload = remove_suspension(replace(load_workload(str(LARGE_TASK_PATH)), duration_seconds=800))
    workloads |= {f"long-leases-{seed}": replace(workload, seed=seed) for seed in range(1, 9)}
    short_task = create_task("a", update_mb=0.01, train_seconds=0.6, round_seconds=2, max_leases=2)
    return workloads | {
        "short-leases-at-max-leases": create_workload([create_boxes(20)], [short_task], 610),
        "boxes-slower-than-declared": replace(
            load_workload("unreliable-declarations", Scale(0.2)), duration_seconds=1200
        ),
        "boxes-faster-than-declared": create_workload(
            [create_boxes(100)], [create_task("a")], 900, speed_sigma=0.5
        ),
    }


def create_changes_case(seed: int) -> Case:
    generator = random.Random(seed)
    task_count, train_seconds = generator.choice((2, 3, 5)), generator.choice((30, 60, 90))
    tasks = [
        create_task(name, train_seconds=train_seconds, round_seconds=generator.choice((120, 180)))
        for name in "abcde"[:task_count]
    ]
    times = sorted(generator.sample(range(250, 750), 4))
    return Case(
        create_workload([create_boxes(30)], tasks, 1400, speed_sigma=0.2),
        tuple((time, UpdateTask("a", {"config": {"r": time}})) for time in times),
    )


def create_abort_case(seed: int) -> Case:
    workload, generator = generate_workload(seed), random.Random(seed)
    tasks = tuple(replace(task, start_seconds=0.0, stop_seconds=None) for task in workload.tasks)
    seconds = {task.name: task.round_seconds * generator.choice([1, 1.5, 2]) for task in tasks}
    return Case(
        replace(workload, tasks=tasks, events=(), duration_seconds=1800),
        tuple((0, UpdateTask(name, {"abort_seconds": value})) for name, value in seconds.items()),
    )


def create_cases() -> dict[str, Case]:
    cases = {name: Case(workload) for name, workload in create_workloads().items()}
    target = ((0, UpdateTask("a", {"target_updates": 5})),)
    task = create_task("a", max_staleness=0, train_seconds=20, round_seconds=150, max_leases=5)
    cases["7.89"] = Case(create_workload([create_boxes(200)], [task], speed_sigma=0.3), target)
    task = create_task("a", train_seconds=20, round_seconds=600, max_staleness=0)
    workload = create_workload(
        [create_boxes(10, 1)], [task, create_task("b")], 900, speed_sigma=0.3
    )
    cases["7.133"] = Case(workload, target)
    cases["7.262-share"] = create_abort_case(7101)
    keys = {"update_mb": 150, "train_seconds": 30, "round_seconds": 350, "min_updates": 3}
    tasks = [create_task("a", **keys), create_task("b", start_seconds=170, **keys)]
    boxes = replace(create_boxes(8, uplink_mbps=5), max_suspended_leases=0)
    cases["7.262-versions"] = Case(
        create_workload([boxes], tasks, 6000),
        tuple((x.start_seconds, UpdateTask(x.name, {"abort_seconds": 350})) for x in tasks),
    )
    cases["7.291"] = create_changes_case(30)
    tasks = [
        create_task("other", round_seconds=80),
        create_task("task", train_seconds=45, round_seconds=90),
    ]
    workload = create_workload([create_boxes(30, 1)], tasks, 1500, speed_sigma=0.0)
    cases["7.390"] = Case(workload, create_simulator=UnderstatingSimulator)
    return cases


def describe_result(events: list[Event]) -> tuple[dict[str, float], str]:
    """Return each task's worst share by the checker, and a line with the report's figures."""
    report = create_report(events, include_bound=False)
    shares = {name: x.worst_share for name, x in report.tasks.items() if x.worst_share is not None}
    broken = [name for name, result in report.promises.items() if result.verdict == "broken"]
    outcomes = [event.outcome for event in events if isinstance(event, LeaseEnd)]
    worst_name = min(shares, key=shares.__getitem__)
    return shares, (
        f"share {shares[worst_name]:.3f} ({worst_name} from "
        f"{report.tasks[worst_name].worst_window.start_time:.0f} s), "
        f"useful {report.worst_useful_share:.3f}, {report.updates_per_hour:.0f} updates an hour, "
        f"{sum(x.version_count for x in report.tasks.values())} versions, {len(outcomes)} leases, "
        f"{outcomes.count('expired')} expired, {outcomes.count('revoked')} revoked, {broken=}"
    )

"""Seeded hostile workloads. Each mixes a random subset of the hard cases.

An ordinary workload oversubscribes its fleet with tasks that are consistent in themselves. An
extreme one also has fleets that demand leaves idle, and tasks whose own settings can rule out their
share, such as synchronous rounds that outlast the window or that slower boxes cannot meet.
"""

import math
import random
from dataclasses import dataclass

from lomara.simulation.workload import (
    BoxClass,
    Dataset,
    Fleet,
    Tenant,
    Workload,
    WorkloadEvent,
    WorkloadTask,
    validate_workload,
)

DURATION_SECONDS = 1800.0
MIN_HOLDER_COUNT = 40  # Of a dataset in an ordinary workload.
_ROUND_SECONDS = (60, 90, 120, 180, 240, 300, 450, 600, 900)
_UPDATE_MB = (2, 5, 10, 20, 50, 80, 120, 200)
_UPLINK_RANGES = ((5.0, 5.0), (5.0, 8.0), (8.0, 20.0), (8.0, 20.0), (15.0, 20.0), (20.0, 50.0))
# 0.23 in 300 s is 10% in every round of 120 s.
_DROPOUT_PROBABILITIES = (0.0, 0.05, 0.1, 0.1, 0.23)


def generate_workload(seed: int, *, is_extreme: bool = False) -> Workload:
    generator = random.Random(seed)
    is_tiny = generator.random() < 0.1
    low, high = (20, 600) if is_extreme else (20, 40) if is_tiny else (200, 800)
    fleet = _generate_fleet(generator, low * (high / low) ** generator.random())
    datasets = [Dataset("common")] + [
        Dataset(f"data-{index}", generator.uniform(0.3, 1), generator.choice((0.15, 0.5, 0.9)))
        for index in range(generator.randint(1, 4))
    ]
    if not is_extreme:
        datasets = [
            dataset
            for dataset in datasets
            if dataset.name == "common"
            or fleet.box_count * dataset.site_fraction * dataset.box_fraction >= MIN_HOLDER_COUNT
        ]
    tenants = [
        Tenant(f"tenant-{index}", generator.choice((1, 1, 2, 3, 5)))
        for index in range(generator.randint(2, 5))
    ]
    owners = [tenant for tenant in tenants for _ in range(generator.randint(1, 3))]
    slot_count = max(box_class.slot_count for box_class in fleet.classes)
    while not is_extreme and len(owners) < 4 * slot_count:
        owners.append(generator.choice(tenants))
    if generator.random() < 0.15 and (is_extreme or not is_tiny):
        owners += [tenants[0]] * generator.randint(6, 14)
    factory = _TaskFactory(generator, fleet, datasets, is_extreme)
    tasks = [factory.create_task(f"task-{index}", owner) for index, owner in enumerate(owners)]
    workload = Workload(
        f"generated-{seed}",
        seed,
        DURATION_SECONDS,
        fleet,
        tuple(datasets),
        tuple(tenants),
        tuple(tasks),
        tuple(_generate_events(generator, tenants, tasks)),
    )
    validate_workload(workload)
    return workload


def _generate_fleet(generator: random.Random, box_count: float) -> Fleet:
    class_count = generator.randint(1, 3)
    classes = []
    for index in range(class_count):
        slot_count = generator.choice((1, 2, 2, 2, 4))
        low, high = generator.choice(_UPLINK_RANGES)
        classes.append(
            BoxClass(
                f"class-{index}",
                math.ceil(box_count / class_count),
                slot_count,
                generator.choice((4, 4, 6, 8) if slot_count > 1 else (2, 4)),
                (low, high),
                (6 * low, 10 * high),
            )
        )
    return Fleet(
        tuple(classes),
        site_count=generator.randint(4, 20),
        site_size_skew=generator.choice((0.0, 0.8)),
        dropout_probability=generator.choice(_DROPOUT_PROBABILITIES),
        sample_count_sigma=1.0,
        speed_sigma=generator.choice((0.1, 0.2, 0.3)),
    )


@dataclass
class _TaskFactory:
    generator: random.Random
    fleet: Fleet
    datasets: list[Dataset]
    is_extreme: bool

    def __post_init__(self) -> None:
        # Each workload has its own mix, so that some have none of a case and some have many.
        self._synchronous_probability = self.generator.choice((0.0, 0.2, 0.5))
        self._late_probability = self.generator.choice((0.0, 0.2, 0.5))
        self._wide_probability = self.generator.choice((0.0, 0.15, 0.3))
        self._fixed_uplink_probability = self.generator.choice((0.0, 0.0, 0.3))

    def create_task(self, name: str, tenant: Tenant) -> WorkloadTask:
        generator = self.generator
        dataset, box_class = generator.choice(self.datasets), generator.choice(self.fleet.classes)
        update_mb = generator.choice(_UPDATE_MB)
        train_seconds = generator.choice((20, 30, 45, 60, 90, 150, 240))
        is_wide = generator.random() < self._wide_probability
        has_fixed_uplink = generator.random() < self._fixed_uplink_probability
        uplink_mbps = box_class.uplink_mbps[0] * generator.choice((0.4, 0.6, 1.0))
        max_staleness = generator.choice((1, 2, 2, 2))
        if generator.random() < self._synchronous_probability:
            max_staleness = 0

        # A researcher picks a round in which the targeted class can finish a lease.
        typical_mbps = uplink_mbps if has_fixed_uplink else sum(box_class.uplink_mbps) / 2
        lease_seconds = train_seconds + 8.8 * update_mb / typical_mbps
        ideal_seconds = lease_seconds * generator.uniform(*((1.3, 3), (0.8, 3))[max_staleness > 0])
        round_seconds = _find_round_seconds(ideal_seconds)

        if not self.is_extreme and max_staleness > 0:
            round_seconds = min(round_seconds, _find_round_seconds(1.2 * lease_seconds), 300)
        elif not self.is_extreme:
            slowest_mbps = min(box_class.uplink_mbps[0] for box_class in self.fleet.classes)
            slowest_seconds = 1.5 * train_seconds + 9.6 * update_mb / min(
                typical_mbps, slowest_mbps
            )
            round_seconds = _find_round_seconds(1.3 * slowest_seconds)
            if round_seconds > 300:
                round_seconds, max_staleness = 300, 2

        holder_count = self.fleet.box_count * dataset.site_fraction * dataset.box_fraction
        minimum_fraction = generator.choice((0.01, 0.02, 0.05, 0.1))
        if generator.random() < 0.02:
            minimum_fraction = 10  # It can never reach its minimum.
        is_late = generator.random() < self._late_probability
        start_seconds = generator.uniform(100, 1000) if is_late else 0.0
        return WorkloadTask(
            name=name,
            tenant=tenant.name,
            dataset=dataset.name,
            model="imaging" if update_mb > 50 else "text" if update_mb > 10 else "sensor",
            update_mb=update_mb,
            compute_units=box_class.compute_units if is_wide else generator.choice((1, 1, 2, 2, 3)),
            train_seconds=train_seconds,
            round_seconds=round_seconds,
            min_updates=math.ceil(holder_count * minimum_fraction),
            weight=generator.choice((1, 1, 2, 4)),
            uplink_mbps=uplink_mbps if has_fixed_uplink else None,
            max_staleness=max_staleness,
            max_leases=math.ceil(holder_count * 0.1)
            if generator.random() < 0.08 and (self.is_extreme or max_staleness > 0)
            else None,
            start_seconds=start_seconds,
            stop_seconds=start_seconds + 750 if generator.random() < 0.08 else None,
        )


def _find_round_seconds(seconds: float) -> int:
    return min(_ROUND_SECONDS, key=lambda choice: abs(math.log(choice / seconds)))


def _generate_events(
    generator: random.Random, tenants: list[Tenant], tasks: list[WorkloadTask]
) -> list[WorkloadEvent]:
    def draw_time() -> float:
        return generator.uniform(200, DURATION_SECONDS - 300)

    candidates = (
        WorkloadEvent(draw_time(), "kill", "leader", 60),
        WorkloadEvent(draw_time(), "disconnect", "sites", generator.uniform(60, 400), fraction=0.3),
        WorkloadEvent(
            draw_time(), "throttle", "sites", 600, fraction=0.25, factor=generator.uniform(0.3, 0.7)
        ),
        WorkloadEvent(
            draw_time(),
            "set_weight",
            generator.choice(tenants).name,
            weight=generator.choice((0.5, 6)),
        ),
        WorkloadEvent(draw_time(), "set_weight", generator.choice(tasks).name, 500, weight=8),
    )
    return [event for event in candidates if generator.random() < 0.25]

"""Seeded hostile workloads. Each mixes a random subset of the hard cases.

In an ordinary workload, demand exceeds the fleet and a task has more boxes than its share needs.
An extreme workload has no such margin. It often has no schedule that gives every task its share:
a task is owed every one of its boxes in every round, and other tasks' leases outlast those rounds.
"""

import math
import random
from collections import Counter

from msgspec.structs import replace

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
# In an ordinary workload, a task's weighted share is at most this fraction of what its boxes can
# give it at one lease per round.
MAX_NEEDED_FRACTION = 0.6
MAX_TASK_COUNT = 24  # An ordinary workload that would need more is drawn again.
_ROUND_SECONDS = (30, 45, 60, 90, 120, 180, 240, 300, 450, 600, 900)
_UPDATE_MB = (2, 5, 10, 20, 50, 80, 120, 200)
_UPLINK_RANGES = ((5.0, 5.0), (5.0, 8.0), (8.0, 20.0), (8.0, 20.0), (15.0, 20.0), (20.0, 50.0))
# 0.23 in 300 s is 10% in every round of 120 s.
_DROPOUT_PROBABILITIES = (0.0, 0.05, 0.1, 0.1, 0.23)


def generate_workload(seed: int, *, is_extreme: bool = False) -> Workload:
    generator = random.Random(seed)
    low, high = (20, 600) if is_extreme else (200, 600)
    fleet = _generate_fleet(generator, low * (high / low) ** generator.random())
    box_fractions = (0.15, 0.5, 0.9) if is_extreme else (0.6, 0.8, 0.9)
    datasets = [Dataset("common")] + [
        Dataset(f"data-{index}", generator.uniform(0.5, 1), generator.choice(box_fractions))
        for index in range(generator.randint(1, 4))
    ]
    tenants = [
        Tenant(f"tenant-{index}", generator.choice((1, 1, 2, 3, 5) if is_extreme else (1, 2, 3)))
        for index in range(generator.randint(2, 5))
    ]
    owners = [tenant for tenant in tenants for _ in range(generator.randint(1, 3))]
    if generator.random() < 0.15:
        owners += [tenants[0]] * generator.randint(6, 14)
    factory = _TaskFactory(generator, fleet, datasets, is_extreme)
    tasks = [factory.create_task(f"task-{index}", owner) for index, owner in enumerate(owners)]
    while not is_extreme and (tenant := factory.find_overentitled_tenant(tenants, tasks)):
        if len(tasks) >= MAX_TASK_COUNT:
            return replace(generate_workload(generator.getrandbits(48)), name=f"generated-{seed}")
        task = factory.create_task(f"task-{len(tasks)}", tenant)
        tasks.append(replace(task, start_seconds=0.0, stop_seconds=None, max_leases=None))
    events = _generate_events(generator, tenants, tasks)
    workload = Workload(
        f"generated-{seed}",
        seed,
        DURATION_SECONDS,
        fleet,
        tuple(datasets),
        tuple(tenants),
        tuple(tasks),
        tuple(events),
    )
    validate_workload(workload)
    return workload


def _generate_fleet(generator: random.Random, box_count: float) -> Fleet:
    class_count = generator.randint(1, 3)
    classes = []
    for index in range(class_count):
        slot_count = generator.choice((1, 2, 2, 2, 2, 4))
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


class _TaskFactory:
    def __init__(
        self, generator: random.Random, fleet: Fleet, datasets: list[Dataset], is_extreme: bool
    ) -> None:
        self._generator = generator
        self._fleet = fleet
        self._datasets = datasets
        self._is_extreme = is_extreme
        # Each workload has its own mix, so that some have none of a case and some have many.
        scale = 1.0 if is_extreme else 0.5
        self._synchronous_probability = scale * generator.choice((0.0, 0.2, 0.5))
        self._late_probability = generator.choice((0.0, 0.2, 0.5))
        self._wide_probability = scale * generator.choice((0.0, 0.15, 0.3))
        self._fixed_uplink_probability = scale * generator.choice((0.0, 0.0, 0.3))
        self._lease_counts: dict[str, float] = {}  # What each task's boxes can hold on average.

    def create_task(self, name: str, tenant: Tenant) -> WorkloadTask:
        generator, classes = self._generator, self._fleet.classes
        dataset, box_class = generator.choice(self._datasets), generator.choice(classes)
        update_mb = generator.choice(_UPDATE_MB)
        train_seconds = generator.choice((20, 30, 45, 60, 90, 150, 240))
        is_wide = generator.random() < self._wide_probability
        uplink_mbps = None
        if generator.random() < self._fixed_uplink_probability:
            uplink_mbps = box_class.uplink_mbps[0] * generator.choice((0.4, 0.6, 1.0))
        is_synchronous = generator.random() < self._synchronous_probability

        def estimate_seconds(mbps: float) -> float:
            return train_seconds + 8.8 * update_mb / (uplink_mbps or mbps)

        typical_seconds = estimate_seconds(sum(box_class.uplink_mbps) / 2)
        slowest_seconds = estimate_seconds(min(c.uplink_mbps[0] / c.slot_count for c in classes))
        max_staleness, round_seconds = self._choose_rounds(
            is_synchronous, typical_seconds, slowest_seconds
        )
        holder_count = self._fleet.box_count * dataset.site_fraction * dataset.box_fraction
        self._lease_counts[name] = holder_count * min(1.0, typical_seconds / round_seconds)
        minimum_fraction = generator.choice((0.005, 0.01, 0.02, 0.05))
        if generator.random() < 0.02:
            minimum_fraction = 10  # It can never reach its minimum.
        is_limited = generator.random() < 0.08 and (self._is_extreme or max_staleness > 0)
        is_late = generator.random() < self._late_probability
        start_seconds = generator.uniform(100, 1000) if is_late else 0.0
        compute_units = generator.choice(
            (1, 1, 2, 2, 3) if self._is_extreme else (1, 1, 1, 2, 2, 3)
        )
        return WorkloadTask(
            name=name,
            tenant=tenant.name,
            dataset=dataset.name,
            model="imaging" if update_mb > 50 else "text" if update_mb > 10 else "sensor",
            update_mb=update_mb,
            compute_units=box_class.compute_units if is_wide else compute_units,
            train_seconds=train_seconds,
            round_seconds=round_seconds,
            min_updates=math.ceil(holder_count * minimum_fraction),
            weight=generator.choice((1, 1, 2, 4) if self._is_extreme else (1, 1, 2)),
            uplink_mbps=uplink_mbps,
            max_staleness=max_staleness,
            max_leases=math.ceil(holder_count * 0.1) if is_limited else None,
            start_seconds=start_seconds,
            stop_seconds=start_seconds + 750 if generator.random() < 0.08 else None,
        )

    def _choose_rounds(
        self, is_synchronous: bool, typical_seconds: float, slowest_seconds: float
    ) -> tuple[int, int]:
        """Return max_staleness and round_seconds. Ordinary rounds suit the slowest boxes."""
        generator = self._generator
        if self._is_extreme:
            seconds = typical_seconds * generator.uniform(1.3 if is_synchronous else 0.8, 3)
            return 0 if is_synchronous else generator.choice((1, 2, 2, 2)), _snap_round(seconds)
        if is_synchronous and 2 * slowest_seconds <= 300:
            return 0, _snap_round(2 * slowest_seconds)
        seconds = max(typical_seconds * generator.uniform(1.0, 2.0), slowest_seconds / 2)
        return 2, _snap_round(seconds)

    def find_overentitled_tenant(
        self, tenants: list[Tenant], tasks: list[WorkloadTask]
    ) -> Tenant | None:
        """Return a tenant with a task whose share exceeds MAX_NEEDED_FRACTION at any time."""
        lasting = [t for t in tasks if not (t.start_seconds or t.stop_seconds or t.max_leases)]
        totals: Counter[str] = Counter()
        for task in lasting:
            totals[task.tenant] += int(task.weight)
        slot_count = sum(c.box_count * c.slot_count for c in self._fleet.classes)
        slots_per_weight = slot_count / sum(tenant.weight for tenant in tenants)
        for tenant in tenants:
            if not totals[tenant.name] or any(
                slots_per_weight * tenant.weight * task.weight / totals[tenant.name]
                > MAX_NEEDED_FRACTION * self._lease_counts[task.name]
                for task in tasks
                if task.tenant == tenant.name
            ):
                return tenant
        return None


def _snap_round(seconds: float) -> int:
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

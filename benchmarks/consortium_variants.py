"""The consortium on 480 boxes, with one change that its users could make. See share_sweep.py."""

import random
from collections.abc import Callable

from msgspec.structs import replace

from lomara.simulation.workload import (
    Dataset,
    Scale,
    Workload,
    WorkloadEvent,
    WorkloadTask,
    load_workload,
)

FLEET_SCALE = 0.04
DURATION_SECONDS = 1800.0
RARE_DATASET = Dataset("rare", site_fraction=0.3, box_fraction=0.4)


class Editor:
    def __init__(self, seed: int) -> None:
        workload = load_workload("consortium", Scale(FLEET_SCALE))
        datasets = (*workload.datasets, RARE_DATASET)
        self.workload = replace(
            workload, seed=seed, duration_seconds=DURATION_SECONDS, datasets=datasets
        )
        self.generator = random.Random(seed)
        self.time = self.generator.uniform(300, 900)

    def edit_tasks(self, is_selected: Callable[[WorkloadTask], bool], **keys: object) -> "Editor":
        tasks = (replace(t, **keys) if is_selected(t) else t for t in self.workload.tasks)
        self.workload = replace(self.workload, tasks=tuple(tasks))
        return self

    def edit_large(self, **keys: object) -> "Editor":
        return self.edit_tasks(lambda task: task.update_mb >= 80, **keys)

    def edit_small(self, **keys: object) -> "Editor":
        return self.edit_tasks(lambda task: task.update_mb <= 10, **keys)

    def edit_sample(self, task_count: int, **keys: object) -> "Editor":
        sample = self.generator.sample(self.workload.tasks, task_count)
        return self.edit_tasks(sample.__contains__, **keys)

    def stagger_tasks(self, interval_seconds: float) -> "Editor":
        for index, task in enumerate(self.workload.tasks):
            self.edit_tasks(task.__eq__, start_seconds=index * interval_seconds)
        return self

    def edit_fleet(self, **keys: object) -> "Editor":
        self.workload = replace(self.workload, fleet=replace(self.workload.fleet, **keys))
        return self

    def edit_boxes(self, **keys: object) -> "Editor":
        return self.edit_fleet(
            classes=tuple(replace(item, **keys) for item in self.workload.fleet.classes)
        )

    def add_event(self, action: str, target: str, **keys: object) -> "Editor":
        event = WorkloadEvent(self.time, action, target, **keys)
        self.workload = replace(self.workload, events=(*self.workload.events, event))
        return self

    def choose_tenant(self) -> str:
        return self.generator.choice(self.workload.tenants).name


VARIANTS: dict[str, Callable[[Editor], Editor]] = {
    "submitted-2s-apart": lambda e: e.stagger_tasks(2),
    "submitted-20s-apart": lambda e: e.stagger_tasks(20),
    "late": lambda e: e.edit_sample(6, start_seconds=e.time),
    "late-after-one": lambda e: e.edit_sample(13, start_seconds=e.time),
    "late-among-long": lambda e: e.edit_large(train_seconds=600, round_seconds=600).edit_small(
        start_seconds=e.time
    ),
    "cancelled": lambda e: e.edit_sample(4, stop_seconds=e.time + 400),
    "large-cancelled": lambda e: e.edit_large(stop_seconds=e.time + 400),
    "large-replaced": lambda e: e.edit_large(stop_seconds=e.time + 400).edit_small(
        start_seconds=e.time + 400
    ),
    "weight-raised": lambda e: e.add_event("set_weight", e.choose_tenant(), weight=10),
    "weight-lowered": lambda e: e.add_event("set_weight", e.choose_tenant(), weight=0.1),
    "synchronous": lambda e: e.edit_sample(3, max_staleness=0),
    "small-synchronous": lambda e: e.edit_small(max_staleness=0),
    "all-synchronous": lambda e: e.edit_sample(14, max_staleness=0),
    "synchronous-minimum": lambda e: e.edit_sample(2, max_staleness=0, min_updates=100),
    "synchronous-limited": lambda e: e.edit_sample(2, max_staleness=0, max_leases=40),
    "limited": lambda e: e.edit_sample(4, max_leases=25),
    "rare-dataset": lambda e: e.edit_sample(3, dataset=RARE_DATASET.name, min_updates=3),
    "whole-box": lambda e: e.edit_sample(2, compute_units=4),
    "whole-box-of-one-class": lambda e: e.edit_sample(2, compute_units=6, min_updates=3),
    "declared-uplink": lambda e: e.edit_sample(4, uplink_mbps=4),
    "long-rounds": lambda e: e.edit_sample(2, round_seconds=1500),
    "short-rounds": lambda e: e.edit_small(round_seconds=10, train_seconds=3),
    "unreachable-minimum": lambda e: e.edit_sample(2, min_updates=100_000),
    "one-slot": lambda e: e.edit_boxes(slot_count=1),
    "eight-slots": lambda e: e.edit_boxes(slot_count=8, compute_units=16, box_count=40),
    "5-mbps": lambda e: e.edit_boxes(uplink_mbps=(5, 5)),
    "uneven-speeds": lambda e: e.edit_fleet(speed_sigma=0.6),
    "heavy-dropout": lambda e: e.edit_fleet(dropout_probability=0.23),
    "outage": lambda e: e.add_event("disconnect", "sites", duration_seconds=120, fraction=0.5),
    "throttled": lambda e: e.add_event("throttle", "sites", fraction=0.4, factor=0.3),
}


def create_variant(name: str, seed: int) -> Workload:
    return VARIANTS[name](Editor(seed)).workload

"""Builders of small workloads for the scheduler's tests."""

from pathlib import Path

from msgspec.structs import replace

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


def run_to_end(generator):
    """Exhaust a generator and return its return value."""
    while True:
        try:
            next(generator)
        except StopIteration as stop:
            return stop.value


def create_task(name, tenant=None, **keys):
    defaults = {
        "dataset": "common",
        "model": "sensor",
        "update_mb": 2,
        "compute_units": 1,
        "train_seconds": 60,
        "round_seconds": 60,
        "min_updates": 1,
    }
    return WorkloadTask(name, tenant or name, **(defaults | keys))


def create_boxes(box_count, slot_count=2, compute_units=4, uplink_mbps=10):
    name = f"class-{slot_count}-{compute_units}-{uplink_mbps}"
    return BoxClass(name, box_count, slot_count, compute_units, (uplink_mbps,) * 2, (100, 100))


def create_workload(classes, tasks, seconds=700, weights=None, events=(), **fleet_keys):
    tenants = dict.fromkeys(task.tenant for task in tasks)
    return Workload(
        "test",
        1,
        seconds,
        Fleet(tuple(classes), **fleet_keys),
        (Dataset("common"), Dataset("rare", box_fraction=0.1), Dataset("absent", box_fraction=0)),
        tuple(Tenant(name, (weights or {}).get(name, 1)) for name in tenants),
        tuple(tasks),
        tuple(events),
    )


def load_test_workload(name):
    directory = Path(__file__).parents[1] / "scheduling" / "workloads"
    return load_workload(str(directory / f"{name}.toml"))


def create_generated_workload(seed, seconds, **box_keys):
    return edit_workload(generate_workload(seed), seconds, **box_keys)


def create_synchronous_consortium(seed, seconds):
    """Return the variant `all-synchronous` of benchmarks/consortium_variants.py."""
    workload = load_workload("consortium", Scale(0.04))
    return replace(
        workload,
        seed=seed,
        duration_seconds=seconds,
        datasets=(*workload.datasets, Dataset("rare", site_fraction=0.3, box_fraction=0.4)),
        tasks=tuple(replace(task, max_staleness=0) for task in workload.tasks),
    )


def edit_workload(workload, seconds, **box_keys):
    classes = tuple(replace(item, **box_keys) for item in workload.fleet.classes)
    return replace(
        workload, fleet=replace(workload.fleet, classes=classes), duration_seconds=seconds
    )


def start_simulation(workload, seconds=1.0):
    simulator = Simulator(workload)
    simulator.run_until(seconds)
    return simulator

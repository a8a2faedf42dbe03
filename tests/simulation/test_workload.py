"""The workload format and its expansion into boxes."""

from collections import Counter

import pytest
from msgspec.structs import replace

from lomara.protocol.errors import LomaraError
from lomara.simulation.population import Population
from lomara.simulation.workload import (
    BUILTIN_DIRECTORY,
    Scale,
    WorkloadEvent,
    create_task_spec,
    list_weight_changes,
    load_workload,
)

CONSORTIUM_TEXT = (BUILTIN_DIRECTORY / "consortium.toml").read_text()
EVENT = "[[events]]\nat_seconds = 1\n"


@pytest.mark.parametrize("path", sorted(BUILTIN_DIRECTORY.glob("*.toml")), ids=lambda p: p.stem)
def test_builtin_workload_loads_by_name(path):
    assert load_workload(path.stem).name == path.stem


def test_scales_multiply_counts_sizes_and_rates():
    workload = load_workload("consortium", Scale(fleet_scale=0.07, size_scale=0.5, time_scale=9))

    assert [box_class.box_count for box_class in workload.fleet.classes] == [210, 490, 140]
    assert workload.fleet.classes[0].uplink_mbps == (2.5, 4)
    assert [task.min_updates for task in workload.tasks[:2]] == [21, 11]
    assert (workload.tasks[0].update_mb, workload.tasks[0].round_seconds) == (100, 300)


def test_target_updates_is_scaled_and_submitted():
    workload = load_workload("short-rounds", Scale(fleet_scale=2))

    specs = [create_task_spec(workload, task) for task in workload.tasks]

    assert [spec.target_updates for spec in specs] == [16, 16, "all"]


@pytest.mark.parametrize("value", [0, -1, float("nan"), float("inf")])
def test_scale_must_be_positive(value):
    with pytest.raises(LomaraError, match="--size-scale"):
        Scale(size_scale=value)


@pytest.mark.parametrize(
    ("old", "new", "expected_text"),
    [
        ("site_count", "hospital_count", "hospital_count"),
        ("[5, 8]", "[8, 5]", "rural: uplink_mbps"),
        ("update_mb = 80", "update_mb = nan", "update_mb"),
        ('tenant = "pathology"', 'tenant = "nobody"', "tenant is nobody"),
        ('name = "nodule"', 'name = "pneumonia"', "pneumonia is used 2 times"),
        ('dataset = "xray"', 'dataset = "xray"\nmerge_family = "f"', "update_mb differs"),
        ('dataset = "xray"', 'dataset = "xray"\nsites = ["a", "!b"]', "pneumonia: key `sites`"),
        ("[fleet]", EVENT + 'action = "wipe"\ntarget = "minority"\n[fleet]', "target is minority"),
        ("[fleet]", EVENT + 'action = "disconnect"\ntarget = "sites"\n[fleet]', "fraction is req"),
    ],
)
def test_invalid_workload_names_the_cause(tmp_path, old, new, expected_text):
    path = tmp_path / "workload.toml"
    path.write_text(CONSORTIUM_TEXT.replace(old, new))

    with pytest.raises(LomaraError, match=expected_text):
        load_workload(path)


def test_family_members_consent_to_each_other():
    workload = load_workload("consortium-families")
    task = next(task for task in workload.tasks if task.name == "arrhythmia")

    spec = create_task_spec(workload, task)

    assert (spec.merge_size, spec.merge_tenants) == (3, ("intensive-care",))


def test_weight_change_is_undone_after_its_duration():
    events = (
        WorkloadEvent(10, "set_weight", "radiology", weight=5),
        WorkloadEvent(20, "set_weight", "radiology", duration_seconds=5, weight=7),
        WorkloadEvent(30, "set_weight", "pneumonia", duration_seconds=5, weight=9),
    )

    changes = list_weight_changes(replace(load_workload("consortium"), events=events))

    expected = [(10, 5), (20, 7), (25, 5), (30, 9), (35, 2)]
    assert [(change.time, change.weight) for change in changes] == expected


def test_shards_partition_the_same_fleet():
    workload = load_workload("demo")
    shards = [box for index in range(3) for box in Population(workload).create_boxes(index, 3)]

    assert sorted(shards, key=lambda box: box.index) == list(Population(workload).create_boxes())


def test_fleet_has_the_declared_distributions():
    boxes = list(Population(load_workload("consortium")).create_boxes())

    site_sizes = Counter(box.site for box in boxes)
    assert site_sizes["site-0"] / site_sizes["site-1"] == pytest.approx(2**0.8, rel=0.01)
    assert sum(box.capacity.uplink_mbps < 8 for box in boxes) == 3000
    assert len({box.site for box in boxes if "slides" in box.capacity.datasets}) == 24
    assert sum("notes" in box.capacity.datasets for box in boxes) == 10_800
    early_dropout_count = sum(bool(box.outages) and box.outages[0][0] < 300 for box in boxes)
    assert early_dropout_count == pytest.approx(1200, rel=0.08)


def test_events_reach_their_fraction_of_the_fleet():
    events = (
        WorkloadEvent(100, "disconnect", "sites", duration_seconds=50, fraction=0.25),
        WorkloadEvent(100, "throttle", "boxes", fraction=0.5, factor=0.1),
    )
    workload = load_workload("demo")
    fleet = replace(workload.fleet, dropout_probability=0)

    boxes = list(Population(replace(workload, fleet=fleet, events=events)).create_boxes())

    assert len({box.site for box in boxes if box.outages == ((100, 150),)}) == 10
    assert sum(box.get_uplink_factor(100) == 0.1 for box in boxes) == len(boxes) / 2
    assert all(box.get_uplink_factor(99) == 1 for box in boxes)

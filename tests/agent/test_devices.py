"""Each lease gets its own GPUs. No test needs one: they compare what the trainers are told."""

import json

import pytest
from support.hospitals import open_hospital
from support.policies import write_policy
from support.waiting import wait_until

from lomara.agent.site.devices import DeviceAllocator
from lomara.agent.site.policy import load_policy
from lomara.agent.work import WorkError
from lomara.protocol.errors import LomaraError

CAPACITY = {"slot_count": 3, "compute_units": 3, "uplink_mbps": 900, "downlink_mbps": 900}
TRAINER = """
import json, os, time
from lomara.trainer import TrainResult

def train(model, context):
    directory = context.data_path.parent
    record = [os.environ["CUDA_VISIBLE_DEVICES"], context.devices, context.slot_index]
    (directory / f"{context.task}.tmp").write_text(json.dumps(record))
    (directory / f"{context.task}.tmp").rename(directory / f"{context.task}.json")
    while not (directory / f"{context.task}.end").exists():
        time.sleep(0.02)
    return TrainResult(model, 10)
"""


def test_declared_gpus_are_exclusive_and_a_job_gets_its_last_ones_again():
    allocator, declared = DeviceAllocator(), ("0", "1", "2")
    assert allocator.assign_devices("box:1", "a", 1, declared).visible_devices == ("0",)
    assert allocator.assign_devices("box:2", "b", 2, declared).visible_devices == ("1", "2")
    assert allocator.assign_devices("box:3", "c", 0, declared) == (2, (), True)
    with pytest.raises(WorkError):
        allocator.assign_devices("box:4", "d", 1, declared)

    allocator.release_devices("box:1")
    allocator.release_devices("box:2")
    assert allocator.assign_devices("box:5", "b", 2, declared) == (0, ("1", "2"), True)


@pytest.mark.parametrize(
    ("inherited", "expected"),
    [
        ("4,5", [("4", "5"), ("5", "4"), ("4", "5")]),
        ("4", [None] * 3),
        ("", [None] * 3),
        ("-1,4,5", [None] * 3),
    ],
)
def test_undeclared_gpus_stay_visible_with_the_least_used_first(monkeypatch, inherited, expected):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", inherited)
    allocator = DeviceAllocator()
    assignments = [allocator.assign_devices(name, name, 0, None) for name in "abc"]
    assert [item.visible_devices for item in assignments] == expected
    assert [item.slot_index for item in assignments] == [0, 1, 2]


@pytest.mark.parametrize(
    ("gpus", "expected"), [(1, ("6",)), (0, ()), ([7, "GPU-8f3a"], ("7", "GPU-8f3a"))]
)
def test_policy_declares_a_count_or_a_list(monkeypatch, tmp_path, gpus, expected):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "6,7")
    policy = load_policy(write_policy(tmp_path, capacity=CAPACITY | {"gpus": gpus}))
    assert policy.capacity.list_gpus() == expected
    assert policy.get_capacity().gpus == len(expected)


@pytest.mark.parametrize(
    ("gpus", "message"),
    [(3, "CUDA_VISIBLE_DEVICES lists 2"), ([6, "6"], "each GPU once"), (["0,1"], "capacity.gpus")],
)
def test_policy_refuses_gpus_that_are_not_distinct_devices(monkeypatch, tmp_path, gpus, message):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "6,7")
    with pytest.raises(LomaraError, match=message):
        load_policy(write_policy(tmp_path, capacity=CAPACITY | {"gpus": gpus}))


@pytest.mark.slow
def test_real_box_runs_only_the_leases_that_its_gpus_and_memory_allow(cluster, tmp_path):
    directory = tmp_path / "gpu-box"
    (tmp_path / "device_trainer.py").write_text(TRAINER)
    trainers = {"trainer": {"entry": "device_trainer", "directory": str(tmp_path)}}

    def read_assignment(task):
        wait_until((directory / f"{task}.json").exists, timeout=60)
        return json.loads((directory / f"{task}.json").read_text())

    with open_hospital(cluster, tmp_path) as hospital:
        capacity = CAPACITY | {"gpus": [4, 5], "memory_mb": 1000}
        hospital.start_box("gpu-box", capacity=capacity, trainers=trainers)
        hospital.submit_task("first", gpus=1, memory_mb=600)
        assert read_assignment("first") == ["4", ["4"], 0]
        hospital.submit_task("second", gpus=1)
        assert read_assignment("second") == ["5", ["5"], 1]
        hospital.submit_task("third", gpus=1)
        hospital.submit_task("large", memory_mb=600)
        hospital.submit_task("plain")
        assert read_assignment("plain") == ["", [], 2]
        (directory / "plain.end").touch()
        hospital.wait_for_task("plain")
        assert not any((directory / f"{name}.json").exists() for name in ("third", "large"))

        for name in ("second", "third"):
            (directory / f"{name}.end").touch()
        hospital.wait_for_task("third")
        assert read_assignment("third")[:2] == ["5", ["5"]]
        assert not (directory / "large.json").exists()
        for name in ("first", "large"):
            (directory / f"{name}.end").touch()
        hospital.wait_for_task("large")

        (warning,) = hospital.submit_task("too-wide", gpus=3)
        assert "they declare fewer than gpus=3" in warning
        assert all(
            not task.error_counts
            for task in map(hospital.researcher.get_task, ("first", "third", "large"))
        )

"""One short run, and errors planted in its record."""

import copy
import subprocess
import sys
from pathlib import Path

from differential.comparison import list_differences, select_best_training_version
from differential.features import create_case, list_absent_features
from differential.run import run_case

LEVELS = {
    "encoding": "int8",
    "optimizer": "fedadam",
    "staleness": "stale",
    "merging": "merged",
    "evaluation": "evaluated",
    "work": "elastic",
}


def get_last_version(record):
    return record.tasks["second"].versions[-1]


def change_tensor(record):
    get_last_version(record).tensors["weight"][3, 4] += 1e-4


def change_counter(record):
    get_last_version(record).tensors["head.count"][0] += 2


def repeat_statistic(record):
    previous, last = record.tasks["second"].versions[-2:]
    last.tensors["norm.running_var"] = previous.tensors["norm.running_var"]


def drop_update(record):
    for task in record.tasks.values():
        del task.versions[1].manifest["updates"][0]


def repeat_update(record):
    updates = get_last_version(record).manifest["updates"]
    updates.append(updates[0])


def change_weight(record):
    get_last_version(record).manifest["updates"][0]["weight"] *= 1.001


def change_work_scale(record):
    get_last_version(record).manifest["work_scale"] *= 1.001


def exchange_metrics(record):
    get_last_version(record).info["metrics"] = record.tasks["first"].versions[-1].info["metrics"]


def lose_evaluation(record):
    get_last_version(record).info["evaluation_count"] -= 1


def change_array(record):
    get_last_version(record).arrays["south"]["counts"][1, 7] += 1


def worsen_best_version(record):
    task = record.tasks["second"]
    task.spec["evaluation_box_count"] = 0
    task.best_version = 2 if select_best_training_version(record, "second") == 1 else 1


PLANTED_ERRORS = {
    change_tensor: "tensor weight",
    change_counter: "tensor head.count",
    repeat_statistic: "tensor norm.running_var",
    drop_update: "neither published nor pending",
    repeat_update: "2 updates of",
    change_weight: "expected weight",
    change_work_scale: "has work_scale",
    exchange_metrics: "has metrics",
    lose_evaluation: "has evaluation",
    change_array: "array counts",
    worsen_best_version: "the best version",
}


def test_short_run_equals_the_reference_unless_an_error_is_planted(tmp_path):
    record = run_case(create_case(LEVELS, seed=0, version_count=5, node_count=1), tmp_path)

    assert list_differences(record) == []
    assert list_absent_features(LEVELS, record) == []
    absent = {"merging": "split", "gateways": "gateway", "failover": "failover"}
    assert list_absent_features(absent, record) == list(absent.values())
    for plant_error, expected_text in PLANTED_ERRORS.items():
        changed = copy.deepcopy(record)
        plant_error(changed)
        assert expected_text in "\n".join(list_differences(changed)), plant_error.__name__


def test_comparison_imports_nothing_of_the_product():
    code = "import sys, differential.comparison; sys.exit('lomara' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[1], check=True)

"""Queued grants exclude target_updates and merging, so they cannot be a factor of the pairs."""

import json
from itertools import product

import pytest

from differential import run
from differential.comparison import list_differences
from differential.features import create_case, list_absent_features
from differential.trainer import get_marker_path
from differential.workload import BOX_NAMES, SITES

ONE_SLOT = {"slot_count": 1, "compute_units": 1}
ROWS = [
    {"encoding": "int8", "optimizer": "fedavgm", "work": "elastic", "failover": "failover"},
    {"encoding": "native", "gateways": "min_sum_size", "cells": "two_cells"},
]


def list_queued_leases(directory) -> set[str]:
    logs = [(directory / box / "agent.log").read_text() for box in BOX_NAMES]
    lines = [line for log in logs for line in log.splitlines() if "a queued grant" in line]
    return {json.loads(line)["lease"] for line in lines}


@pytest.mark.slow
@pytest.mark.parametrize("levels", ROWS, ids=lambda levels: "-".join(levels.values()))
def test_versions_of_queued_leases_equal_the_reference(levels, tmp_path, monkeypatch):
    monkeypatch.setenv("LOMARA_LOG_LEVEL", "DEBUG")
    case = create_case(
        levels, ROWS.index(levels), task_names=("first", "second", "third"), version_count=6
    )
    case.capacity = ONE_SLOT
    case.keys |= {"target_updates": None, "max_staleness": 8, "round_seconds": 1}
    case.keys |= {"train_seconds": 0.05}  # So a successor is granted with its predecessor.

    def release_trainers(*_):
        """A trainer that waited for another task's version would hold its box's only slot."""
        for key in product(case.task_names, SITES, range(case.version_count)):
            get_marker_path(tmp_path / "markers", *key).touch()

    case.training_events = {0: release_trainers}
    record = run.run_case(case, tmp_path)

    assert list_differences(record) == []
    assert list_absent_features(levels, record) == []
    assert list_queued_leases(tmp_path) & {update["lease"] for update in record.list_updates()}

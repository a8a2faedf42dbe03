"""`lomara verify` on files that have only the documented fields."""

import json
import os
import random
from pathlib import Path

import pytest
from typer.testing import CliRunner

from lomara.cli.main import app
from lomara.protocol.errors import LomaraError
from lomara.verification import history

LINES = [
    '{"time": 0, "type": "box_up", "box": "b", "site": "s", "slot_count": 1, "compute_units": 4,'
    ' "uplink_mbps": 10, "downlink_mbps": 50, "datasets": ["d"], "extra": 1}',
    '{"time": 0, "type": "task_start", "task": "[red]t", "tenant_weight": 1, "tenant": "x",'
    ' "weight": 1, "dataset": "d", "model": "text", "update_mb": 2, "compute_units": 1,'
    ' "uplink_mbps": null, "train_seconds": 5, "round_seconds": 30, "min_updates": 1,'
    ' "max_staleness": 2, "max_leases": null, "start_seconds": 0, "stop_seconds": null}',
    '{"time": 1, "type": "lease_start", "lease": "l", "box": "b", "tasks": ["[red]t"],'
    ' "slot_count": 1, "compute_units": 1, "uplink_mbps": 5, "node": "n"}',
    '{"time": 9, "type": "lease_end", "lease": "l", "outcome": "uploaded"}',
    '{"time": 10, "type": "ack", "lease": "l"}',
    '{"time": 31, "type": "version", "task": "[red]t", "version": 1, "leases": ["l"],'
    ' "due_time": 30, "digest": "d1", "node": "n"}',
    '{"time": 60, "type": "end"}',
]


@pytest.fixture
def verify_shards(tmp_path):
    def verify(*shards, options=()):
        paths = [tmp_path / f"shard-{index}.jsonl" for index in range(len(shards))]
        for path, lines in zip(paths, shards, strict=True):
            path.write_text("\n".join(lines))
        return CliRunner().invoke(app, ["verify", *map(str, [*paths, *options])])

    return verify


def test_short_history_passes_with_share_not_evaluated(verify_shards, tmp_path):
    result = verify_shards(LINES[::2], LINES[1::2], options=["--report", tmp_path / "report.json"])

    assert result.exit_code == 0
    assert "every window: not evaluated" in result.output
    assert "[red]t" in result.output
    assert json.loads((tmp_path / "report.json").read_text())["publish_lag_seconds"]["max"] == 1


def test_report_records_the_clock_skew(verify_shards, tmp_path):
    path = tmp_path / "report.json"
    result = verify_shards(LINES, options=["--clock-skew-seconds", 0.25, "--report", path])

    assert "clock_skew_seconds=0.25" in result.output
    assert json.loads(path.read_text())["clock_skew_seconds"] == 0.25


def test_broken_promise_exits_with_status_1(verify_shards):
    result = verify_shards(LINES[:5] + LINES[6:])

    assert result.exit_code == 1
    assert "lease l was acknowledged" in result.output


@pytest.mark.parametrize("lines", [LINES[:1], LINES[1:2], LINES[:5], LINES[-1:]])
def test_truncated_history_is_no_violation(verify_shards, lines):
    result = verify_shards(lines)

    assert result.exit_code == 0
    assert "not evaluated" in result.output


@pytest.mark.parametrize(
    ("lines", "expected_text"),
    [
        ([], "is empty"),
        ([LINES[0], "{"], "line 2"),
        (['{"time": 1, "type": "ack"}'], "field `lease`"),
        (['{"time": 1, "type": "other"}'], "'other'"),
        (LINES[3:4], "without a lease_start"),
        (LINES[2:3], "no task_start"),
        ([LINES[2].replace("}", ', "is_evaluation": true}')], "no task_start"),
    ],
)
def test_malformed_history_names_the_cause(verify_shards, lines, expected_text):
    error = verify_shards(lines).exception

    assert isinstance(error, LomaraError)
    assert expected_text in error.message


def test_files_merge_like_histories_in_memory_whether_or_not_they_are_ordered(tmp_path):
    generator = random.Random(0)
    shards = [
        [history.Ack(generator.randrange(20), f"{shard}:{index}") for index in range(50)]
        for shard in range(4)
    ]
    for shard in shards[::2]:
        shard.sort(key=lambda event: event.time)
    paths = [tmp_path / f"shard-{index}.jsonl" for index in range(len(shards))]
    for path, shard in zip(paths, shards, strict=True):
        history.write_history(path, shard)

    assert list(history.merge_history_files(paths)) == history.combine_histories(shards)


def test_history_is_read_from_a_pipe():
    read_descriptor, write_descriptor = os.pipe()
    with open(write_descriptor, "w") as pipe:
        pipe.write("\n".join(LINES))

    with open(read_descriptor):
        events = list(history.merge_history_files([Path(f"/dev/fd/{read_descriptor}")]))

    assert len(events) == len(LINES)

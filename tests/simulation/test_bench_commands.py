"""`lomara demo` and `lomara bench drive` as a user runs them."""

import json
import os
import signal
import subprocess
import sys
import time

import psutil

LOMARA = [sys.executable, "-m", "lomara"]
WORKLOAD = """
name = "remote"
seed = 3
duration_seconds = 4
datasets = [{ name = "notes" }]
tenants = [{ name = "emergency" }]

[[fleet.classes]]
name = "standard"
box_count = 12
slot_count = 2
compute_units = 4
uplink_mbps = [5, 20]
downlink_mbps = [50, 50]

[[tasks]]
name = "triage"
tenant = "emergency"
dataset = "notes"
model = "text"
update_mb = 0.01
compute_units = 1
train_seconds = 0.2
round_seconds = 1
min_updates = 3
"""


def test_interrupted_demo_leaves_no_process_or_file(tmp_path):
    with subprocess.Popen(
        [*LOMARA, "demo"],
        stderr=subprocess.PIPE,
        text=True,
        env={**os.environ, "TMPDIR": str(tmp_path)},
        # A test runner in the background ignores SIGINT, and its children would inherit that.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as demo:
        assert any("boxes online" in line for line in demo.stderr)
        processes = psutil.Process(demo.pid).children(recursive=True)

        demo.send_signal(signal.SIGINT)

        assert "Traceback" not in demo.stderr.read()
    assert len(processes) > 3
    assert [p for p in processes if p.is_running() and p.status() != psutil.STATUS_ZOMBIE] == []
    assert list(tmp_path.iterdir()) == []


def test_driver_and_shards_of_a_running_cluster_verify_together(cluster, tmp_path):
    (tmp_path / "workload.toml").write_text(WORKLOAD)
    profiles = cluster.directory
    commands = {
        "driver": ["bench", "drive", f"--profile={profiles.operator_directory}"],
        "shard-0": ["fleet", "--shard=0/2", f"--profile={profiles.fleet_directory}"],
        "shard-1": ["fleet", "--shard=1/2", f"--profile={profiles.fleet_directory}"],
    }
    arguments = ["workload.toml", f"--start-time={time.time() + 10}"]
    processes = [
        subprocess.Popen([*LOMARA, *command, *arguments, f"--history={name}"], cwd=tmp_path)
        for name, command in commands.items()
    ]
    assert [process.wait() for process in processes] == [0, 0, 0]

    subprocess.run([*LOMARA, "verify", *commands, "--report=report"], cwd=tmp_path, check=True)

    report = json.loads((tmp_path / "report").read_text())
    assert report["promises"]["exactly_once"]["verdict"] == "kept"
    assert report["box_count"] == 12
    assert report["recomputed_version_count"] == report["tasks"]["triage"]["version_count"] > 0

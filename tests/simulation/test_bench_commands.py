"""`lomara demo` and `lomara bench drive` as a user runs them."""

import json
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

pytestmark = pytest.mark.slow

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


@pytest.mark.exclusive  # Three programs must start within 10 s.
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
    for central, box in (("ingress", "upload"), ("egress", "download")):
        expected = pytest.approx(report[f"box_{box}_mb_per_second"], rel=0.3)
        assert report[f"central_{central}_mb_per_second"] == expected
    assert report["recomputed_version_count"] == report["tasks"]["triage"]["version_count"] > 0


def test_workload_with_gateways_survives_their_faults_and_reports_less_traffic(tmp_path):
    events = """events = [
      { at_seconds = 4, action = "partition", target = "gateway", duration_seconds = 1 },
      { at_seconds = 10, action = "rollback", target = "gateway", age_seconds = 1 },
    ]"""
    workload = WORKLOAD.replace("duration_seconds = 4", f"duration_seconds = 11\n{events}")
    (tmp_path / "workload.toml").write_text(workload)
    arguments = ["workload.toml", "--gateways", "--drain-seconds=10", "--coordinators=1"]

    subprocess.run(
        [*LOMARA, "bench", "workload", *arguments, "--report=report", "--history=history"],
        cwd=tmp_path,
        check=True,
    )

    report = json.loads((tmp_path / "report").read_text())
    lines = map(json.loads, (tmp_path / "history").read_text().splitlines())
    faults = [(line["action"], *line["nodes"]) for line in lines if line["type"] == "fault_start"]
    assert faults == [(action, "site-0/site-0-gateway") for action in ("partition", "rollback")]
    assert report["gateway_count"] == 1
    assert report["gateway_cpu_seconds_per_gb"] > 0
    assert report["recomputed_version_count"] == report["tasks"]["triage"]["version_count"] > 0
    assert 0 < report["central_egress_mb_per_second"] < 0.8 * report["box_download_mb_per_second"]

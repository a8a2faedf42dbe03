"""Measures what a real agent adds to a lease: `python benchmarks/agent_overhead.py`.

The trainer adds a constant to a 50 kB model, so a lease is nearly all overhead. A row has the
median duration of a lease in the agent's log, and the time from the first submission until all
tasks have finished. `--tasks 8 --code installed bundle` compares the two on a sweep.
"""

import argparse
import json
import statistics
import tempfile
import time
from datetime import datetime
from pathlib import Path

import numpy as np
from real_box import SITE, run_box

from lomara.client import Client, TaskSpec

TENSOR_COUNT = 20
TRAINER = """
import os, time
from lomara.trainer import TrainResult
{imports}
TOKEN = os.urandom(8).hex()

def train(model, context):
    time.sleep(context.config["sleep_seconds"])
    print("process", TOKEN)
    for tensor in model.values():
        tensor += context.config["step"]
    return TrainResult(model, 10)
"""


def read_lease_seconds(log_path: Path) -> list[float]:
    times: dict[str, list[float]] = {}
    for entry in map(json.loads, log_path.read_text().splitlines()):
        if entry["message"] in ("lease started", "lease ended"):
            wall_time = datetime.fromisoformat(entry["time"]).timestamp()
            times.setdefault(entry["lease"], []).append(wall_time)
    return [item[-1] - item[0] for item in times.values()]


def measure_tasks(options: argparse.Namespace, code: str, directory: Path) -> str:
    trainers = {"constant": {"entry": "trainer", "directory": str(directory)}}
    policy_keys = {"bundles": {}} if code == "bundle" else {"trainers": trainers}
    size = options.model_bytes // 4 // TENSOR_COUNT
    model = {f"layer{index}": np.zeros(size, np.float32) for index in range(TENSOR_COUNT)}
    keys = {"tenant": "a", "dataset": "data", "min_updates": 1, "target_updates": 1}
    keys |= {"train_seconds": 1, "round_seconds": 60, "max_staleness": 0}
    keys |= {"max_versions": options.versions}
    steps = {f"task-{index}": index + 1 for index in range(options.tasks)}
    with run_box(options.slots, **policy_keys) as (client, _, log_path):
        while not any(site.online_box_count for site in client.list_sites()):
            time.sleep(0.1)
        if code == "bundle":
            keys["bundle"] = client.bundles.push_bundle(directory, tenant="a").digest
            profile_directory = log_path.with_name("administrator")
            client.admin.create_user("administrator", "site_admin", profile_directory, SITE)
            with Client(profile_directory) as administrator:
                administrator.get_site().approve_bundle(keys["bundle"])
        else:
            keys["trainer"] = "constant"
        start_time = time.monotonic()
        for name, step in steps.items():
            config = {"step": step, "sleep_seconds": options.sleep_seconds}
            client.submit_task(TaskSpec(name=name, config=config, **keys), model)
        while any(task.status != "finished" for task in client.list_tasks()):
            time.sleep(0.1)
        total_seconds = time.monotonic() - start_time
        for name, step in steps.items():
            for tensor in client.pull_model(name).to_numpy().values():
                np.testing.assert_array_equal(tensor, step * options.versions)
        lease_seconds = read_lease_seconds(log_path)
        output_paths = log_path.parent.glob("lomara-agent/trainer-logs/*")
        lines = {line for path in output_paths for line in path.read_text().splitlines()}
    return (
        f"{code:10} {1e3 * statistics.median(lease_seconds):.1f} ms a lease, "
        f"{total_seconds:.2f} s in all, {len(lease_seconds)} leases, "
        f"{sum(line.startswith('process') for line in lines)} processes"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--code", nargs="+", choices=["installed", "bundle"], default=["installed"])
    parser.add_argument("--tasks", type=int, default=1)
    parser.add_argument("--versions", type=int, default=100, help="of each task")
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--model-bytes", type=int, default=50_000)
    parser.add_argument("--imports", nargs="*", default=[], help="modules, such as torch")
    parser.add_argument("--sleep-seconds", type=float, default=0.0, help="in each lease")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        imports = "\n".join(f"import {module}" for module in options.imports)
        Path(name, "trainer.py").write_text(TRAINER.format(imports=imports))
        for code in options.code:
            print(measure_tasks(options, code, Path(name)), flush=True)


if __name__ == "__main__":
    main()

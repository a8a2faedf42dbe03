"""Runs tasks on a local cluster with real agents, and scores their versions on the test data."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
import tomli_w
import torch
from models import WORKLOADS
from trainer import get_network, load_array

from lomara.client import Client
from lomara.deployment.local import LocalCluster
from lomara.protocol.tasks import TaskSpec

TENANT = "quality"
SCORED_VERSION_COUNT = 40
TEST_BATCH_SIZE = 250
STALL_TIMEOUT_SECONDS = 600


class Run(msgspec.Struct, frozen=True, order=True):
    model: str
    update_count: int
    # Above update_count, the scheduler picks each round's boxes, so the runs are not paired.
    box_count: int
    round_count: int
    seed: int
    variant: str  # An encoding, or "quantized-BITS".

    @property
    def name(self) -> str:
        return "-".join(map(str, msgspec.structs.astuple(self)))


class Result(msgspec.Struct):
    run: Run
    qualities: dict[int, float]  # By version.
    update_count: int  # Of all versions.
    parameter_count: int  # Without frozen ones.
    upload_bytes: int
    download_bytes: int


def start_agent(
    directory: Path, index: int, box_counts: set[int], data_directory: Path, token: str
) -> subprocess.Popen[bytes]:
    dataset = {"path": str(data_directory), "options": {"box_index": index}}
    policy = {
        "tenants": [TENANT],
        "capacity": {
            "slot_count": 1,
            "compute_units": 1,
            "uplink_mbps": 10_000,
            "downlink_mbps": 10_000,
        },
        "datasets": {f"boxes-{count}": dataset for count in box_counts if index < count},
        "trainers": {"quality": {"entry": "trainer", "directory": str(Path(__file__).parent)}},
    }
    directory.mkdir()
    policy_path = directory / "policy.toml"
    policy_path.write_text(tomli_w.dumps(policy))
    # Agents with the same cores would all pin their trainers to the first.
    cores = sorted(os.sched_getaffinity(0))
    return subprocess.Popen(
        [sys.executable, "-m", "lomara", "agent", str(policy_path), "--name", f"box-{index}"],
        env={"LOMARA_LOG_LEVEL": "error", **os.environ, "LOMARA_TOKEN": token},
        preexec_fn=lambda: os.sched_setaffinity(0, [cores[index % len(cores)]]),
    )


@contextlib.contextmanager
def start_cluster(box_counts: set[int], data_directory: Path) -> Iterator[Client]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(LocalCluster.create(directory / "cluster", 1))
        client = stack.enter_context(cluster.create_client())
        token = client.admin.create_site_token("hospital").token
        for index in range(max(box_counts)):
            agent = start_agent(directory / str(index), index, box_counts, data_directory, token)
            stack.enter_context(agent)
            stack.callback(agent.terminate)
        yield client


def create_initial_model(run: Run, data_directory: Path) -> dict[str, torch.Tensor]:
    torch.manual_seed(run.seed)
    state = WORKLOADS[run.model].network_type().state_dict()
    for path in (data_directory / run.model).glob("pretrained.*.npy"):
        state[path.stem].copy_(torch.from_numpy(np.load(path)))
    return state


def submit_run(client: Client, run: Run, data_directory: Path) -> None:
    encoding, _, bits = run.variant.partition("-")
    keys = {
        "name": run.name,
        "tenant": TENANT,
        "dataset": f"boxes-{run.box_count}",
        "trainer": "quality",
        "train_seconds": 0.1,
        "round_seconds": STALL_TIMEOUT_SECONDS,
        "min_updates": run.update_count,
        "target_updates": run.update_count,
        "max_leases": run.update_count,
        "max_staleness": 0,
        "max_versions": run.round_count,
        "retain_versions": 1000,
        "encoding": encoding,
        "bits_per_parameter": float(bits) if bits else None,
        "config": {"model": run.model, "seed": run.seed, "round_count": run.round_count},
    }
    spec = msgspec.convert(keys | WORKLOADS[run.model].task_keys, TaskSpec)
    client.submit_task(spec, create_initial_model(run, data_directory))


def measure_quality(model_name: str, state: dict[str, torch.Tensor], data_directory: Path) -> float:
    network = get_network(model_name).eval()
    network.load_state_dict(state)
    inputs, targets = (
        torch.tensor(load_array(data_directory, model_name, name))
        for name in ("test_inputs", "test_targets")
    )
    with torch.no_grad():
        outputs = torch.cat([network(batch) for batch in inputs.split(TEST_BATCH_SIZE)])
    return network.compute_quality(outputs, targets)


def collect_result(client: Client, run: Run, data_directory: Path) -> Result:
    qualities = {}
    for number in sorted(set(np.linspace(0, run.round_count, SCORED_VERSION_COUNT + 1, dtype=int))):
        state = client.pull_model(run.name, int(number)).to_state_dict()
        qualities[int(number)] = measure_quality(run.model, state, data_directory)
    (usage,) = (row for row in client.get_usage(group_by="task").rows if row.task == run.name)
    parameters = get_network(run.model).parameters()
    return Result(
        run,
        qualities,
        update_count=sum(version.update_count for version in client.list_versions(run.name)),
        parameter_count=sum(tensor.numel() for tensor in parameters if tensor.requires_grad),
        upload_bytes=usage.upload_bytes,
        download_bytes=usage.download_bytes,
    )


def execute_runs(runs: Sequence[Run], data_directory: Path, task_count: int) -> Iterator[Result]:
    """Keep task_count tasks running, in the order of `runs`, and yield each result at its end."""
    pending, running = list(runs), {}
    with start_cluster({run.box_count for run in runs}, data_directory) as client:
        progress, progress_time = None, time.monotonic()
        while pending or running:
            while pending and len(running) < task_count:
                run = pending.pop(0)
                submit_run(client, run, data_directory)
                running[run.name] = run
            time.sleep(1)
            numbers = {name: client.get_version(name).number for name in running}
            if numbers != progress:
                progress, progress_time = numbers, time.monotonic()
            elif time.monotonic() - progress_time > STALL_TIMEOUT_SECONDS:
                raise TimeoutError(f"no new version for {STALL_TIMEOUT_SECONDS} s: {numbers}")
            for name, number in numbers.items():
                if number == running[name].round_count:
                    yield collect_result(client, running.pop(name), data_directory)
                    client.delete_task(name)

"""Measures a real agent's peak private memory: `python benchmarks/agent_memory.py`.

The trainer changes every parameter in place, which takes one model. A row is the peak anonymous
memory of the agent and its trainer, less that with a tiny model, over the model's size.
"""

import argparse
import contextlib
import time
from pathlib import Path

import numpy as np
import psutil
from real_box import run_box

from lomara.client import Client, TaskSpec
from lomara.trainer import Model, TaskContext, TrainResult

TENSOR_COUNT = 10
BLOCK_SIZE = 1 << 16
VERSION_COUNT = 3  # The later leases also read a residual or apply a patch.


def train(model: Model, _: TaskContext) -> TrainResult:
    generator = np.random.default_rng()
    for tensor in model.values():
        for start in range(0, tensor.size, BLOCK_SIZE):
            block = tensor[start : start + BLOCK_SIZE]
            block += 0.01 * generator.standard_normal(block.size, np.float32)
    return TrainResult(model, 10, {})


def read_private_bytes(root: psutil.Process) -> int:
    total = 0
    for process in (root, *root.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            total += memory.rss - memory.shared
    return total


def measure_peak_bytes(
    client: Client, agent: psutil.Process, name: str, parameter_count: int, **keys: object
) -> int:
    size = parameter_count // TENSOR_COUNT
    model = {f"layer{index}": np.zeros(size, np.float32) for index in range(TENSOR_COUNT)}
    keys |= {"min_updates": 1, "target_updates": 1, "max_versions": VERSION_COUNT}
    keys |= {"train_seconds": 2, "round_seconds": 120, "max_staleness": 0}
    client.submit_task(
        TaskSpec(name=name, tenant="a", dataset="data", trainer="noise", **keys), model
    )
    peak_bytes = 0
    while client.get_version(name).number < VERSION_COUNT:
        for _ in range(50):
            peak_bytes = max(peak_bytes, read_private_bytes(agent))
            time.sleep(0.003)
    client.delete_task(name)
    return peak_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=50_000_000)
    parser.add_argument(
        "--encodings", nargs="+", default=["native", "bfloat16", "int8", "quantized"]
    )
    parser.add_argument("--private", action="store_true", help="with differential privacy")
    options = parser.parse_args()
    privacy = {"privacy": {"clip_norm": 1.0, "max_epsilon": 100.0}} if options.private else {}
    trainer = {"entry": Path(__file__).stem, "directory": str(Path(__file__).parent.resolve())}
    with run_box(trainers={"noise": trainer}) as (client, agent, _):
        idle_bytes = measure_peak_bytes(client, agent, "tiny", 1000)
        for name in options.encodings:
            peak_bytes = measure_peak_bytes(
                client, agent, name, options.parameters, encoding=name, **privacy
            )
            print(
                f"{name:10} {(peak_bytes - idle_bytes) / (4 * options.parameters):.2f} models",
                flush=True,
            )


if __name__ == "__main__":
    main()

"""Time Lomara, Flower and NVFlare to a target accuracy, with real clients on throttled links.

Run as root: python benchmarks/peers/time_to_quality OUTPUT_DIRECTORY

Eight boxes fine-tune all of a pretrained ResNet-18 on their parts of Fashion-MNIST. It needs the
extras `torch` and `examples`, and Debian's iproute2 and dataset-fashion-mnist. A finished run is
saved in OUTPUT_DIRECTORY, and is not repeated. The table covers all saved runs.

Run `nvflare` alone: its clients start thousands of threads, and can use up the process IDs.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path += [str(SOURCE_DIRECTORY.parent), str(SOURCE_DIRECTORY.parents[1] / "encoding_quality")]

import numpy as np  # noqa: E402
from compare import install_peer  # noqa: E402
from huggingface_hub import hf_hub_download  # noqa: E402
from learning import ResNet18, export_arrays  # noqa: E402
from preparation import prepare_data  # noqa: E402
from safetensors.numpy import load_file  # noqa: E402
from systems import SYSTEMS  # noqa: E402

PRETRAINED_MODEL = "timm/resnet18.a1_in1k"
PEER_PACKAGES = {"flower": ["torch==2.13.0"], "nvflare": ["torch==2.13.0", "bitsandbytes"]}
NAMESPACE_COMMAND = "unshare --net --mount --pid --fork --kill-child --mount-proc"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--systems", nargs="*", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    links = ["steady", "outages"]
    parser.add_argument("--links", nargs="+", choices=links, default=links)
    parser.add_argument("--accuracy", type=float, default=75, help="The target, in percent.")
    parser.add_argument("--max-seconds", type=float, default=3600, help="The limit of a run.")
    parser.add_argument("--run-count", type=int, default=1, help="Runs at once, of 5 GB each.")
    parser.add_argument("--share-directory", type=Path, default=Path("/usr/share"))
    parser.add_argument(
        "--environments", type=Path, default=SOURCE_DIRECTORY.parents[2] / ".venv-peers"
    )
    return parser.parse_args()


def prepare_inputs(output_directory: Path, share_directory: Path) -> Path:
    """Return the directory of the images and of the initial model."""
    prepare_data("cnn", output_directory / "data", share_directory)
    path = output_directory / "data/cnn/initial.npz"
    if not path.exists():
        pretrained = load_file(hf_hub_download(PRETRAINED_MODEL, "model.safetensors"))
        arrays = {
            name: np.zeros_like(array) if name.startswith("fc.") else pretrained[name]
            for name, array in export_arrays(ResNet18()).items()
        }
        np.savez(path, **arrays)
    return path.parent


def execute_run(
    options: argparse.Namespace, interpreters: dict[str, Path], run: tuple[int, str, str]
) -> None:
    """A failed run keeps its directory, and has no result."""
    seed, links, system = run
    result_path = options.output_directory / f"{system}_{links}_{seed}.jsonl"
    if result_path.exists():
        return
    directory = result_path.with_suffix("")
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    command = [*NAMESPACE_COMMAND.split(), interpreters[system.split("-")[0]]]
    command += [SOURCE_DIRECTORY / "run.py", system, directory, "--seed", seed]
    command += ["--accuracy", options.accuracy, "--max-seconds", options.max_seconds]
    if links == "outages":
        command.append("--outages")
    with (directory / "run.log").open("w") as log:
        status = subprocess.call(list(map(str, command)), stdout=log, stderr=subprocess.STDOUT)
    if status != 0:
        print(f"The run failed with status {status}; see {directory}", file=sys.stderr)
        return
    (directory / "versions.jsonl").rename(result_path)
    shutil.rmtree(directory)


def print_table(output_directory: Path, accuracy: float) -> None:
    """Print the time and the number of each run's first version with that accuracy."""
    results = defaultdict(list)
    for path in sorted(output_directory.glob("*.jsonl")):
        system, links, _ = path.stem.split("_")
        versions = enumerate(map(json.loads, path.read_text().splitlines()), 1)
        reached = ((v["seconds"], number) for number, v in versions if v["accuracy"] >= accuracy)
        results[links, system].append(next(reached, (float("inf"), "-")))
    print("| Links | System | Median seconds | Seconds, by seed | Versions, by seed |")
    print("| --- " * 5 + "|")
    for (links, system), runs in sorted(results.items()):
        seconds, numbers = zip(*runs, strict=True)
        cells = [links, system, f"{statistics.median(seconds):.0f}"]
        cells += [", ".join(f"{value:.0f}" for value in seconds), ", ".join(map(str, numbers))]
        print("| " + " | ".join(cells) + " |")


def main() -> None:
    options = parse_arguments()
    os.environ |= {
        "PEER_DATA_DIRECTORY": str(
            prepare_inputs(options.output_directory, options.share_directory)
        ),
        "PYTHONPATH": str(SOURCE_DIRECTORY.parent),
        "OMP_NUM_THREADS": "1",
        "OPENBLAS_NUM_THREADS": "1",
    }
    interpreters = {"lomara": Path(sys.executable)}
    for peer, packages in PEER_PACKAGES.items():
        if any(system.startswith(peer) for system in options.systems):
            interpreters[peer] = install_peer(peer, options.environments, packages)
    runs = product(options.seeds, options.links, options.systems)
    with ThreadPoolExecutor(options.run_count) as executor:
        list(executor.map(partial(execute_run, options, interpreters), runs))
    print_table(options.output_directory, options.accuracy)


if __name__ == "__main__":
    main()

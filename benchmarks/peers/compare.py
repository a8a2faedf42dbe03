"""Run `lomara bench ingest`, Flower and NVFlare in turn on the same cores, and print a table.

Servers and clients share the cores. Each peer is installed into its own virtual environment on
first use. The peers run one server that persists nothing, and only `flower-tls` has TLS. Lomara
runs its replicated cluster, as `lomara` with TLS and as `lomara-insecure` without. Every run checks
the models that it publishes.
"""

import argparse
import json
import os
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import venv
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
PEER_REQUIREMENTS = {
    "flower": "flwr==1.42.0",
    "flower-tls": "flwr==1.42.0",
    "nvflare": "nvflare==2.9.0",
}
SYSTEMS = ("lomara", "lomara-insecure", *PEER_REQUIREMENTS)
METRICS = ("updates_per_second", "ingest_mb_per_second", "cpu_seconds_per_gb", "peak_rss_mb")

Case = tuple[int, int]  # The update size in MB, and the box count.


def parse_case(text: str) -> Case:
    update_mb, box_count = text.split("x")
    return int(update_mb), int(box_count)


def parse_cores(text: str) -> range:
    first, last = text.split("-")
    return range(int(first), int(last) + 1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=parse_cores, metavar="FIRST-LAST", help="Default: all.")
    parser.add_argument(
        "--cases",
        type=parse_case,
        nargs="+",
        metavar="MBxBOXES",
        default=[(2, 32), (20, 8), (20, 32), (200, 8)],
    )
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--seconds", type=float, default=15, help="The measured time of a run.")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--output", type=Path, help="Append each run's figures as a JSON line.")
    parser.add_argument("--lomara-arguments", default="", help="More options for `bench ingest`.")
    parser.add_argument("--base-port", type=int, default=21000, help="The peers' first port.")
    parser.add_argument(
        "--environments", type=Path, default=SOURCE_DIRECTORY.parents[1] / ".venv-peers"
    )
    return parser.parse_args()


def install_peer(peer: str, environments_directory: Path, packages: Sequence[str] = ()) -> Path:
    """Return the interpreter of the peer's virtual environment."""
    directory = environments_directory.resolve() / peer.removesuffix("-tls")
    python = directory / "bin/python"
    if not python.exists():
        venv.create(directory, with_pip=True)
    command = [python, "-m", "pip", "install", "--quiet", "--disable-pip-version-check"]
    subprocess.run([*command, PEER_REQUIREMENTS[peer], "psutil", *packages], check=True)
    return python


def prepare_command(system: str, options: argparse.Namespace) -> list[object]:
    if system in PEER_REQUIREMENTS:
        python = install_peer(system, options.environments)
        return [python, SOURCE_DIRECTORY / "measure.py", system, "--base-port", options.base_port]
    arguments = shlex.split(options.lomara_arguments)
    if system == "lomara-insecure":
        arguments.append("--insecure")
    return [sys.executable, "-m", "lomara", "bench", "ingest", *arguments]


def run_case(command: list[object], case: Case, seconds: float) -> dict[str, float] | None:
    """Return the run's metrics. A failed run returns None and keeps its logs."""
    directory = Path(tempfile.mkdtemp(prefix="lomara-peers-"))
    report_path = directory / "report.json"
    arguments = ["--update-mb", case[0], "--box-count", case[1], "--seconds", seconds]
    with (directory / "run.log").open("w") as log:
        status = subprocess.call(
            list(map(str, [*command, *arguments, "--report", report_path])),
            stdout=log,
            stderr=subprocess.STDOUT,
        )
    if status != 0:
        print(f"The run failed with status {status}; see {directory}", file=sys.stderr)
        return None
    report = json.loads(report_path.read_text())
    shutil.rmtree(directory)
    return {metric: report[metric] for metric in METRICS}


def print_table(results: dict[tuple[Case, str], list[dict[str, float] | None]]) -> None:
    """Print the median of each metric, with its range, as Markdown."""
    print("| MB x boxes | system | runs | " + " | ".join(METRICS) + " |")
    print("| --- " * (3 + len(METRICS)) + "|")
    for ((update_mb, box_count), system), runs in results.items():
        completed = [run for run in runs if run is not None]
        cells = [f"{update_mb} x {box_count}", system, f"{len(completed)} of {len(runs)}"]
        for metric in METRICS:
            values = [run[metric] for run in completed]
            cells.append(
                f"{statistics.median(values):.1f} ({min(values):.1f}-{max(values):.1f})"
                if values
                else "-"
            )
        print("| " + " | ".join(cells) + " |")


def main() -> None:
    options = parse_arguments()
    commands = {system: prepare_command(system, options) for system in options.systems}
    if options.cores:
        os.sched_setaffinity(0, options.cores)
    results = defaultdict(list)
    for case in options.cases:
        for _ in range(options.repeats):
            for system, command in commands.items():
                metrics = run_case(command, case, options.seconds)
                results[case, system].append(metrics)
                run = {"system": system, "update_mb": case[0], "box_count": case[1]}
                run |= {"core_count": len(os.sched_getaffinity(0)), "metrics": metrics}
                print(json.dumps(run), file=sys.stderr)
                if options.output:
                    with options.output.open("a") as output:
                        output.write(json.dumps(run) + "\n")
    print_table(results)
    sys.exit(any(None in runs for runs in results.values()))


if __name__ == "__main__":
    main()

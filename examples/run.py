"""Run an example on a running cluster: `python examples/run.py quickstart`.

It enrols several real agents on this machine, each with its own part of the example's data, and
then runs the example's submit.py. The operator's profile is LOMARA_PROFILE or that of `lomara up`.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

import tomli_w

from lomara.client import Client, LomaraError

BOX_COUNT = 3  # Unless the policy requires more in each version.
RETRY_SECONDS = 8
TENANT = "examples"


def load_policy(example: Path) -> dict[str, Any]:
    return tomllib.loads((example / "policy.toml").read_text())


def list_box_sites(example: Path) -> list[str]:
    """Return the site of each box. An example with several has them in sites.txt."""
    if (path := example / "sites.txt").exists():
        return path.read_text().split()
    return ["example-hospital"] * load_policy(example).get("privacy", {}).get(
        "min_boxes", BOX_COUNT
    )


def prepare_boxes(example: Path, directory: Path, box_count: int) -> list[Path]:
    """Return each box's directory, with any data that the example's prepare_site.py writes."""
    directories = [directory / str(index) for index in range(box_count)]
    for box_directory in directories:
        box_directory.mkdir()
    if (script := example / "prepare_site.py").exists():
        subprocess.run([sys.executable, script, *directories], check=True)
    return directories


def start_agent(example: Path, directory: Path, index: int, token: str) -> subprocess.Popen[bytes]:
    policy = load_policy(example)
    for dataset in policy["datasets"].values():
        dataset["options"]["partition-id"] = index
    for trainer in policy.get("trainers", {}).values():
        trainer["directory"] = str(example)
    policy_path = directory / "policy.toml"
    policy_path.write_text(tomli_w.dumps(policy))
    name = f"{example.name}-{index}"
    return subprocess.Popen(
        [sys.executable, "-m", "lomara", "agent", str(policy_path), "--name", name],
        env={"LOMARA_LOG_LEVEL": "warning", **os.environ, "LOMARA_TOKEN": token},
    )


def delete_previous_tasks(client: Client, example: Path) -> None:
    """A task's name can be submitted only once, so each run replaces the example's last one."""
    datasets = load_policy(example)["datasets"]
    for task in client.list_tasks():
        if task.tenant == TENANT and client.get_task(task.name).spec.dataset in datasets:
            print(f"Deleting task {task.name} of the previous run.", flush=True)
            if task.status in ("running", "paused"):
                client.cancel_task(task.name)
            client.delete_task(task.name)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the agents are stopped.
    root = Path(__file__).absolute().parent
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example", choices=[path.parent.name for path in root.glob("*/submit.py")])
    example = root / parser.parse_args().example
    try:
        with Client(retry_seconds=RETRY_SECONDS) as client:
            delete_previous_tasks(client, example)
            tokens = [client.admin.create_site_token(x).token for x in list_box_sites(example)]
    except LomaraError as error:
        sys.exit(f"error: {error}\nThe examples need a running cluster, as from `lomara up`.")
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        processes = []

        def supervise(process: subprocess.Popen[bytes]) -> None:
            processes.append(stack.enter_context(process))
            stack.callback(process.terminate)

        for index, box_directory in enumerate(prepare_boxes(example, directory, len(tokens))):
            supervise(start_agent(example, box_directory, index, tokens[index]))
        supervise(subprocess.Popen([sys.executable, str(example / "submit.py")]))
        # An agent exits only on an error, which would leave submit.py waiting.
        while True:
            for process in processes:
                if process.poll() is not None:
                    return process.returncode
            time.sleep(0.1)


if __name__ == "__main__":
    sys.exit(main())

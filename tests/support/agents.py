"""Real agent processes."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def run_agent(policy_path: Path, token: str | None = None) -> Iterator[subprocess.Popen[bytes]]:
    """The box is named after the policy's directory, where agent.log receives its output."""
    command = [sys.executable, "-m", "lomara", "agent", str(policy_path)]
    environment = {**os.environ, **({"LOMARA_TOKEN": token} if token else {})}
    with (
        policy_path.with_name("agent.log").open("ab") as log,
        subprocess.Popen(
            [*command, "--name", policy_path.parent.name], env=environment, stderr=log
        ) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()

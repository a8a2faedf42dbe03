"""Real agent processes."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

# An agent whose transfers all use requests, as those of large models do.
_AGENT_WITHOUT_INLINE = """
from lomara.agent.site import policy
from lomara.cli.main import main

policy.INLINE_FEATURE = "unknown"
main()
"""


@contextlib.contextmanager
def run_agent(
    policy_path: Path, token: str | None = None, *, declares_inline: bool = True
) -> Iterator[subprocess.Popen[bytes]]:
    """The box is named after the policy's directory, where agent.log receives its output."""
    program = ["-m", "lomara"] if declares_inline else ["-c", _AGENT_WITHOUT_INLINE]
    command = [sys.executable, *program, "agent", str(policy_path)]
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

"""Running the command line as a user does."""

import subprocess
import sys


def run_lomara(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "lomara", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)

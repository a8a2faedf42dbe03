"""Certificates near their expiry, and the command line that reports on them."""

import subprocess
import sys
from datetime import timedelta
from pathlib import Path

from lomara.deployment.initialize import ClusterDirectory
from lomara.security.credentials import Credentials


def run_lomara(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "lomara", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def set_lifetime(cluster: ClusterDirectory, directory: Path, lifetime: timedelta) -> None:
    credentials = Credentials(directory)
    cluster.issue_credentials(credentials, credentials.load_identity(), lifetime, ["127.0.0.1"])

"""Certificates near their expiry, and the command line that reports on them."""

from datetime import timedelta
from pathlib import Path

from lomara.deployment.initialize import ClusterDirectory
from lomara.security.credentials import Credentials


def set_lifetime(cluster: ClusterDirectory, directory: Path, lifetime: timedelta) -> None:
    credentials = Credentials(directory)
    cluster.issue_credentials(credentials, credentials.load_identity(), lifetime, ["127.0.0.1"])

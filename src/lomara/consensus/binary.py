"""Finds a safe etcd executable, or installs a pinned one into the user's cache."""

import asyncio
import fcntl
import hashlib
import logging
import os
import platform
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path
from typing import NamedTuple

from lomara.config import NodeConfig
from lomara.consensus.versions import SUPPORTED_RELEASES, EtcdVersion
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically
from lomara.runtime.paths import expand_path

logger = logging.getLogger(__name__)

ETCD_ENVIRONMENT_VARIABLE = "LOMARA_ETCD"
PINNED_PACKAGE = "etcd-3.4.16-ha8f183a_0"
PINNED_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
VERSION_TIMEOUT_SECONDS = 30.0
_MANUAL_INSTALLATION = (
    f"put etcd ({SUPPORTED_RELEASES}) on PATH, or set {ETCD_ENVIRONMENT_VARIABLE}"
)


class EtcdBinary(NamedTuple):
    path: Path
    version: EtcdVersion

    def __str__(self) -> str:
        return f"etcd {self.version} ({self.path})"


def find_etcd(configured_path: str | Path | None = None) -> EtcdBinary:
    """Return configured_path, $LOMARA_ETCD, the etcd on PATH or the pinned one, in that order.

    An unsafe release is refused if it was requested, and skipped if it is merely on PATH.
    Blocks while it installs, so call it outside an event loop or in a thread.
    """
    if requested := configured_path or os.environ.get(ETCD_ENVIRONMENT_VARIABLE):
        # A Path drops a leading "./", which would turn a file into a command name.
        is_command = os.sep not in str(requested)
        if found := shutil.which(requested if is_command else expand_path(requested).absolute()):
            return _inspect_executable(Path(found))
        raise LomaraError("not_found", f"the etcd path {str(requested)!r} is not an executable")
    if found := shutil.which("etcd"):
        try:
            return _inspect_executable(Path(found))
        except LomaraError as error:
            logger.warning("using the pinned etcd instead of the one on PATH: %s", error.message)
    return find_pinned_etcd()


def find_node_etcd(config: NodeConfig) -> EtcdBinary:
    """A relative etcd_binary starts at the node directory, unless it is a bare command name."""
    path = config.settings.etcd_binary
    return find_etcd(expand_path(path, config.directory) if path and os.sep in path else path)


def find_pinned_etcd() -> EtcdBinary:
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return _inspect_executable(install_etcd(cache_directory / "lomara" / PINNED_PACKAGE))


def _inspect_executable(path: Path) -> EtcdBinary:
    try:
        result = subprocess.run(
            [path, "--version"],
            env={},  # As for a member: etcd refuses some ETCD_* variables.
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            timeout=VERSION_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise LomaraError("invalid", f"cannot run the etcd executable {path}: {error}") from error
    version = EtcdVersion.parse(result.stdout.partition("etcd Version:")[2])
    if version is None:
        output = (result.stderr + result.stdout).strip()[:200]
        raise LomaraError(
            "invalid",
            f"`{path} --version` exited with status {result.returncode} and printed {output!r}; "
            "expected an etcd server's version",
        )
    binary = EtcdBinary(path.absolute(), version)
    if version.defect:
        raise LomaraError(
            "invalid", f"{binary} is unsafe: {version.defect}. Install {SUPPORTED_RELEASES}"
        )
    return binary


def install_etcd(directory: Path) -> Path:
    """Install the pinned etcd into directory unless it is there. Concurrent calls are safe."""
    executable = directory / "etcd"
    if executable.exists():
        return executable
    if (sys.platform, platform.machine()) != ("linux", "x86_64"):
        raise LomaraError(
            "not_found",
            f"no pinned etcd exists for {sys.platform} {platform.machine()}: "
            + _MANUAL_INSTALLATION,
        )
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not executable.exists():
            archive_path = directory / f"{PINNED_PACKAGE}.tar.bz2"
            try:
                _download_package(archive_path)
                _extract_executable(archive_path, executable)
            finally:
                archive_path.unlink(missing_ok=True)
    return executable


def _download_package(archive_path: Path) -> None:
    from rattler import Channel, Client
    from rattler.package_streaming import download_to_path

    url = f"{Channel('conda-forge').base_url}linux-64/{archive_path.name}"
    try:
        asyncio.run(download_to_path(Client.default_client(), url, archive_path))
    except Exception as error:  # The exception classes of py-rattler share no narrower base.
        raise LomaraError(
            "unavailable", f"cannot download {url} ({error}): {_MANUAL_INSTALLATION}"
        ) from error


def _extract_executable(archive_path: Path, executable: Path) -> None:
    digest = hashlib.sha256(archive_path.read_bytes()).hexdigest()
    if digest != PINNED_SHA256:
        raise LomaraError(
            "corrupt", f"{archive_path.name} has SHA-256 {digest}, expected {PINNED_SHA256}"
        )
    with tarfile.open(archive_path, "r|bz2") as archive:
        source = archive.extractfile(next(item for item in archive if item.name == "bin/etcd"))
        assert source is not None
        write_file_atomically(executable, source.read(), mode=0o755)

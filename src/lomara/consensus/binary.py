"""Finds the etcd executable, or installs a pinned one into the user's cache."""

import asyncio
import fcntl
import hashlib
import os
import platform
import shutil
import sys
import tarfile
from pathlib import Path

from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically

ETCD_ENVIRONMENT_VARIABLE = "LOMARA_ETCD"
PINNED_PACKAGE = "etcd-3.4.16-ha8f183a_0"
PINNED_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
_MANUAL_INSTALLATION = f"put etcd 3.4 or later on PATH, or set {ETCD_ENVIRONMENT_VARIABLE}"


def find_etcd(configured_path: str | Path | None = None) -> Path:
    """Return configured_path, $LOMARA_ETCD, the etcd on PATH or the pinned one, in that order.

    Blocks while it installs, so call it outside an event loop or in a thread.
    """
    requested = configured_path or os.environ.get(ETCD_ENVIRONMENT_VARIABLE)
    found = shutil.which(requested or "etcd")
    if found:
        return Path(found).absolute()
    if requested:
        raise LomaraError("not_found", f"the etcd path {str(requested)!r} is not an executable")
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return install_etcd(cache_directory / "lomara" / PINNED_PACKAGE)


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

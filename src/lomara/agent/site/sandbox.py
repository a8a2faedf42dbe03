"""The bubblewrap sandbox of a bundled trainer, and the files that cross its boundary."""

import os
import shutil
import stat
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from lomara.agent.training.messages import (
    MODEL_FILE_NAME,
    RESIDUAL_FILE_NAME,
    UPDATE_FILE_NAME,
    WorkRequest,
)
from lomara.agent.work import WorkError

SANDBOX_PROGRAM = "bwrap"
# What an interpreter and its libraries need, where it exists.
SYSTEM_PATHS = (
    *("/usr/bin", "/usr/lib", "/usr/lib64", "/usr/libexec", "/usr/share", "/usr/include"),
    *("/usr/local/bin", "/usr/local/lib", "/bin", "/lib", "/lib64"),
    *("/etc/alternatives", "/etc/ld.so.cache", "/etc/localtime", "/sys/devices/system/cpu"),
)
NETWORK_PATHS = ("/etc/resolv.conf", "/etc/hosts", "/etc/nsswitch.conf", "/etc/ssl/certs")

_ISOLATION_OPTIONS = (
    *("--unshare-all", "--unshare-user", "--cap-drop", "ALL", "--die-with-parent"),
    *("--hostname", "lomara", "--proc", "/proc", "--dev", "/dev", "--tmpfs", "/tmp"),
)
_INHERITED_VARIABLES = ("PATH", "LANG", "LD_LIBRARY_PATH", "PYTHONPATH", "CUDA_VISIBLE_DEVICES")
_PREVIOUS_RESIDUAL_FILE_NAME = "previous-residual.safetensors"
# A float32 residual of a one-byte model, and its header.
_MAX_OUTPUT_BYTES_PER_MODEL_BYTE = 8

Access = Literal["hidden", "read", "write", "device"]
_BIND_OPTIONS = {"read": "--ro-bind", "write": "--bind", "device": "--dev-bind"}


@dataclass(frozen=True)
class Mount:
    path: str  # As the trainer names it.
    real_path: str
    access: Access
    # A mount keeps its file after the path is replaced, so a sandbox must then not be reused.
    file_id: tuple[int, int]


def find_mounts(paths: Iterable[str | Path], access: Access) -> Iterator[Mount]:
    """Skip the paths that do not exist."""
    for path in map(os.path.abspath, paths):
        try:
            status = os.stat(path)
        except OSError:
            continue
        yield Mount(path, os.path.realpath(path), access, (status.st_dev, status.st_ino))


@dataclass(frozen=True)
class Sandbox:
    """Nothing is visible but `mounts`. Of nested ones the innermost applies."""

    mounts: tuple[Mount, ...]
    has_network: bool
    user_base: str  # The interpreter's, which it would otherwise derive from HOME.
    exchange_root: Path  # Where each process gets a directory for its leases' files.

    def create_command(self, exchange_directory: Path, working_directory: str) -> list[str]:
        """Return the arguments that precede the trainer's own."""
        mounts = [*self.mounts, *find_mounts([exchange_directory], "write")]
        program = shutil.which(SANDBOX_PROGRAM) or SANDBOX_PROGRAM
        network_options = ["--share-net"] if self.has_network else []
        mount_options = _list_mount_options(mounts)
        options = [*_ISOLATION_OPTIONS, *network_options, *mount_options]
        return [program, *options, "--chdir", working_directory, "--"]

    def create_environment(self) -> dict[str, str]:
        """The agent's other variables may hold secrets."""
        inherited = {key: os.environ[key] for key in _INHERITED_VARIABLES if key in os.environ}
        return {**inherited, "HOME": "/tmp", "USER": "lomara", "PYTHONUSERBASE": self.user_base}


def _list_mount_options(mounts: list[Mount]) -> Iterator[str]:
    # A path that is both hidden and visible, like the lease's own dataset, is visible.
    ordered_mounts = sorted(mounts, key=lambda mount: mount.access != "hidden")
    accesses = {Path(mount.real_path): mount.access for mount in ordered_mounts}

    def get_outer_access(path: Path) -> Access:
        return next((accesses[parent] for parent in path.parents if parent in accesses), "hidden")

    for path, access in sorted(accesses.items()):
        if access == get_outer_access(path):
            continue
        if access != "hidden":
            yield from (_BIND_OPTIONS[access], str(path), str(path))
        elif path.is_dir():
            yield from ("--tmpfs", str(path))
        else:
            yield from ("--ro-bind", os.devnull, str(path))
    # Recreate each symbolic link that leads to a mount, unless a mount or a link contains it.
    links = {Path(x.path): x.real_path for x in mounts if x.access != "hidden"}
    links = {path: target for path, target in links.items() if path != Path(target)}
    for path, target in sorted(links.items()):
        if get_outer_access(path) == "hidden" and links.keys().isdisjoint(path.parents):
            yield from ("--symlink", target, str(path))


def send_inputs(request: WorkRequest, exchange_directory: Path) -> WorkRequest:
    """Give the trainer copies, so that it cannot alter what the agent checks its output against."""
    _clear_directory(exchange_directory)
    residual_path = exchange_directory / _PREVIOUS_RESIDUAL_FILE_NAME
    _copy_file(Path(request.lease_directory, MODEL_FILE_NAME), exchange_directory / MODEL_FILE_NAME)
    if request.train and os.path.exists(request.residual_path):
        _copy_file(Path(request.residual_path), residual_path)
    return replace(
        request, lease_directory=str(exchange_directory), residual_path=str(residual_path)
    )


def receive_outputs(request: WorkRequest, exchange_directory: Path) -> None:
    """Copy the outputs to where the trainer can no longer change them."""
    directory = Path(request.lease_directory)
    max_size = _MAX_OUTPUT_BYTES_PER_MODEL_BYTE * (directory / MODEL_FILE_NAME).stat().st_size
    if request.train:
        _copy_file(exchange_directory / UPDATE_FILE_NAME, directory / UPDATE_FILE_NAME, max_size)
        if os.path.lexists(residual_path := exchange_directory / RESIDUAL_FILE_NAME):
            _copy_file(residual_path, directory / RESIDUAL_FILE_NAME, max_size, is_durable=True)
    _clear_directory(exchange_directory)


def _clear_directory(directory: Path) -> None:
    names = (MODEL_FILE_NAME, UPDATE_FILE_NAME, RESIDUAL_FILE_NAME, _PREVIOUS_RESIDUAL_FILE_NAME)
    try:
        for name in names:
            (directory / name).unlink(missing_ok=True)
    except OSError as error:
        raise WorkError("invalid_result") from error


def _copy_file(
    source: Path, destination: Path, max_size: int | None = None, *, is_durable: bool = False
) -> None:
    """Follow no link and wait for no pipe, which the trainer could have put at either path."""
    try:
        source_descriptor = os.open(source, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    except OSError as error:
        raise WorkError("invalid_result") from error
    try:
        status = os.fstat(source_descriptor)
        remaining_bytes = status.st_size
        if not stat.S_ISREG(status.st_mode) or not 0 < remaining_bytes <= (max_size or 1 << 62):
            raise WorkError("invalid_result")
        with destination.open("xb") as file:
            while count := os.sendfile(file.fileno(), source_descriptor, None, remaining_bytes):
                remaining_bytes -= count
            if is_durable:
                os.fsync(file.fileno())
    finally:
        os.close(source_descriptor)

"""The bubblewrap sandbox of a bundled trainer, and the files that cross its boundary."""

import contextlib
import os
import shutil
import stat
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from lomara.agent.site.mounts import FileSystem
from lomara.agent.training.local_work import LIMIT_FILE_NAME
from lomara.agent.training.messages import (
    LOCAL_INPUT_FILE_NAME,
    LOCAL_OUTPUT_FILE_NAME,
    MODEL_FILE_NAME,
    RESIDUAL_FILE_NAME,
    UPDATE_FILE_NAME,
    WorkRequest,
)
from lomara.agent.work import WorkError

SANDBOX_PROGRAM = "bwrap"
TEMPORARY_DIRECTORY = "/tmp"
# What an interpreter and its libraries need, where it exists.
SYSTEM_PATHS = (
    *("/usr/bin", "/usr/lib", "/usr/lib64", "/usr/libexec", "/usr/share", "/usr/include"),
    *("/usr/local/bin", "/usr/local/lib", "/bin", "/lib", "/lib64"),
    *("/etc/alternatives", "/etc/ld.so.cache", "/etc/localtime", "/sys/devices/system/cpu"),
    *("/sbin/ldconfig", "/sbin/ldconfig.real"),  # ctypes.util.find_library runs it.
)
NETWORK_PATHS = ("/etc/resolv.conf", "/etc/hosts", "/etc/nsswitch.conf", "/etc/ssl/certs")

_ISOLATION_OPTIONS = (
    *("--unshare-all", "--unshare-user", "--cap-drop", "ALL", "--die-with-parent"),
    *("--hostname", "lomara", "--proc", "/proc", "--dev", "/dev", "--tmpfs", TEMPORARY_DIRECTORY),
)
_INHERITED_VARIABLES = (
    "PATH",
    "LANG",
    "LD_LIBRARY_PATH",
    "CUDA_VISIBLE_DEVICES",
    "CUDA_DEVICE_ORDER",
)
_PREVIOUS_RESIDUAL_FILE_NAME = "previous-residual.safetensors"
# A float32 residual of a one-byte model, and its header.
_MAX_OUTPUT_BYTES_PER_MODEL_BYTE = 8


@dataclass(frozen=True)
class Sandbox:
    file_system: FileSystem
    has_network: bool
    user_base: str  # The interpreter's, which it would otherwise derive from HOME.
    exchange_root: Path  # Where each process gets a directory for its leases' files.
    # An empty directory, in which each lease's state directories are mounted for that lease.
    # None: file_system has them, so the sandbox serves one job.
    state_root: Path | None = None

    def create_command(self, exchange_directory: Path, working_directory: str) -> list[str]:
        """Return the arguments that precede the trainer's own."""
        program = shutil.which(SANDBOX_PROGRAM) or SANDBOX_PROGRAM
        network_options = ["--share-net"] if self.has_network else []
        options = [*_ISOLATION_OPTIONS, *network_options, *self.file_system.mount_options]
        options += ["--bind", str(exchange_directory), str(exchange_directory)]
        options += [] if self.state_root is None else ["--tmpfs", str(self.state_root)]
        options += self.file_system.remount_options
        return [program, *options, "--chdir", working_directory, "--"]

    def create_environment(self) -> dict[str, str]:
        """The agent's other variables may hold secrets."""
        inherited = {key: os.environ[key] for key in _INHERITED_VARIABLES if key in os.environ}
        inherited["PYTHONPATH"] = os.pathsep.join(list_python_path())
        inherited["HOME"] = TEMPORARY_DIRECTORY
        return {**inherited, "USER": "lomara", "PYTHONUSERBASE": self.user_base}


def list_python_path() -> list[str]:
    """Return PYTHONPATH without the entries that depend on the working directory."""
    return list(filter(os.path.isabs, os.environ.get("PYTHONPATH", "").split(os.pathsep)))


def send_inputs(request: WorkRequest, exchange_directory: Path) -> WorkRequest:
    """Give the trainer copies, so that it cannot alter what the agent checks its output against."""
    _clear_directory(exchange_directory)
    residual_path = exchange_directory / _PREVIOUS_RESIDUAL_FILE_NAME
    _copy_file(Path(request.lease_directory, MODEL_FILE_NAME), exchange_directory / MODEL_FILE_NAME)
    if request.train:
        with contextlib.suppress(WorkError):  # It is absent, empty or unreadable.
            _copy_file(Path(request.residual_path), residual_path)
    local_path = Path(request.lease_directory, LOCAL_INPUT_FILE_NAME)
    if request.local_tensors and local_path.exists():
        _copy_file(local_path, exchange_directory / LOCAL_INPUT_FILE_NAME)
    if request.work_bounds:  # The agent keeps writing this file, and never reads it.
        source = Path(request.lease_directory, LIMIT_FILE_NAME)
        try:
            (exchange_directory / LIMIT_FILE_NAME).hardlink_to(source)
        except OSError as error:
            raise WorkError("invalid_result") from error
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
        if request.local_tensors and request.frozen_path:  # That file has their initial values.
            name, max_size = LOCAL_OUTPUT_FILE_NAME, 2 * Path(request.frozen_path).stat().st_size
            _copy_file(exchange_directory / name, directory / name, max_size)
    _clear_directory(exchange_directory)


def _clear_directory(directory: Path) -> None:
    names = (MODEL_FILE_NAME, UPDATE_FILE_NAME, RESIDUAL_FILE_NAME, _PREVIOUS_RESIDUAL_FILE_NAME)
    try:
        for name in (*names, LIMIT_FILE_NAME, LOCAL_INPUT_FILE_NAME, LOCAL_OUTPUT_FILE_NAME):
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

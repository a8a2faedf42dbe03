"""The memory that a box can lend to imports beyond its limit on trainer processes."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

import psutil

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_GPU_DEVICE_PREFIXES = ("/dev/nvidia", "/dev/kfd", "/dev/dri/", "/dev/dxg")


def read_available_bytes() -> int:
    """Return the machine's available memory, within the limits of this process's cgroups."""
    return min([int(psutil.virtual_memory().available), *_iterate_cgroup_headrooms()])


def has_open_gpu(process_ids: Iterable[int]) -> bool:
    """Such a process holds GPU memory, of which the agent knows neither the use nor the size."""
    for process_id in process_ids:
        for path in Path(f"/proc/{process_id}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if os.readlink(path).startswith(_GPU_DEVICE_PREFIXES):
                    return True
    return False


def _iterate_cgroup_headrooms() -> Iterator[int]:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        if not controllers:
            root, file_names = _CGROUP_ROOT, ("memory.max", "memory.current")
        elif controllers == "memory":  # Version 1.
            root = _CGROUP_ROOT / "memory"
            file_names = ("memory.limit_in_bytes", "memory.usage_in_bytes")
        else:
            continue
        path = Path(name.lstrip("/"))
        for directory in (path, *path.parents):
            with contextlib.suppress(OSError, ValueError):  # The cgroup has no limit.
                limit, usage = (int((root / directory / x).read_text()) for x in file_names)
                yield limit - usage

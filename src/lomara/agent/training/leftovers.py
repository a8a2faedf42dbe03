"""What a lease leaves in its trainer process for later leases: workers and temporary files."""

import contextlib
import multiprocessing
import os
import re
import stat

from lomara.agent.training.sources import Signature

# Compilers name their cached files by content, so those can serve any job.
_COMPILER_CACHE_PATTERN = re.compile(r"\.nv|\.triton|torchinductor_.*|__pycache__")


def list_worker_ids() -> list[int]:
    """Return the daemonic children of multiprocessing, such as a DataLoader's or a Pool's."""
    children = multiprocessing.active_children()
    return [child.pid for child in children if child.daemon and child.pid is not None]


def read_file_signatures(root: str) -> dict[str, Signature]:
    """Return the regular files of the file system at `root`, without compilers' caches."""
    device, directories, signatures = os.stat(root).st_dev, [root], {}
    while directories:
        with contextlib.suppress(OSError), os.scandir(directories.pop()) as entries:
            for entry in entries:
                status = entry.stat(follow_symlinks=False)
                if status.st_dev != device or _COMPILER_CACHE_PATTERN.fullmatch(entry.name):
                    continue
                if stat.S_ISDIR(status.st_mode):
                    directories.append(entry.path)
                elif stat.S_ISREG(status.st_mode):
                    signatures[entry.path] = (
                        device,
                        status.st_ino,
                        status.st_size,
                        status.st_ctime_ns,
                    )
    return signatures

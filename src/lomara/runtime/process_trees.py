"""Signals to a process and all of its descendants, also those that left its process group."""

import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

# An environment variable with a value unique to one tree. Descendants inherit it, and keep it when
# they start a session of their own or lose their parent.
TREE_VARIABLE = "LOMARA_PROCESS_TREE"


def signal_process_tree(group_id: int, tree_id: str, signal_number: signal.Signals) -> None:
    """Signal the process group group_id, and every process whose TREE_VARIABLE is tree_id."""
    for process_id in _find_detached_processes(group_id, tree_id):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(process_id, signal_number)
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(group_id, signal_number)  # Last, because the caller may be a member.


def _find_detached_processes(group_id: int, tree_id: str) -> Iterator[int]:
    entry = f"{TREE_VARIABLE}={tree_id}\0".encode()
    for directory in Path("/proc").glob("[0-9]*"):
        process_id = int(directory.name)
        with contextlib.suppress(OSError):  # It has exited, or belongs to another user.
            is_detached = os.getpgid(process_id) != group_id
            if is_detached and entry in (directory / "environ").read_bytes():
                yield process_id

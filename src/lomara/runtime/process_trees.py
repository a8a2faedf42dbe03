"""Signals to a process and all of its descendants, also those that left its process group."""

import contextlib
import fcntl
import os
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

# An environment variable with a value unique to one tree. Descendants inherit it, and keep it when
# they start a session of their own or lose their parent.
TREE_VARIABLE = "LOMARA_PROCESS_TREE"


def signal_process_tree(group_id: int, tree_id: str, signal_number: signal.Signals) -> None:
    """Signal the process group group_id, and every process whose TREE_VARIABLE is tree_id."""
    for process_id in _find_processes(group_id, tree_id, include_group=False):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(process_id, signal_number)
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(group_id, signal_number)  # Last, because the caller may be a member.


def pin_process_tree(group_id: int, tree_id: str, cpus: list[int]) -> None:
    for process_id in _find_processes(group_id, tree_id, include_group=True):
        pin_threads(process_id, cpus)


def pin_threads(process_id: int, cpus: list[int]) -> None:
    if cpus and sys.platform == "linux":
        for directory in Path(f"/proc/{process_id}/task").glob("*"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(directory.name), cpus)


def continue_on_close(descriptor: int, group_id: int) -> None:
    """Have Linux send SIGCONT to the group, which holds this socket, when its peer closes.

    A stopped process could not otherwise notice that its parent was killed.
    """
    if sys.platform == "linux":
        fcntl.fcntl(descriptor, fcntl.F_SETOWN, -group_id)
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGCONT)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)


def _find_processes(group_id: int, tree_id: str, *, include_group: bool) -> Iterator[int]:
    entry = f"{TREE_VARIABLE}={tree_id}\0".encode()
    for directory in Path("/proc").glob("[0-9]*"):
        process_id = int(directory.name)
        with contextlib.suppress(OSError):  # It has exited, or belongs to another user.
            if os.getpgid(process_id) == group_id:
                if include_group:
                    yield process_id
            elif entry in (directory / "environ").read_bytes():
                yield process_id

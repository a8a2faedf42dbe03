"""Child processes that cannot outlive their parent."""

import asyncio
import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

ChildProcess = subprocess.Popen[bytes]

_PR_SET_PDEATHSIG = 1
_PR_SET_TIMERSLACK = 29
# Linux sends the parent-death signal when the thread that forked ends, so one long-lived thread
# forks every child.
_spawning_thread = ThreadPoolExecutor(max_workers=1, thread_name_prefix="spawn")


def create_module_command(module: str, *arguments: str) -> list[str]:
    """Without -P, a file in the working directory would replace the module of its name."""
    return [sys.executable, "-P", "-m", module, *arguments]


def exit_with_parent(parent_pid: int) -> None:
    """Make the kernel kill this process when the thread that started it ends."""
    _bind_to_parent(ctypes.CDLL(None).prctl, parent_pid)


def _bind_to_parent(prctl: Any, parent_pid: int) -> None:
    prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
    if os.getppid() != parent_pid:
        os._exit(1)


def start_child(
    arguments: Sequence[str],
    *,
    cores: Collection[int] = (),
    timer_slack_seconds: float = 0.0,
    **options: Any,
) -> ChildProcess:
    """Start a process that the kernel kills when this one ends.

    It and its descendants run only on `cores`, if any are given. With timer_slack_seconds, the
    kernel may end each of their sleeps that much later. `options` go to Popen.
    """
    prctl = ctypes.CDLL(None).prctl
    parent_pid = os.getpid()

    def bind_to_parent() -> None:
        _bind_to_parent(prctl, parent_pid)
        if cores:
            os.sched_setaffinity(0, cores)
        if timer_slack_seconds:
            prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(round(timer_slack_seconds * 1e9)))

    options.setdefault("stdin", subprocess.DEVNULL)
    return _spawning_thread.submit(
        lambda: subprocess.Popen(arguments, preexec_fn=bind_to_parent, **options)
    ).result()


def get_group_options(cores: Collection[int]) -> dict[str, Any]:
    """Return the options of start_child for a new process group that runs on `cores`, or on any.

    Linux can divide the CPU equally among sessions, so groups that share cores stay in this one.
    """
    return {"cores": cores, "process_group": 0} if cores else {"start_new_session": True}


async def wait_for_exit(child: ChildProcess) -> None:
    """Sleep until the kernel reports the exit, or poll if it has no pidfd (before Linux 5.3)."""
    if child.poll() is None:
        with contextlib.suppress(AttributeError, OSError):
            descriptor = os.pidfd_open(child.pid)
            loop, has_exited = asyncio.get_running_loop(), asyncio.Event()
            try:
                loop.add_reader(descriptor, has_exited.set)
                await has_exited.wait()
            finally:
                loop.remove_reader(descriptor)
                os.close(descriptor)
    while child.poll() is None:
        await asyncio.sleep(0.1)


async def stop_children(children: Sequence[ChildProcess], timeout: float) -> None:
    """Send SIGTERM, and SIGKILL after timeout seconds. Returns when all have exited."""
    for child in children:
        child.terminate()
    deadline = time.monotonic() + timeout
    while running := [child for child in children if child.poll() is None]:
        if time.monotonic() >= deadline:
            for child in running:
                child.kill()
        await asyncio.sleep(0.01)

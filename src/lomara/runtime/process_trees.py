"""A process tree that no descendant can leave, and the signals and CPU affinity of all of it.

The root is a subreaper: Linux makes it the parent of every orphan below it, whatever the orphan's
session or environment. It runs this file as a script, which may import only the standard library.
"""

import contextlib
import ctypes
import fcntl
import json
import os
import select
import signal
import sys
import time
from collections.abc import Iterable
from typing import NamedTuple, NoReturn

# Not an argument, so that a search for the command by name does not also find its subreaper.
_COMMAND_VARIABLE = "LOMARA_SUBREAPER_COMMAND"
# Linux limits one variable to 128 KiB. The rest is in those with the suffixes 1, 2 and so on.
_MAX_VARIABLE_LENGTH = 100_000
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_MAX_SCAN_COUNT = 10  # A descendant that runs as another user can fork for ever.
_EXIT_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
_AWAITED_SIGNALS = {signal.SIGCHLD, signal.SIGCONT, *_EXIT_SIGNALS}
_KILL_TIMEOUT_SECONDS = 10.0  # A process in uninterruptible sleep exits only when that ends.
_KILL_POLL_SECONDS = 0.05


class ProcessEntry(NamedTuple):
    process_id: int
    inode: int  # Of its directory in /proc. A later process with the same ID has another.
    parent_id: int
    group_id: int
    is_zombie: bool


def create_subreaper_command(
    command: list[str], directory: str, link_descriptor: int
) -> tuple[list[str], dict[str, str]]:
    """Return the arguments and the additional environment of a subreaper that runs `command`.

    Start it in a new session. It kills all its descendants and exits with status 0 when `command`
    exits, or when the peer of the socket link_descriptor closes.
    """
    arguments = [sys.executable, "-I", "-S", __file__, str(link_descriptor)]
    text = json.dumps([directory, *command])
    return arguments, {
        _get_variable_name(index): text[start : start + _MAX_VARIABLE_LENGTH]
        for index, start in enumerate(range(0, len(text), _MAX_VARIABLE_LENGTH))
    }


def _get_variable_name(index: int) -> str:
    return f"{_COMMAND_VARIABLE}{index or ''}"


class ProcessTree:
    """The descendants of root_id. Those in the root's session are found after its death too.

    Not every kernel lists a process's children, so a scan lists /proc. No process can enter the
    tree from outside, so each unrelated one is read only once.
    """

    def __init__(self, root_id: int) -> None:
        self._root_id = root_id
        self._unrelated: set[tuple[int, int]] = set()  # Process IDs with their inodes.
        self._descendants: list[ProcessEntry] = []  # Of the last scan.
        self._is_stopped = False  # Then no descendant can have forked since the last scan.

    def list_descendants(self) -> list[ProcessEntry]:
        """Return them with parents first."""
        if not self._is_stopped or not all(map(_is_unchanged, self._descendants)):
            self._scan_processes()
        return self._descendants

    def kill_descendants(self) -> None:
        self._is_stopped = False
        self._signal_descendants(signal.SIGKILL)

    def stop_descendants(self) -> None:
        """A root that has yet to fork is stopped instead."""
        os.killpg(self._root_id, signal.SIGSTOP)
        self._signal_descendants(signal.SIGSTOP)
        self._is_stopped = bool(self._descendants)
        if self._descendants:
            os.kill(self._root_id, signal.SIGCONT)

    def continue_descendants(self) -> None:
        entries = self.list_descendants()[::-1]
        self._is_stopped = False
        _signal_groups(self._root_id, entries, signal.SIGCONT)
        for entry in entries:  # It may have changed its group while SIGSTOP was pending.
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.kill(entry.process_id, signal.SIGCONT)
        os.killpg(self._root_id, signal.SIGCONT)

    def pin_threads(self, cpus: list[int]) -> None:
        _pin_threads(self._root_id, cpus)
        for entry in self.list_descendants():
            _pin_threads(entry.process_id, cpus)

    def _signal_descendants(self, signal_number: signal.Signals) -> None:
        """Send SIGSTOP or SIGKILL until a scan finds no new descendant."""
        signalled = set(filter(_is_unchanged, self._descendants))
        _signal_groups(
            self._root_id, filter(signalled.__contains__, self._descendants), signal_number
        )
        for _ in range(_MAX_SCAN_COUNT):
            self._scan_processes()
            new_entries = [entry for entry in self._descendants if entry not in signalled]
            if not _signal_groups(self._root_id, new_entries, signal_number):
                break
            signalled.update(new_entries)

    def _scan_processes(self) -> None:
        root_id = self._root_id
        with os.scandir("/proc") as items:
            processes = {(int(x.name), x.inode()) for x in items if x.name.isdigit()}
        self._unrelated &= processes
        children: dict[int, list[ProcessEntry]] = {}
        for process_id, inode in sorted(processes - self._unrelated):
            try:
                with open(f"/proc/{process_id}/stat", "rb", buffering=0) as file:
                    state, *fields = file.read(512).rpartition(b")")[2].split(maxsplit=4)[:4]
            except OSError:  # It has exited.
                continue
            parent_id, group_id, session_id = map(int, fields)
            if process_id != root_id and group_id >= 0:
                entry = ProcessEntry(process_id, inode, parent_id, group_id, state == b"Z")
                children.setdefault(root_id if session_id == root_id else parent_id, []).append(
                    entry
                )
        self._descendants = [x for x in _pop_subtrees(children, [root_id]) if x.group_id > 0]
        if children:
            # A process whose parent exited during the scan is in neither set, and is read again.
            parent_ids = [0, *(process_id for process_id, _ in self._unrelated)]
            self._unrelated |= {
                (x.process_id, x.inode) for x in _pop_subtrees(children, parent_ids)
            }


def _pop_subtrees(
    children: dict[int, list[ProcessEntry]], parent_ids: Iterable[int]
) -> list[ProcessEntry]:
    """Remove the descendants of parent_ids from `children`, and return them with parents first."""
    entries = [entry for parent_id in parent_ids for entry in children.pop(parent_id, ())]
    for entry in entries:
        entries.extend(children.pop(entry.process_id, ()))
    return entries


def _is_unchanged(entry: ProcessEntry) -> bool:
    """Return whether entry.process_id still names the process that was scanned."""
    try:
        return os.stat(f"/proc/{entry.process_id}").st_ino == entry.inode
    except OSError:
        return False


def continue_on_close(descriptor: int, process_id: int) -> None:
    """Have Linux send SIGCONT to the process, which holds this socket, when its peer closes.

    A stopped process could not otherwise notice that its parent was killed.
    """
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, process_id)
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGCONT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)


def _signal_groups(
    root_id: int, entries: Iterable[ProcessEntry], signal_number: signal.Signals
) -> bool:
    """Return whether any signal was sent. One to a group also reaches a fork in progress."""
    is_sent = False
    targets = (x.process_id if x.group_id == root_id else -x.group_id for x in entries)
    for target in dict.fromkeys(targets):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(target, signal_number)
            is_sent = True
    return is_sent


def _pin_threads(process_id: int, cpus: list[int]) -> None:
    with contextlib.suppress(OSError):  # The process or the thread has exited.
        for name in os.listdir(f"/proc/{process_id}/task"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(name), cpus)


def _execute_command(directory: str, *command: str) -> NoReturn:
    try:
        os.setpgid(0, 0)  # The command may signal its own group.
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _AWAITED_SIGNALS)
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        os.chdir(directory)
        os.execvp(command[0], command)
    except OSError as error:
        print(f"{error.filename or command[0]}: {error.strerror}", file=sys.stderr, flush=True)
    finally:
        os._exit(1)


def _kill_descendants() -> None:
    tree, deadline = ProcessTree(os.getpid()), time.monotonic() + _KILL_TIMEOUT_SECONDS
    with contextlib.suppress(ChildProcessError):  # No descendant is left.
        while time.monotonic() < deadline:
            tree.kill_descendants()
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
            signal.sigtimedwait({signal.SIGCHLD}, _KILL_POLL_SECONDS)


def _run_subreaper(link_descriptor: int) -> None:
    prctl = ctypes.CDLL(None, use_errno=True).prctl
    prctl(_PR_SET_NAME, b"subreaper")
    if prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1)):
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED_SIGNALS)
    os.set_inheritable(link_descriptor, False)
    continue_on_close(link_descriptor, os.getpid())  # The parent may die before it does this.
    parts: list[str] = []
    while part := os.environ.pop(_get_variable_name(len(parts)), ""):
        parts.append(part)
    command = json.loads("".join(parts))
    if not (child_id := os.fork()):
        _execute_command(*command)
    try:
        link = select.poll()
        link.register(link_descriptor, select.POLLIN)
        while not link.poll(0) and (exited_id := os.waitpid(-1, os.WNOHANG)[0]) != child_id:
            if not exited_id and signal.sigwait(_AWAITED_SIGNALS) in _EXIT_SIGNALS:
                break
    finally:
        _kill_descendants()


if __name__ == "__main__":
    _run_subreaper(int(sys.argv[1]))

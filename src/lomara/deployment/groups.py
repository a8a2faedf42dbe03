"""Nodes that run on this machine, each as one process group."""

import contextlib
import os
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import psutil

from lomara.protocol.errors import LomaraError
from lomara.runtime.children import ChildProcess, start_child
from lomara.runtime.files import read_last_line

LOG_FILE_NAME = "node.log"
STOP_TIMEOUT_SECONDS = 25.0


class ProcessGroups(ABC):
    def __init__(self) -> None:
        self._children: dict[str, ChildProcess] = {}

    @property
    @abstractmethod
    def node_names(self) -> list[str]: ...

    @abstractmethod
    def get_node_directory(self, name: str) -> Path: ...

    @abstractmethod
    def start_node(self, name: str) -> None: ...

    def get_log_path(self, name: str) -> Path:
        return self.get_node_directory(name) / LOG_FILE_NAME

    def get_node_pid(self, name: str) -> int | None:
        """Return the ID of the node's parent process, which is also that of its process group."""
        child = self._children.get(name)
        return child.pid if child and child.poll() is None else None

    def list_processes(self, name: str | None = None) -> list[psutil.Process]:
        """Return the processes of one node, or of all, etcd included."""
        processes = []
        for node_name in [name] if name else self.node_names:
            if pid := self.get_node_pid(node_name):
                with contextlib.suppress(psutil.NoSuchProcess):
                    parent = psutil.Process(pid)
                    processes += [parent, *parent.children(recursive=True)]
        return processes

    def pause_node(self, name: str) -> None:
        self._signal_node(name, signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        self._signal_node(name, signal.SIGCONT)

    def kill_nodes(self, names: Sequence[str]) -> None:
        """SIGKILL every process of the nodes at once, and wait until they have exited."""
        processes = [process for name in names for process in self.list_processes(name)]
        for name in names:
            self._signal_node(name, signal.SIGKILL)
        _wait_for_exit(processes, STOP_TIMEOUT_SECONDS)
        for name in names:
            if child := self._children.pop(name, None):
                child.wait()

    def stop_nodes(self, names: Sequence[str]) -> None:
        """Shut the nodes down in order, as an init system would."""
        processes = [process for name in names for process in self.list_processes(name)]
        for name in names:
            if pid := self.get_node_pid(name):
                self.resume_node(name)
                os.kill(pid, signal.SIGTERM)
        _wait_for_exit(processes, STOP_TIMEOUT_SECONDS)
        self.kill_nodes(names)

    def _start_group(
        self, name: str, command: Sequence[str], options: dict[str, Any], *, detach: bool = False
    ) -> None:
        start: Callable[..., ChildProcess] = subprocess.Popen if detach else start_child
        with self.get_log_path(name).open("ab") as log:
            self._children[name] = start(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
            )

    def _check_children(self) -> None:
        for name, child in self._children.items():
            if child.poll():
                last_line = read_last_line(self.get_log_path(name))
                raise LomaraError("unavailable", f"{name} exited: {last_line}")

    def _signal_node(self, name: str, signal_number: signal.Signals) -> None:
        if pid := self.get_node_pid(name):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal_number)


def _wait_for_exit(processes: Sequence[psutil.Process], timeout: float) -> None:
    deadline = time.monotonic() + timeout
    for process in processes:
        # A container's init may never reap an orphan, so a zombie without threads has exited.
        with contextlib.suppress(psutil.NoSuchProcess):
            while time.monotonic() < deadline and (
                process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
            ):
                time.sleep(0.005)

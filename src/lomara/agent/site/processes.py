"""Trainer processes, which are reused between leases and killed to stop one."""

import asyncio
import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec

from lomara.agent.site.policy import TrainerPolicy
from lomara.agent.training.messages import WorkReply, WorkRequest
from lomara.agent.work import WorkError
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import read_last_line

_THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
_MAX_REPLY_BYTES = 1 << 20
_MAX_LOG_BYTES = 16 << 20
_EXIT_POLL_SECONDS = 0.005


class TrainerProcess:
    """Starts at construction, so that loading the trainer overlaps the model's download."""

    def __init__(self, name: str, policy: TrainerPolicy, thread_count: int, log_path: Path) -> None:
        self.name = name
        self.thread_count = thread_count
        self.tenants: frozenset[str] | None = None  # Set by its first lease.
        self.log_path = log_path
        self._is_loaded = False
        self._channel, child_channel = socket.socketpair()
        self._channel.setblocking(False)
        environment = {key: value for key, value in os.environ.items() if key != "LOMARA_TOKEN"}
        environment.update(dict.fromkeys(_THREAD_VARIABLES, str(thread_count)))
        command = [policy.python, "-P", "-u", "-m", "lomara.agent.training", policy.entry]
        with child_channel, log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [*command, str(child_channel.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                cwd=policy.directory,
                env=environment,
                pass_fds=[child_channel.fileno()],
                start_new_session=True,
            )

    @property
    def is_alive(self) -> bool:
        return self._process.poll() is None

    async def wait_until_loaded(self) -> None:
        if not self._is_loaded:
            await self._receive_reply()
            self._is_loaded = True

    async def execute_request(self, request: WorkRequest) -> WorkReply:
        """After a failure or a cancellation, the process and its children no longer run."""
        try:
            await self.wait_until_loaded()
            with contextlib.suppress(ConnectionError):  # _receive_reply reports a dead process.
                line = msgspec.json.encode(request) + b"\n"
                await asyncio.get_running_loop().sock_sendall(self._channel, line)
            return await self._receive_reply()
        except BaseException:
            await self.stop()
            raise

    def kill(self) -> None:
        if self._channel.fileno() != -1:
            self._channel.close()
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)

    async def stop(self) -> None:
        self.kill()
        while self.is_alive:
            await asyncio.sleep(_EXIT_POLL_SECONDS)

    async def _receive_reply(self) -> WorkReply:
        line = b""
        try:
            while not line.endswith(b"\n") and len(line) < _MAX_REPLY_BYTES:
                if not (part := await asyncio.get_running_loop().sock_recv(self._channel, 65536)):
                    raise ConnectionResetError
                line += part
            reply = msgspec.json.decode(line, type=WorkReply)
        except ConnectionError:
            raise WorkError("trainer_exited") from None
        except msgspec.DecodeError:
            raise WorkError("invalid_result") from None
        if reply.error_type is not None:
            raise WorkError(reply.error_type)
        return reply


class TrainerPool:
    """Keeps up to max_idle_count loaded processes. A process only ever serves one tenant set."""

    def __init__(
        self, trainers: dict[str, TrainerPolicy], log_directory: Path, max_idle_count: int
    ) -> None:
        self._trainers = trainers
        self._log_directory = log_directory
        self._max_idle_count = max_idle_count
        self._idle: list[TrainerProcess] = []  # Least recently used first.
        cpus = os.sched_getaffinity(0) if sys.platform == "linux" else range(os.cpu_count() or 1)
        self._lease_counts = Counter(dict.fromkeys(cpus, 0))  # By CPU.

    async def check_trainers(self) -> None:
        """Load every trainer once, so that a broken installation is reported at start-up."""
        for name in self._trainers:
            process = self._start_process(name, thread_count=1)
            self.release_process(process)
            try:
                await process.wait_until_loaded()
            except WorkError:
                last_line = read_last_line(process.log_path)
                raise LomaraError(
                    "invalid", f"cannot load trainer {name!r}: {last_line} (see {process.log_path})"
                ) from None

    def acquire_process(
        self, name: str, compute_units: float, tenants: frozenset[str]
    ) -> TrainerProcess:
        thread_count = min(max(1, int(compute_units)), len(self._lease_counts))
        self._truncate_log(name)
        for process in [process for process in self._idle if not process.is_alive]:
            self._idle.remove(process)
            process.kill()  # Ends its children, before its process ID can be reused.
        for process in reversed(self._idle):
            is_suitable = (process.name, process.thread_count) == (name, thread_count)
            if is_suitable and process.tenants in (None, tenants):
                self._idle.remove(process)
                break
        else:
            process = self._start_process(name, thread_count)
        process.tenants = tenants
        return process

    def release_process(self, process: TrainerProcess) -> None:
        self._idle.append(process)
        if len(self._idle) > self._max_idle_count:
            self._idle.pop(0).kill()

    @contextlib.contextmanager
    def reserve_cpus(self, count: int) -> Iterator[list[int]]:
        """Yield the `count` CPUs with the fewest leases."""
        counts = self._lease_counts
        cpus = sorted(counts, key=lambda cpu: (counts[cpu], random.random()))[:count]
        counts.update(cpus)
        try:
            yield cpus
        finally:
            counts.subtract(cpus)

    async def close(self) -> None:
        while self._idle:
            await self._idle.pop().stop()

    def _start_process(self, name: str, thread_count: int) -> TrainerProcess:
        return TrainerProcess(name, self._trainers[name], thread_count, self._get_log_path(name))

    def _get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"

    def _truncate_log(self, name: str) -> None:
        path = self._get_log_path(name)
        if path.exists() and path.stat().st_size > _MAX_LOG_BYTES:
            os.truncate(path, 0)

"""A trainer process, which serves one lease at a time and is killed to stop one."""

import asyncio
import contextlib
import json
import logging
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from lomara.agent.site.descendants import has_stray_process
from lomara.agent.site.devices import DEVICES_VARIABLE
from lomara.agent.site.output import OutputRelay
from lomara.agent.site.programs import Program
from lomara.agent.site.sandbox import TEMPORARY_DIRECTORY, receive_outputs, send_inputs
from lomara.agent.site.sources import SourceFiles
from lomara.agent.site.state_mounts import StateMounts
from lomara.agent.training.messages import WorkReply, WorkRequest
from lomara.agent.work import WorkError
from lomara.runtime.concurrency import call_in_thread
from lomara.runtime.files import delete_directory
from lomara.runtime.process_trees import ProcessTree, continue_on_close, create_subreaper_command

logger = logging.getLogger(__name__)

_THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
_MAX_REPLY_BYTES = 16 << 20
_LOAD_TIMEOUT_SECONDS = 900.0
_LIVENESS_POLL_SECONDS = 0.2
_PIN_INTERVAL_SECONDS = 1.0  # A trainer or its libraries may change their CPU affinity.
_EXIT_POLL_SECONDS = 0.005


class ResourceUsage(NamedTuple):
    cpu_seconds: float
    memory_bytes: int  # Resident, without mapped files such as libraries.


class TrainerProcess:
    """Loads its trainer from construction on, whatever becomes of the leases that wait for it."""

    def __init__(
        self, program: Program, thread_count: int, log_path: Path, sources: SourceFiles
    ) -> None:
        self.program = program
        policy = program.trainer
        self.thread_count = thread_count
        self.log_path = log_path
        self.start_time = time.monotonic()
        self.tenants: frozenset[str] | None = None  # Those of its last lease.
        self.dataset_settings = ""  # Those of its last lease.
        self.task_directories: dict[str, Path] = {}  # Of the tasks that it has served, by name.
        self.lease_directories: list[Path] = []  # Those of its last lease's tasks.
        self.has_job_files = False  # That lease's job has changed a file in the sandbox's /tmp.
        self.is_first_import = False  # If it is evicted, no later lease gets more time to import.
        self.request_count = 0
        self.load_seconds = 0.0  # Set when the trainer is loaded.
        self._sources = sources
        self.cpus: list[int] = []
        self._pin_time = self.start_time
        self._import_process_ids: set[int] = set()  # The tree when the trainer was loaded.
        self._worker_ids: set[int] = set()  # As in the last reply.
        self._state_mounts: StateMounts | None = None
        self._channel, child_channel = socket.socketpair()
        self._channel.setblocking(False)
        environment = {key: value for key, value in os.environ.items() if key != "LOMARA_TOKEN"}
        command = [policy.python, "-P", "-u", "-m", "lomara.agent.training", policy.entry]
        self._exchange_directory: Path | None = None
        if (sandbox := program.sandbox) is not None:
            self._exchange_directory = Path(tempfile.mkdtemp(dir=sandbox.exchange_root))
            command[:0] = sandbox.create_command(self._exchange_directory, policy.directory)
            environment = sandbox.create_environment()
        environment.update(dict.fromkeys(_THREAD_VARIABLES, str(thread_count)))
        if program.visible_devices is not None:
            environment[DEVICES_VARIABLE] = ",".join(program.visible_devices)
        # This pair carries nothing. If the agent dies, it makes the subreaper kill the tree.
        self._parent_link, child_link = socket.socketpair()
        arguments, variables = create_subreaper_command(
            [*command, str(child_channel.fileno())], policy.directory, child_link.fileno()
        )
        self.output = OutputRelay(log_path)
        with child_channel, child_link, self.output.writer as log_file:
            try:
                self._process = subprocess.Popen(
                    arguments,
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    env=environment | variables,
                    pass_fds=[child_channel.fileno(), child_link.fileno()],
                    start_new_session=True,
                )
            except OSError as error:
                self._channel.close()
                self._parent_link.close()
                with contextlib.suppress(OSError), log_path.open("a") as file:
                    print(error, file=file)  # The caller may quote the log's last line at once.
                raise WorkError(type(error).__name__) from error
            continue_on_close(child_link.fileno(), self._process.pid)
        self._tree = ProcessTree(self._process.pid)
        self._is_killed = False
        self._has_load_failed = False
        self._is_stopped = False
        self._is_throttled = False
        self._load_timeout: asyncio.Timeout | None = None
        self._loading = asyncio.create_task(self._load_trainer())

    @property
    def is_loaded(self) -> bool:
        return self._loading.done()

    @property
    def is_alive(self) -> bool:
        return not self._is_killed and self._process.poll() is None

    async def check_reusable(self) -> bool:
        """Return whether the process is alive and its code is still the installed code."""
        has_directory = self._exchange_directory is None or self._exchange_directory.exists()
        return has_directory and await call_in_thread(self._sources.is_current) and self.is_alive

    def is_load_outdated(self) -> bool:
        """Return whether its import failed, or no longer shows that the installed code loads."""
        return self._has_load_failed or self._sources.has_replaced_file()

    def has_stray_descendant(self) -> bool:
        """Return whether a process that a request started is alive, and is not a worker."""
        entries = self._tree.list_descendants() if self.request_count and self.is_alive else []
        return has_stray_process(entries, self._import_process_ids, self._worker_ids)

    def list_process_ids(self) -> set[int]:
        entries = self._tree.list_descendants() if self.is_alive else []
        return {entry.process_id for entry in entries if not entry.is_zombie}

    def add_load_callback(self, callback: Callable[[], None]) -> None:
        self._loading.add_done_callback(lambda _: callback())

    async def wait_until_loaded(self) -> None:
        if error_type := await asyncio.shield(self._loading):
            raise WorkError(error_type)

    async def execute_request(self, request: WorkRequest) -> WorkReply:
        """A failure or a cancellation ends the process and its descendants.

        But a cancellation leaves an import running, which may take longer than any one lease.
        """
        await self.wait_until_loaded()
        self.request_count += 1
        try:
            if self.program.sandbox is not None and self.program.sandbox.state_root is not None:
                await self._mount_state_directories(request.state_directories)
                request = msgspec.structs.replace(request, watched_directory=TEMPORARY_DIRECTORY)
            if (directory := self._exchange_directory) is None:
                reply = await self._send_request(request)
            else:
                inner_request = await asyncio.to_thread(send_inputs, request, directory)
                reply = await self._send_request(inner_request)
                if reply.error_type is None:
                    await asyncio.to_thread(receive_outputs, request, directory)
            await self.output.flush_output()
        except BaseException:
            await self.stop()
            raise
        self._worker_ids = set(reply.worker_ids)
        self.has_job_files |= reply.has_changed_files
        if reply.has_replicas or reply.error_type or reply.member_error_type:
            await self.stop()
        if reply.error_type is None:
            return reply
        raise WorkError(reply.error_type)

    def set_stopped(self, is_stopped: bool) -> None:
        """Stop or continue the trainer and its descendants. An import's timeout restarts."""
        if is_stopped != self._is_stopped and self.is_alive:
            self._is_stopped = is_stopped
            if not self._is_throttled:
                self._signal_tree(is_stopped)
            self._restart_load_timeout()

    def set_throttled(self, is_throttled: bool) -> None:
        """The tree runs while it is neither throttled nor stopped. An import's timeout goes on."""
        if is_throttled != self._is_throttled and self.is_alive:
            self._is_throttled = is_throttled
            if not self._is_stopped:
                self._signal_tree(is_throttled)

    def measure_usage(self) -> ResourceUsage:
        """Return the total of the tree. CPU time includes the descendants that were reaped."""
        cpu_seconds, memory_bytes = 0.0, 0
        # Parents come first, so a child that is reaped meanwhile is not counted twice.
        descendant_ids = [entry.process_id for entry in self._tree.list_descendants()]
        if self.is_alive:
            for process_id in (self._process.pid, *descendant_ids):
                with contextlib.suppress(psutil.Error):
                    process = psutil.Process(process_id)
                    times, memory = process.cpu_times(), process.memory_info()
                    cpu_seconds += times.user + times.system
                    cpu_seconds += times.children_user + times.children_system
                    memory_bytes += memory.rss - memory.shared
        return ResourceUsage(cpu_seconds, memory_bytes)

    def set_cpus(self, cpus: list[int]) -> None:
        """Run the trainer and its descendants on `cpus`, or stop them if it is empty."""
        previous_cpus, self.cpus = self.cpus, cpus
        if cpus and cpus != previous_cpus:
            self._pin_threads()
        self.set_stopped(not cpus)

    def kill(self) -> None:
        # A subreaper that has exited with status 0 has left no descendant.
        if not self._is_killed and self._process.poll() != 0:
            self._tree.kill_descendants()
        self._is_killed = True
        self._parent_link.close()
        if self._state_mounts is not None:
            self._state_mounts.close()
            self._state_mounts = None
        if self._exchange_directory is not None:
            delete_directory(self._exchange_directory)
        self._loading.add_done_callback(lambda _: self._channel.close())

    async def stop(self) -> None:
        self.kill()
        while self._process.poll() is None or not self._loading.done():
            await asyncio.sleep(_EXIT_POLL_SECONDS)
        await self.output.flush_output()

    def _signal_tree(self, is_stopped: bool) -> None:
        if is_stopped:
            self._tree.stop_descendants()
        else:
            self._tree.continue_descendants()

    def _pin_threads(self) -> None:
        self._pin_time = time.monotonic()
        if self.is_alive:
            self._tree.pin_threads(self.cpus)

    async def _mount_state_directories(self, paths: list[str]) -> None:
        try:
            if self._state_mounts is None:
                root_id, entries = self._process.pid, self._tree.list_descendants()
                bubblewrap_id = next((x.process_id for x in entries if x.parent_id == root_id), -1)
                self._state_mounts = StateMounts(bubblewrap_id, self._tree)
            await self._state_mounts.set_directories(paths)
        except OSError as error:
            logger.warning("cannot give the sandbox its state directories: %s", error)
            raise WorkError("trainer_exited") from error

    def _restart_load_timeout(self) -> None:
        timeout = self._load_timeout
        if timeout is not None and not timeout.expired() and not self.is_loaded:
            deadline = asyncio.get_running_loop().time() + _LOAD_TIMEOUT_SECONDS
            timeout.reschedule(None if self._is_stopped else deadline)

    async def _load_trainer(self) -> str | None:
        """Return the error type, or None once the trainer is loaded."""
        try:
            async with asyncio.timeout(None) as self._load_timeout:
                self._restart_load_timeout()
                error_type = (await self._receive_reply()).error_type
        except WorkError as error:
            error_type = error.error_type
        except TimeoutError:
            error_type = "import_timeout"
        if error_type is not None:
            self._has_load_failed = True
            self.kill()
            await self.output.flush_output()  # The caller may quote the log's last line.
        self._import_process_ids = self.list_process_ids()
        self.load_seconds = time.monotonic() - self.start_time
        return error_type

    async def _send_request(self, request: WorkRequest) -> WorkReply:
        with contextlib.suppress(ConnectionError):  # _receive_reply reports a dead process.
            # msgspec would write nan and inf, which a dataset's options may have, as null.
            line = json.dumps(msgspec.to_builtins(request)).encode() + b"\n"
            await asyncio.get_running_loop().sock_sendall(self._channel, line)
        return await self._receive_reply()

    async def _receive_reply(self) -> WorkReply:
        line = bytearray()
        try:
            while not line.endswith(b"\n") and len(line) < _MAX_REPLY_BYTES:
                line += await self._receive_bytes()
            reply = msgspec.json.decode(line, type=WorkReply)
        except ConnectionError:
            raise WorkError("trainer_exited") from None
        except msgspec.DecodeError:
            raise WorkError("invalid_result") from None
        if reply.sources:
            await call_in_thread(self._sources.add_files, reply.sources)
        return reply

    async def _receive_bytes(self) -> bytes:
        """A forked child keeps the socket open, so a trainer's death need not end the stream."""
        reception = asyncio.ensure_future(
            asyncio.get_running_loop().sock_recv(self._channel, 65536)
        )
        try:
            while not (await asyncio.wait([reception], timeout=_LIVENESS_POLL_SECONDS))[0]:
                if self._process.poll() is not None:
                    raise ConnectionResetError
                if self.cpus and time.monotonic() - self._pin_time > _PIN_INTERVAL_SECONDS:
                    self._pin_threads()
        finally:
            reception.cancel()
        if not reception.result():
            raise ConnectionResetError
        return reception.result()

"""A box's trainer processes: how many exist, which of them run, and on which CPUs."""

import asyncio
import math
import os
import time
from collections import deque
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import astuple

from lomara.agent.site.cpus import CpuDemand, assign_cpus, count_cpus
from lomara.agent.site.devices import exceeds_devices
from lomara.agent.site.idle_timeouts import IdleTimeouts
from lomara.agent.site.processes import TrainerProcess
from lomara.agent.site.programs import Program
from lomara.agent.site.sources import SourceFiles
from lomara.agent.site.spare_memory import has_open_gpu, read_available_bytes
from lomara.agent.site.throttling import CpuThrottle
from lomara.agent.work import WorkError
from lomara.protocol.box import Capacity
from lomara.runtime.concurrency import call_in_thread
from lomara.runtime.files import read_last_line

_MAX_LOG_BYTES = 16 << 20
# For how long a process is kept until its first use. If a lease started it, it is evicted last.
_FIRST_USE_SECONDS = 900.0
# For how long a check's first import cannot be preempted. Each retry has twice as long, so a slow
# import finishes and a hung one does not block the others.
_CHECK_TIME_SLICE_SECONDS = 10.0
# A check that is preempted while a lease runs waits for this many of its time slices.
_CHECK_BACKOFF_FACTOR = 4
_CAPACITY_POLL_SECONDS = 0.05
# Checks and first imports that would delay a lease are exempt from the process limit, while their
# total memory is under a fraction of what is available, within these bounds.
_EXEMPT_MEMORY_FRACTION = 0.2
_MIN_EXEMPT_CHECK_BYTES = 250 * 10**6
_MAX_EXEMPT_CHECK_BYTES = 8 * 10**9
_MEMORY_POLL_SECONDS = 0.25
# An import may exceed that fraction while this much stays available for each compute unit, and for
# at least _MIN_HEADROOM_UNITS. Leases cannot fill it before the next poll kills the import.
_HEADROOM_BYTES_PER_UNIT = 10**9
_MIN_HEADROOM_UNITS = 4.0
# An idle process is exempt too, if its import took this long and repeated an evicted process's.
_MIN_RETAINED_LOAD_SECONDS = 5.0
_MAX_EVICTED_KEY_COUNT = 256


async def _read_sources(program: Program) -> SourceFiles:
    trainer = program.trainer
    return await call_in_thread(SourceFiles, Path(trainer.directory), Path(trainer.python))


def _get_reuse_key(process: TrainerProcess) -> tuple[object, ...]:
    program = process.program
    return program.log_name, program.private_tasks, process.dataset_settings, process.tenants


def _is_memory_spare(sizes: dict[TrainerProcess, int], headroom_bytes: float) -> bool:
    """Return whether processes of these sizes, in bytes, may exist beyond the process limit."""
    total_bytes = sum(sizes.values())
    if total_bytes >= _MAX_EXEMPT_CHECK_BYTES:
        return False
    return total_bytes < _MIN_EXEMPT_CHECK_BYTES or (
        min(total_bytes / _EXEMPT_MEMORY_FRACTION, headroom_bytes) < read_available_bytes()
        and not any(has_open_gpu(process.list_process_ids()) for process in sizes)
    )


class TrainerPool:
    """Leases, checks and idle processes share the box's cores and one limit on their number.

    A process only ever serves one set of tenants and one dataset, whose samples it may cache.
    An idle one is stopped once it is loaded, and killed when its tasks get no more leases.
    """

    def __init__(self, log_directory: Path) -> None:
        self._log_directory = log_directory
        self._max_process_count = 1
        self._compute_units = 1.0
        self._usable_cpus = sorted(os.sched_getaffinity(0))
        self._leased: dict[TrainerProcess, float] = {}  # Compute units; 0 while suspended.
        self._checking: dict[TrainerProcess, float] = {}  # The end of each one's time slice.
        self._idle: list[TrainerProcess] = []  # Least recently used first.
        self._newest: dict[str, TrainerProcess] = {}  # Of each unsandboxed program, by log name.
        self._max_load_seconds: dict[tuple[str, ...], float] = {}  # By TrainerPolicy.
        self._idle_timeouts = IdleTimeouts()
        self._idle_timers: dict[TrainerProcess, asyncio.TimerHandle] = {}
        self._exempt: dict[TrainerProcess, int] = {}  # Each one's last memory_bytes.
        self._exemption_timer: asyncio.TimerHandle | None = None
        self._oversized_log_names: set[str] = set()  # Of the checks that outgrew their exemption.
        self._evicted_keys: deque[tuple[object, ...]] = deque(maxlen=_MAX_EVICTED_KEY_COUNT)
        self._throttle = CpuThrottle()
        self._waiting_lease_count = 0
        self._check_lock = asyncio.Lock()  # Checks start in the order in which they arrive.

    def set_capacity(self, capacity: Capacity) -> None:
        self._max_process_count = capacity.slot_count + capacity.max_suspended_leases
        self._compute_units = capacity.compute_units
        self._enforce_limits()

    async def find_load_error(self, program: Program) -> str | None:
        """Load the trainer in a new process, and return why that failed."""
        log_path = self._prepare_log(program)
        time_slice_seconds = _CHECK_TIME_SLICE_SECONDS
        try:
            while not await self._run_check(program, log_path, time_slice_seconds):
                if self._leased:
                    await asyncio.sleep(_CHECK_BACKOFF_FACTOR * time_slice_seconds)
                time_slice_seconds *= 2
        except WorkError as error:
            return f"{read_last_line(log_path) or error.error_type} (see {log_path})"
        finally:
            self._oversized_log_names.discard(program.log_name)
        return None

    def get_load_seconds(self, program: Program) -> float:
        """Return the duration of the newest import, or 0 if it has not ended or never started."""
        process = self._newest.get(program.log_name)
        return process.load_seconds if process else 0.0

    def measure_memory_bytes(self) -> int:
        """Return the resident memory of the largest leased or idle trainer."""
        return max(
            (x.measure_usage().memory_bytes for x in (*self._leased, *self._idle)), default=0
        )

    def has_loaded(self, program: Program, min_seconds: float) -> bool:
        """Return whether an import of the program's code succeeded after at least min_seconds."""
        seconds = self._max_load_seconds.get(astuple(program.trainer))
        return seconds is not None and seconds >= min_seconds

    def is_load_outdated(self, program: Program) -> bool:
        """Return whether find_load_error may now give another answer. It reads the disk."""
        return self._newest[program.log_name].is_load_outdated()

    async def acquire_process(
        self, program: Program, compute_units: float, tenants: frozenset[str]
    ) -> TrainerProcess:
        """Return a running process. It may have to wait for the time slice of a large check."""
        thread_count = count_cpus(compute_units, self._usable_cpus)
        log_path = self._prepare_log(program)
        sources = await _read_sources(program)
        self._waiting_lease_count += 1
        try:
            while not (process := await self._take_idle_process(program, thread_count, tenants)):
                # Without a check, only leases are left, and the box has admitted them all.
                has_vacancy = self._evict_processes(is_for_lease=True)
                if has_vacancy or not self._list_counted(self._checking):
                    process = self._start_process(program, thread_count, log_path, sources)
                    break
                await asyncio.sleep(_CAPACITY_POLL_SECONDS)
        finally:
            self._waiting_lease_count -= 1
        process.tenants, process.dataset_settings = tenants, program.dataset_settings
        process.task_directories.update(program.task_directories)
        process.lease_directories = list(program.task_directories.values())
        self._idle_timeouts.record_lease_start(process.lease_directories, time.monotonic())
        self.set_compute_units(process, compute_units)
        return process

    def set_compute_units(self, process: TrainerProcess, compute_units: float) -> None:
        """With 0, a leased process stops and leaves its CPUs to others."""
        self._leased[process] = compute_units
        self._update_cpus()

    def discard_device_users(self, devices: tuple[str, ...]) -> None:
        """Kill the idle processes that see one of `devices`, since they may keep its memory."""
        for process in list(self._idle):
            visible_devices = process.program.visible_devices
            if set(devices).intersection(devices if visible_devices is None else visible_devices):
                self._discard_process(process)

    def discard_undeclared_device_users(self, declared: tuple[str, ...] | None) -> None:
        for process in list(self._idle):
            if exceeds_devices(process.program.visible_devices, declared):
                self._discard_process(process)

    def release_process(self, process: TrainerProcess) -> None:
        """Take back a process in any state."""
        self._leased.pop(process, None)
        self._idle.append(process)
        now = time.monotonic()
        self._idle_timeouts.record_lease_end(process.lease_directories, now)
        if process.request_count:
            directories = process.task_directories.values()
            timeout_seconds = self._idle_timeouts.get_timeout_seconds(directories, now)
        else:
            process.task_directories.clear()  # It has seen nothing of any task.
            timeout_seconds = _FIRST_USE_SECONDS
        self._idle_timers[process] = asyncio.get_running_loop().call_later(
            timeout_seconds, self._discard_process, process
        )
        if process.is_loaded:
            process.set_cpus([])  # The scan that stops the tree also serves the next check.
        # A stray process ends with the lease that started it, and the trainer may depend on it.
        if process.has_stray_descendant():
            process.kill()
        self._enforce_limits()

    async def close(self) -> None:
        processes = list(self._idle)
        for process in processes:
            self._discard_process(process)
        await asyncio.gather(*(process.stop() for process in processes))
        self._throttle.close()

    async def _run_check(self, program: Program, log_path: Path, time_slice_seconds: float) -> bool:
        """Return False if the import was preempted, and raise WorkError if it failed."""
        sources = await _read_sources(program)
        async with self._check_lock:
            while self._waiting_lease_count or not self._evict_processes(is_for_lease=False):
                await asyncio.sleep(_CAPACITY_POLL_SECONDS)
            process = self._start_process(program, 1, log_path, sources)
            self._checking[process] = time.monotonic() + time_slice_seconds
        try:
            self._update_cpus()
            await process.wait_until_loaded()
        except WorkError:
            if process in self._checking:
                raise
            return False
        finally:
            self._checking.pop(process, None)
            is_exempt = self._exempt.pop(process, None) is not None
            if is_exempt and self._count_processes() >= self._max_process_count:
                process.kill()
            self.release_process(process)
        return True

    async def _take_idle_process(
        self, program: Program, thread_count: int, tenants: frozenset[str]
    ) -> TrainerProcess | None:
        while process := self._find_idle_process(program, thread_count, tenants):
            if process in self._exempt:
                self._evict_processes(is_for_lease=True)  # It is about to count again.
            self._remove_idle_process(process)
            self._leased[process] = 0.0  # It counts toward the limit, and nothing else takes it.
            try:
                if await process.check_reusable():
                    return process
            except asyncio.CancelledError:
                self.release_process(process)
                raise
            del self._leased[process]
            process.kill()
        return None

    def _find_idle_process(
        self, program: Program, thread_count: int, tenants: frozenset[str]
    ) -> TrainerProcess | None:
        """A process never serves two tasks of one name, under which it may have cached state."""
        directories = program.task_directories.items()
        lease_directories = list(program.task_directories.values())
        suitable = [
            process
            for process in reversed(self._idle)
            if (process.program, process.thread_count) == (program, thread_count)
            and (process.tenants == tenants or not process.request_count)
            and (process.dataset_settings == program.dataset_settings or not process.request_count)
            and all(process.task_directories.get(name, path) == path for name, path in directories)
            and (process.lease_directories == lease_directories or not process.has_job_files)
        ]

        def get_rank(process: TrainerProcess) -> tuple[bool, ...]:
            """A process that has served these tasks may have cached something for them."""
            has_served_tasks = directories <= process.task_directories.items()
            return process.is_loaded, has_served_tasks, process.request_count > 0

        return max(suitable, key=get_rank, default=None)

    def _evict_processes(self, *, is_for_lease: bool) -> bool:
        """Kill processes until one more is within the limit, and return whether it is."""
        self._discard_dead_processes()
        now = time.monotonic()
        # Evicting a process before its first lease would repeat a slow import for ever.
        idle = self._list_counted(self._idle)
        unused = [
            process
            for process in idle
            if process.tenants is not None
            and not process.request_count
            and process.start_time > now - _FIRST_USE_SECONDS
        ]
        candidates = [process for process in idle if process not in unused]
        if is_for_lease:
            first_imports = [process for process in unused if process.is_first_import]
            for process in (*self._list_counted(self._checking), *first_imports):
                if self._count_processes() - len(candidates) >= self._max_process_count:
                    self._exempt_process(process)
        candidates += [x for x in self._list_counted(self._checking) if self._checking[x] < now]
        if is_for_lease:
            candidates += sorted(self._list_counted(unused), key=lambda x: -x.start_time)
        excess_count = max(0, self._count_processes() + 1 - self._max_process_count)
        for process in candidates[:excess_count]:
            if not (is_for_lease and self._retain_process(process)):
                self._discard_process(process)
        return excess_count <= len(candidates)

    def _retain_process(self, process: TrainerProcess) -> bool:
        """Exempt it in place of an eviction that would repeat a slow import, if memory allows."""
        if not process.request_count or process.load_seconds < _MIN_RETAINED_LOAD_SECONDS:
            return False
        if (key := _get_reuse_key(process)) not in self._evicted_keys:
            self._evicted_keys.append(key)
            return False
        return not has_open_gpu(process.list_process_ids()) and self._exempt_process(process)

    def _exempt_process(self, process: TrainerProcess) -> bool:
        """Start or renew its exemption if its memory allows, and return whether it does."""
        if process in self._checking and process.program.log_name in self._oversized_log_names:
            return False
        sizes = self._exempt | {process: process.measure_usage().memory_bytes}
        headroom_bytes = math.inf
        if not process.request_count:
            units = max(self._compute_units, _MIN_HEADROOM_UNITS)
            headroom_bytes = _HEADROOM_BYTES_PER_UNIT * units
            # An import may delay a lease, so it precedes the retained processes.
            for retained in [x for x in sizes if x.request_count]:
                if not _is_memory_spare(sizes, math.inf):
                    del sizes[retained]
                    self._discard_process(retained)
        if not _is_memory_spare(sizes, headroom_bytes):
            if process in self._exempt and process in self._checking:
                self._oversized_log_names.add(process.program.log_name)
            return False
        self._exempt = sizes
        if self._exemption_timer is None:
            self._exemption_timer = asyncio.get_running_loop().call_later(
                _MEMORY_POLL_SECONDS, self._renew_exemptions
            )
        return True

    def _renew_exemptions(self) -> None:
        self._exemption_timer = None
        for process in list(self._exempt):
            if process in self._exempt and not self._exempt_process(process):
                has_vacancy = self._evict_processes(is_for_lease=False)
                if self._exempt.pop(process, None) is not None and not has_vacancy:
                    self._discard_process(process)

    def _list_counted(self, processes: Iterable[TrainerProcess]) -> list[TrainerProcess]:
        return [process for process in processes if process not in self._exempt]

    def _count_processes(self) -> int:
        return len(self._list_counted((*self._leased, *self._checking, *self._idle)))

    def _enforce_limits(self) -> None:
        self._discard_dead_processes()
        excess_count = max(0, self._count_processes() - self._max_process_count)
        for process in self._list_counted(self._idle)[:excess_count]:
            self._discard_process(process)
        self._update_cpus()

    def _update_cpus(self) -> None:
        self._discard_dead_processes()
        running = {process: units for process, units in self._leased.items() if units}
        running |= {x: 0.0 for x in (*self._checking, *self._idle) if not x.is_loaded}
        for process in (*self._leased, *self._idle):
            if process not in running:
                process.set_cpus([])
        demands = [CpuDemand(units, process.cpus) for process, units in running.items()]
        assignments = assign_cpus(demands, self._compute_units, self._usable_cpus)
        for process, cpus in zip(running, assignments, strict=True):
            process.set_cpus(cpus)
        self._throttle.set_processes({x for x in running if x.is_alive}, self._compute_units)

    def _start_process(
        self, program: Program, thread_count: int, log_path: Path, sources: SourceFiles
    ) -> TrainerProcess:
        process = TrainerProcess(program, thread_count, log_path, sources)
        # Once the code has loaded, `slow_import` gets its leases the time for another import.
        process.is_first_import = bool(program.private_tasks) or not self.has_loaded(program, 0.0)
        process.add_load_callback(lambda: self._finish_load(process))
        if program.sandbox is None:
            self._newest[program.log_name] = process
        return process

    def _finish_load(self, process: TrainerProcess) -> None:
        if process.is_alive and not self.has_loaded(process.program, process.load_seconds):
            self._max_load_seconds[astuple(process.program.trainer)] = process.load_seconds
        self._update_cpus()

    def _discard_dead_processes(self) -> None:
        for process in [process for process in self._idle if not process.is_alive]:
            self._discard_process(process)

    def _discard_process(self, process: TrainerProcess) -> None:
        if self._checking.pop(process, None) is None:
            self._remove_idle_process(process)
        self._exempt.pop(process, None)
        process.kill()

    def _remove_idle_process(self, process: TrainerProcess) -> None:
        self._idle.remove(process)
        self._idle_timers.pop(process).cancel()
        self._exempt.pop(process, None)

    def _prepare_log(self, program: Program) -> Path:
        self._log_directory.mkdir(mode=0o700, exist_ok=True)  # A site may have deleted it.
        path = self._log_directory / f"{program.log_name}.log"
        if path.exists() and path.stat().st_size > _MAX_LOG_BYTES:
            os.truncate(path, 0)
        return path

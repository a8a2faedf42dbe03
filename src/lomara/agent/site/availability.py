"""Which of a policy's datasets and trainers work now. A box offers only those."""

import asyncio
import contextlib
import functools
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from lomara.agent.site.paths import UnknownPathError
from lomara.agent.site.policy import BundlePolicy, DatasetPolicy, Policy, TrainerPolicy
from lomara.agent.site.pool import TrainerPool
from lomara.agent.site.programs import Program, Programs
from lomara.runtime.concurrency import call_in_thread

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 2.0
# Repeated imports of a broken trainer take at most this fraction of the time.
_MAX_CHECK_TIME_FRACTION = 0.05
_MAX_CONCURRENT_IMPORT_COUNT = 8
# It exceeds the time for which a box waits at its start, so a slow mount does not end the agent.
_DISK_TIMEOUT_SECONDS = 20.0
_DISK_WAIT_COUNT = 10

_Result = TypeVar("_Result")
_Entry = DatasetPolicy | TrainerPolicy | BundlePolicy


class _Monitor:
    """Repeats one entry's check in a task of its own, so that a hung check delays no other."""

    def __init__(
        self,
        key: str,
        entry: _Entry,
        find_error: Callable[[], Awaitable[str | None]],
        is_outdated: Callable[[], bool],
        get_import_seconds: Callable[[], float],
    ) -> None:
        self.entry = entry
        self._is_outdated = is_outdated  # Whether a passed check needs repeating.
        self._get_import_seconds = get_import_seconds  # Without the waits for a process.
        self.error: str | None = f"{key} is not checked yet"
        self.checked = asyncio.Event()
        self._key = key
        self._find_error = find_error
        self.task = asyncio.create_task(self._repeat_check())

    async def _repeat_check(self) -> None:
        while True:
            try:
                start_time = time.monotonic()
                check = self._find_error()
                is_import = not isinstance(self.entry, DatasetPolicy)  # It may take any time.
                self._set_result(await (check if is_import else self._wait_for_disk(check)))
                if self.error is None and isinstance(self.entry, BundlePolicy):
                    return  # From now on, a sandbox that does not start is the error of a lease.
                duration = min(time.monotonic() - start_time, self._get_import_seconds())
                await asyncio.sleep(
                    max(_CHECK_INTERVAL_SECONDS, duration / _MAX_CHECK_TIME_FRACTION)
                )
                await self._wait_until_outdated()
            except Exception as error:
                self._set_result(f"its check failed with {type(error).__name__}: {error}")
                await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    async def _wait_until_outdated(self) -> None:
        while self.error is None:
            if await self._wait_for_disk(call_in_thread(self._is_outdated)):
                return
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    async def _wait_for_disk(self, check: Awaitable[_Result]) -> _Result:
        """Withdraw the entry while `check` hangs. A second thread would only hang as well."""
        future = asyncio.ensure_future(check)
        try:
            # Counting short waits instead of one long wait leaves out a pause of this process.
            for _ in range(_DISK_WAIT_COUNT):
                await asyncio.wait([future], timeout=_DISK_TIMEOUT_SECONDS / _DISK_WAIT_COUNT)
                if future.done():
                    return future.result()
            self._set_result(f"its check has taken over {_DISK_TIMEOUT_SECONDS:g} s")
            return await future
        finally:
            future.cancel()

    def _set_result(self, cause: str | None) -> None:
        error = cause and f"{self._key} is not offered: {cause}"
        if error and error != self.error:
            logger.error(error)
        elif self.error and not error:
            logger.info("%s is offered", self._key)
        self.error = error
        self.checked.set()


class Availability:
    def __init__(self, pool: TrainerPool, programs: Programs) -> None:
        self._programs = programs
        self._pool = pool
        self._imports = asyncio.Semaphore(_MAX_CONCURRENT_IMPORT_COUNT)
        self._monitors: dict[str, _Monitor] = {}  # By the entry's key in the policy file.
        self._gpus: tuple[str, ...] | None = None

    def apply_policy(self, policy: Policy) -> None:
        """Start checking the entries that are new, or changed in a key that the check reads."""
        self._gpus = policy.capacity.list_gpus()
        entries: dict[str, _Entry] = {
            **{f"datasets.{name}": replace(x, options={}) for name, x in policy.datasets.items()},
            **{f"trainers.{name}": entry for name, entry in policy.trainers.items()},
            **({"bundles": replace(policy.bundles, digests=None)} if policy.bundles else {}),
        }
        for key, monitor in list(self._monitors.items()):
            if entries.get(key) != monitor.entry:
                self._monitors.pop(key).task.cancel()
        for key, entry in entries.items():
            if key not in self._monitors:
                name = key.partition(".")[2]
                find_error = functools.partial(self._find_error, name, entry)
                is_outdated = functools.partial(self._is_check_outdated, name, entry)
                get_seconds = functools.partial(self._get_import_seconds, name, entry)
                self._monitors[key] = _Monitor(key, entry, find_error, is_outdated, get_seconds)

    async def wait_for_checks(self, timeout_seconds: float) -> bool:
        """Return whether every entry has been checked once."""
        try:
            async with asyncio.timeout(timeout_seconds):
                for monitor in list(self._monitors.values()):
                    await monitor.checked.wait()
        except TimeoutError:
            return False
        return True

    def list_names(self, table: str) -> tuple[str, ...]:
        """Return the entries of `datasets` or `trainers` that work."""
        return tuple(
            key.removeprefix(f"{table}.")
            for key, monitor in self._monitors.items()
            if key.startswith(f"{table}.") and monitor.error is None
        )

    @property
    def can_run_bundles(self) -> bool:
        return "bundles" in self._monitors and self._monitors["bundles"].error is None

    def list_errors(self) -> list[str]:
        return [monitor.error for monitor in self._monitors.values() if monitor.error]

    async def close(self) -> None:
        tasks = [monitor.task for monitor in self._monitors.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _is_check_outdated(self, name: str, entry: _Entry) -> bool:
        if isinstance(entry, TrainerPolicy):
            return self._pool.is_load_outdated(Program(name, entry))
        return True

    def _get_import_seconds(self, name: str, entry: _Entry) -> float:
        if isinstance(entry, TrainerPolicy):
            return self._pool.get_load_seconds(Program(name, entry))
        return math.inf

    async def _find_error(self, name: str, entry: _Entry) -> str | None:
        if isinstance(entry, DatasetPolicy):
            return entry.path and await call_in_thread(self._check_dataset, entry.path)
        if isinstance(entry, BundlePolicy):
            return await self._programs.find_bundle_error(entry)
        async with self._imports:
            return await self._pool.find_load_error(
                Program(name, entry, visible_devices=self._gpus)
            )

    def _check_dataset(self, path: str) -> str | None:
        with contextlib.suppress(UnknownPathError):
            self._programs.path_resolver.resolve_path(path)  # Sandboxes hide it while it hangs.
        return _find_path_error(path)


def _find_path_error(path: str) -> str | None:
    try:
        os.stat(path)
    except OSError as error:
        return f"{path}: {error.strerror}"
    return None if os.access(path, os.R_OK) else f"{path}: Permission denied"

"""A worker's held evaluations on disk, so that its next process has them after a stop or a crash.

No evaluation may leave in two means, so a pool's files are durably deleted before any part leaves.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from lomara.aggregator.tickets import Ticket
from lomara.gateway.evaluations import HeldEvaluations, SavedPool
from lomara.gateway.held import EVALUATIONS_SUFFIX
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import sync_directory, write_file_atomically
from lomara.storage.disk_threads import DiskThreads

logger = logging.getLogger(__name__)

# Real seconds.
SAVE_INTERVAL_SECONDS = 0.2
RETRY_SECONDS = 1.0


class _SavedFile(msgspec.Struct):
    format_version: Literal[1]
    pool: SavedPool


def _get_modification_time(path: Path) -> float:
    try:
        return path.stat().st_mtime
    except OSError:
        return 0.0


class PoolSaver:
    def __init__(self, directory: Path, held: HeldEvaluations) -> None:
        self._directory = directory
        self._held = held
        # By pool ID. The names are random, because a smaller worker_count merges directories.
        self._paths: dict[str, list[Path]] = {}
        self._thread = DiskThreads("evaluations", 1)  # A call that timed out precedes later ones.
        self._lock = asyncio.Lock()

    def restore_pools(self, decode_ticket: Callable[[str], Ticket]) -> None:
        paths = self._directory.glob(f"*{EVALUATIONS_SUFFIX}")
        for path in sorted(paths, key=_get_modification_time):
            try:
                pool = msgspec.json.decode(path.read_bytes(), type=_SavedFile).pool
                self._held.restore_pool(pool, decode_ticket(pool.ticket))
                self._paths.setdefault(pool.pool_id, []).append(path)
            except (LomaraError, OSError, msgspec.DecodeError) as error:
                logger.warning("dropping the held evaluations in %s: %s", path.name, error)
                with contextlib.suppress(OSError):
                    path.unlink()

    async def close(self) -> None:
        await self.save_changed_pools()
        self._thread.close()

    async def run_saves(self) -> None:
        while True:
            is_saved = await self.save_changed_pools()
            await asyncio.sleep(SAVE_INTERVAL_SECONDS if is_saved else RETRY_SECONDS)

    async def run_deletions(self) -> None:
        held = self._held
        while await held.has_due_saved_pool.wait():
            held.has_due_saved_pool.clear()
            for pool_id in list(held.due_saved_ids):
                if not await self.delete_files(pool_id):
                    held.has_due_saved_pool.set()
                    await asyncio.sleep(RETRY_SECONDS)

    async def save_changed_pools(self) -> bool:
        """Return whether it succeeded. A pool that a stalled disk never gets can still leave."""
        error_count = 0
        for pool_id in list(self._held.changed_ids):
            async with self._lock:
                if self._thread.is_stalled:
                    return False
                try:
                    await self._save_pool(pool_id)
                except OSError as error:
                    if (error_count := error_count + 1) == 1:
                        logger.warning("cannot save the held evaluations: %s", error)
        return not error_count

    async def _save_pool(self, pool_id: str) -> None:
        held = self._held
        held.changed_ids.pop(pool_id, None)
        try:
            if pool := held.get_pool(pool_id):
                path = self._directory / f"{secrets.token_hex(8)}{EVALUATIONS_SUFFIX}"
                path = self._paths.setdefault(pool_id, [path])[0]
                held.saved_ids.add(pool_id)
                content = msgspec.json.encode(_SavedFile(1, pool))
                await self._thread.run(write_file_atomically, path, content, 0o600)
            else:
                await self._delete_files(pool_id)
        except BaseException:
            held.changed_ids[pool_id] = None
            raise

    async def delete_files(self, pool_id: str) -> bool:
        """Return whether the pool's evaluations may now leave. The rest is saved again later."""
        if pool_id in self._held.saved_ids:
            async with self._lock:
                self._held.changed_ids[pool_id] = None
                try:
                    await self._delete_files(pool_id)
                except OSError as error:
                    logger.warning("cannot delete saved evaluations, which must wait: %s", error)
                    return False
        return True

    async def _delete_files(self, pool_id: str) -> None:
        if paths := self._paths.get(pool_id):
            await self._thread.run(self._unlink_durably, paths)
            del self._paths[pool_id]
            self._held.record_deletion(pool_id)

    def _unlink_durably(self, paths: list[Path]) -> None:
        for path in filter(Path.exists, paths):  # A read-only file system refuses any unlink.
            path.unlink()
        sync_directory(self._directory)

"""A box's files of frozen tensors: one for each tenant and SHA-256, which leases share."""

import asyncio
import hashlib
import logging
import os
from pathlib import Path

import msgspec

from lomara.agent.site.cache import FileCache
from lomara.agent.work import FrozenTransfer
from lomara.protocol.box import Grant, GrantedFrozen
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest, create_hasher
from lomara.runtime.concurrency import BackgroundTasks

logger = logging.getLogger(__name__)

_FILE_NAME = "frozen.safetensors"
_PARTIAL_FILE_NAME = "partial"
_MAX_UNUSED_SECONDS = 3600.0  # Real seconds for which a fetched file awaits its first lease.


def get_frozen_path(cache: FileCache, grant: Grant) -> Path | None:
    """The file has its own directory, which is all that a sandbox sees of the cache."""
    if grant.frozen is None:
        return None
    key = msgspec.json.encode((grant.tenants[0], grant.frozen.sha256))
    return cache.root.resolve() / compute_digest(key) / _FILE_NAME


class FrozenFiles:
    """A download outlives the lease that began it, so a file of any size arrives in the end."""

    def __init__(self, cache: FileCache) -> None:
        self._cache = cache
        self._tasks = BackgroundTasks()
        self._fetches: dict[Path, asyncio.Task[LomaraError | None]] = {}
        self._unpin_timers: dict[Path, asyncio.TimerHandle] = {}

    async def close(self) -> None:
        await self._tasks.close()
        for path in list(self._unpin_timers):
            self._unpin_file(path)

    async def fetch_file(self, path: Path, frozen: GrantedFrozen, transfer: FrozenTransfer) -> None:
        """Return once `path` is intact. The caller has pinned its directory."""
        while fetch := self._fetches.get(path):
            # Another lease's ticket may have expired, so its error is not this one's.
            if await asyncio.shield(fetch) is None:
                return self._unpin_file(path)
        fetch = self._fetches[path] = self._tasks.start(self._try_fetch(path, frozen, transfer))
        if error := await asyncio.shield(fetch):
            raise error
        self._unpin_file(path)

    def _pin_file(self, path: Path) -> None:
        """Its lease may have ended, and beyond cache_mb it would be evicted before the next."""
        if path not in self._unpin_timers:
            self._cache.pin_directory(path.parent)
            loop = asyncio.get_running_loop()
            self._unpin_timers[path] = loop.call_later(_MAX_UNUSED_SECONDS, self._unpin_file, path)

    def _unpin_file(self, path: Path) -> None:
        if timer := self._unpin_timers.pop(path, None):
            timer.cancel()
            self._cache.unpin_directory(path.parent)

    async def _try_fetch(
        self, path: Path, frozen: GrantedFrozen, transfer: FrozenTransfer
    ) -> LomaraError | None:
        try:
            self._cache.pin_directory(path.parent)
            if not await asyncio.to_thread(_is_intact, path, frozen):
                await _download_file(path, frozen, transfer)
            os.utime(path)
            self._pin_file(path)
        except LomaraError as error:
            return error
        except OSError as error:
            return LomaraError("unavailable", f"cannot store the frozen tensors: {error}")
        finally:
            del self._fetches[path]
            self._cache.unpin_directory(path.parent)
        return None


def _is_intact(path: Path, frozen: GrantedFrozen) -> bool:
    """The file had its SHA-256 when it got its name. The faster digest finds later damage."""
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, create_hasher).hexdigest() == frozen.digest
    except FileNotFoundError:
        return False


def _compute_sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


async def _download_file(path: Path, frozen: GrantedFrozen, transfer: FrozenTransfer) -> None:
    """Continue an interrupted download, also that of an earlier process."""
    path.unlink(missing_ok=True)
    partial_path = path.with_name(_PARTIAL_FILE_NAME)
    with partial_path.open("ab") as file:
        if file.tell() < frozen.size:
            await transfer(file.tell(), file.write)
    sha256 = await asyncio.to_thread(_compute_sha256, partial_path)
    if sha256 != frozen.sha256:
        partial_path.unlink()
        raise LomaraError(
            "corrupt", f"the frozen tensors have SHA-256 {sha256}; expected {frozen.sha256}"
        )
    partial_path.replace(path)
    logger.info("fetched frozen tensors", extra={"sha256": sha256, "size": frozen.size})

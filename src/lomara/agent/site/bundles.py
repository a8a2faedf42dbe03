"""A box's copies of the bundles that its site has approved."""

import asyncio
import logging
import os
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from lomara.protocol import bundles, routes
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import (
    delete_directory,
    write_directory_atomically,
    write_file_atomically,
)

logger = logging.getLogger(__name__)

_MAX_UNUSED_SECONDS = 30 * 86400


class BundleCache:
    def __init__(self, root: Path) -> None:
        # Takes a route's path. It is set once the box has an identity.
        self.download: Callable[[str], Awaitable[bytes]] | None = None
        self._root = root
        self._downloads: dict[str, asyncio.Task[LomaraError | None]] = {}
        self._unverified_digests: set[str] = set()

    def request_verification(self, digest: str) -> None:
        """Compare the files with the digest before their next use, and repair them."""
        self._unverified_digests.add(digest)

    async def fetch_bundle(self, digest: str) -> tuple[Path, str]:
        """Return the bundle's directory and entry. A download outlives the lease that began it."""
        directory = self._root / digest
        is_damaged = False
        if digest in self._unverified_digests:
            is_damaged = await asyncio.to_thread(_compute_directory_digest, directory) != digest
            self._unverified_digests.discard(digest)
        if is_damaged or not directory.exists():
            if digest not in self._downloads:
                self._downloads[digest] = asyncio.create_task(self._download_bundle(digest))
            if error := await asyncio.shield(self._downloads[digest]):
                raise error
        os.utime(directory)
        path = directory / bundles.SETTINGS_FILE_NAME
        return directory, bundles.read_entry(
            {path.name: path.read_bytes()} if path.exists() else {}
        )

    def close(self) -> None:
        for download in self._downloads.values():
            download.cancel()

    async def _download_bundle(self, digest: str) -> LomaraError | None:
        assert self.download is not None
        try:
            archive = await self.download(routes.PULL_BUNDLE.format_path(bundle=digest))
            await asyncio.to_thread(self._store_bundle, digest, archive)
        except LomaraError as error:
            return error
        except OSError as error:
            return LomaraError("unavailable", f"cannot store bundle {digest}: {error}")
        finally:
            del self._downloads[digest]
        logger.info("fetched a bundle", extra={"bundle": digest})
        return None

    def _store_bundle(self, digest: str, archive: bytes) -> None:
        files = bundles.unpack_verified_bundle(archive, digest)
        if (self._root / digest).exists():
            _repair_files(self._root / digest, files)
        else:
            write_directory_atomically(self._root / digest, files)
        for directory in list(self._root.iterdir()):
            if directory.stat().st_mtime < time.time() - _MAX_UNUSED_SECONDS:
                # After a crash, a part of the bundle must not remain under its digest.
                delete_directory(
                    directory.replace(tempfile.mkdtemp(dir=self._root, prefix=".old-"))
                )


def _compute_directory_digest(directory: Path) -> str | None:
    """Return None if the files are unreadable or no valid bundle."""
    try:
        paths = {x.relative_to(directory).as_posix(): x for x in directory.rglob("*")}
        paths = {
            name: x for name, x in paths.items() if x.is_file() and not bundles.is_ignored(name)
        }
        bundles.check_bundle_size(len(paths), sum(x.stat().st_size for x in paths.values()))
        archive = bundles.pack_bundle({name: x.read_bytes() for name, x in paths.items()})
    except (OSError, LomaraError):
        return None
    return bundles.compute_bundle_digest(archive)


def _repair_files(directory: Path, files: bundles.BundleFiles) -> None:
    """The directory and its intact files stay, because another lease may be using them."""
    for name, content in files.items():
        if not (path := directory / name).is_file() or path.read_bytes() != content:
            logger.warning("repairing %s", path)
            path.parent.mkdir(parents=True, exist_ok=True)
            write_file_atomically(path, content)

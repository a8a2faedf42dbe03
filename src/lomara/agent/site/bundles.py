"""A box's copies of the bundles that its site has approved."""

import asyncio
import hashlib
import logging
import os
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable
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

_FileDigests = dict[str, bytes]  # SHA-256 by relative path.


class BundleCache:
    def __init__(self, root: Path) -> None:
        # Takes a route's path. It is set once the box has an identity.
        self.download: Callable[[str], Awaitable[bytes]] | None = None
        self._root = root
        self._downloads: dict[str, asyncio.Task[LomaraError | None]] = {}
        self._file_digests: dict[str, _FileDigests] = {}  # By the bundle's digest.

    async def fetch_bundle(self, digest: str, is_writable: bool = False) -> tuple[Path, str]:
        """Return the bundle's directory and entry, after repairing the files that have changed.

        If is_writable, the trainer may have changed a data file, so only missing ones are restored.
        A download outlives the lease that began it.
        """
        directory = self._root / digest
        if not await asyncio.to_thread(self._is_intact, digest, is_writable):
            if digest not in self._downloads:
                download = self._download_bundle(digest, is_writable)
                self._downloads[digest] = asyncio.create_task(download)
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

    def _is_intact(self, digest: str, is_writable: bool) -> bool:
        """Once the bundle's files are known, those that an unsandboxed trainer adds are ignored."""
        directory = self._root / digest
        try:
            if expected_digests := self._file_digests.get(digest):
                expected_digests = _select_restorable(directory, expected_digests, is_writable)
                return _hash_files(_read_files(directory, expected_digests)) == expected_digests
            names = (path.relative_to(directory).as_posix() for path in directory.rglob("*"))
            files = _read_files(directory, (x for x in names if not bundles.is_ignored(x)))
            if bundles.compute_bundle_digest(bundles.pack_bundle(files)) != digest:
                return False
        except (OSError, LomaraError):
            return False
        self._file_digests[digest] = _hash_files(files)
        return True

    async def _download_bundle(self, digest: str, is_writable: bool) -> LomaraError | None:
        assert self.download is not None
        try:
            archive = await self.download(routes.PULL_BUNDLE.format_path(bundle=digest))
            await asyncio.to_thread(self._store_bundle, digest, archive, is_writable)
        except LomaraError as error:
            return error
        except OSError as error:
            return LomaraError("unavailable", f"cannot store bundle {digest}: {error}")
        finally:
            del self._downloads[digest]
        logger.info("fetched a bundle", extra={"bundle": digest})
        return None

    def _store_bundle(self, digest: str, archive: bytes, is_writable: bool) -> None:
        files = bundles.unpack_verified_bundle(archive, digest)
        self._file_digests[digest] = _hash_files(files)
        if (self._root / digest).exists():
            files = _select_restorable(self._root / digest, files, is_writable)
            _repair_files(self._root / digest, files)
            os.utime(self._root / digest)
        else:
            write_directory_atomically(self._root / digest, files)
        for directory in list(self._root.iterdir()):
            if directory.stat().st_mtime < time.time() - _MAX_UNUSED_SECONDS:
                # After a crash, a part of the bundle must not remain under its digest.
                delete_directory(
                    directory.replace(tempfile.mkdtemp(dir=self._root, prefix=".old-"))
                )


def _select_restorable(
    directory: Path, files: dict[str, bytes], is_writable: bool
) -> dict[str, bytes]:
    """If is_writable, omit the files that exist in `directory`, except modules and settings."""
    return {
        name: value
        for name, value in files.items()
        if not is_writable
        or name.endswith((".py", ".so"))
        or name == bundles.SETTINGS_FILE_NAME
        or not (directory / name).exists()
    }


def _read_files(directory: Path, names: Iterable[str]) -> bundles.BundleFiles:
    """Return the regular files among `names`. Raises `too_large` beyond a bundle's limits."""
    paths = {name: path for name in names if (path := directory / name).is_file()}
    bundles.check_bundle_size(len(paths), sum(x.stat().st_size for x in paths.values()))
    return {name: path.read_bytes() for name, path in paths.items()}


def _hash_files(files: bundles.BundleFiles) -> _FileDigests:
    return {name: hashlib.sha256(content).digest() for name, content in files.items()}


def _repair_files(directory: Path, files: bundles.BundleFiles) -> None:
    """The directory and its intact files stay, because another lease may be using them."""
    for name, content in files.items():
        if not (path := directory / name).is_file() or path.read_bytes() != content:
            logger.warning("repairing %s", path)
            path.parent.mkdir(parents=True, exist_ok=True)
            write_file_atomically(path, content)

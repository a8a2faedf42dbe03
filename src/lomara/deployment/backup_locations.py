"""Where a backup is written and read, and its form as a local directory."""

from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment.backup_snapshots import read_snapshots, write_snapshots
from lomara.protocol.errors import LomaraError
from lomara.protocol.values import Blob
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobReader, BlobStore


class BackupTarget(Protocol):
    location: str  # For messages.

    def select_missing_blobs(self, blobs: Sequence[StoredBlob]) -> list[StoredBlob]:
        """`blobs` are all those of the latest snapshot. The target may delete any other."""

    def write_blob(self, blob: StoredBlob, content: bytes) -> None:
        """Threads call this concurrently."""

    def finish(self, snapshots: list[bytes], state: ClusterState) -> None:
        """`state` is the root's, with the blobs of all cells. Until now it is no backup."""


class BackupSource(Protocol):
    location: str

    def read_snapshots(self) -> list[tuple[ClusterState, bytes]]:
        """Return each cell's state and saved scheduler."""

    def has_blob(self, blob: StoredBlob) -> bool: ...

    def read_blob(self, blob: StoredBlob) -> memoryview:
        """Return the checked bytes, or raise `corrupt`."""


class DirectoryTarget:
    def __init__(self, directory: Path) -> None:
        if directory.exists() and any(directory.iterdir()):
            raise LomaraError("conflict", f"{directory} is not empty")
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.location, self._directory = str(directory), directory
        self._blob_store: BlobStore | None = None

    def select_missing_blobs(self, blobs: Sequence[StoredBlob]) -> list[StoredBlob]:
        # Until a snapshot arrives, the directory stays empty, so the command can be repeated.
        self._blob_store = self._blob_store or self._create_blob_store()
        present_ids = set(self._blob_store.list_ids())
        self._blob_store.delete(present_ids - {blob.id for blob in blobs})
        return [blob for blob in blobs if blob.id not in present_ids]

    def _create_blob_store(self) -> BlobStore:
        """Of concurrent backups that found the directory empty, only the first gets a store."""
        directory = self._directory / BLOB_DIRECTORY_NAME
        try:
            directory.mkdir()
        except FileExistsError:
            raise LomaraError(
                "conflict", f"{self._directory} is not empty: another backup has written to it"
            ) from None
        return BlobStore(directory)

    def write_blob(self, blob: StoredBlob, content: bytes) -> None:
        assert self._blob_store is not None
        self._blob_store.write(Blob(blob.id, blob.digest, blob.size, []), memoryview(content))

    def finish(self, snapshots: list[bytes], state: ClusterState) -> None:
        write_snapshots(self._directory, snapshots)


class DirectorySource:
    def __init__(self, directory: Path) -> None:
        self.location, self._directory = str(directory), directory
        self._blobs = BlobReader(directory / BLOB_DIRECTORY_NAME)

    def read_snapshots(self) -> list[tuple[ClusterState, bytes]]:
        return read_snapshots(self._directory)

    def has_blob(self, blob: StoredBlob) -> bool:
        return self._blobs.get_path(blob.id).exists()

    def read_blob(self, blob: StoredBlob) -> memoryview:
        return self._blobs.read(blob.id, blob.digest)

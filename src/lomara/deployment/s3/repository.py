"""Any number of backups that share their blobs.

| Key | Content |
| --- | --- |
| blobs/ID.DIGEST | A blob, or the snapshot of a cell. It never changes. |
| backups/NAME.json | A manifest, which is written last. NAME starts with the time in UTC. |
| locks/ | See locks.py. |
"""

import contextlib
import re
import secrets
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Literal, NamedTuple

import msgspec

from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment.backup_snapshots import get_snapshot_id
from lomara.deployment.restored_access import find_backup_start
from lomara.deployment.s3.bucket import Bucket
from lomara.deployment.s3.locks import LOCK_DIRECTORY, Lock, hold_lock
from lomara.leadership.formats import decode_snapshot
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest

BLOB_DIRECTORY = "blobs/"
MANIFEST_DIRECTORY = "backups/"
_PRUNE_LOCK_PREFIX = "prune-"
_PRUNE_POLL_SECONDS = 2.0
_THREAD_COUNT = 4
# Other objects under the prefix are someone else's, and are never deleted.
_BLOB_KEY = re.compile(r"[0-9]+-[\w-]+\.[0-9a-f]{32}")
_BACKUP_NAME = re.compile(r"[0-9]{8}T[0-9]{6}\.[0-9]{3}Z-[0-9a-f]{6}")


class BackupManifest(msgspec.Struct):
    format_version: Literal[1]
    name: str
    cluster_id: str
    task_count: int
    snapshot_keys: list[str]  # By cell.
    blob_sizes: dict[str, int]  # By key, with the snapshots.
    missing_blob_count: int  # Those that the cluster could not read.


class PruneResult(NamedTuple):
    backup_names: list[str]
    blob_count: int
    blob_bytes: int


def _get_blob_key(blob: StoredBlob) -> str:
    return f"{blob.id}.{blob.digest}"


def _create_name() -> str:
    timestamp = datetime.now(UTC).strftime("%Y%m%dT%H%M%S.%f")[:-3]
    return f"{timestamp}Z-{secrets.token_hex(3)}"


def _read_checked_blob(bucket: Bucket, key: str) -> memoryview:
    content = bucket.read_object(BLOB_DIRECTORY + key)
    if compute_digest(content) != key.rpartition(".")[2]:
        raise LomaraError("corrupt", f"{BLOB_DIRECTORY}{key} does not match its digest")
    return content


def _list_blob_sizes(bucket: Bucket) -> dict[str, int]:
    objects = bucket.list_objects(BLOB_DIRECTORY)
    return {key: item.size for key, item in objects.items() if _BLOB_KEY.fullmatch(key)}


class BackupWriter:
    """A BackupTarget that uploads only the blobs that the repository lacks."""

    def __init__(self, bucket: Bucket, name: str, lock: Lock) -> None:
        self.name, self.location = name, f"{bucket.url} as {name}"
        self.uploaded_sizes: list[int] = []
        self._bucket, self._lock = bucket, lock
        self._sizes = _list_blob_sizes(bucket)

    def select_missing_blobs(self, blobs: Sequence[StoredBlob]) -> list[StoredBlob]:
        return [blob for blob in blobs if self._sizes.get(_get_blob_key(blob)) != blob.size]

    def write_blob(self, blob: StoredBlob, content: bytes) -> None:
        self._write_object(_get_blob_key(blob), content)

    def _write_object(self, key: str, content: bytes) -> None:
        self._bucket.write_object(BLOB_DIRECTORY + key, content)
        self._sizes[key] = len(content)
        self.uploaded_sizes.append(len(content))

    def finish(self, snapshots: list[bytes], state: ClusterState) -> None:
        keys = [f"{get_snapshot_id(cell)}.{compute_digest(x)}" for cell, x in enumerate(snapshots)]
        sizes = {key: len(snapshot) for key, snapshot in zip(keys, snapshots, strict=True)}
        for key, snapshot in zip(keys, snapshots, strict=True):
            self._write_object(key, snapshot)
        missing_ids = {blob.id for blob in self.select_missing_blobs(list(state.blobs.values()))}
        sizes |= {_get_blob_key(x): x.size for x in state.blobs.values() if x.id not in missing_ids}
        if lost_keys := dict(sizes.items() - _list_blob_sizes(self._bucket).items()):
            raise LomaraError(
                "unavailable",
                f"{len(lost_keys)} blobs disappeared from {self._bucket.url} during the backup, so "
                "it was not saved. Remove any rule that expires objects there, and repeat it",
            )
        cluster_id, _ = find_backup_start(state)
        manifest = BackupManifest(
            1, self.name, cluster_id, len(state.tasks), keys, sizes, len(missing_ids)
        )
        self._lock.check_held()
        key = f"{MANIFEST_DIRECTORY}{self.name}.json"
        self._bucket.write_object(key, msgspec.json.encode(manifest))


class BackupReader:
    """A BackupSource."""

    def __init__(self, bucket: Bucket, manifest: BackupManifest) -> None:
        self.location = f"backup {manifest.name} of {bucket.url}"
        self._bucket, self._manifest = bucket, manifest
        self._sizes = _list_blob_sizes(bucket)

    def read_snapshots(self) -> list[tuple[ClusterState, bytes]]:
        contents = (_read_checked_blob(self._bucket, key) for key in self._manifest.snapshot_keys)
        snapshots = [decode_snapshot(bytes(content)) for content in contents]
        assert snapshots[ROOT_CELL][0].is_root
        return snapshots

    def has_blob(self, blob: StoredBlob) -> bool:
        return _get_blob_key(blob) in self._sizes

    def read_blob(self, blob: StoredBlob) -> memoryview:
        return _read_checked_blob(self._bucket, _get_blob_key(blob))


class Repository:
    def __init__(self, url: str, endpoint_url: str | None) -> None:
        self.bucket = Bucket(url, endpoint_url)

    def list_names(self) -> list[str]:
        """Return those of the finished backups, oldest first."""
        names = (key.removesuffix(".json") for key in self.bucket.list_objects(MANIFEST_DIRECTORY))
        return sorted(filter(_BACKUP_NAME.fullmatch, names))

    def load_manifest(self, name: str) -> BackupManifest:
        key = f"{MANIFEST_DIRECTORY}{name}.json"
        try:
            return msgspec.json.decode(self.bucket.read_object(key), type=BackupManifest)
        except msgspec.DecodeError as error:
            raise LomaraError(
                "corrupt", f"{self.bucket.url}/{key} is damaged, or of a later release: {error}"
            ) from error

    def list_manifests(self) -> list[BackupManifest]:
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            return list(executor.map(self.load_manifest, self.list_names()))

    def select_manifest(self, name: str | None) -> BackupManifest:
        """Without a name, return the latest backup, if only one cluster has any."""
        names = self.list_names()
        if not names or name not in (None, *names):
            raise LomaraError(
                "not_found",
                f"{self.bucket.url} has no backup{f' named {name!r}' if name else ''}; see "
                "`lomara backups list`",
            )
        if name is not None:
            return self.load_manifest(name)
        manifests = self.list_manifests()
        if len({manifest.cluster_id for manifest in manifests}) > 1:
            raise LomaraError(
                "conflict",
                f"{self.bucket.url} has backups of several clusters; choose one from "
                "`lomara backups list` with --name",
            )
        return manifests[-1]

    @contextlib.contextmanager
    def start_backup(self) -> Iterator[BackupWriter]:
        """Wait for any prune to end."""
        name = _create_name()
        with hold_lock(self.bucket, name) as lock:
            while any(
                is_live and other.startswith(_PRUNE_LOCK_PREFIX)
                for other, is_live in lock.list_other_locks().items()
            ):
                time.sleep(_PRUNE_POLL_SECONDS)
            yield BackupWriter(self.bucket, name, lock)

    def find_damaged_keys(self, manifest: BackupManifest) -> list[str]:
        """Read every object of the backup, and return those that are missing or corrupt."""

        def is_damaged(key: str) -> bool:
            try:
                _read_checked_blob(self.bucket, key)
            except LomaraError as error:
                if error.code not in ("corrupt", "not_found"):
                    raise
                return True
            return False

        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            results = zip(
                manifest.blob_sizes, executor.map(is_damaged, manifest.blob_sizes), strict=True
            )
            return [BLOB_DIRECTORY + key for key, is_bad in results if is_bad]

    def prune(self, keep_count: int, *, is_dry_run: bool = False) -> PruneResult:
        """Keep each cluster's latest keep_count complete backups, and all that follow the first."""
        if keep_count < 1:
            raise LomaraError("invalid", f"expected --keep of at least 1, got {keep_count}")
        if is_dry_run:
            return self._plan_prune(keep_count)[0]
        with hold_lock(self.bucket, _PRUNE_LOCK_PREFIX + secrets.token_hex(6)) as lock:
            locks, finished = lock.list_other_locks(), set(self.list_names())
            if running := [
                name for name, is_live in locks.items() if is_live and name not in finished
            ]:
                raise LomaraError(
                    "conflict",
                    f"nothing was pruned, because {running[0]} is running in {self.bucket.url}. "
                    "If it was interrupted, its lock ends 15 minutes later",
                )
            result, blob_keys = self._plan_prune(keep_count)

            def delete_object(key: str) -> None:
                lock.check_held()
                self.bucket.delete_object(key)

            for name in result.backup_names:  # An interruption must leave no backup without blobs.
                delete_object(f"{MANIFEST_DIRECTORY}{name}.json")
            keys = [BLOB_DIRECTORY + key for key in blob_keys]
            with ThreadPoolExecutor(_THREAD_COUNT) as executor:
                list(executor.map(delete_object, keys + [LOCK_DIRECTORY + name for name in locks]))
        return result

    def _plan_prune(self, keep_count: int) -> tuple[PruneResult, list[str]]:
        manifests = self.list_manifests()
        if not manifests:  # The prefix may be mistyped, or its manifests lost.
            raise LomaraError("not_found", f"{self.bucket.url} has no backup; nothing was pruned")
        expired_names = select_expired_names(manifests, keep_count)
        used_keys = {key for x in manifests if x.name not in expired_names for key in x.blob_sizes}
        sizes = {key: x for key, x in _list_blob_sizes(self.bucket).items() if key not in used_keys}
        return PruneResult(expired_names, len(sizes), sum(sizes.values())), list(sizes)


def select_expired_names(manifests: Sequence[BackupManifest], keep_count: int) -> list[str]:
    """`manifests` are oldest first. Incomplete backups never displace complete ones."""
    complete_counts: dict[str, int] = {}
    expired_names = []
    for manifest in reversed(manifests):
        later_count = complete_counts.get(manifest.cluster_id, 0)
        if later_count >= keep_count:
            expired_names.append(manifest.name)
        complete_counts[manifest.cluster_id] = later_count + (manifest.missing_blob_count == 0)
    return expired_names[::-1]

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
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import islice
from typing import Literal, NamedTuple

import msgspec

from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment.backup_snapshots import drop_missing_cells, get_snapshot_id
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
_TIME_FORMAT = "%Y%m%dT%H%M%S.%f"
_BACKUP_NAME = re.compile(r"[0-9]{8}T[0-9]{6}\.[0-9]{3}Z-[0-9a-f]{6}")


class BackupManifest(msgspec.Struct):
    format_version: Literal[1]
    name: str
    cluster_id: str
    task_count: int
    snapshot_keys: list[str]  # By cell.
    blob_sizes: dict[str, int]  # By key, with the snapshots.
    missing_blob_count: int  # Those that the cluster could not read.


class _ManifestHeader(msgspec.Struct):
    format_version: int


class ManifestList(NamedTuple):
    manifests: list[BackupManifest]  # Oldest first.
    errors: dict[str, LomaraError]  # By name: `corrupt`, or `invalid` for a later format.


class PruneResult(NamedTuple):
    backup_names: list[str]
    blob_count: int
    blob_bytes: int
    warning: str = ""


def _get_blob_key(blob: StoredBlob) -> str:
    return f"{blob.id}.{blob.digest}"


def _create_name(earlier_names: Sequence[str] = ()) -> str:
    """Names give the backups' order, so it follows earlier_names even if a clock was ahead."""
    start_time = datetime.now(UTC)
    if earlier_names:
        latest_time = datetime.strptime(max(earlier_names).partition("Z")[0], _TIME_FORMAT)
        start_time = max(start_time, latest_time.replace(tzinfo=UTC) + timedelta(milliseconds=1))
    timestamp = start_time.strftime(_TIME_FORMAT)[:-3]
    return f"{timestamp}Z-{secrets.token_hex(3)}"


def _read_checked_blob(bucket: Bucket, key: str) -> memoryview:
    content = bucket.read_object(BLOB_DIRECTORY + key)
    if compute_digest(content) != key.rpartition(".")[2]:
        raise LomaraError("corrupt", f"{BLOB_DIRECTORY}{key} does not match its digest")
    return content


def _read_snapshots(bucket: Bucket, manifest: BackupManifest) -> list[tuple[ClusterState, bytes]]:
    contents = (_read_checked_blob(bucket, key) for key in manifest.snapshot_keys)
    snapshots = [decode_snapshot(bytes(content)) for content in contents]
    assert snapshots[ROOT_CELL][0].is_root
    drop_missing_cells([state for state, _ in snapshots], f"backup {manifest.name}")
    return snapshots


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
        return _read_snapshots(self._bucket, self._manifest)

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
        content, location = self.bucket.read_object(key), f"{self.bucket.url}/{key}"
        try:
            if (version := msgspec.json.decode(content, type=_ManifestHeader).format_version) > 1:
                raise LomaraError("invalid", f"{location} has format {version}, of a later release")
            manifest = msgspec.json.decode(content, type=BackupManifest)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise LomaraError("corrupt", f"{location} is damaged: {error}") from error
        if manifest.name != name:
            raise LomaraError("corrupt", f"{location} is damaged: it names {manifest.name!r}")
        return manifest

    def scan_manifests(self) -> ManifestList:
        def try_load(name: str) -> BackupManifest | LomaraError:
            try:
                return self.load_manifest(name)
            except LomaraError as error:
                if error.code not in ("corrupt", "invalid"):
                    raise
                return error

        names = self.list_names()
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            results = dict(zip(names, executor.map(try_load, names), strict=True))
        return ManifestList(
            [x for x in results.values() if isinstance(x, BackupManifest)],
            {name: x for name, x in results.items() if isinstance(x, LomaraError)},
        )

    def list_manifests(self) -> list[BackupManifest]:
        """Return the readable ones, oldest first."""
        return self.scan_manifests().manifests

    def count_missing_blobs(self, manifests: Sequence[BackupManifest]) -> list[int]:
        """Count those that the cluster could not read, and those that the store no longer has."""
        sizes = _list_blob_sizes(self.bucket).items()
        return [x.missing_blob_count + len(x.blob_sizes.items() - sizes) for x in manifests]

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
        manifests, errors = self.scan_manifests()
        if error := errors.get(names[-1]):
            raise LomaraError(
                error.code,
                f"{error.message}. That is the latest backup; choose another from "
                "`lomara backups list` with --name",
            )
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
        name = _create_name(self.list_names())
        with hold_lock(self.bucket, name) as lock:
            while any(
                is_live and other.startswith(_PRUNE_LOCK_PREFIX)
                for other, is_live in lock.list_other_locks().items()
            ):
                time.sleep(_PRUNE_POLL_SECONDS)
            yield BackupWriter(self.bucket, name, lock)

    def find_damaged_keys(
        self, manifest: BackupManifest, results: dict[str, bool] | None = None
    ) -> list[str]:
        """Read every object of the backup, and return those that are missing or corrupt.

        `results` has whether each object that an earlier call has read is damaged, by key.
        """

        def is_damaged(key: str) -> bool:
            try:
                _read_checked_blob(self.bucket, key)
            except LomaraError as error:
                if error.code not in ("corrupt", "not_found"):
                    raise
                return True
            return False

        results = {} if results is None else results
        keys = [key for key in manifest.blob_sizes if key not in results]
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            results.update(zip(keys, executor.map(is_damaged, keys), strict=True))
        return [BLOB_DIRECTORY + key for key in manifest.blob_sizes if results[key]]

    def check_snapshots(self, manifest: BackupManifest) -> None:
        """Raise `not_found` unless the manifest lists every cell and blob that a restore needs."""
        states = [state for state, _ in _read_snapshots(self.bucket, manifest)]
        keys = {_get_blob_key(blob) for state in states for blob in state.blobs.values()}
        if count := len(keys - manifest.blob_sizes.keys()):
            raise LomaraError(
                "not_found",
                f"backup {manifest.name} lacks {count} blobs that the cluster could not read",
            )

    def _is_restorable(self, manifest: BackupManifest, results: dict[str, bool]) -> bool:
        if manifest.missing_blob_count or self.find_damaged_keys(manifest, results):
            return False
        try:
            self.check_snapshots(manifest)
        except LomaraError as error:
            if error.code not in ("corrupt", "not_found"):
                raise
            return False
        return True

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
            try:
                self._abort_interrupted_uploads(lock)
            except LomaraError as error:  # It needs two rights that a prune's user may lack.
                return result._replace(warning=f"interrupted uploads may remain: {error.message}")
        return result

    def _abort_interrupted_uploads(self, lock: Lock) -> None:
        """No backup uploads while a prune holds its lock."""
        for key, upload_id in self.bucket.list_multipart_uploads(BLOB_DIRECTORY):
            if _BLOB_KEY.fullmatch(key):
                lock.check_held()
                self.bucket.abort_multipart_upload(BLOB_DIRECTORY + key, upload_id)

    def _plan_prune(self, keep_count: int) -> tuple[PruneResult, list[str]]:
        manifests, errors = self.scan_manifests()
        if not (manifests or errors):  # The prefix may be mistyped, or its manifests lost.
            raise LomaraError("not_found", f"{self.bucket.url} has no backup; nothing was pruned")
        is_restorable = partial(self._is_restorable, results={})
        expired_names = select_expired_names(manifests, keep_count, is_restorable, list(errors))
        for name, error in errors.items():
            if error.code != "corrupt" or name not in expired_names:
                raise LomaraError(
                    error.code,
                    f"nothing was pruned, because any blob may belong to {name}: {error.message}. "
                    "Repair or delete that object",
                )
        used_keys = {key for x in manifests if x.name not in expired_names for key in x.blob_sizes}
        sizes = {key: x for key, x in _list_blob_sizes(self.bucket).items() if key not in used_keys}
        return PruneResult(expired_names, len(sizes), sum(sizes.values())), list(sizes)


def select_expired_names(
    manifests: Sequence[BackupManifest],
    keep_count: int,
    is_restorable: Callable[[BackupManifest], bool],
    damaged_names: Sequence[str] = (),
) -> list[str]:
    """`manifests` are oldest first. Only backups that can be restored displace earlier ones.

    A damaged manifest may be any cluster's, so it expires once it would in each of them.
    """
    first_names = {manifest.cluster_id: "" for manifest in manifests}  # Of the backups to keep.
    for cluster_id in first_names:
        backups = [x for x in reversed(manifests) if x.cluster_id == cluster_id]
        if len(backups) + len(damaged_names) > keep_count:  # Otherwise no backup need be read.
            kept = list(islice(filter(is_restorable, backups), keep_count))
            first_names[cluster_id] = kept[-1].name if len(kept) == keep_count else ""
    names = [x.name for x in manifests if x.name < first_names[x.cluster_id]]
    return sorted(names + [x for x in damaged_names if x < min(first_names.values(), default="")])

"""Backup and restore of a whole cluster.

A backup is a directory with a snapshot of the replicated state and every blob that it references.
The snapshot is written last, so a directory without one is an incomplete backup.
"""

from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path

import msgspec

from lomara.client import Client
from lomara.client.session import Response
from lomara.config import BOOTSTRAP_FILE_NAME, NodeConfig, load_node_config
from lomara.consensus.history import ETCD_DIRECTORY_NAME, History, write_history
from lomara.consensus.log import RECOVERY_EPOCH_INCREMENT, SEED_FILE_NAME
from lomara.consensus.snapshots import Seed
from lomara.core.access_record import ACCESS_RECORD_FILE_NAME, AccessRecord, apply_access_records
from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment.initialize import ClusterDirectory
from lomara.deployment.node import find_node_pid
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob
from lomara.runtime.files import write_file_atomically
from lomara.security.certificates import CLOCK_SKEW_ALLOWANCE, load_certificate
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobStore

SNAPSHOT_BLOB_ID = "0-0"  # Stored as a blob, which gives it a checksum and a format version.
DOWNLOAD_THREAD_COUNT = 4
MAX_ATTEMPT_COUNT = 5


def describe_state(state: ClusterState) -> str:
    megabytes = sum(blob.size for blob in state.blobs.values()) / 1e6
    return f"{len(state.tasks)} tasks and {len(state.blobs)} blobs ({megabytes:.1f} MB)"


def create_backup(client: Client, output_directory: Path) -> ClusterState:
    """Copy the state at one instant, and its blobs, while the cluster runs."""
    if output_directory.exists() and any(output_directory.iterdir()):
        raise LomaraError("conflict", f"{output_directory} is not empty")
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    blob_store = BlobStore(output_directory / BLOB_DIRECTORY_NAME)
    route = routes.CREATE_SNAPSHOT
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        snapshot = client.session.send(
            route.method, route.format_path(), lambda reply: reply.read(), is_transfer=True
        )
        state, _ = decode_snapshot(snapshot)
        try:
            _download_blobs(client, state, blob_store)
            break
        except LomaraError as error:
            # A leader postpones deletions during a backup, but its successor does not know of it.
            if error.code not in ("not_found", "unavailable") or attempt_count == MAX_ATTEMPT_COUNT:
                raise
    blob = Blob(SNAPSHOT_BLOB_ID, compute_digest(snapshot), len(snapshot), [])
    BlobStore(output_directory).write(blob, memoryview(snapshot))
    return state


def _download_blobs(client: Client, state: ClusterState, blob_store: BlobStore) -> None:
    present_ids = set(blob_store.list_ids())
    blob_store.delete(present_ids - state.blobs.keys())
    # The newest blobs are unpublished sums, which are deleted first.
    missing = [blob for blob in reversed(state.blobs.values()) if blob.id not in present_ids]
    with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as executor:
        for _ in executor.map(partial(_download_blob, client, blob_store), missing):
            pass


def _download_blob(client: Client, blob_store: BlobStore, blob: StoredBlob) -> None:
    def read_blob(reply: Response) -> bytes:
        data = reply.read()
        if compute_digest(data) != blob.digest:
            raise LomaraError("corrupt", f"blob {blob.id} does not match its digest")
        return data

    route = routes.DOWNLOAD_BLOB
    path = f"{route.format_path(blob=blob.id)}?digest={blob.digest}&size={blob.size}"
    data = client.session.send(route.method, path, read_blob, is_transfer=True)
    blob_store.write(Blob(blob.id, blob.digest, blob.size, []), memoryview(data))


def restore_backup(
    backup_directory: Path,
    cluster_directory: ClusterDirectory,
    *,
    accept_lost_revocations: bool = False,
) -> ClusterState:
    """Fill the data directories of a stopped cluster, whose nodes may differ from the old ones."""
    if not (backup_directory / SNAPSHOT_BLOB_ID).exists():
        raise LomaraError("not_found", f"{backup_directory} is not a complete backup")
    state, saved_scheduler = decode_snapshot(
        bytes(BlobStore(backup_directory, durable=False).read(SNAPSHOT_BLOB_ID))
    )
    cluster = cluster_directory.load_config()
    nodes = [load_node_config(cluster_directory.get_node_directory(n.name)) for n in cluster.nodes]
    for node in nodes:
        _check_empty(node)
    coordinators = [node for node in nodes if node.spec.is_coordinator]
    records = _load_access_records(coordinators)
    if not accept_lost_revocations and _has_same_credentials(state, cluster_directory):
        _check_majority(coordinators, records)
    apply_access_records(state, list(records.values()))
    # An interrupted restore must leave nodes that cannot start as an empty cluster.
    for node in coordinators:
        (node.data_directory / BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)

    source = BlobStore(backup_directory / BLOB_DIRECTORY_NAME, durable=False)
    targets = [
        (node.name, BlobStore(node.data_directory / BLOB_DIRECTORY_NAME))
        for node in nodes
        if node.spec.is_aggregator
    ]
    for blob_index, blob in enumerate(state.blobs.values()):
        data = source.read(blob.id, blob.digest)
        blob.copies = {}
        for copy_index in range(cluster.copy_count):
            name, blob_store = targets[(blob_index + copy_index) % len(targets)]
            blob_store.write(Blob(blob.id, blob.digest, blob.size, []), data)
            blob.copies[name] = state.time
    state.time_scale = cluster.time_scale
    state.draining_nodes = []

    # The skipped epochs make the first leader end the old cluster's sessions and leases.
    seed = Seed(1, state.epoch + RECOVERY_EPOCH_INCREMENT, encode_snapshot(state, saved_scheduler))
    # A disk from before the restore then counts as an empty one.
    history = History(cluster_directory.allocate_history_number())
    for node in coordinators:
        write_history(node.data_directory / ETCD_DIRECTORY_NAME, history)
        write_file_atomically(node.data_directory / SEED_FILE_NAME, msgspec.msgpack.encode(seed))
        write_file_atomically(node.data_directory / BOOTSTRAP_FILE_NAME, b"")
    return state


def _load_access_records(coordinators: list[NodeConfig]) -> dict[str, AccessRecord]:
    records = {}
    for node in coordinators:
        if (path := node.directory / ACCESS_RECORD_FILE_NAME).exists():
            try:
                records[node.name] = msgspec.json.decode(path.read_bytes(), type=AccessRecord)
            except msgspec.DecodeError as error:
                raise LomaraError(
                    "invalid", f"{path}: {error}; copy it again, or delete it"
                ) from error
    return records


def _has_same_credentials(state: ClusterState, cluster_directory: ClusterDirectory) -> bool:
    """An authority that is newer than the backup, whose request is audited, accepts none."""
    authority = load_certificate(cluster_directory.client_authority_path)
    # A certificate's times are rounded down to seconds.
    creation_time = authority.not_valid_before_utc + CLOCK_SKEW_ALLOWANCE + timedelta(seconds=1)
    return not state.audit_log or creation_time < datetime.fromisoformat(
        state.audit_log[-1].wall_time
    )


def _check_majority(coordinators: list[NodeConfig], records: dict[str, AccessRecord]) -> None:
    """A minority can have been down or cut off at the last revocation."""
    if len(records) <= len(coordinators) // 2:
        missing = [node.name for node in coordinators if node.name not in records]
        raise LomaraError(
            "conflict",
            f"the backup lacks later revocations and site rules. Copy {ACCESS_RECORD_FILE_NAME} "
            f"from the node directory on each coordinator's machine to its copy in "
            f"{coordinators[0].directory.parent}; a majority is needed, and it is missing for "
            f"{', '.join(missing)}. If those files are lost, restore into a new cluster from "
            "`lomara init`, or pass --accept-lost-revocations and repeat every later revocation",
        )


def _check_empty(node: NodeConfig) -> None:
    if pid := find_node_pid(node.directory):
        raise LomaraError("conflict", f"{node.name} is running as process {pid}; stop it first")
    if any(
        path.is_file() and path.name != BOOTSTRAP_FILE_NAME
        for path in node.data_directory.rglob("*")
    ):
        raise LomaraError(
            "conflict", f"{node.data_directory} holds data; move or delete it before a restore"
        )

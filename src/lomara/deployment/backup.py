"""Backup and restore of a whole cluster.

A backup is a snapshot of each cell's state and every blob that those reference.
"""

import contextlib
import itertools
import secrets
from collections.abc import Iterator
from concurrent.futures import FIRST_EXCEPTION, Future, ThreadPoolExecutor, wait
from pathlib import Path

import msgspec

from lomara.client import Client
from lomara.client.session import Response
from lomara.config import (
    BOOTSTRAP_FILE_NAME,
    CLUSTER_FILE_NAME,
    DATA_DIRECTORY_NAME,
    ClusterConfig,
    NodeConfig,
    get_cell_directory,
    load_node_config,
)
from lomara.consensus.history import ETCD_DIRECTORY_NAME, History, write_history
from lomara.consensus.log import RECOVERY_EPOCH_INCREMENT, SEED_FILE_NAME, get_first_epoch
from lomara.consensus.snapshots import Seed
from lomara.core.state import ClusterState, StoredBlob
from lomara.deployment.backup_locations import (
    BackupSource,
    BackupTarget,
    DirectorySource,
    DirectoryTarget,
)
from lomara.deployment.backup_snapshots import extract_snapshots, has_all_cells
from lomara.deployment.blob_owners import describe_blobs
from lomara.deployment.initialize import ClusterDirectory
from lomara.deployment.node import LOCK_FILE_NAME, find_node_pid
from lomara.deployment.restored_access import RestoredAccess
from lomara.leadership.formats import decode_snapshot, encode_snapshot
from lomara.protocol import routes
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.copies import CopyRule
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.tensors import compute_digest
from lomara.protocol.values import Blob
from lomara.runtime.files import write_file_atomically
from lomara.runtime.toml import save_toml
from lomara.security.certificates import USER_LIFETIME
from lomara.security.credentials import Credentials
from lomara.security.identity import OPERATOR, Identity
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME, BlobStore

LARGE_BLOB_THREAD_COUNT = 4  # Each holds a blob in memory.
# A small blob's time is that of the leader's commit and of two fsyncs, which threads share.
SMALL_BLOB_THREAD_COUNT = 16
MAX_SMALL_BLOB_BYTES = 1 << 20
# With an unreadable blob each attempt lasts the client's retry_seconds, so these cover a reboot.
MIN_FAILED_ATTEMPT_COUNT = 10
MAX_ATTEMPT_COUNT = 15
# The leader postpones deletions for BACKUP_HOLD_SECONDS after each request for a blob.
HOLD_RENEWAL_SECONDS = 30.0


def describe_state(state: ClusterState) -> str:
    megabytes = sum(blob.size for blob in state.blobs.values()) / 1e6
    return f"{len(state.tasks)} tasks and {len(state.blobs)} blobs ({megabytes:.1f} MB)"


def _combine_blobs(states: list[ClusterState]) -> ClusterState:
    """Return the root's state with the blobs of all cells, for counts and messages."""
    blobs = {blob.id: blob for state in states for blob in state.blobs.values()}
    return msgspec.structs.replace(states[ROOT_CELL], blobs=blobs)


def create_backup(client: Client, output: Path | BackupTarget) -> ClusterState:
    """Copy the state at one instant, and its blobs, while the cluster runs.

    If the cluster cannot read some blobs, save the rest and then raise `unavailable`.
    """
    target = DirectoryTarget(output) if isinstance(output, Path) else output
    failed_ids: set[str] = set()
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        snapshots, states = _fetch_snapshots(client)
        errors = _download_blobs(client, states, target)
        # A leader postpones deletions during a backup, but its successor does not know of it.
        # So a blob is unreadable only if a later snapshot also references it.
        is_unreadable = attempt_count >= MIN_FAILED_ATTEMPT_COUNT and failed_ids.issuperset(errors)
        if not errors or is_unreadable:
            break
        failed_ids.update(errors)
    state = _combine_blobs(states)
    target.finish(snapshots, state)
    if errors:
        raise LomaraError(
            "unavailable",
            f"the backup in {target.location} is incomplete: it has everything except "
            f"{describe_blobs(state, errors)}. Start the nodes that hold them and repeat the "
            "backup. If they are lost, keep the earlier backups. Later ones are complete once you "
            "run `lomara task recover` for those tasks and push those bundles again, or delete "
            f"them. The first error: {next(iter(errors.values()))}",
        )
    return state


def _fetch_snapshots(client: Client) -> tuple[list[bytes], list[ClusterState]]:
    route = routes.CREATE_SNAPSHOT
    for _ in range(MAX_ATTEMPT_COUNT):
        response = client.session.send(
            route.method, route.format_path(), lambda reply: reply.read(), is_transfer=True
        )
        snapshots = extract_snapshots(response)
        states = [decode_snapshot(snapshot)[0] for snapshot in snapshots]
        if has_all_cells(states):
            return snapshots, states
    raise LomaraError("unavailable", "cells were added during each attempt; repeat the backup")


def _download_blobs(
    client: Client, states: list[ClusterState], target: BackupTarget
) -> dict[str, str]:
    """Return the error of each blob that failed. Raises if the whole cluster is unavailable."""
    all_blobs = list(_combine_blobs(states).blobs.values())
    missing_ids = {blob.id for blob in target.select_missing_blobs(all_blobs)}
    errors: dict[str, str] = {}

    def try_download(state: ClusterState, blob: StoredBlob) -> None:
        try:
            # One timeout covers a node's restart. One for each lost blob could take days.
            content = _download_blob(client, state, blob, should_retry=not errors)
        except LomaraError as error:
            if error.code not in (*RETRYABLE_CODES, "not_found", "corrupt"):
                raise
            client.session.call(routes.GET_READINESS)
            errors[blob.id] = error.message
        else:
            target.write_blob(blob, content)

    # The newest blobs are unpublished sums, which are deleted first.
    missing = [
        (state, [blob for blob in reversed(state.blobs.values()) if blob.id in missing_ids])
        for state in reversed(states)
    ]
    small_executor = ThreadPoolExecutor(SMALL_BLOB_THREAD_COUNT)
    large_executor = ThreadPoolExecutor(LARGE_BLOB_THREAD_COUNT)

    def start_download(state: ClusterState, blob: StoredBlob) -> Future[None]:
        executor = large_executor if blob.size > MAX_SMALL_BLOB_BYTES else small_executor
        return executor.submit(try_download, state, blob)

    try:
        pending = {start_download(state, blob) for state, blobs in missing for blob in blobs}
        while pending:
            finished, pending = wait(pending, HOLD_RENEWAL_SECONDS, FIRST_EXCEPTION)
            for download in finished:
                download.result()
            for state, blobs in missing:
                if pending and blobs:
                    _renew_hold(client, state, min(blobs, key=lambda blob: blob.size))
    finally:
        small_executor.shutdown(wait=False, cancel_futures=True)
        large_executor.shutdown(cancel_futures=True)
        small_executor.shutdown()
    return errors


def _renew_hold(client: Client, state: ClusterState, blob: StoredBlob) -> None:
    """Request a blob without reading it, because the running downloads can outlast the hold."""
    method, path = routes.DOWNLOAD_BLOB.method, _format_blob_path(state, blob)
    with contextlib.suppress(LomaraError):
        client.session.send(method, path, lambda _: None, should_retry=False)


def _format_blob_path(state: ClusterState, blob: StoredBlob) -> str:
    path = routes.DOWNLOAD_BLOB.format_path(blob=blob.id)
    query = f"digest={blob.digest}&size={blob.size}&snapshot_time={int(state.time)}"
    return f"{path}?cell={state.cell}&{query}"


def _download_blob(
    client: Client, state: ClusterState, blob: StoredBlob, *, should_retry: bool
) -> bytes:
    def read_blob(reply: Response) -> bytes:
        data = reply.read()
        if compute_digest(data) != blob.digest:
            raise LomaraError("corrupt", f"blob {blob.id} does not match its digest")
        return data

    method, path = routes.DOWNLOAD_BLOB.method, _format_blob_path(state, blob)
    return client.session.send(method, path, read_blob, is_transfer=True, should_retry=should_retry)


def restore_backup(
    backup: Path | BackupSource,
    cluster_directory: ClusterDirectory,
    *,
    accept_lost_revocations: bool = False,
    accept_missing_blobs: bool = False,
) -> ClusterState:
    """Fill the data directories of a stopped cluster, whose nodes may differ from the old ones."""
    source = DirectorySource(backup) if isinstance(backup, Path) else backup
    snapshots = source.read_snapshots()
    states = [state for state, _ in snapshots]
    state, combined = states[ROOT_CELL], _combine_blobs(states)
    missing_ids = {blob.id for blob in combined.blobs.values() if not source.has_blob(blob)}
    if missing_ids and not accept_missing_blobs:
        raise LomaraError(
            "not_found",
            f"{source.location} lacks {describe_blobs(combined, missing_ids)}. Use another "
            "backup, or pass --accept-missing-blobs to restore everything else",
        )
    cluster = cluster_directory.load_config()
    if cluster.cell_count < len(states):
        raise LomaraError(
            "conflict",
            f"the backup has {len(states)} cells, but {cluster_directory.path} has only "
            f"{cluster.cell_count}; create the cluster with `lomara init --cells {len(states)}`",
        )
    data_directories = {}
    for node in cluster.nodes:
        node_directory = cluster_directory.get_node_directory(node.name)
        _check_empty(load_node_config(node_directory))
        data_directories[node.name] = node_directory / DATA_DIRECTORY_NAME
    access = RestoredAccess(state, cluster_directory)
    if not accept_lost_revocations:
        access.check_records()
    access.check_node_list()
    access.update_state(states[1:])
    # An interrupted restore must leave nodes that cannot start as an empty cluster.
    for node in cluster.coordinators:
        (data_directories[node.name] / BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)

    stores = [
        {
            node.name: BlobStore(
                get_cell_directory(data_directories[node.name], cell) / BLOB_DIRECTORY_NAME
            )
            for node in cluster.aggregators
        }
        for cell in range(len(states))
    ]
    try:
        for cell_state, targets in zip(states, stores, strict=True):
            for blob_id, message in _restore_blobs(
                cell_state, source, targets, cluster, missing_ids
            ):
                if not accept_missing_blobs:
                    raise LomaraError(
                        "corrupt",
                        f"in {source.location}, {message}: {describe_blobs(combined, [blob_id])}. "
                        "Use another backup, or pass --accept-missing-blobs to restore every "
                        "intact blob",
                    )
    except BaseException:
        for blob_store in (x for cell_stores in stores for x in cell_stores.values()):
            blob_store.delete(combined.blobs)  # The next restore needs empty directories.
        raise
    for cell_state in states:
        cell_state.time_scale = cluster.time_scale
        cell_state.draining_nodes = []
        cell_state.zones = cluster.node_zones
        cell_state.recovered_positions = None  # The backup's positions may be another cluster's.

    # A disk from before the restore then counts as an empty one.
    highest_number = access.max_epoch // RECOVERY_EPOCH_INCREMENT
    history = History(cluster_directory.allocate_history_number(highest_number))
    # The skipped epochs make the first leader end the old cluster's sessions and leases.
    epoch = get_first_epoch(history.id, max(access.max_epoch, *(x.epoch for x in states)))
    root_snapshot, *cell_snapshots = itertools.starmap(encode_snapshot, snapshots)
    seed = msgspec.msgpack.encode(Seed(1, epoch, root_snapshot, cell_snapshots))
    for node in cluster.coordinators:
        write_history(data_directories[node.name] / ETCD_DIRECTORY_NAME, history)
        write_file_atomically(data_directories[node.name] / SEED_FILE_NAME, seed)
    for data_directory in data_directories.values():
        for directory in (data_directory, data_directory.parent):  # Either may be copied.
            save_toml(directory / CLUSTER_FILE_NAME, cluster)
    _replace_revoked_operator(state, cluster_directory, access)
    access.save_restore(epoch)
    for node in cluster.coordinators:
        write_file_atomically(data_directories[node.name] / BOOTSTRAP_FILE_NAME, b"")
    return _combine_blobs(states)


def _restore_blobs(
    state: ClusterState,
    source: BackupSource,
    targets: dict[str, BlobStore],
    cluster: ClusterConfig,
    missing_ids: set[str],
) -> Iterator[tuple[str, str]]:
    """Copy one cell's blobs to its stores, by node name. Yield each corrupt one's ID and error."""
    rule = CopyRule(cluster.copy_count, cluster.node_zones)
    # Consecutive names are in different zones, so rotating them fills the nodes evenly.
    names = CopyRule(len(targets), rule.zones).choose_nodes(list(targets))
    for blob_index, blob in enumerate(state.blobs.values()):
        blob.copies, blob.former_holders = {}, ()
        if blob.id in missing_ids:
            continue
        try:
            data = source.read_blob(blob)
        except LomaraError as error:
            # A file that cannot be read, as without permission, may be intact.
            if error.code != "corrupt" or isinstance(error.__cause__, OSError):
                raise
            yield blob.id, error.message
            continue
        offset = blob_index % len(names)
        for name in rule.choose_nodes(names[offset:] + names[:offset]):
            targets[name].write(Blob(blob.id, blob.digest, blob.size, []), data)
            blob.copies[name] = state.time


def _replace_revoked_operator(
    state: ClusterState, directory: ClusterDirectory, access: RestoredAccess
) -> None:
    """Give operator/ another name if only the backup revokes its own. It may be the only one."""
    credentials = Credentials(directory.operator_directory)
    if not credentials.certificate_path.exists():
        return
    identity = credentials.load_identity()
    if identity.is_revoked(state.revoked) and not access.is_revocation_in_force(identity):
        name = f"{OPERATOR.name}-{secrets.token_hex(4)}"
        directory.issue_credentials(credentials, Identity(OPERATOR.role, name), USER_LIFETIME)


def _check_empty(node: NodeConfig) -> None:
    if pid := find_node_pid(node.directory):
        raise LomaraError("conflict", f"{node.name} is running as process {pid}; stop it first")
    directories = {node.directory / DATA_DIRECTORY_NAME}
    if (node.directory / LOCK_FILE_NAME).exists():  # Otherwise it names another machine's path.
        directories.add(node.data_directory)
    for directory in directories:
        if any(x.is_file() and x.name != BOOTSTRAP_FILE_NAME for x in directory.rglob("*")):
            raise LomaraError(
                "conflict", f"{directory} holds data; move or delete it before a restore"
            )

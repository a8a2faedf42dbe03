"""What `lomara init` and `lomara restore` leave in a node directory's data/ for the node's start.

They run on the operator's machine, where the node's data_directory may not exist, and a restore's
data/ may be copied next to an outdated cluster.toml.
"""

import contextlib
import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec

from lomara.config import (
    BOOTSTRAP_FILE_NAME,
    CELL_DIRECTORY_PREFIX,
    CLUSTER_FILE_NAME,
    DATA_DIRECTORY_NAME,
    NodeConfig,
    load_cluster_config,
)
from lomara.consensus.history import ETCD_DIRECTORY_NAME, read_history
from lomara.consensus.log import RECOVERY_EPOCH_INCREMENT, SEED_FILE_NAME
from lomara.consensus.peers import create_node_list
from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME, AccessRecord
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import sync_directory, write_file_atomically
from lomara.runtime.toml import save_toml
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME

_BLOB_PATTERNS = (BLOB_DIRECTORY_NAME, f"{CELL_DIRECTORY_PREFIX}*")
_DATA_PATTERNS = (*_BLOB_PATTERNS, ETCD_DIRECTORY_NAME, SEED_FILE_NAME)
_UNFINISHED_MOVE_FILE_NAME = "unfinished-move"
_RESTORED_BLOBS_FILE_NAME = "restored-blobs"

logger = logging.getLogger(__name__)


def cancel_bootstrap(node_directory: Path) -> None:
    """Make the node join a running cluster. It keeps the blobs that a restore has left for it."""
    source = node_directory / DATA_DIRECTORY_NAME
    if (source / CLUSTER_FILE_NAME).exists():
        write_file_atomically(source / _RESTORED_BLOBS_FILE_NAME, b"")
    for name in (BOOTSTRAP_FILE_NAME, CLUSTER_FILE_NAME):
        (source / name).unlink(missing_ok=True)


def install_staged_data(config: NodeConfig) -> None:
    """Call this before the node's servers start. After a crash, the next call continues."""
    source, target = config.directory / DATA_DIRECTORY_NAME, config.data_directory
    cluster_path = source / CLUSTER_FILE_NAME
    is_restored = cluster_path.exists()
    is_used = is_restored and _is_seed_used(config, source)
    if is_restored:
        _install_node_list(config, source)
        if is_used:
            logger.warning(
                "the cluster has already run from the restore in %s, so it cannot start from it "
                "again. To return to that backup, repeat `lomara restore`",
                source,
            )
            for name in (BOOTSTRAP_FILE_NAME, SEED_FILE_NAME):
                (source / name).unlink(missing_ok=True)
            sync_directory(source)
    elif not (source / BOOTSTRAP_FILE_NAME).exists():
        _install_restored_blobs(source, target)
        return
    target.mkdir(parents=True, exist_ok=True)
    marker_path = source / _UNFINISHED_MOVE_FILE_NAME
    if not source.samefile(target):
        if marker_path.exists() or not _list_data_files(target):
            write_file_atomically(marker_path, b"")
            paths = [*_list_data_files(source), *source.glob(BOOTSTRAP_FILE_NAME)]
            _move_files(paths, source, target)
        elif is_used:
            raise LomaraError(
                "conflict",
                f"{source} holds a restore that the cluster has already used. Delete it to start "
                f"from data_directory {target}",
            )
        elif is_restored:
            raise LomaraError(
                "conflict",
                f"{source} holds a restored backup, but data_directory {target} holds data. Empty "
                f"{target} to use the backup, or delete {source} to keep the data",
            )
        (source / BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)
    cluster_path.unlink(missing_ok=True)
    marker_path.unlink(missing_ok=True)
    sync_directory(source)


def _install_restored_blobs(source: Path, target: Path) -> None:
    if (marker_path := source / _RESTORED_BLOBS_FILE_NAME).exists():
        target.mkdir(parents=True, exist_ok=True)
        if not source.samefile(target):
            _move_files(_list_data_files(source, _BLOB_PATTERNS), source, target)
        marker_path.unlink()


def _install_node_list(config: NodeConfig, source: Path) -> None:
    cluster = load_cluster_config(source)
    if cluster.cluster_id != config.cluster.cluster_id:
        raise LomaraError(
            "conflict",
            f"{source} was restored for cluster_id {cluster.cluster_id}, but {config.directory} "
            f"has {config.cluster.cluster_id}; copy the whole node directory",
        )
    if create_node_list(cluster).version >= create_node_list(config.cluster).version:
        save_toml(config.directory / CLUSTER_FILE_NAME, cluster)


def _is_seed_used(config: NodeConfig, source: Path) -> bool:
    """Whether the node has saved access rules since the restore. The seed would undo those."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        content = (config.directory / ACCESS_RECORD_FILE_NAME).read_bytes()
        record = msgspec.json.decode(content, type=AccessRecord)
        history_id = read_history(source / ETCD_DIRECTORY_NAME).id  # 0 after a move.
        return (
            record.cluster_id == config.cluster.cluster_id
            and 0 < history_id <= record.position.epoch // RECOVERY_EPOCH_INCREMENT
        )
    return False


def _list_data_files(directory: Path, patterns: Sequence[str] = _DATA_PATTERNS) -> list[Path]:
    roots = [path for pattern in patterns for path in directory.glob(pattern)]
    return [path for root in roots for path in (root, *root.rglob("*")) if path.is_file()]


def _move_files(paths: list[Path], source: Path, target: Path) -> None:
    """They may be on different file systems, so a file is deleted once its copy is durable."""
    for path in paths:
        target_path = target / path.relative_to(source)
        target_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file_atomically(target_path, path.read_bytes(), mode=0o600)
    sync_directory(target)
    with contextlib.suppress(PermissionError):  # Only a readable directory can be synced.
        sync_directory(target.parent)
    for path in paths:
        path.unlink()

"""Empty and old disks for the nodes and gateways of a local cluster."""

import contextlib
import os
import shutil
from pathlib import Path

from lomara.config import load_node_config
from lomara.gateway.policy import GatewayDirectory
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME


def _list_data_directories(node_directory: Path) -> list[Path]:
    """Return the data, which an image holds, the spool, and any cache."""
    gateway = GatewayDirectory(node_directory)
    if gateway.effective_policy_path.exists():
        held, spool = gateway.get_held_directory(0), gateway.get_spool_directory(0)
        return [held.parent, spool.parent, gateway.model_directory]
    config = load_node_config(node_directory)
    return [config.data_directory, config.spool_directory]


def _delete_directories(directories: list[Path]) -> None:
    for directory in filter(Path.exists, directories):
        shutil.rmtree(directory)


def wipe_disk(node_directory: Path) -> None:
    """Delete a stopped node's data. Its configuration and credentials stay."""
    _delete_directories(_list_data_directories(node_directory))


def copy_disk(node_directory: Path, image_directory: Path) -> None:
    """Copy a node's data, also while it runs. Blobs are immutable, so they are hard-linked."""
    data_directory = _list_data_directories(node_directory)[0]
    image_directory.mkdir(parents=True)
    for parent, directory_names, file_names in os.walk(data_directory):
        directory_names.sort()  # etcd's database before its WAL, which must not be the older.
        relative_path = Path(parent).relative_to(data_directory)
        (image_directory / relative_path).mkdir(mode=0o700, exist_ok=True)
        copy = os.link if BLOB_DIRECTORY_NAME in relative_path.parts else shutil.copyfile
        for name in file_names:
            if not name.endswith(".tmp"):  # etcd's preallocated, empty WAL segment.
                with contextlib.suppress(FileNotFoundError):
                    copy(Path(parent, name), image_directory / relative_path / name)


def roll_back_disk(node_directory: Path, image_directory: Path) -> None:
    """Replace a stopped node's data with an image from copy_disk, which is consumed."""
    data_directory, spool_directory, *_ = _list_data_directories(node_directory)
    _delete_directories([data_directory, spool_directory])
    image_directory.rename(data_directory)

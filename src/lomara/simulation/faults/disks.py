"""Empty and old disks for the nodes of a local cluster."""

import contextlib
import os
import shutil
from pathlib import Path

from lomara.config import load_node_config
from lomara.storage.blob_store import BLOB_DIRECTORY_NAME


def wipe_disk(node_directory: Path) -> None:
    """Delete a stopped node's data. Its configuration and credentials stay."""
    config = load_node_config(node_directory)
    for directory in (config.data_directory, config.spool_directory):
        if directory.exists():
            shutil.rmtree(directory)


def copy_disk(node_directory: Path, image_directory: Path) -> None:
    """Copy a node's data, also while it runs. Blobs are immutable, so they are hard-linked."""
    data_directory = load_node_config(node_directory).data_directory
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
    wipe_disk(node_directory)
    image_directory.rename(load_node_config(node_directory).data_directory)

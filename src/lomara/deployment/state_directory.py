"""Runs a node whose directory is read-only.

The state directory becomes the node directory of all its processes. It has links to the settings
and the credentials, and its own copy of everything that a node changes.
"""

import hashlib
from pathlib import Path

import msgspec

from lomara.config import (
    ALTERNATE_SECRET_FILE_NAME,
    CLUSTER_FILE_NAME,
    DATA_DIRECTORY_NAME,
    NODE_FILE_NAME,
    TICKET_SECRET_FILE_NAME,
    load_node_config,
)
from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import sync_directory, write_file_atomically
from lomara.runtime.toml import load_toml, save_toml

_ORIGIN_FILE_NAME = "origin.toml"
_LINKED_NAMES = (
    *(NODE_FILE_NAME, TICKET_SECRET_FILE_NAME, "identity.crt", "identity.key"),
    *("ca.crt", "client-ca.crt", "client-ca.key", ALTERNATE_SECRET_FILE_NAME),
)


class _Origin(msgspec.Struct):
    """What the state directory was last prepared from."""

    cluster_id: str
    node: str
    cluster_file_digest: str  # Empty until the first preparation is complete.


def prepare_state_directory(directory: Path, state_directory: Path) -> None:
    """The caller holds the state directory's lock. After a crash, the next call continues."""
    config, origin_path = load_node_config(directory), state_directory / _ORIGIN_FILE_NAME
    origin = _Origin(config.cluster.cluster_id, config.name, "")
    if origin_path.exists():
        stored = load_toml(origin_path, _Origin)
        if (stored.cluster_id, stored.node) != (origin.cluster_id, origin.node):
            raise LomaraError(
                "conflict",
                f"{state_directory} has the state of {stored.node} in cluster {stored.cluster_id}, "
                f"but {directory} is {origin.node} in cluster {origin.cluster_id}",
            )
        origin = stored
    elif (state_directory / NODE_FILE_NAME).exists():
        raise LomaraError(
            "conflict",
            f"{state_directory} is a node directory; expected --state-directory to be a new one, "
            "or omit the option",
        )
    else:
        save_toml(origin_path, origin)
    for name in _LINKED_NAMES:
        # A link is not resolved, because a mounted secret changes the target of its own.
        (state_directory / name).unlink(missing_ok=True)
        (state_directory / name).symlink_to(directory.absolute() / name)
    if not origin.cluster_file_digest:
        _copy_initial_state(directory, state_directory)
    # The node keeps its copy current. A changed original is one that an operator has brought.
    content = (directory / CLUSTER_FILE_NAME).read_bytes()
    if (digest := hashlib.sha256(content).hexdigest()) != origin.cluster_file_digest:
        write_file_atomically(state_directory / CLUSTER_FILE_NAME, content)
        save_toml(origin_path, msgspec.structs.replace(origin, cluster_file_digest=digest))


def _copy_initial_state(directory: Path, state_directory: Path) -> None:
    """Copy what `lomara init`, `lomara restore` or the node's earlier runs have left."""
    paths = [directory / ACCESS_RECORD_FILE_NAME, *(directory / DATA_DIRECTORY_NAME).rglob("*")]
    for path in sorted(paths):
        target = state_directory / path.relative_to(directory)
        if path.is_file():
            target.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file_atomically(target, path.read_bytes(), mode=0o600)
    for path in [state_directory, *state_directory.glob(f"{DATA_DIRECTORY_NAME}/**/")]:
        sync_directory(path)

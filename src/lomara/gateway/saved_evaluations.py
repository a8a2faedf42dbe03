"""A worker's pooled evaluations on disk, from its orderly stop until its next start.

No evaluation may leave in two means, so the file is gone before the next process can send one.
"""

import secrets
from pathlib import Path
from typing import Literal

import msgspec

from lomara.protocol.box import Evaluation
from lomara.runtime.files import sync_directory, write_file_atomically

_SUFFIX = ".evaluations"


class SavedPool(msgspec.Struct):
    pool_id: str
    task: str
    ticket: str
    evaluations: dict[str, Evaluation]  # By box.


class _SavedFile(msgspec.Struct):
    format_version: Literal[1]
    pools: list[SavedPool]


def save_pools(directory: Path, pools: list[SavedPool]) -> None:
    """The name is unique, because a smaller worker_count merges the workers' directories."""
    content = msgspec.json.encode(_SavedFile(1, pools))
    write_file_atomically(directory / f"{secrets.token_hex(8)}{_SUFFIX}", content)


def take_pools(directory: Path) -> list[SavedPool]:
    """Read and delete the saved pools."""
    if not (paths := list(directory.glob(f"*{_SUFFIX}"))):
        return []
    contents = [path.read_bytes() for path in paths]
    for path in paths:
        path.unlink()
    sync_directory(directory)
    return [pool for x in contents for pool in msgspec.json.decode(x, type=_SavedFile).pools]

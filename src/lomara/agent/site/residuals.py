"""The names of rounding residuals, and the part of one that each group of a split inherits."""

import logging
from pathlib import Path
from typing import NamedTuple

import msgspec

from lomara.protocol.box import Grant
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import compute_digest, serialize_tensors, view_tensors
from lomara.protocol.tensors.members import combine_member_tensors, select_member_tensors
from lomara.runtime.files import write_file_atomically

logger = logging.getLogger(__name__)

_KEY_SUFFIX = ".json"


class _ResidualKey(NamedTuple):
    tenants: list[str]
    # With a lossy encoding, their patterns name the task's ID and the history's.
    members: list[Member]
    dataset: str
    encoding: str


def _encode_key(grant: Grant) -> bytes:
    key = _ResidualKey(grant.tenants, grant.members, grant.dataset, grant.encoding)
    return msgspec.json.encode(key)


def get_residual_name(grant: Grant) -> str:
    """No path is built from the cluster's text without hashing or checking it."""
    return compute_digest(_encode_key(grant))


def record_merged_job(grant: Grant, residual_path: Path) -> None:
    """Store the key beside residual_path, so that the groups of a split can find that file."""
    if len(grant.members) > 1:
        residual_path.parent.mkdir(mode=0o700, exist_ok=True)
        write_file_atomically(residual_path.with_suffix(_KEY_SUFFIX), _encode_key(grant))


def load_inherited_residual(grant: Grant, residual_path: Path) -> bytes | None:
    """Return the trunk and the grant's heads from the residual of the job before a split.

    The group's first receipt creates residual_path, so no later update inherits them again.
    """
    try:
        if residual_path.exists() or not (ancestors := _list_ancestors(grant, residual_path)):
            return None
        # A job with a receipt only loses members, so the smallest one is the latest.
        path = min(ancestors, key=lambda path: len(ancestors[path]))
        tensors = view_tensors(path.read_bytes())
        parts = [select_member_tensors(tensors, x, ancestors[path]) for x in grant.members]
        return bytes(serialize_tensors(combine_member_tensors(parts, grant.members)))
    except (OSError, ValueError, msgspec.MsgspecError, LomaraError) as error:
        logger.warning("ignored the unreadable residual of a merged job: %s", error)
        return None


def _list_ancestors(grant: Grant, residual_path: Path) -> dict[Path, list[Member]]:
    """Return the members of each stored residual whose job had all of the grant's members."""
    ancestors = {}
    for key_path in residual_path.parent.glob(f"*{_KEY_SUFFIX}"):
        if not (path := key_path.with_suffix("")).exists():
            continue
        key = msgspec.json.decode(key_path.read_bytes(), type=_ResidualKey)
        if (
            (key.dataset, key.encoding) == (grant.dataset, grant.encoding)
            and set(grant.tenants).issubset(key.tenants)
            and all(member in key.members for member in grant.members)
        ):
            ancestors[path] = key.members
    return ancestors

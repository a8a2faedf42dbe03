"""The manifests of the versions that a sealed round publishes."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from lomara.core.jobs.members import compute_head_total_weight, find_member_weight
from lomara.core.state import Job, ManifestEntry, Round


def encode_manifests(job: Job, sealed: Round, manifest: Mapping[str, object]) -> list[bytes]:
    """Return one manifest per member, or one for all if `manifest` has every member's values."""
    if not any(entry.members for entry in sealed.entries):
        return [msgspec.json.encode(manifest)]
    members = (_describe_member(sealed, task) for task in job.tasks)
    return [msgspec.json.encode({**manifest, **fields}) for fields in members]


def _describe_member(sealed: Round, task: str) -> dict[str, object]:
    fields: dict[str, object] = {"updates": [_describe_update(x, task) for x in sealed.entries]}
    if any(find_member_weight(entry, task) for entry in sealed.entries):
        fields["total_weight"] = compute_head_total_weight(sealed, task)
        fields["trunk_total_weight"] = sealed.total_weight
    return fields


def _describe_update(entry: ManifestEntry, task: str) -> object:
    """The result omits the other members' sample counts."""
    common = replace(entry, members=None, undiscounted_weight=0.0)
    if (member := find_member_weight(entry, task)) is None:
        return common
    return msgspec.to_builtins(common) | {
        "sample_count": member.sample_count,
        "weight": entry.get_member_weight(task),
        "trunk_weight": entry.weight,
    }

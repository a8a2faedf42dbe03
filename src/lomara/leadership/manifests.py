"""The manifests of the versions that a sealed round publishes."""

from collections.abc import Mapping

import msgspec

from lomara.core.jobs.members import find_member_weight
from lomara.core.state import Job, ManifestEntry, Round
from lomara.protocol.link import HeadRules


def encode_manifests(
    job: Job,
    sealed: Round,
    manifest: Mapping[str, object],
    head_rules: Mapping[str, HeadRules] | None,
) -> list[bytes]:
    """Return one manifest per member, or one for all if `manifest` has every member's values."""
    if not any(entry.members for entry in sealed.entries):
        return [msgspec.json.encode(manifest)]
    manifests = []
    for task in job.tasks:
        fields = {**manifest, "updates": [_describe_update(x, task) for x in sealed.entries]}
        if head_rules and any(find_member_weight(entry, task) for entry in sealed.entries):
            rules, trunk_work_scale = head_rules[task], manifest.get("work_scale", 1.0)
            fields.update(total_weight=rules.total_weight, trunk_total_weight=sealed.total_weight)
            if rules.work_scale not in (None, trunk_work_scale):
                fields.update(work_scale=rules.work_scale, trunk_work_scale=trunk_work_scale)
        manifests.append(msgspec.json.encode(fields))
    return manifests


def _describe_update(entry: ManifestEntry, task: str) -> object:
    if find_member_weight(entry, task) is None:
        return entry.select_member(task)
    return msgspec.to_builtins(entry.select_member(task)) | {"trunk_weight": entry.weight}

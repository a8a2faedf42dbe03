"""The manifests of the versions that a sealed round publishes."""

from typing import Any

import msgspec

from lomara.protocol.link import AggregateRound
from lomara.protocol.packed_entries import unpack_entries


def encode_manifests(order: AggregateRound) -> list[bytes]:
    """Return one manifest per member, or one for all. With a member_table, this takes seconds."""
    if order.packed_entries:
        manifest = msgspec.json.decode(order.manifest)
        for data in order.packed_entries:
            manifest["updates"] += unpack_entries(data)
        return [msgspec.json.encode(manifest)]
    if (table := order.member_table) is None:
        return [order.manifest, *order.other_manifests]
    trunk = msgspec.json.decode(order.manifest)
    updates, trunk_work_scale = trunk["updates"], trunk.get("work_scale", 1.0)
    undiscounted_weights = [update.pop("undiscounted_weight", 0.0) for update in updates]
    manifests = []
    for task in table.tasks:
        column = table.read_matrix([task], len(updates))[:, 0]
        described = map(_describe_update, updates, undiscounted_weights, column.tolist())
        fields = {**trunk, "updates": list(described)}
        if order.head_rules and column["is_set"].any():
            rules = order.head_rules[task]
            fields.update(total_weight=rules.total_weight, trunk_total_weight=order.total_weight)
            if rules.work_scale not in (None, trunk_work_scale):
                fields.update(work_scale=rules.work_scale, trunk_work_scale=trunk_work_scale)
        manifests.append(msgspec.json.encode(fields))
    return manifests


def _describe_update(
    trunk: dict[str, Any], undiscounted_weight: float, member: tuple[int, int, float, float]
) -> dict[str, Any]:
    is_set, sample_count, weight, work_fraction = member
    if not is_set:
        return trunk
    weight *= trunk["weight"] / undiscounted_weight
    update = {**trunk, "sample_count": sample_count, "weight": weight}
    if work_fraction == 1:
        update.pop("work_fraction", None)
    elif work_fraction:
        update["work_fraction"] = work_fraction
    update["trunk_weight"] = trunk["weight"]
    return update

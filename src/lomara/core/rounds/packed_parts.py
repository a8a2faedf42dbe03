"""The large parts of a sealed round, whose entries the root keeps compressed.

The root's rules read a part's totals, and a worker unpacks its entries for the manifest. Where the
totals do not decide a rule, the root unpacks the entries. See journal/root-cost.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from lomara.core.state import ManifestEntry, PackedEntries, Round
from lomara.protocol.packed_entries import pack_entries, unpack_entries
from lomara.protocol.quantization import count_effective_updates
from lomara.protocol.values import parse_lease_id

# Fewer entries cost the root less than their part's other fields.
MIN_PACKED_ENTRY_COUNT = 64


def has_member_weights(source: Round) -> bool:
    return source.member_table is not None or any(entry.members for entry in source.entries)


def sum_box_weights(entries: Iterable[ManifestEntry]) -> dict[str, float]:
    weights: defaultdict[str, float] = defaultdict(float)
    for entry in entries:
        weights[parse_lease_id(entry.lease)[0]] += entry.weight
    return weights


def pack_round(source: Round) -> PackedEntries | None:
    """Return None if the root is to get the entries themselves."""
    entries = source.entries
    if len(entries) < MIN_PACKED_ENTRY_COUNT or has_member_weights(source):
        return None
    if min(entry.weight for entry in entries) <= 0:  # Their totals would have no mean.
        return None
    groups: defaultdict[tuple[int, int], list[ManifestEntry]] = defaultdict(list)
    for entry in entries:
        groups[entry.base_version, entry.staleness].append(entry)
    box_weights = sum_box_weights(entries)
    return PackedEntries(
        data=pack_entries(entries),
        update_count=len(entries),
        box_count=len(box_weights),
        max_box_weight=max(box_weights.values()),
        effective_count=count_effective_updates([entry.weight for entry in entries]),
        totals=[_add_entries(group) for group in groups.values()],
    )


def _add_entries(entries: Sequence[ManifestEntry]) -> ManifestEntry:
    """All have one base_version and staleness."""
    weight = math.fsum(entry.weight for entry in entries)
    work = math.fsum(entry.weight * entry.work_fraction for entry in entries)
    return ManifestEntry(
        lease="",
        sample_count=0,
        staleness=entries[0].staleness,
        weight=weight,
        base_version=entries[0].base_version,
        work_fraction=work / weight,
    )


def list_entries(source: Round) -> list[ManifestEntry]:
    """Return the entries of all its updates, in the order of its sums."""
    entries = list(source.entries)
    for index, packed in reversed(source.packed_parts):
        entries[index:index] = unpack_entries(packed.data)
    return entries


def list_weighted_entries(source: Round) -> list[ManifestEntry]:
    """Return entries that have the same sums and means by weight as those of list_entries."""
    return source.entries + [total for _, packed in source.packed_parts for total in packed.totals]


def count_effective_entries(source: Round) -> float:
    """Return count_effective_updates, in which the parts' noises add up."""
    weights = [entry.weight for entry in source.entries]
    if not source.packed_parts:
        return count_effective_updates(weights)
    parts = [
        (math.fsum(total.weight for total in packed.totals), packed.effective_count)
        for _, packed in source.packed_parts
    ]
    if weights:
        parts.append((math.fsum(weights), count_effective_updates(weights)))
    total_weight = math.fsum(weight for weight, _ in parts)
    return 1 / math.fsum((weight / total_weight) ** 2 / count for weight, count in parts)


def has_enough_boxes(source: Round, min_box_count: int) -> bool:
    """Whether one packed part has them alone. A box whose site has moved may be in several."""
    return any(packed.box_count >= min_box_count for _, packed in source.packed_parts)


def may_have_dominant_box(source: Round) -> bool:
    """Whether a box that had the greatest weight in every part would have a third of the total."""
    weight = max(sum_box_weights(source.entries).values(), default=0.0)
    weight += sum(packed.max_box_weight for _, packed in source.packed_parts)
    return 3 * weight > math.fsum(entry.weight for entry in list_weighted_entries(source))


def unpack_parts(target: Round) -> None:
    """Make the round what it would be had no part been packed."""
    parts, target.packed_parts = target.packed_parts, ()
    for index, packed in reversed(parts):
        target.entries[index:index] = entries = unpack_entries(packed.data)
        boxes = sum_box_weights(entries).keys()
        target.duplicate_count += len(boxes & target.boxes)
        target.boxes.update(boxes)

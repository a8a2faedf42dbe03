"""A task's share of the whole fleet, from its share in each cell."""

from collections import Counter

from msgspec import Struct
from msgspec.structs import replace

from lomara.protocol.api import Outlook, ShareStatus
from lomara.protocol.resources import RESOURCE_NAMES


class CellShare(Struct):
    cell: int
    share: ShareStatus
    capacity: list[float]  # Of the cell's online boxes, in the order of RESOURCE_NAMES.


def merge_shares(cells: list[CellShare]) -> ShareStatus:
    """Amounts add up. The explanations are those of the cell with the most eligible boxes."""
    shares = [item.share for item in cells]
    main = max(cells, key=lambda x: (x.share.eligible_box_count, _count_unavailable(x.share)))
    eligible_shares = [share for share in shares if share.eligible_box_count] or [main.share]
    device_seconds = sum(share.window_device_seconds for share in shares)
    entitled_seconds = sum(share.window_entitled_seconds for share in shares)
    resource_index = RESOURCE_NAMES.index(main.share.dominant_resource)
    held_amount = sum(x.share.dominant_share * x.capacity[resource_index] for x in cells)
    reason = main.share.reason
    causes = _add_causes([share.unavailable_boxes for share in shares])
    # Without an eligible box, the reason counts all of its cell's online boxes.
    counted_cells = eligible_shares if main.share.eligible_box_count else _list_online_cells(cells)
    if reason and len(counted_cells) > 1:
        reason = f"in cell {main.cell}, {reason}"
    else:
        reason = _replace_causes(reason, main.share.unavailable_boxes, causes)
    return ShareStatus(
        running_slot_count=sum(share.running_slot_count for share in shares),
        entitled_slot_count=sum(share.entitled_slot_count for share in shares),
        window_share=device_seconds / entitled_seconds if entitled_seconds > 1e-6 else None,
        eligible_box_count=sum(share.eligible_box_count for share in shares),
        reason=reason,
        window_device_seconds=device_seconds,
        window_entitled_seconds=entitled_seconds,
        dominant_resource=main.share.dominant_resource,
        dominant_share=held_amount / max(sum(x.capacity[resource_index] for x in cells), 1e-9),
        floor_slot_count=sum(share.floor_slot_count for share in shares),
        outlook=_merge_outlooks(cells, main.share.outlook),
        failure_streak=min(share.failure_streak for share in eligible_shares),
        unavailable_box_counts=sum((Counter(x.unavailable_box_counts) for x in shares), Counter()),
        unavailable_boxes=causes,
        incomplete_sum=max(share.incomplete_sum for share in shares),
        repeatedly_failing_box_count=sum(x.repeatedly_failing_box_count for x in shares),
    )


def _list_online_cells(cells: list[CellShare]) -> list[CellShare]:
    return [item for item in cells if any(item.capacity)]


def _count_unavailable(share: ShareStatus) -> int:
    return sum(share.unavailable_box_counts.values())


def _add_causes(descriptions: list[str]) -> str:
    """Each description is from describe_causes: a count and a cause, between semicolons."""
    counts: Counter[str] = Counter()
    for item in "; ".join(filter(None, descriptions)).split("; "):
        count, _, cause = item.partition(" ")
        if cause:
            counts[cause] += int(count)
    return "; ".join(f"{count} {cause}" for cause, count in counts.most_common())


def _replace_causes(reason: str, cell_causes: str, total_causes: str) -> str:
    """An infeasibility's description ends with its cell's causes, which total_causes include."""
    clauses, cell_clauses = reason.split("; "), cell_causes.split("; ")
    kept_clauses = [clause for clause in clauses if clause not in cell_clauses]
    if not cell_causes or kept_clauses == clauses:
        return reason
    return "; ".join([*kept_clauses, total_causes])


def _merge_outlooks(cells: list[CellShare], main: Outlook | None) -> Outlook | None:
    outlooks = [item.share.outlook for item in cells if item.share.outlook]
    slot_count = sum(outlook.entitled_slot_count for outlook in outlooks)
    if main is None or not slot_count:
        return main
    # A bound in some cells is none for the whole fleet.
    is_bounded = all(x.warning for x in outlooks if x.entitled_slot_count)
    return replace(
        main,
        warning=main.warning if is_bounded else "",
        entitled_slot_count=slot_count,
        fleet_fraction=slot_count / max(sum(item.capacity[0] for item in cells), 1.0),
        expected_share=sum(x.expected_share * x.entitled_slot_count for x in outlooks) / slot_count,
    )

"""A task's share of the whole fleet, from its share in each cell."""

import pytest

from lomara.coordinator.cells.shares import CellShare, merge_shares
from lomara.protocol.api import Outlook, ShareStatus


def create_cell_share(cell, slot_count, eligible_box_count):
    share = ShareStatus(0.0, 0.0, None, eligible_box_count, reason="REASON")
    return CellShare(cell, share, [slot_count, 0.0, 0.0])


@pytest.mark.parametrize(
    ("slot_counts", "eligible_box_counts", "expected_reason"),
    [
        ((4, 4), (1, 2), "in cell 1, REASON"),
        ((4, 4), (0, 0), "in cell 0, REASON"),  # It counts the boxes that lack the task.
        ((4, 4), (0, 2), "REASON"),
        ((4, 0), (0, 0), "REASON"),
    ],
)
def test_reason_names_its_cell_if_it_omits_boxes_of_another(
    slot_counts, eligible_box_counts, expected_reason
):
    cells = list(map(create_cell_share, range(2), slot_counts, eligible_box_counts))

    assert merge_shares(cells).reason == expected_reason


@pytest.mark.parametrize(
    ("slot_counts", "expected_reason"),
    [
        ((0, 0), "INFEASIBLE; 5 with dataset 'a' are offline"),
        ((4, 0), "INFEASIBLE; 5 with dataset 'a' are offline"),
        ((4, 4), "in cell 0, INFEASIBLE; 3 with dataset 'a' are offline"),
    ],
)
def test_reason_without_a_cell_counts_the_offline_boxes_of_all(slot_counts, expected_reason):
    cells = list(map(create_cell_share, range(2), slot_counts, (0, 0)))
    for item, offline_count in zip(cells, (3, 2), strict=True):
        item.share.unavailable_box_counts = {"offline": offline_count}
        item.share.unavailable_boxes = f"{offline_count} with dataset 'a' are offline"
        item.share.reason = f"INFEASIBLE; {item.share.unavailable_boxes}"

    assert merge_shares(cells).reason == expected_reason


@pytest.mark.parametrize(
    ("other_slot_count", "other_warning", "expected"),
    [(4.0, "OTHER", "MAIN"), (4.0, "", ""), (0.0, "", "MAIN")],
)
def test_share_bound_is_reported_only_if_each_entitled_cell_has_one(
    other_slot_count, other_warning, expected
):
    main, other = create_cell_share(0, 8, 8), create_cell_share(1, 4, 4)
    main.share.outlook = Outlook(8.0, 1.0, 0.8, "round_seconds", [], "MAIN")
    other.share.outlook = Outlook(other_slot_count, 1.0, 1.0, "dataset", [], other_warning)

    assert merge_shares([main, other]).outlook.warning == expected

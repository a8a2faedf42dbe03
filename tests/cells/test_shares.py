"""A task's share of the whole fleet, from its share in each cell."""

import pytest

from lomara.coordinator.cells.shares import CellShare, merge_shares
from lomara.protocol.api import ShareStatus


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

"""The boxes as columns, so that a query over the fleet runs no Python code for each box.

The table is derived from the state, and changes no result. A replica builds it at its first query.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lomara.core.state import Box, ClusterState
from lomara.protocol.box import Capacity

_ROW_TYPE = np.dtype(
    [
        ("site_index", np.intp),
        ("class_index", np.intp),
        ("uplink_mbps", float),
        ("downlink_mbps", float),
        ("is_online", bool),
    ],
    align=True,
)


class BoxClass(NamedTuple):
    """What boxes have in common that differ only in their site and link rates."""

    capacity: Capacity  # With infinite link rates, and the declared datasets even if is_paused.
    is_paused: bool  # Its site's rules withhold those datasets.


class BoxColumns(NamedTuple):
    """Valid until the next change of a box. The rows have the order of `state.boxes`."""

    boxes: list[Box]
    row_indexes: dict[str, int]  # By box name.
    site_indexes: dict[str, int]  # By site name, in order of index.
    class_indexes: dict[BoxClass, int]  # In order of index.
    rows: NDArray[np.void]  # With the fields of _ROW_TYPE.

    def list_site_boxes(self, site: str, is_selected: NDArray[np.bool_] | bool = True) -> list[Box]:
        is_at_site = self.rows["site_index"] == self.site_indexes.get(site, -1)
        return [self.boxes[index] for index in np.flatnonzero(is_at_site & is_selected).tolist()]

    def count_by_site(self, is_selected: NDArray[np.bool_]) -> list[int]:
        """Return the number of selected rows for each site index."""
        site_indexes = self.rows["site_index"][is_selected]
        counts: list[int] = np.bincount(site_indexes, minlength=len(self.site_indexes)).tolist()
        return counts


def _classify_box(box: Box) -> BoxClass:
    capacity = replace(box.capacity, uplink_mbps=math.inf, downlink_mbps=math.inf)
    if capacity.datasets or box.declared_capacity is None:
        return BoxClass(capacity, is_paused=False)
    return BoxClass(replace(capacity, datasets=box.declared_capacity.datasets), is_paused=True)


class BoxTable:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._columns: BoxColumns | None = None
        self._changed_boxes: dict[str, Box] = {}  # Since the last query, by name.

    def record_change(self, box: Box) -> None:
        """Call after adding the box, and after changing its site, capacity or worker."""
        if self._columns is not None:
            self._changed_boxes[box.name] = box

    def clear(self) -> None:
        """Call after removing boxes."""
        self._columns, self._changed_boxes = None, {}

    def get_columns(self) -> BoxColumns:
        columns, changed_boxes = self._columns, self._changed_boxes
        box_count = len(self._state.boxes)
        # A class is never removed, so the table is rebuilt once most classes have no box.
        if columns is None or len(columns.class_indexes) > 2 * box_count:
            columns = BoxColumns([], {}, {}, {}, np.zeros(0, _ROW_TYPE))
            changed_boxes = self._state.boxes
        if len(columns.rows) < box_count:
            columns = columns._replace(rows=np.resize(columns.rows, box_count))
        for box in changed_boxes.values():
            _write_row(columns, box)
        self._columns, self._changed_boxes = columns, {}
        return columns


def _write_row(columns: BoxColumns, box: Box) -> None:
    index = columns.row_indexes.setdefault(box.name, len(columns.boxes))
    if index == len(columns.boxes):
        columns.boxes.append(box)
    columns.rows[index] = (
        columns.site_indexes.setdefault(box.site, len(columns.site_indexes)),
        columns.class_indexes.setdefault(_classify_box(box), len(columns.class_indexes)),
        box.capacity.uplink_mbps,
        box.capacity.downlink_mbps,
        box.worker is not None,
    )

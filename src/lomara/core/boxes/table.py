"""The boxes as columns, so that a query over the fleet runs no Python code for each box.

The table is derived from the state, and changes no result. A replica builds it at its first query.
"""

import math
from collections.abc import Callable, Iterable
from itertools import count, islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lomara.core.state import Box, ClusterState
from lomara.protocol.box import Capacity
from lomara.protocol.tasks import TaskSpec

_MAX_CACHED_SPEC_COUNT = 4000
_ROW_TYPE = np.dtype(
    [
        ("site_index", np.intp),
        ("class_index", np.intp),
        ("uplink_mbps", float),
        ("downlink_mbps", float),
        ("is_online", bool),
        ("is_paused", bool),  # Its site's rules withhold the datasets that it declares.
        ("allows_bundles", bool),  # By its declaration. Its class has only the approved ones.
    ],
    align=True,
)


class BoxColumns(NamedTuple):
    """Valid until the next change of a box. The rows have the order of `state.boxes`."""

    boxes: list[Box]
    row_indexes: dict[str, int]  # By box name.
    site_indexes: dict[str, int]  # By site name, in order of index.
    # A class is a capacity with infinite link rates, and its declared datasets even if is_paused.
    class_indexes: dict[Capacity, int]  # In order of index.
    rows: NDArray[np.void]  # With the fields of _ROW_TYPE.
    # By task name: a spec, and the result of its predicate for the first classes.
    admissions: dict[str, tuple[TaskSpec, list[bool]]]

    def list_admissions(
        self, spec: TaskSpec, is_admitted: Callable[[TaskSpec, Capacity], bool]
    ) -> list[bool]:
        """Return is_admitted for each class. Every caller passes the same pure function."""
        cached_spec, results = self.admissions.get(spec.name, (None, []))
        if cached_spec is not spec:
            if len(self.admissions) >= _MAX_CACHED_SPEC_COUNT:  # Deleted tasks leave theirs.
                self.admissions.clear()
            self.admissions[spec.name] = (spec, results := [])
        if len(results) < len(self.class_indexes):
            new_classes = islice(self.class_indexes, len(results), None)
            results += (is_admitted(spec, capacity) for capacity in new_classes)
        return results

    def select_boxes(self, names: Iterable[str]) -> "BoxColumns":
        """Return the rows of the named boxes that exist, in that order."""
        indexes = {name: self.row_indexes[name] for name in names if name in self.row_indexes}
        return self._replace(
            boxes=[self.boxes[index] for index in indexes.values()],
            row_indexes=dict(zip(indexes, count())),
            rows=self.rows[list(indexes.values())],
        )

    def list_site_boxes(self, site: str, is_selected: NDArray[np.bool_] | bool = True) -> list[Box]:
        is_at_site = self.rows["site_index"] == self.site_indexes.get(site, -1)
        return [self.boxes[index] for index in np.flatnonzero(is_at_site & is_selected).tolist()]

    def count_by_site(self, is_selected: NDArray[np.bool_]) -> list[int]:
        """Return the number of selected rows for each site index."""
        site_indexes = self.rows["site_index"][is_selected]
        counts: list[int] = np.bincount(site_indexes, minlength=len(self.site_indexes)).tolist()
        return counts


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
            columns = BoxColumns([], {}, {}, {}, np.zeros(0, _ROW_TYPE), {})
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
    capacity = replace(box.capacity, uplink_mbps=math.inf, downlink_mbps=math.inf)
    withheld = None if capacity.datasets else box.declared_capacity
    if withheld is not None:
        capacity = replace(capacity, datasets=withheld.datasets)
    columns.rows[index] = (
        columns.site_indexes.setdefault(box.site, len(columns.site_indexes)),
        columns.class_indexes.setdefault(capacity, len(columns.class_indexes)),
        box.capacity.uplink_mbps,
        box.capacity.downlink_mbps,
        box.worker is not None,
        withheld is not None,
        (box.declared_capacity or box.capacity).bundles != (),
    )

"""The boxes of all cells, for what the root tells a researcher about a new or changed task."""

import numpy as np

from lomara.protocol.values import Record
from lomara.scheduling.division import ClusterPlanner, FleetSample, SampledFleet, sample_fleet
from lomara.scheduling.fleet import Fleet
from lomara.scheduling.requirements import FleetSnapshot


class KnownBoxes(Record):
    online: FleetSample
    known: FleetSample  # With the offline ones.


def sample_known_boxes(fleet: Fleet) -> KnownBoxes:
    online, known = (fleet.take_snapshot(include_offline=x) for x in (False, True))
    return KnownBoxes(sample_fleet(online), sample_fleet(known))


def _expand_sample(sample: FleetSnapshot) -> FleetSnapshot:
    """Repeat each box as often as it counts."""
    counts = np.diff(np.rint(np.cumsum(sample.get_weights())), prepend=0).astype(np.intp)
    indexes = np.repeat(np.arange(len(counts)), counts)
    return FleetSnapshot(
        sample.change_count,
        sample.groups,
        sample.group_indices[indexes],
        sample.slot_counts[indexes],
        sample.compute_units[indexes],
        sample.uplinks[indexes],
        sample.downlinks[indexes],
    )


class ClusterFleet:
    """It is exact while no cell has more boxes of one dataset than a sample."""

    def __init__(self, planner: ClusterPlanner) -> None:
        self.planner = planner
        self._cells: dict[int, KnownBoxes] = {}
        # By include_offline: the root's own snapshot, and that of all cells.
        self._snapshots: dict[bool, tuple[FleetSnapshot, FleetSnapshot]] = {}

    def set_boxes(self, cell: int, boxes: KnownBoxes) -> None:
        self._cells[cell] = boxes
        self._snapshots.clear()

    def add_other_cells(self, own: FleetSnapshot, *, include_offline: bool) -> FleetSnapshot:
        previous, combined = self._snapshots.get(include_offline, (None, own))
        if previous is not own:
            samples = [x.known if include_offline else x.online for x in self._cells.values()]
            fleet = SampledFleet()
            fleet.set_samples(dict(enumerate([sample_fleet(own), *samples])))
            combined = _expand_sample(fleet.take_snapshot())
            self._snapshots[include_offline] = own, combined
        return combined


def take_snapshot(
    own: Fleet, cluster: ClusterFleet | None, *, include_offline: bool, tolerance: float
) -> FleetSnapshot:
    """`cluster` is None if the root owns every site."""
    snapshot = own.take_snapshot(include_offline=include_offline, tolerance=tolerance)
    return (
        cluster.add_other_cells(snapshot, include_offline=include_offline) if cluster else snapshot
    )

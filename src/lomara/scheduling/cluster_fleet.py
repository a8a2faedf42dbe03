"""The boxes of all cells, for what the root tells a researcher about a new or changed task."""

from functools import lru_cache

from lomara.core.boxes.metric_policies import SitePolicy, list_site_policies
from lomara.core.boxes.table import BoxColumns
from lomara.protocol.values import Record
from lomara.scheduling.division import ClusterPlanner, FleetSample, SampledFleet, sample_fleet
from lomara.scheduling.fleet import Fleet
from lomara.scheduling.requirements import FleetSnapshot

MAX_UNSAMPLED_BOX_COUNT = 5000


class KnownBoxes(Record):
    online: FleetSample
    known: FleetSample  # With the offline ones.
    site_policies: list[SitePolicy]  # Of all boxes, since a sample can miss a site.


def sample_known_boxes(fleet: Fleet, columns: BoxColumns) -> KnownBoxes:
    online, known = (fleet.take_snapshot(include_offline=x) for x in (False, True))
    return KnownBoxes(sample_fleet(online), sample_fleet(known), list_site_policies(columns))


def _merge_samples(samples: list[FleetSample]) -> FleetSnapshot:
    fleet = SampledFleet()
    fleet.set_samples(dict(enumerate(samples)))
    return fleet.take_snapshot()


@lru_cache(maxsize=2)  # With and without the offline boxes.
def _sample_snapshot(snapshot: FleetSnapshot) -> FleetSnapshot:
    return _merge_samples([sample_fleet(snapshot)])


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

    def list_site_policies(self) -> list[SitePolicy]:
        """Return those of the other cells."""
        return [item for boxes in self._cells.values() for item in boxes.site_policies]

    def add_other_cells(self, own: FleetSnapshot, *, include_offline: bool) -> FleetSnapshot:
        previous, combined = self._snapshots.get(include_offline, (None, own))
        if previous is not own:
            samples = [x.known if include_offline else x.online for x in self._cells.values()]
            combined = _merge_samples([sample_fleet(own), *samples])
            self._snapshots[include_offline] = own, combined
        return combined


def take_snapshot(
    own: Fleet, cluster: ClusterFleet | None, *, include_offline: bool, tolerance: float
) -> FleetSnapshot:
    """Return a weighted sample if the fleet has cells, or is large and `tolerance` is positive.

    `cluster` is None if the root owns every site.
    """
    snapshot = own.take_snapshot(include_offline=include_offline, tolerance=tolerance)
    if cluster is not None:
        return cluster.add_other_cells(snapshot, include_offline=include_offline)
    is_large = len(snapshot.uplinks) > MAX_UNSAMPLED_BOX_COUNT
    return _sample_snapshot(snapshot) if is_large and tolerance else snapshot

"""The rule that places the copies of a blob, for a store, a repair and a restore alike."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass


@dataclass(frozen=True)
class CopyRule:
    """Copies are on copy_count nodes, in as many of the available zones as possible.

    `zones` is by node name. A cluster without zones has one, whose name is empty.
    """

    copy_count: int
    zones: Mapping[str, str]

    def get_zone(self, node: str) -> str:
        return self.zones.get(node, "")

    def get_zones(self, nodes: Iterable[str]) -> set[str]:
        return {self.zones.get(node, "") for node in nodes}

    def count_zones(self, nodes: Iterable[str]) -> int:
        """Return the most zones that copy_count copies on `nodes` can span."""
        return min(self.copy_count, len(self.get_zones(nodes)))

    def count_required_zones(self, nodes: Iterable[str]) -> int:
        """Return the zones that a receipt needs while `nodes` are live: two outlast one's loss."""
        return min(2, self.count_zones(nodes))

    def count_missing_copies(self, holders: Collection[str], zone_count: int) -> int:
        """Return the fewest further copies that reach both copy_count and zone_count."""
        return max(0, self.copy_count - len(holders), zone_count - len(self.get_zones(holders)))

    def select_targets(self, holders: Iterable[str], candidates: Sequence[str]) -> list[str]:
        """Return the candidates for the next copy: those whose zone has the fewest holders."""
        counts = Counter(map(self.get_zone, holders))
        min_count = min((counts[zone] for zone in self.get_zones(candidates)), default=0)
        return [node for node in candidates if counts[self.get_zone(node)] == min_count]

    def choose_nodes(self, candidates: Sequence[str]) -> list[str]:
        """Return copy_count of the candidates. Between equal ones, the earlier wins."""
        nodes: list[str] = []
        for _ in range(self.copy_count):
            nodes.append(self.select_targets(nodes, [x for x in candidates if x not in nodes])[0])
        return nodes

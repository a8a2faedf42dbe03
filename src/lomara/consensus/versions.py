"""What depends on etcd's release: known defects and upgrade paths.

journal/etcd-versions.md gives the source of each fact.
"""

import re
from typing import NamedTuple, Self

SUPPORTED_RELEASES = "3.4.16 or later in 3.4, or 3.5.20 or later in 3.5"


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    @classmethod
    def parse(cls, text: str) -> Self | None:
        """Return the first MAJOR.MINOR.PATCH in text."""
        match = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
        return cls(*map(int, match.groups())) if match else None

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"

    @property
    def defect(self) -> str | None:
        """Why no member may run this release."""
        if self < (3, 4, 16):
            return "it predates fixes of data corruption and of learner promotion"
        if (3, 5, 0) <= self < (3, 5, 1):
            return "a crash can leave its members with different data"
        if (3, 5, 1) <= self < (3, 5, 20):
            return "it stores every restarted member as a learner (etcd issue 19557)"
        if self >= (3, 6, 0):
            return (
                "no series after 3.5 is tested with Lomara, whose restarts read etcd's own log "
                "and snapshot files (3.8 no longer writes the latter)"
            )
        return None

    @property
    def syncs_as_sole_voter(self) -> bool:
        """Whether the only voter of a cluster syncs a write before it answers."""
        return (3, 4, 21) <= self < (3, 5, 0) or self >= (3, 5, 5)

    def can_join(self, cluster_version: Self) -> bool:
        """etcd upgrades by one minor version at a time, and never joins a newer cluster."""
        # A cluster reports 3.0.0 until its leader has reached every member once.
        is_undecided = cluster_version < (3, 4, 0)
        return is_undecided or self.minor - cluster_version.minor in (0, 1)

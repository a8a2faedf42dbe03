"""How far the scheduler can rely on changing a job's local work, as its leases have shown."""

from typing import Literal

from lomara.core.state import Lease
from lomara.protocol.box import Release
from lomara.protocol.tasks import TaskSpec

# The running mean of elastic leases covers about this many.
_HISTORY_LENGTH = 50
# A trainer that does nominal work after a grant of at least this much ignores work_fraction.
_MIN_IGNORED_FRACTION = 1.1

# "adjustable": the trainer follows each change. "granted": it does the work of its grant.
Response = Literal["adjustable", "granted", "ignored"]


def can_extend_leases(spec: TaskSpec) -> bool:
    """More work would delay a round with target_updates, and adds nothing to a private step."""
    return spec.max_work_fraction > 1 and not (spec.target_updates or spec.privacy)


class Elasticity:
    def __init__(self, spec: TaskSpec) -> None:
        can_extend = can_extend_leases(spec)
        self.response: Response = "adjustable" if can_extend else "ignored"
        self.is_adjustable = can_extend  # Most of its leases follow each change.
        self._lease_count = 0
        self._elastic_fraction = 1.0  # Of its recent leases. The others ran on earlier agents.

    def record_start(self, lease: Lease) -> None:
        if self.response == "ignored":
            return
        self._lease_count = min(self._lease_count + 1, _HISTORY_LENGTH)
        is_elastic = lease.work_bounds is not None
        self._elastic_fraction += (is_elastic - self._elastic_fraction) / self._lease_count
        self._update_adjustable()

    def record_upload(self, lease: Lease, release: Release) -> None:
        if lease.work_bounds is None or self.response == "ignored":
            return
        self.response = "granted" if release.is_work_fixed else "adjustable"
        was_asked = lease.work_fraction >= _MIN_IGNORED_FRACTION and not lease.is_work_changed
        if release.is_work_fixed and was_asked and release.work_fraction == 1:
            self.response = "ignored"
        self._update_adjustable()

    def _update_adjustable(self) -> None:
        self.is_adjustable = self.response == "adjustable" and self._elastic_fraction >= 0.5

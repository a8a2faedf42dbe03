"""Finding the boxes whose records can be removed."""

from lomara.core.state import ClusterState

# Real seconds offline. A box that returns later joins as a new one, and only its archived
# receipts remain. A revoked box waits too, because a revocation can be undone.
OFFLINE_RETENTION_SECONDS = 30 * 86_400.0
REVOKED_RETENTION_SECONDS = 86_400.0
SCAN_INTERVAL_SECONDS = 3600.0


class BoxRetirement:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._next_scan_time = 0.0

    def find_retired_boxes(self) -> list[str]:
        state = self._state
        if state.time < self._next_scan_time:
            return []
        self._next_scan_time = state.get_time_after(SCAN_INTERVAL_SECONDS)
        revoked_boxes, revoked_sites = set(state.revoked["box"]), set(state.revoked["site"])
        return [
            box.name
            for box in state.boxes.values()
            if box.worker is None
            and not box.leases
            and state.clock.to_real_seconds(state.time - box.offline_time)
            >= (
                REVOKED_RETENTION_SECONDS
                if box.name in revoked_boxes or box.site in revoked_sites
                else OFFLINE_RETENTION_SECONDS
            )
        ]

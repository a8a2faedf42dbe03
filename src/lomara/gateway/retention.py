"""Which of a gateway's cached files are still needed. Times are Unix seconds."""

from typing import NamedTuple

from lomara.aggregator.tickets import Ticket
from lomara.protocol.identifiers import get_lease_history_id
from lomara.protocol.values import Blob

_MAX_UNUSED_SECONDS = 86400.0


class _JobBlobs(NamedTuple):
    """What saves the downloads of a job's later leases."""

    task_ids: tuple[str, ...]
    history_id: int  # A restore sets the version back.
    version: int
    blobs: list[Blob]
    use_time: float


class RetainedBlobs:
    """Those of open leases, and up to limit_bytes of the most recently leased jobs' latest."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._end_times: dict[str, float] = {}  # Until when a lease needs each blob, by its ID.
        self._jobs: dict[str, _JobBlobs] = {}  # By name, the least recently used first.

    def record_ticket(self, ticket: Ticket, end_time: float) -> None:
        for blob in filter(None, (ticket.model, ticket.frozen)):
            self._end_times[blob.id] = max(end_time, self._end_times.get(blob.id, 0.0))

    def record_model(self, ticket: Ticket, now: float) -> None:
        """Call once the ticket's model is cached. It replaces the job's earlier version."""
        if ticket.patches is None and ticket.frozen is None:
            return
        held, history_id = self._jobs.get(ticket.job), get_lease_history_id(ticket.lease)
        if (
            held
            and (held.task_ids, held.history_id) == (ticket.task_ids, history_id)
            and held.version > ticket.base_version
        ):
            return
        self._jobs.pop(ticket.job, None)
        blobs = [] if ticket.frozen is None else [ticket.frozen]
        if ticket.patches is not None:
            blobs += (ticket.model, *(patch.blob for patch in ticket.patches))
        self._jobs[ticket.job] = _JobBlobs(
            ticket.task_ids, history_id, ticket.base_version, blobs, now
        )

    def list_ids(self, now: float) -> list[str]:
        self._end_times = {key: value for key, value in self._end_times.items() if value > now}
        kept_ids: set[str] = set()  # Several jobs may have the same frozen tensors.
        free_bytes = self._limit_bytes
        for name, job in reversed(list(self._jobs.items())):
            size = sum(blob.size for blob in job.blobs if blob.id not in kept_ids)
            if size > free_bytes or job.use_time < now - _MAX_UNUSED_SECONDS:
                del self._jobs[name]
            else:
                free_bytes -= size
                kept_ids.update(blob.id for blob in job.blobs)
        return list(kept_ids | self._end_times.keys())

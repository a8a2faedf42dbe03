"""The updates that each gateway's worker holds or expects, and whether its sums are overdue."""

from collections import defaultdict

from lomara.core.leases.lifecycle import find_lease
from lomara.core.leases.states import STOPPED_STATES
from lomara.core.state import ClusterState, Job, Lease
from lomara.protocol.link import ReserveMembers

# A sum is overdue this many real seconds after its reservation, plus one member at this rate.
OVERDUE_SUM_SECONDS = 10.0
MIN_SUM_BYTES_PER_SECOND = 25e6


class GatewayLeases:
    """Indexes the undecided training leases, except the running ones of offline boxes."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        # By worker and job name, and then by model ID.
        self._lease_ids: dict[tuple[str, str], dict[str, set[str]]] = {}
        # By worker, and then by each sum's first member, oldest first. Only a leader has them.
        self._overdue_times: defaultdict[str, dict[str, float]] = defaultdict(dict)
        for box in state.boxes.values():
            for lease in box.leases.values():
                self.update_lease(lease)

    def update_lease(self, lease: Lease) -> None:
        worker = self._state.workers.get(lease.upload_worker)
        if lease.decision != "open" or lease.capacity_state in STOPPED_STATES:
            self.remove_lease(lease, lease.upload_worker)
        elif lease.train and (worker is None or worker.info.site):
            by_model = self._lease_ids.setdefault((lease.upload_worker, lease.job), {})
            by_model.setdefault(lease.model_id, set()).add(lease.id)

    def remove_lease(self, lease: Lease, worker_name: str) -> None:
        if (by_model := self._lease_ids.get((worker_name, lease.job))) is None:
            return
        if (lease_ids := by_model.get(lease.model_id)) is not None:
            lease_ids.discard(lease.id)
            if not lease_ids:
                del by_model[lease.model_id]
        if not by_model:
            del self._lease_ids[worker_name, lease.job]

    def count_leases(self, worker_name: str, job: Job) -> int:
        return sum(map(len, self._lease_ids.get((worker_name, job.name), {}).values()))

    def count_partners(self, worker_name: str, job: Job) -> int:
        """Count the leases that could share a sum with the job's next one."""
        by_model = self._lease_ids.get((worker_name, job.name), {})
        return len(by_model.get(job.leased_model_id or "", ()))

    def record_reservation(self, worker_name: str, report: ReserveMembers) -> None:
        """Call after the state machine has applied `report`. A repetition keeps the first time."""
        self._remove_delivered_sums(worker_name)
        if report.leases and (lease := self._find_reserved_lease(worker_name, report.leases[0])):
            seconds = OVERDUE_SUM_SECONDS + lease.upload_bytes / MIN_SUM_BYTES_PER_SECOND
            time = self._state.get_time_after(seconds)
            self._overdue_times[worker_name].setdefault(lease.id, time)

    def has_overdue_sum(self, worker_name: str) -> bool:
        self._remove_delivered_sums(worker_name)
        now = self._state.time
        return next(iter(self._overdue_times[worker_name].values()), now) < now

    def _remove_delivered_sums(self, worker_name: str) -> None:
        times = self._overdue_times[worker_name]
        while times and not self._find_reserved_lease(worker_name, lease_id := next(iter(times))):
            del times[lease_id]

    def _find_reserved_lease(self, worker_name: str, lease_id: str) -> Lease | None:
        lease = find_lease(self._state, lease_id)
        if lease and lease.decision == "open" and lease.sum_id:
            return lease if lease.upload_worker == worker_name else None
        return None

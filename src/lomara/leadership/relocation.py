"""Moving the leases of a failed worker to the others."""

from collections.abc import Callable, Collection, Iterator
from itertools import islice

from lomara.core.commands import MoveLease
from lomara.core.leases.lifecycle import get_lease_jobs
from lomara.core.state import ClusterState, Job, Lease
from lomara.leadership.credits import CreditLedger

# Bounds the time of one plan.
MAX_MOVE_COUNT = 1000
# Real seconds after which leases that found no worker are tried again.
RETRY_SECONDS = 0.25


class LeaseRelocator:
    """A lease moves while its box is online, if its worker has no session or is excluded.

    Until then the box falls back on its home worker by itself.
    """

    def __init__(
        self,
        state: ClusterState,
        ledger: CreditLedger,
        choose_worker: Callable[[Job, Lease], str | None],
    ) -> None:
        self._state = state
        self._ledger = ledger
        self._choose_worker = choose_worker
        self._next_time = 0.0

    def generate_moves(self, excluded_nodes: Collection[str]) -> Iterator[MoveLease]:
        """The caller applies each move before it resumes."""
        state = self._state
        if state.time < self._next_time:
            return
        stranded = (
            lease
            for name, account in self._ledger.accounts.items()
            if name not in state.workers or state.workers[name].info.node in excluded_nodes
            for lease in account.leases.values()
            if lease.decision == "open" and not lease.suspended
        )
        for lease in list(islice(stranded, MAX_MOVE_COUNT)):
            jobs = get_lease_jobs(state, lease)
            if worker_name := jobs and self._choose_worker(jobs[0], lease):
                yield MoveLease(lease.id, worker_name)
            else:
                self._next_time = state.get_time_after(RETRY_SECONDS)

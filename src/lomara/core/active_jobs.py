"""The jobs that are not dormant, so that listing them visits no other job."""

from collections.abc import Mapping, Set
from itertools import count
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from lomara.core.state import Job


class ActiveJobIndex:
    """Derived from ClusterState.jobs and dormant_jobs, and never stored.

    It keeps the order of `jobs`, which is equal on all replicas, so state transitions may read it.
    """

    def __init__(self, jobs: Mapping[str, "Job"], dormant_names: Set[str]) -> None:
        self._counter = count()
        self._positions = {name: next(self._counter) for name in jobs}
        self._jobs = {name: job for name, job in jobs.items() if name not in dormant_names}
        self._is_sorted = True

    def add_job(self, job: "Job") -> None:
        """Add a new job, or one whose dormancy ends."""
        self._positions.setdefault(job.name, next(self._counter))
        self._jobs[job.name] = job
        self._is_sorted = False

    def deactivate_job(self, name: str) -> None:
        self._jobs.pop(name, None)

    def remove_job(self, name: str) -> None:
        self.deactivate_job(name)
        del self._positions[name]

    def list_jobs(self) -> list["Job"]:
        if not self._is_sorted:
            names = sorted(self._jobs, key=self._positions.__getitem__)
            self._jobs, self._is_sorted = {name: self._jobs[name] for name in names}, True
        return list(self._jobs.values())

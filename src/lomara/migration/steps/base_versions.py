"""Gives each waiting update its base version, which the mean of statistics needs.

No optimizer state of format 3 has bases, so each job's next aggregation reads retained models.
"""

from lomara.core.state import ClusterState
from lomara.migration.frozen.core import state as frozen


def set_base_versions(_: frozen.ClusterState, state: ClusterState) -> None:
    for job in state.jobs.values():
        rounds = [item for item in (job.sealed_round, job.open_round) if item is not None]
        latest_version = state.tasks[job.tasks[0]].versions[-1].number
        for previous_version, waiting_round in enumerate(rounds, latest_version):
            for entry in waiting_round.entries:
                entry.base_version = previous_version - entry.staleness

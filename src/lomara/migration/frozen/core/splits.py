"""Each task's record of its merged job's splits, and the split that ends a stall."""

from lomara.migration.frozen.core.demand import get_open_version
from lomara.migration.frozen.core.state import ClusterState, Job
from lomara.migration.frozen.protocol.api import Split


def record_split(state: ClusterState, job: Job, groups: list[list[str]], reason: str) -> None:
    """One group records the decision to stay merged. A sealed round is still published together."""
    if len(job.tasks) > 1 and (len(groups) > 1 or job.measure_affinity):
        last_version = get_open_version(state, job) - 1
        split = Split(groups, last_version, state.find_wall_time(), reason)
        for name in job.tasks:
            state.tasks[name].splits.append(split)

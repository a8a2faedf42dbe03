"""The limit on an evaluation's weight that the rules of log format 1 derive for each job."""

from statistics import median_high

from lomara.migration.frozen.core.state import ClusterState, Job, Round

_INITIAL_MAX_SAMPLE_COUNT = 100_000
_MEDIAN_SAMPLE_COUNT_FACTOR = 50


def set_max_sample_count(
    state: ClusterState, job: Job, default_count: int = _INITIAL_MAX_SAMPLE_COUNT
) -> None:
    if state.format_version == 1:
        job.max_sample_count = job.spec.max_sample_count or default_count


def derive_max_sample_count(state: ClusterState, job: Job, published: Round) -> None:
    if state.format_version == 1:
        median_count = median_high(entry.sample_count for entry in published.entries)
        set_max_sample_count(state, job, _MEDIAN_SAMPLE_COUNT_FACTOR * median_count)

"""Default bounds on one update's norm and sample count, which limit one box's influence."""

import math
from statistics import median_high

from lomara.core.state import Job, Round

# Before the first version there are no updates to compare with, so these bounds are loose.
INITIAL_NORM_FACTOR = 100.0
INITIAL_MAX_SAMPLE_COUNT = 100_000
# Afterwards the bounds are multiples of the last round's medians.
MEDIAN_NORM_FACTOR = 20.0
MEDIAN_SAMPLE_COUNT_FACTOR = 50


def get_initial_max_norm(model_norm: float, parameter_count: int) -> float:
    """The square root covers a model that is initialized to zero."""
    return INITIAL_NORM_FACTOR * max(model_norm, math.sqrt(parameter_count))


def update_bounds(job: Job, published: Round) -> None:
    if job.spec.max_update_norm is None:
        # The model's norm keeps the bound open when updates shrink near convergence.
        bound = max(MEDIAN_NORM_FACTOR * median_high(published.norms), job.model_norm)
        job.max_update_norm = bound or job.max_update_norm
    if job.spec.max_sample_count is None:
        median = median_high([entry.sample_count for entry in published.entries])
        job.max_sample_count = MEDIAN_SAMPLE_COUNT_FACTOR * median

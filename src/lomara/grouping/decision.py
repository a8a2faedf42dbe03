"""When a merged job splits, and into which groups."""

from collections.abc import Sequence

import numpy as np

from lomara.core.state import RoundSummary
from lomara.grouping.partition import find_partition

AFFINITY_THRESHOLD = 0.02


def decide_split(tasks: Sequence[str], summaries: Sequence[RoundSummary]) -> list[list[str]] | None:
    """Return the groups, or None to keep measuring. One group means that the job stays merged."""
    matrices = [summary.affinity for summary in summaries[7:] if summary.affinity is not None]
    if len(matrices) < 8:
        return None
    affinity = np.mean(matrices, axis=0)
    groups = find_partition((affinity + affinity.T) / 2 - AFFINITY_THRESHOLD)
    return [[tasks[index] for index in group] for group in groups]

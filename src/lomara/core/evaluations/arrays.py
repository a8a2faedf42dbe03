"""Sums of the arrays that evaluations report."""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from lomara.core.evaluations.state import ArraySum
from lomara.protocol.array_conversion import convert_to_array
from lomara.protocol.arrays import select_declared_arrays
from lomara.protocol.box import Evaluation
from lomara.protocol.tasks import TaskSpec

# In place of the name of any site whose min_boxes forbids results of its own.
UNNAMED_SITE = ""


def _create_sum(values: NDArray[np.float64], box_count: int, sample_count: int) -> ArraySum:
    """Counts take their narrowest type, because the replicated state holds every site's."""
    dtype: np.dtype[np.generic] = np.dtype("<f8")
    if values.min() >= 0 and values.max() < 2**32 and (values == np.rint(values)).all():
        dtype = np.min_scalar_type(int(values.max())).newbyteorder("<")
    return ArraySum(values.astype(dtype).tobytes(), dtype.str, box_count, sample_count)


def decode_values(item: ArraySum) -> NDArray[np.float64]:
    return np.frombuffer(item.content, item.dtype).astype(np.float64)


def create_sums(spec: TaskSpec, evaluations: Sequence[Evaluation]) -> dict[str, ArraySum]:
    """`evaluations` are one box's, or those of a min_sum_size mean."""
    sums = {}
    for evaluation in evaluations:
        for name, values in select_declared_arrays(evaluation.arrays, spec.arrays).items():
            counts = [
                math.ceil(x.get_sample_count(spec.name))
                for x in evaluations
                if name in (x.arrays or ())
            ]
            sums[name] = _create_sum(convert_to_array(values), len(counts), sum(counts))
    return sums


def add_sums(parts: Iterable[dict[str, ArraySum]]) -> dict[str, ArraySum]:
    terms: dict[str, list[ArraySum]] = {}
    for part in parts:
        for name, item in part.items():
            terms.setdefault(name, []).append(item)
    return {
        name: _create_sum(
            np.sum([decode_values(item) for item in items], axis=0),
            sum(item.box_count for item in items),
            sum(item.sample_count for item in items),
        )
        for name, items in terms.items()
    }

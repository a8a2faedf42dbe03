"""Which of many capacities offer a job, without a call of the predicate for each."""

from collections import defaultdict
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lomara.protocol.box import Capacity


class OfferIndex:
    """A dozen datasets make thousands of capacities, which otherwise are of a few kinds."""

    def __init__(self, capacities: Sequence[Capacity]) -> None:
        kinds: dict[Capacity, int] = {}
        holder_indexes: defaultdict[str, list[int]] = defaultdict(list)
        kind_indexes = []
        for index, capacity in enumerate(capacities):
            kind_indexes.append(kinds.setdefault(replace(capacity, datasets=()), len(kinds)))
            for dataset in capacity.datasets:
                holder_indexes[dataset].append(index)
        self._kinds = list(kinds)
        self._kind_indexes = np.array(kind_indexes, dtype=np.intp)
        self._holder_indexes = {name: np.array(x) for name, x in holder_indexes.items()}

    def find_offering(
        self, dataset: str, is_offered_by: Callable[[Capacity], bool]
    ) -> NDArray[np.bool_]:
        """is_offered_by requires `dataset`, and ignores a capacity's other datasets."""
        is_offering = np.zeros(len(self._kind_indexes), dtype=bool)
        if (indexes := self._holder_indexes.get(dataset)) is not None:
            by_kind = [is_offered_by(replace(kind, datasets=(dataset,))) for kind in self._kinds]
            is_offering[indexes] = np.array(by_kind)[self._kind_indexes[indexes]]
        return is_offering

"""The sums of a version's arrays, as NumPy arrays."""

from collections.abc import Iterator
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

from lomara.protocol.arrays import ArrayShapes
from lomara.protocol.statistics_api import ArraySums, VersionArrays


class SummedArrays(dict[str, NDArray[np.float64]]):
    """Each array's sum over some boxes, by name. It lacks the arrays that none of them sent."""

    def __init__(self, sums: ArraySums, shapes: ArrayShapes) -> None:
        items = sums.arrays.items()
        super().__init__({name: np.reshape(item.values, shapes[name]) for name, item in items})
        self.shapes = shapes  # All that the task declares.
        self.evaluation_count = sums.box_count  # Of the boxes, with or without arrays.
        self.box_counts = {name: item.box_count for name, item in items}
        self.sample_counts = {name: item.sample_count for name, item in items}

    def __missing__(self, name: str) -> NoReturn:
        if name in self.shapes:
            raise KeyError(f"none of {self.evaluation_count} evaluations has array {name!r}")
        raise KeyError(f"the task declares no array {name!r}; it has {', '.join(self.shapes)}")


class PooledArrays(SummedArrays):
    """The sums over all boxes, with each site's in `sites`."""

    def __init__(self, response: VersionArrays) -> None:
        super().__init__(response.total, response.shapes)
        self.task, self.version = response.task, response.version
        self.sites = {site: SummedArrays(x, response.shapes) for site, x in response.sites.items()}
        self._required_count = response.evaluation_box_count

    def list_warnings(self) -> Iterator[str]:
        """Say which boxes a sum lacks, since its result would otherwise pass for everyone's."""
        subject, count = f"version {self.version} of {self.task}", self.evaluation_count
        if count < self._required_count:
            yield f"{subject} has {count} of {self._required_count} evaluations"
        for name in self.shapes:
            if missing_count := count - self.box_counts.get(name, 0):
                sites = [
                    site
                    for site, sums in self.sites.items()
                    if sums.box_counts.get(name, 0) < sums.evaluation_count
                ]
                location = f", at {', '.join(sites)}" if sites else ""
                yield (
                    f"array {name!r} of {subject} lacks {missing_count} of {count} boxes"
                    f"{location}: they have too few samples, have not approved it, or omit it"
                )

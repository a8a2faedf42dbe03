"""The arrays that `evaluate` may return: their declared shapes, and their values in a message."""

import math
from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta

from lomara.protocol.values import FiniteFloat, Name

MAX_ARRAY_COUNT = 32
MAX_VALUE_COUNT = 4096  # Of all arrays of a task, so that an evaluation fits a control message.
DEFAULT_MIN_COUNT = 10  # A box with fewer samples sends no array.

Shape = Annotated[
    tuple[Annotated[int, Meta(ge=1, le=MAX_VALUE_COUNT)], ...],
    Meta(max_length=4, description="a shape, such as [2, 1000]"),
]
ArrayShapes = Annotated[dict[Name, Shape], Meta(max_length=MAX_ARRAY_COUNT)]
ApprovedShapes = Annotated[tuple[tuple[Name, Shape], ...], Meta(max_length=256)]
# In row-major order.
ArrayValues = Annotated[
    dict[Name, Annotated[list[FiniteFloat], Meta(max_length=MAX_VALUE_COUNT)]],
    Meta(max_length=MAX_ARRAY_COUNT),
]


def count_values(shapes: Mapping[str, Shape]) -> int:
    return sum(map(math.prod, shapes.values()))


def select_declared_arrays(arrays: ArrayValues | None, shapes: Mapping[str, Shape]) -> ArrayValues:
    """Keep those that have a name of `shapes`, and its number of values."""
    return {
        name: values
        for name, values in (arrays or {}).items()
        if name in shapes and len(values) == math.prod(shapes[name])
    }

"""Keeps a trainer from reading tensors by position when their order was not declared."""

import dis
import math
import sys
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence, ValuesView
from functools import lru_cache
from itertools import accumulate, pairwise
from types import CodeType
from typing import Any, NamedTuple

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import Array

# check_trained_names reads this many elements of each segment, whatever the tensors' sizes.
_MAX_SAMPLE_SIZE = 256
# The least difference of two mean correlations that shows a swap, and the same in standard errors.
_MIN_CORRELATION_GAP = 0.3
_MIN_STANDARD_SCORE = 5.0


class TensorOrderError(LomaraError):
    """A trainer reads by position, and the model's order is undeclared or wrong."""


def create_order_error(cause: str) -> TensorOrderError:
    return TensorOrderError(
        "invalid",
        f"{cause}, but the model does not record the order of its tensors; set the task key "
        "`tensor_order` to their names, or submit the network's state_dict or a list of arrays",
    )


class UnorderedValues(ValuesView[Any]):
    """Tensors that can be looped over, but not listed, unpacked, zipped or enumerated.

    A loop, as in `sum(x.size for x in model.values())`, treats every tensor alike, and trainers
    that read by name have such loops. Python calls the same `__iter__` for a loop and for `zip` or
    `list`, so only the caller's instruction tells them apart. Any other instruction is refused.
    """

    def __iter__(self) -> Iterator[Any]:
        caller = sys._getframe(1)
        if dis.opname[caller.f_code.co_code[caller.f_lasti]] != "GET_ITER":
            raise create_order_error("the trainer uses values() as a sequence")
        return self._iterate_values()

    def __reversed__(self) -> Iterator[Any]:
        raise create_order_error("the trainer reverses values()")

    def _iterate_values(self) -> Iterator[Any]:
        consumer = sys._getframe(1)
        if _is_building_list(consumer.f_code, consumer.f_lasti):
            raise create_order_error("the trainer builds a list from values()")
        yield from super().__iter__()


@lru_cache(maxsize=256)
def _is_building_list(code: CodeType, offset: int) -> bool:
    """Whether the instruction at `offset` heads a list comprehension, or a loop with `append`."""
    instructions = list(dis.get_instructions(code))
    loop = [item for item in instructions if item.offset <= offset][-1]
    if loop.opname != "FOR_ITER":
        return False
    body = [
        item
        for item in instructions
        if offset < item.offset < loop.argval
        and item.opname not in ("JUMP_BACKWARD", "EXTENDED_ARG")
    ]
    return body[-1].opname == "LIST_APPEND" or any(item.argval == "append" for item in body)


class UnorderedStateDict(OrderedDict[str, Any]):
    """The state_dict that a trainer gets if the order was not declared."""

    def values(self) -> ValuesView[Any]:  # type: ignore[override]
        return UnorderedValues(self)

    def __reduce__(self) -> str | tuple[Any, ...]:
        """Pickle as an OrderedDict, because torch.load refuses a class that it does not know."""
        return OrderedDict(self).__reduce__()


def check_trained_names(base: Mapping[str, Array], trained: Mapping[str, Array]) -> None:
    """Refuse a result whose tensors continue those at their positions, not those of their names.

    This catches a trainer that returns its network's own names, after it got a wrongly declared
    order or took positions from keys() or items(), which looks like reading by name.
    """
    own_order = [name for name in trained if name in base]
    if own_order == list(base) or any(trained[x].shape != base[x].shape for x in own_order):
        return
    gap_sum, element_count = 0.0, 0
    for own, other in _pair_segments(own_order, base):
        if own != other:
            sample = own.read_sample(trained)
            gap = sample @ other.read_sample(base) - sample @ own.read_sample(base)
            gap_sum += float(gap) * (sample.size - 1)
            element_count += sample.size - 1
    # Each correlation of n independent elements has a variance of 1 / (n - 1).
    standard_error = math.sqrt(2 * element_count)
    if gap_sum > max(_MIN_CORRELATION_GAP * element_count, _MIN_STANDARD_SCORE * standard_error):
        raise TensorOrderError(
            "invalid",
            "the trained tensors continue the received tensors at their positions, which have "
            "other names; set the task key `tensor_order` to the trainer's order",
        )


class _Segment(NamedTuple):
    """A range of the elements of one tensor."""

    name: str
    start: int
    size: int

    def read_sample(self, tensors: Mapping[str, Array]) -> Array:
        """Return a unit vector with a mean of 0, or zeros if the values are constant."""
        values = tensors[self.name].flat[self.start : self.start + min(self.size, _MAX_SAMPLE_SIZE)]
        sample: Array = np.real(values).astype(np.float64)
        with np.errstate(all="ignore"):  # encode_update reports values that are not finite.
            sample -= sample.mean()
            return sample / np.linalg.norm(sample) if np.ptp(sample) else np.zeros(sample.size)


def _pair_segments(
    own_order: Sequence[str], base: Mapping[str, Array]
) -> Iterator[tuple[_Segment, _Segment]]:
    """Concatenate the tensors in own_order and in base's order. Yield the ranges that coincide."""
    orders = (own_order, list(base))
    offsets = [list(accumulate((base[x].size for x in names), initial=0)) for names in orders]

    def find_segment(side: int, start: int, end: int) -> _Segment:
        index = bisect_right(offsets[side], start) - 1
        return _Segment(orders[side][index], start - offsets[side][index], end - start)

    for start, end in pairwise(sorted({*offsets[0], *offsets[1]})):
        if end <= offsets[0][-1]:
            yield find_segment(0, start, end), find_segment(1, start, end)

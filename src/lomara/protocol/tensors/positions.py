"""Keeps a trainer from reading tensors by position when their order was not declared."""

import copy
import dis
import math
import sys
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Iterator, KeysView, Mapping, Sequence, ValuesView
from itertools import accumulate, pairwise
from types import FrameType
from typing import Any, NamedTuple, Self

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


class UnorderedTensors:
    """A mixin for the mappings that a trainer gets if the model's order was not declared."""

    items: Callable[..., Any]
    current_name: str | None = None  # The latest name from an unfinished iterator over the keys.

    def __iter__(self) -> Iterator[str]:
        try:
            for name, _ in self.items():
                self.current_name = name
                yield name
        finally:
            self.current_name = None

    def keys(self: Any) -> Any:
        return KeysView(self)

    def values(self: Any) -> Any:
        return UnorderedValues(self)


class UnorderedValues(ValuesView[Any]):
    """Tensors that can be looped over or zipped with their names, but are no sequence."""

    _mapping: UnorderedTensors

    def __iter__(self) -> Iterator[Any]:
        return self._iterate_values(is_loop=_is_starting_loop(sys._getframe(1)))

    def __reversed__(self) -> Iterator[Any]:
        raise create_order_error("the trainer reverses values()")

    def _iterate_values(self, *, is_loop: bool) -> Iterator[Any]:
        for index, (name, tensor) in enumerate(self._mapping.items()):
            # next(iter(values())) is the usual way to get any one tensor, as for its dtype.
            if not (is_loop or index == 0 or name == self._mapping.current_name):
                raise create_order_error("the trainer uses values() as a sequence")
            yield tensor


def _is_starting_loop(frame: FrameType) -> bool:
    """Whether `frame` starts a `for`, other than that in which PyTorch concatenates tensors.

    Python calls the same `__iter__` for `list` or `zip`, so only the instruction tells them apart.
    """
    instruction = dis.opname[frame.f_code.co_code[frame.f_lasti]]
    return instruction == "GET_ITER" and frame.f_code.co_name != "parameters_to_vector"


class UnorderedStateDict(UnorderedTensors, OrderedDict[str, Any]):
    def __copy__(self) -> Self:
        return self.copy()

    def __deepcopy__(self, memo: dict[int, Any]) -> Self:
        return type(self)(copy.deepcopy(dict(self), memo))

    def __reduce__(self) -> str | tuple[Any, ...]:
        """Pickle as an OrderedDict, because torch.load refuses a class that it does not know."""
        return OrderedDict(self).__reduce__()


def check_returned_arrays(received: Mapping[str, Array], trained: Mapping[str, object]) -> None:
    """Refuse a result that has the received array objects under a permutation of their names.

    A trainer that reads by name can copy one tensor to another, but has no reason to exchange them.
    """
    names = {id(array): name for name, array in received.items()}
    sources = {name: names[id(array)] for name, array in trained.items() if id(array) in names}
    moved = {name: source for name, source in sources.items() if name != source}
    if moved and moved.keys() == set(moved.values()):
        name, source = next(iter(moved.items()))
        raise create_order_error(f"the trainer returns tensor {source!r} as {name!r}")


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

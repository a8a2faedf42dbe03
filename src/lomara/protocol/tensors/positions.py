"""Keeps a trainer from reading tensors by position when their order was not declared."""

import dis
import sys
from collections import OrderedDict
from collections.abc import Iterator, Mapping, ValuesView
from functools import lru_cache
from types import CodeType
from typing import Any

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import Array
from lomara.protocol.tensors.layout import format_names

# With fewer, a trained tensor can resemble another tensor of the base version by chance.
_MIN_COMPARED_ELEMENT_COUNT = 24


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

    def _iterate_values(self) -> Iterator[Any]:
        consumer = sys._getframe(1)
        if _is_list_comprehension(consumer.f_code, consumer.f_lasti):
            raise create_order_error("the trainer builds a list from values()")
        yield from super().__iter__()


@lru_cache(maxsize=256)
def _is_list_comprehension(code: CodeType, offset: int) -> bool:
    """Whether the instruction at `offset` heads a loop whose body ends by appending to a list."""
    instructions = list(dis.get_instructions(code))
    loop = [item for item in instructions if item.offset <= offset][-1]
    if loop.opname != "FOR_ITER":
        return False
    body = [
        item.opname
        for item in instructions
        if offset < item.offset < loop.argval
        and item.opname not in ("JUMP_BACKWARD", "EXTENDED_ARG")
    ]
    return body[-1:] == ["LIST_APPEND"]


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
    known_names = [name for name in trained if name in base]
    moved = {name: other for name, other in zip(known_names, base, strict=False) if name != other}
    if any(not trained[x].shape == base[x].shape == base[moved[x]].shape for x in moved):
        return
    if sum(base[name].size - 1 for name in moved) < _MIN_COMPARED_ELEMENT_COUNT:
        return
    by_name = sum(_measure_change(trained[name], base[name]) for name in moved)
    by_position = sum(_measure_change(trained[name], base[moved[name]]) for name in moved)
    if by_position < by_name / 2:
        raise TensorOrderError(
            "invalid",
            f"the trained tensors {format_names(moved)} continue the tensors at their positions, "
            "which have other names; set the task key `tensor_order` to the trainer's order",
        )


def _measure_change(trained: Array, base: Array) -> float:
    """Return the squared norm of the real difference, without its mean.

    Training can move one constant tensor to the value of another, so a mean is no evidence.
    """
    difference = np.real(trained).astype(np.float64) - np.real(base).astype(np.float64)
    return float(difference.var() * difference.size) if difference.size else 0.0

"""The parts of a response that grow with the state, and are computed after the rest."""

from collections import deque
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any, TypeVar

import msgspec

_Item = TypeVar("_Item")


class ResponseBuilder:
    """Takes lazy iterables, and consumes each at once."""

    def create_list(self, items: Iterable[_Item]) -> list[_Item]:
        return list(items)

    def create_dict(self, items: Iterable[tuple[str, _Item]]) -> dict[str, _Item]:
        return dict(items)

    def add_steps(self, steps: Iterable[object]) -> None:
        deque(steps, maxlen=0)


class DeferringBuilder(ResponseBuilder):
    """Its collections are empty until it has been iterated, and then have encoded items.

    The state can change between two items, but not within one.
    """

    def __init__(self) -> None:
        self._steps: list[Iterable[object]] = []

    def __iter__(self) -> Iterator[object]:
        return chain.from_iterable(self._steps)

    def create_list(self, items: Iterable[_Item]) -> list[_Item]:
        encoded: list[Any] = []
        self.add_steps(map(encoded.append, map(_encode_item, items)))
        return encoded

    def create_dict(self, items: Iterable[tuple[str, _Item]]) -> dict[str, _Item]:
        encoded: dict[str, Any] = {}
        self.add_steps(encoded.setdefault(key, _encode_item(item)) for key, item in items)
        return encoded

    def add_steps(self, steps: Iterable[object]) -> None:
        self._steps.append(steps)


def _encode_item(item: object) -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(item))

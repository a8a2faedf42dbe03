"""What a box is told about a task's `local_tensors`, which it trains and never uploads."""

from typing import Annotated

from msgspec import Meta, Struct

from lomara.protocol.values import Name

MAX_SOURCE_COUNT = 16


class LocalTensors(Struct, frozen=True):
    """Their initial values are among the grant's frozen tensors."""

    patterns: tuple[str, ...]
    # The name and ID of the task of `state_from`, and then of those from which that one continues.
    sources: Annotated[tuple[tuple[Name, str], ...], Meta(max_length=MAX_SOURCE_COUNT)] = ()
    requires_source: bool = False  # The task only evaluates, so initial values would mislead.
    ended_source_ids: tuple[str, ...] = ()  # Of the sources that accept no further update.

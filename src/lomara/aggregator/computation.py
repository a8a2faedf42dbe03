"""Running a round's arithmetic where it ends first: on the event loop or in a thread."""

import math
from collections.abc import Callable
from typing import TypeVar

from lomara.protocol.tensors.layout import Buffer, get_header_size
from lomara.runtime.concurrency import ThreadPool

# One pass over this many bytes takes about as long as the handover to a thread and back.
MAX_INLINE_BYTES = 8 * 2**20
# About 200 tensors. Each costs some Python, whatever its size. For fewer, a thread would cost more.
_MAX_INLINE_HEADER_BYTES = 16 * 1024

_Result = TypeVar("_Result")


def has_many_tensors(model: Buffer) -> bool:
    """Whether a pass over this file's tensors needs a thread. Its header alone is enough."""
    return get_header_size(model) > _MAX_INLINE_HEADER_BYTES


def estimate_cost(model: Buffer, byte_count: float) -> float:
    """Return run_computation's byte_count for a function that visits each tensor of `model`."""
    return math.inf if has_many_tensors(model) else byte_count


async def run_computation(
    threads: ThreadPool, byte_count: float, function: Callable[[], _Result]
) -> _Result:
    """byte_count is the total of the function's inputs and outputs."""
    return function() if byte_count <= MAX_INLINE_BYTES else await threads.run(function)

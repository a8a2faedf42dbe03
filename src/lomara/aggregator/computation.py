"""Running a round's arithmetic where it ends first: on the event loop or in a thread."""

from collections.abc import Callable
from typing import TypeVar

from lomara.runtime.concurrency import ThreadPool

# One pass over this many bytes takes about as long as the handover to a thread and back.
MAX_INLINE_BYTES = 8 * 2**20

_Result = TypeVar("_Result")


async def run_computation(
    threads: ThreadPool, byte_count: float, function: Callable[[], _Result]
) -> _Result:
    """byte_count is the total of the function's inputs and outputs."""
    return function() if byte_count <= MAX_INLINE_BYTES else await threads.run(function)

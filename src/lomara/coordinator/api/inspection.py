"""Passes over a model's tensors. They hold the GIL, for which the event loop waits behind each."""

import asyncio
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from lomara.protocol.tensors.layout import Buffer, get_header_size
from lomara.runtime.concurrency import ThreadPool

MAX_CONCURRENT_HEADER_BYTES = 64 * 1024  # About 700 tensors.

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_SERIAL_THREAD = ThreadPool("inspection", 1)


async def run_inspection(
    model: Buffer,
    function: Callable[_Parameters, _Result],
    *args: _Parameters.args,
    **kwargs: _Parameters.kwargs,
) -> _Result:
    """Call `function` in a thread. Models of many tensors share one. `model` may be its header."""
    if get_header_size(model) > MAX_CONCURRENT_HEADER_BYTES:
        return await _SERIAL_THREAD.run(function, *args, **kwargs)
    return await asyncio.to_thread(function, *args, **kwargs)

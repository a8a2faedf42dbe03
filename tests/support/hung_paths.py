"""A mount that stops answering, for this process."""

import contextlib
import os
import threading
from functools import partial
from pathlib import Path


@contextlib.contextmanager
def hang_path(monkeypatch, hung_path, function_names=("readlink", "stat", "lstat")):
    """Block those functions of `os` at or below hung_path. Yield the blocked threads' names."""
    is_released, thread_names = threading.Event(), []

    def call_function(function, path, **options):
        is_below = isinstance(path, str | Path) and Path(path).is_relative_to(hung_path)
        if is_below and not is_released.is_set():
            assert threading.current_thread() is not threading.main_thread()
            thread_names.append(threading.current_thread().name)
            is_released.wait()
        return function(path, **options)

    monkeypatch.setattr("lomara.agent.site.paths._READ_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr("lomara.agent.site.paths._ATTEMPT_SECONDS", 0.5)
    for name in function_names:
        monkeypatch.setattr(os, name, partial(call_function, getattr(os, name)))
    try:
        yield thread_names
    finally:
        is_released.set()

"""The files of the modules that a trainer process imports."""

import contextlib
import fcntl
import json
import os
import sys
from collections.abc import Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader, all_suffixes
from multiprocessing import spawn
from types import CodeType, ModuleType
from typing import Any

from lomara.runtime.files import create_memory_file

# Device, inode, size and the time of the last change, which no copying tool can preserve.
Signature = tuple[int, int, int, int]

_MODULE_SUFFIXES = tuple(all_suffixes())
# A worker must also start if its interpreter lacks lomara, or cannot open the log.
_JOIN_LOG_SOURCE = """
try:
    from lomara.agent.training.sources import join_load_log
    join_load_log(path, file_id)
except Exception:
    pass
"""


def read_signature(path: str) -> Signature | None:
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return None
    return status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns


def list_module_paths() -> set[str]:
    modules = [x for x in list(sys.modules.values()) if issubclass(type(x), ModuleType)]
    # Ordinary attribute access would trigger the import of a lazy module.
    files = (object.__getattribute__(module, "__dict__").get("__file__") for module in modules)
    return {x for x in files if isinstance(x, str) and x.isprintable()}


def _is_installed(path: str) -> bool:
    """Return whether `path` belongs to the standard library or to an installed package."""
    return path.startswith(os.path.dirname(os.__file__) + os.sep) or "-packages/" in path


def _iterate_importable_paths() -> Iterator[str]:
    """Yield paths of which one changes whenever a module on sys.path is replaced."""
    for root in map(os.path.abspath, sys.path):
        if _is_installed(root + os.sep):
            yield root  # An installer replaces a package's metadata directory, which is in root.
            continue
        for directory, subdirectories, file_names in os.walk(root):
            subdirectories[:] = filter(str.isidentifier, set(subdirectories) - {"__pycache__"})
            for file_name in file_names:
                if file_name.endswith(_MODULE_SUFFIXES):
                    yield os.path.join(directory, file_name)


class _LoadLog:
    """The source files that this process and its workers load, also outside sys.modules."""

    def __init__(self, descriptor: int, shared_path: str) -> None:
        self._descriptor = descriptor
        self._shared_path = shared_path  # For a spawned worker, which inherits no descriptor.
        fcntl.fcntl(self._descriptor, fcntl.F_SETFL, os.O_APPEND)
        self._status = os.fstat(self._descriptor)
        self._offset = 0
        self._known_paths: set[str] = set()
        get_code, get_preparation_data = SourceFileLoader.get_code, spawn.get_preparation_data

        def get_recorded_code(loader: SourceFileLoader, fullname: str) -> CodeType | None:
            with contextlib.suppress(OSError):
                self.append_path(os.path.join(os.getcwd(), loader.path))
            return get_code(loader, fullname)

        SourceFileLoader.get_code = get_recorded_code  # type: ignore[method-assign,assignment]
        spawn.get_preparation_data = lambda name: {**get_preparation_data(name), __name__: self}

    def __reduce__(self) -> tuple[Any, ...]:
        """A spawned worker unpickles its preparation data before it imports the trainer's code."""
        file_id = (self._status.st_dev, self._status.st_ino)
        return exec, (_JOIN_LOG_SOURCE, {"path": self._shared_path, "file_id": file_id})

    def append_path(self, path: str) -> None:
        # A fork may have closed the descriptor, and reused its number.
        is_open = os.path.samestat(self._status, os.fstat(self._descriptor))
        if is_open and path.isprintable() and path not in self._known_paths:
            os.write(self._descriptor, json.dumps([path, read_signature(path)]).encode() + b"\n")

    def take_new_entries(self) -> dict[str, Signature | None]:
        """Return each path's signature at its first load since the last call."""
        size = os.fstat(self._descriptor).st_size - self._offset
        entries: dict[str, Signature | None] = {}
        for line in os.pread(self._descriptor, size, self._offset).split(b"\n")[:-1]:
            self._offset += len(line) + 1
            path, signature = json.loads(line)
            entries.setdefault(path, signature and tuple(signature))
        self._known_paths.update(entries)
        return entries


def limit_bytecode_caching() -> None:
    """Cache only installed packages, which each new worker would otherwise compile again.

    Cached bytecode would hide a replacement that keeps a file's size and modification second.
    """
    set_data = SourceFileLoader.set_data

    def write_bytecode(loader: SourceFileLoader, *arguments: Any, **keywords: Any) -> None:
        if _is_installed(str(loader.path)):
            set_data(loader, *arguments, **keywords)

    SourceFileLoader.set_data = write_bytecode  # type: ignore[method-assign,assignment]


def join_load_log(path: str, file_id: tuple[int, int]) -> None:
    """Record a spawned worker's modules in the log at `path`, if it has that device and inode."""
    limit_bytecode_caching()
    status = os.stat(path)
    if (status.st_dev, status.st_ino) == file_id:
        log = _LoadLog(os.open(path, os.O_RDWR), path)
        log.take_new_entries()  # Known paths are not appended again, which bounds the log.
        for module_path in list_module_paths():  # A fork server may have preloaded modules.
            log.append_path(module_path)


class ImportRecorder:
    """A finder that reads each module's signature just before its import."""

    def __init__(self) -> None:
        self._signatures: dict[str, Signature | None] = {}
        self._reported_paths: set[str] = set()
        descriptor = create_memory_file("loaded-sources")
        self._load_log = _LoadLog(descriptor, f"/proc/{os.getpid()}/fd/{descriptor}")
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target)
        if spec is not None and spec.origin is not None:
            self._signatures.setdefault(spec.origin, read_signature(spec.origin))
        return spec

    def record_importable_modules(self) -> None:
        """Record every module that another program, whose imports are not visible, could load."""
        for path in _iterate_importable_paths():
            self._load_log.append_path(path)

    def take_new_sources(self) -> dict[str, Signature | None]:
        """Return the files imported since the last call, with None if another finder found one."""
        loaded = self._load_log.take_new_entries()
        self._signatures |= loaded
        paths = list_module_paths().union(loaded) - self._reported_paths
        self._reported_paths |= paths
        return {path: self._signatures.get(path) for path in paths}

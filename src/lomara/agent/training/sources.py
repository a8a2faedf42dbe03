"""The files of the modules that a trainer process imports."""

import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType

# Device, inode, size and the time of the last change, which no copying tool can preserve.
Signature = tuple[int, int, int, int]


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


class ImportRecorder:
    """A finder that reads each module's signature just before its import."""

    def __init__(self) -> None:
        self._signatures: dict[str, Signature | None] = {}
        self._reported_paths: set[str] = set()
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target)
        if spec is not None and spec.origin is not None:
            self._signatures.setdefault(spec.origin, read_signature(spec.origin))
        return spec

    def take_new_sources(self) -> dict[str, Signature | None]:
        """Return the files imported since the last call, with None if another finder found one."""
        paths = list_module_paths() - self._reported_paths
        self._reported_paths |= paths
        return {path: self._signatures.get(path) for path in paths}

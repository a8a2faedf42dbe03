"""The file system of a sandbox, as options of bubblewrap.

A mount over a hidden path would not do: Linux detaches it when the host replaces that path, and a
path that does not exist yet can have none. A directory that contains a hidden path is therefore
rebuilt from its other entries.
"""

import contextlib
import functools
import os
import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from lomara.agent.site.paths import ResolvedPath
from lomara.protocol.tensors import compute_digest

Access = Literal["hidden", "read", "write", "device"]
_BIND_OPTIONS = {"read": "--ro-bind-try", "write": "--bind-try", "device": "--dev-bind-try"}
# Each entry takes three of bubblewrap's 9,000 arguments. Larger directories get an overlay.
MAX_REBUILT_ENTRY_COUNT = 1000


@dataclass(frozen=True)
class FileSystem:
    mount_options: tuple[str, ...]
    remount_options: tuple[str, ...]  # They follow the last mount, which may create directories.
    # A mount keeps its file after the path is replaced, so a sandbox must then not be reused.
    file_ids: tuple[tuple[int, int], ...]


def plan_file_system(
    paths: Iterable[tuple[str | Path | ResolvedPath, Access]], mask_root: Path
) -> FileSystem:
    """Nothing is visible but `paths`. The innermost of nested ones applies, the last of equal ones.

    mask_root is a hidden directory, for the top layers of overlays. A ResolvedPath is hidden, and
    is read only if a visible directory contains it.
    """
    planner = _Planner(mask_root)
    for path, access in paths:
        if isinstance(path, ResolvedPath):
            planner.hide_path(path)
        else:
            planner.add_path(Path(path).absolute(), access)
    return planner.create_file_system()


class _Planner:
    """Every stored path has a parent without symbolic links."""

    def __init__(self, mask_root: Path) -> None:
        self._mask_root = mask_root
        self._accesses: dict[Path, Access] = {}
        self._steps: dict[Path, str | None] = {}  # See _trace_path.
        self._traced_paths: set[Path] = set()
        self._options: list[str] = []
        self._file_ids: list[tuple[int, int]] = []
        self._rebuilt_directories: list[Path] = []
        self._rebuilt_entry_count = 0

    def hide_path(self, path: ResolvedPath) -> None:
        self._accesses[path.real_path] = "hidden"
        if path.link_path is not None:  # A file may replace the link.
            self._accesses[path.link_path] = "hidden"

    def add_path(self, path: Path, access: Access) -> None:
        if access == "hidden":
            link_path = _resolve_parent(path) if os.path.islink(path) else None
            self.hide_path(ResolvedPath(Path(os.path.realpath(path)), link_path))
        elif os.path.exists(path):
            self._accesses[Path(os.path.realpath(path))] = access
            self._steps.update(_trace_path(path, self._traced_paths))

    def create_file_system(self) -> FileSystem:
        accesses = self._accesses
        for path, target in self._steps.items():
            if target is not None:
                accesses.pop(path, None)  # Such as the link to the lease's own dataset.
        hidden_paths = {path for path, access in accesses.items() if access == "hidden"}
        ancestors = {parent for path in hidden_paths for parent in path.parents}
        planned_paths = ancestors | accesses.keys()
        for path in sorted(planned_paths):
            access, outer_access = self._get_access(path), self._get_access(path.parent)
            if access == "hidden":
                if outer_access != "hidden" and os.path.isdir(path):
                    self._create_empty_directory(path)
            elif path in ancestors and os.path.isdir(path):
                names = {other.name for other in planned_paths if other.parent == path}
                self._rebuild_directory(path, access, names)
            elif access != outer_access or path.parent in ancestors:
                self._bind_path(path, access)
        for path, target in sorted(self._steps.items()):
            if self._get_access(path) == "hidden":
                self._options += ["--dir"] if target is None else ["--symlink", target]
                self._options.append(str(path))
        remounts = (x for path in self._rebuilt_directories for x in ("--remount-ro", str(path)))
        return FileSystem(tuple(self._options), tuple(remounts), tuple(self._file_ids))

    def _get_access(self, path: Path) -> Access:
        accesses = self._accesses
        return next((accesses[x] for x in (path, *path.parents) if x in accesses), "hidden")

    def _create_empty_directory(self, path: Path) -> None:
        self._options += ["--tmpfs", str(path)]
        self._rebuilt_directories.append(path)

    def _bind_path(self, path: Path, access: Access) -> None:
        with contextlib.suppress(OSError):  # It has just been deleted.
            if path.is_symlink():
                self._options += ["--symlink", os.readlink(path), str(path)]
                return
            status = path.stat()
            self._file_ids.append((status.st_dev, status.st_ino))
            self._options += [_BIND_OPTIONS[access], str(path), str(path)]

    def _rebuild_directory(self, directory: Path, access: Access, omitted_names: set[str]) -> None:
        paths = sorted(path for path in directory.glob("*") if path.name not in omitted_names)
        if self._rebuilt_entry_count + len(paths) <= MAX_REBUILT_ENTRY_COUNT:
            self._rebuilt_entry_count += len(paths)
            self._create_empty_directory(directory)
            for path in paths:
                self._bind_path(path, access)
            return
        mask_root = self._mask_root
        if mask_root.is_relative_to(directory):  # Linux refuses a layer inside another.
            mask_root = _prepare_temporary_root()
        mask = mask_root / compute_digest(os.fsencode("/".join(sorted(omitted_names))))
        mask.mkdir(exist_ok=True)
        status = directory.stat()  # An overlay caches the directory's entries.
        self._file_ids.append((status.st_ino, status.st_ctime_ns))
        self._options += ["--overlay-src", str(directory), "--overlay-src", str(mask)]
        self._options += ["--ro-overlay", str(directory)]
        for path in sorted(directory / name for name in omitted_names):
            if self._get_access(path) == "hidden" or not os.path.isfile(path):
                (mask / path.name).mkdir(exist_ok=True)
                if not os.path.isdir(path):  # A directory created later would merge with the mask.
                    self._create_empty_directory(path)


@functools.cache
def _create_temporary_root() -> tempfile.TemporaryDirectory[str]:
    """The directory is deleted when the agent exits."""
    return tempfile.TemporaryDirectory(prefix="lomara-masks-", ignore_cleanup_errors=True)


def _prepare_temporary_root() -> Path:
    path = Path(_create_temporary_root().name)
    if not path.exists() or path.lstat().st_uid != os.geteuid():  # A cleaner has deleted it.
        _create_temporary_root.cache_clear()
    return Path(_create_temporary_root().name)


def _resolve_parent(path: Path) -> Path:
    return Path(os.path.realpath(path.parent), path.name)


def _trace_path(path: Path, traced_paths: set[Path]) -> Iterator[tuple[Path, str | None]]:
    """Yield what an existing path needs to resolve as it does on the host.

    That is each symbolic link with its target, and with None each directory that `..` leaves.
    Those of traced_paths, which gains `path` and its parents, are omitted.
    """
    new_paths = [item for item in (path, *path.parents) if item not in traced_paths]
    traced_paths.update(new_paths)
    for location in map(_resolve_parent, new_paths):
        if location.name == "..":
            yield location.parent, None
        elif location.is_symlink():
            yield location, (target := os.readlink(location))
            yield from _trace_path(location.parent / target, traced_paths)

"""Resolving the paths of datasets, any of whose file systems may hang."""

import asyncio
import contextlib
import os
import re
import time
from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from lomara.runtime.concurrency import call_in_thread

_READ_TIMEOUT_SECONDS = 2.0
_ATTEMPT_SECONDS = 2.5  # The next attempt skips a read that has timed out during this one.
_MAX_LINK_COUNT = 40  # Linux refuses a path with more.


class ResolvedPath(NamedTuple):
    real_path: Path
    link_path: Path | None  # The path without links in its parent, if it is a link itself.


class UnknownPathError(OSError):
    """A component of the path hangs, and has never been read."""


class _Read(NamedTuple):
    path: Path
    deadline: float
    mount_table: bytes  # At its start.


def _read_mount_table() -> bytes:
    return Path("/proc/self/mountinfo").read_bytes()


def _list_mounts(path: Path, mount_table: bytes) -> list[bytes]:
    """Return the IDs of the mounts at `path` and at its parents."""
    mount_ids = []
    for mount_id, _, _, _, escaped_point, *_ in map(bytes.split, mount_table.splitlines()):
        point = re.sub(rb"\\([0-7]{3})", lambda match: bytes([int(match[1], 8)]), escaped_point)
        if path.is_relative_to(os.fsdecode(point)):
            mount_ids.append(mount_id)
    return mount_ids


def _is_blocked(path: Path, read: _Read, mount_table: bytes) -> bool:
    """A read stays blocked after a lazy unmount, although its path then answers again."""
    return (
        read.deadline < time.monotonic()
        and path.is_relative_to(read.path)
        and _list_mounts(read.path, read.mount_table) == _list_mounts(read.path, mount_table)
    )


class PathResolver:
    """Reads each component anew, except one that hangs, which keeps its last answer.

    No process of the box can follow such a component to a newer target. To keep the last answers
    recent, call resolve_path regularly. It may run on several threads at once.
    """

    def __init__(self) -> None:
        self._targets: dict[Path, str | None] = {}  # None: the component is no link.
        self._reads: dict[object, _Read] = {}  # In progress.

    async def resolve_paths(self, paths: Sequence[str]) -> list[ResolvedPath]:
        """Wait for as long as one of them raises UnknownPathError."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_ATTEMPT_SECONDS):
                    with contextlib.suppress(UnknownPathError):
                        return await call_in_thread(list, map(self.resolve_path, paths))
                    await asyncio.sleep(_ATTEMPT_SECONDS)

    def resolve_path(self, path: str) -> ResolvedPath:
        """Like os.path.realpath. It blocks at a hung component that no earlier call has found."""
        real_path, link_path, link_count = Path("/"), None, 0
        names, mount_table = deque(Path(path).absolute().parts[1:]), _read_mount_table()
        while names:
            if (name := names.popleft()) == "..":
                real_path = real_path.parent
                continue
            target = self._read_link(real_path / name, mount_table)
            if target is None or link_count == _MAX_LINK_COUNT:
                real_path /= name
            else:
                link_count += 1
                if not names and link_path is None:
                    link_path = real_path / name
                real_path = Path("/") if target.startswith("/") else real_path
                names.extendleft(reversed(Path(target.lstrip("/")).parts))
        return ResolvedPath(real_path, link_path)

    def _read_link(self, path: Path, mount_table: bytes) -> str | None:
        if any(_is_blocked(path, read, mount_table) for read in self._reads.copy().values()):
            if path not in self._targets:
                raise UnknownPathError(f"the file system of {path} does not answer")
            return self._targets[path]
        key = object()
        self._reads[key] = _Read(path, time.monotonic() + _READ_TIMEOUT_SECONDS, mount_table)
        try:
            target = os.readlink(path)
        except OSError:
            target = None
        finally:
            del self._reads[key]
        self._targets[path] = target
        return target

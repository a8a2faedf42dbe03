"""Which of the processes that a lease has started may remain for the trainer's next lease."""

import contextlib
import re
from collections.abc import Collection, Sequence
from pathlib import Path

from lomara.runtime.process_trees import ProcessEntry

# More than this suggests that each lease starts new workers, and leaks them.
_MAX_WORKER_COUNT = 256
_INNERMOST_ID_PATTERN = re.compile(rb"^NSpid:.*\b(\d+)$", re.M)


def has_stray_process(
    entries: Sequence[ProcessEntry], import_ids: Collection[int], worker_ids: Collection[int]
) -> bool:
    """Return whether the tree `entries`, with parents first, has a process that must not remain.

    Those in import_ids remain, and so do the workers with their descendants. worker_ids are in the
    trainer's PID namespace.
    """
    remaining_ids: set[int] = set()
    for entry in entries:
        if entry.is_zombie or entry.process_id in import_ids:
            continue
        if entry.parent_id in remaining_ids or _read_innermost_id(entry.process_id) in worker_ids:
            remaining_ids.add(entry.process_id)
        elif not _is_library_server(entry):
            return True
    return len(remaining_ids) > _MAX_WORKER_COUNT


def _read_innermost_id(process_id: int) -> int:
    with contextlib.suppress(OSError):
        if match := _INNERMOST_ID_PATTERN.search(Path(f"/proc/{process_id}/status").read_bytes()):
            return int(match[1])
    return process_id


def _is_library_server(entry: ProcessEntry) -> bool:
    """A library starts these idle processes on first use, and a trainer cannot end them."""
    with contextlib.suppress(OSError):
        arguments = Path(f"/proc/{entry.process_id}/cmdline").read_bytes()
        if b"from multiprocessing.forkserver import " in arguments:
            # The server's workers are its children, and have its arguments.
            return Path(f"/proc/{entry.parent_id}/cmdline").read_bytes() != arguments
        if arguments.endswith(b"torch_shm_manager\0"):
            return True
        return b"\0from multiprocessing.resource_tracker import " in arguments
    return False

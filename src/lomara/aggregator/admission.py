"""Deadlock avoidance for a spool whose updates leave only in sums of min_sum_size.

This is the banker's algorithm: an update is admitted if its sum can then be completed, either in
the free space or in the space that other sums release as they are completed.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable


def can_complete_sum(
    key: Hashable,
    size: int,
    uploads: Iterable[tuple[Hashable, int]],
    capacity_bytes: int,
    min_sum_size: int,
) -> bool:
    """Return whether a spool with `uploads`, each a sum's key and a size, may take another.

    If no sum can be completed in any case, a refusal would gain nothing, and the result is True.
    """
    sizes: defaultdict[Hashable, list[int]] = defaultdict(list)
    for upload_key, upload_size in uploads:
        sizes[upload_key].append(upload_size)
    if min_sum_size * size > capacity_bytes:
        return True
    was_deadlocked = not _list_completable_keys(sizes, capacity_bytes, min_sum_size)
    sizes[key].append(size)
    return was_deadlocked or key in _list_completable_keys(sizes, capacity_bytes, min_sum_size)


def _list_completable_keys(
    sizes: dict[Hashable, list[int]], capacity_bytes: int, min_sum_size: int
) -> list[Hashable]:
    missing_bytes = {key: max(0, min_sum_size - len(x)) * max(x) for key, x in sizes.items()}
    free_bytes, keys = capacity_bytes - sum(map(sum, sizes.values())), []
    for key in sorted(sizes, key=missing_bytes.__getitem__):
        if missing_bytes[key] > max(0, free_bytes):
            break
        free_bytes += sum(sizes[key])
        keys.append(key)
    return keys

"""Which leases cost mostly their connection and their sum's files. See journal/scale.md.

The leader sends such a lease to its box's home worker, where its update waits longer for others.
"""

_MAX_BYTES = 500_000
_MIN_TRAIN_SECONDS = 8.0  # Real seconds.


def is_light_lease(size: int, real_train_seconds: float) -> bool:
    return size <= _MAX_BYTES and real_train_seconds >= _MIN_TRAIN_SECONDS

"""The order of workers that every process derives from a key, without communication."""

from collections.abc import Iterable

import xxhash


def rank_workers(key: str, names: Iterable[str]) -> list[str]:
    """Order names by rendezvous hashing: removing one leaves the order of the others unchanged.

    With a job's name as the key, its uploads, copies and merges prefer the same workers.
    """
    return sorted(names, key=lambda name: xxhash.xxh3_64_intdigest(f"{key} {name}".encode()))

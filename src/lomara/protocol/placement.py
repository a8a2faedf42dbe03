"""The order of workers that every process derives from a key, without communication."""

from collections.abc import Iterable, Set

import xxhash

from lomara.protocol.values import Blob

RELAY_FAN_OUT = 4


def rank_workers(key: str, names: Iterable[str]) -> list[str]:
    """Order names by rendezvous hashing: removing one leaves the order of the others unchanged.

    With a job's name as the key, its uploads, copies and merges prefer the same workers.
    """
    return sorted(names, key=lambda name: xxhash.xxh3_64_intdigest(f"{key} {name}".encode()))


def find_relay_node(blob: Blob, node: str, nodes: Set[str]) -> str | None:
    """Return the parent of `node` in the blob's distribution tree, or None if that is a holder.

    No node sends a new model to more than about RELAY_FAN_OUT others.
    """
    receivers = rank_workers(blob.id, (nodes | {node}) - set(blob.nodes))
    if node not in receivers:
        return None
    index = receivers.index(node) - RELAY_FAN_OUT * max(1, len(blob.nodes))
    return receivers[index // RELAY_FAN_OUT] if index >= 0 else None

"""The order of workers that every process derives from a key, without communication."""

from collections.abc import Collection, Iterable, Set

import xxhash

from lomara.protocol.link import RoundInputs, SumInput, WorkerInfo
from lomara.protocol.values import Blob

RELAY_FAN_OUT = 4


def rank_workers(key: str, names: Iterable[str]) -> list[str]:
    """Order names by rendezvous hashing: removing one leaves the order of the others unchanged.

    With a job's name as the key, its uploads, copies and merges prefer the same workers.
    """
    return sorted(names, key=lambda name: xxhash.xxh3_64_intdigest(f"{key} {name}".encode()))


def assign_sums(
    inputs: RoundInputs, merger: str, workers: Collection[WorkerInfo]
) -> dict[str, list[SumInput]]:
    """Return the sums that each worker adds, by its name.

    A sum goes to the merger if its node has a copy, or no node of `workers` has one. Otherwise it
    goes to the first node with a copy, which made it, and there to the job's top-ranked worker.
    """
    nodes = {worker.name: worker.node for worker in workers}
    names_by_node = {nodes[name]: name for name in reversed(rank_workers(inputs.job, nodes))}
    assigned: dict[str, list[SumInput]] = {}
    for item in inputs.sums:
        holders = [] if nodes.get(merger) in item.blob.nodes else item.blob.nodes
        name = next((names_by_node[node] for node in holders if node in names_by_node), merger)
        assigned.setdefault(name, []).append(item)
    return assigned


def find_relay_node(blob: Blob, node: str, nodes: Set[str]) -> str | None:
    """Return the parent of `node` in the blob's distribution tree, or None if that is a holder.

    No node sends a new model to more than about RELAY_FAN_OUT others.
    """
    receivers = rank_workers(blob.id, (nodes | {node}) - set(blob.nodes))
    if node not in receivers:
        return None
    index = receivers.index(node) - RELAY_FAN_OUT * max(1, len(blob.nodes))
    return receivers[index // RELAY_FAN_OUT] if index >= 0 else None

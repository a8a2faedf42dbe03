"""The order of workers that every process derives from a key, without communication."""

from collections.abc import Collection, Iterable, Set

import xxhash

from lomara.protocol.link import RoundInputs, SumInput, WorkerInfo
from lomara.protocol.values import Blob

RELAY_FAN_OUT = 4
HANDSHAKE_BYTES = 3e6  # What a TLS handshake costs, in equally costly bytes.
# A round of at most these real seconds is short: its fixed costs are worth further requests and
# handshakes. See journal/short-rounds.md.
SHORT_ROUND_SECONDS = 10.0
# More nodes make sums faster than one reducer can receive them.
_MAX_SOLE_ADDER_NODE_COUNT = 3


def rank_workers(key: str, names: Iterable[str]) -> list[str]:
    """Order names by rendezvous hashing: removing one leaves the order of the others unchanged.

    With a job's name as the key, its uploads, copies and aggregations prefer the same workers.
    """
    return sorted(names, key=lambda name: xxhash.xxh3_64_intdigest(f"{key} {name}".encode()))


def select_storage_workers(
    workers: list[WorkerInfo], draining_nodes: Collection[str], copy_count: int
) -> tuple[list[WorkerInfo], list[WorkerInfo]]:
    """Return the workers to use first, and those to use only if too many of them fail.

    The latter are on draining nodes, unless fewer than copy_count nodes would remain.
    """
    selected = [worker for worker in workers if worker.node not in draining_nodes]
    if len({worker.node for worker in selected}) < copy_count:
        return workers, []
    return selected, [worker for worker in workers if worker.node in draining_nodes]


def is_reducer_sole_adder(workers: Iterable[WorkerInfo]) -> bool:
    """Return whether second copies go to a job's reducer, which can then add all sums alone."""
    return len({worker.node for worker in workers}) <= _MAX_SOLE_ADDER_NODE_COUNT


def assign_sums(
    inputs: RoundInputs, reducer: str, workers: Collection[WorkerInfo]
) -> dict[str, list[SumInput]]:
    """Return the sums that each worker adds, by its name.

    A sum goes to the first node with a copy, which made it, and there to the reducer or the job's
    top-ranked worker. A node's sums are thus the same for every reducer, so neither a move nor a
    second reducer replaces a subtotal. The reducer takes a sum that no node of `workers` has, and
    in a small cluster each that its own node has.
    """
    nodes = {worker.name: worker.node for worker in workers}
    ranked = sorted(rank_workers(inputs.job, nodes), key=lambda name: name != reducer)
    names_by_node = {nodes[name]: name for name in reversed(ranked)}
    preferred_node = nodes.get(reducer) if is_reducer_sole_adder(workers) else None
    assigned: dict[str, list[SumInput]] = {}
    for item in inputs.sums:
        holders = [] if preferred_node in item.blob.nodes else item.blob.nodes
        name = next((names_by_node[node] for node in holders if node in names_by_node), reducer)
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

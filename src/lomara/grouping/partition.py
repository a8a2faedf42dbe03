"""The search for the partition that maximizes the sum of same-group pair scores."""

import numpy as np

from lomara.protocol.tensors import Array

# The exact search takes 3^n / 2 steps: about 15 ms at this size.
MAX_EXACT_SIZE = 11
# The search runs on the leader's event loop. This many starts take 60 ms at 64 tasks.
_MAX_PIVOT_COUNT = 10
_MIN_GAIN = 1e-12


def find_partition(scores: Array) -> list[list[int]]:
    """Return sorted groups of indices, given a symmetric matrix whose diagonal is ignored.

    No group needs to span two components of the graph of positive scores, so each is solved
    alone: exactly up to MAX_EXACT_SIZE members, and by local search beyond.
    """
    scores = scores - np.diag(scores.diagonal())
    groups = []
    for component in _find_components(scores > 0):
        search = _search_exactly if len(component) <= MAX_EXACT_SIZE else search_locally
        for group in search(scores[np.ix_(component, component)]):
            groups.append([component[index] for index in group])
    return sorted(groups)


def _find_components(adjacency: Array) -> list[list[int]]:
    reachable = adjacency | np.eye(len(adjacency), dtype=np.bool_)
    for _ in range(len(adjacency).bit_length()):
        reachable = reachable @ reachable
    return _group_by_label(reachable.argmax(axis=1))


def _group_by_label(labels: Array) -> list[list[int]]:
    return [np.flatnonzero(labels == label).tolist() for label in sorted(set(labels.tolist()))]


def _search_exactly(scores: Array) -> list[list[int]]:
    """Dynamic programming over subsets, which are bit masks."""
    size = len(scores)
    membership = (np.arange(1 << size)[:, None] >> np.arange(size)) & 1
    group_scores = ((membership @ scores) * membership).sum(axis=1).tolist()
    best_scores = list(group_scores)
    first_groups = list(range(1 << size))
    for subset in range(1, 1 << size):
        # The lowest member is always in the first group, so each partition is visited once.
        others = remainder = subset & (subset - 1)
        while remainder:
            score = group_scores[subset ^ remainder] + best_scores[remainder]
            if score > best_scores[subset]:
                best_scores[subset], first_groups[subset] = score, subset ^ remainder
            remainder = (remainder - 1) & others
    groups = []
    subset = (1 << size) - 1
    while subset:
        groups.append(np.flatnonzero(membership[first_groups[subset]]).tolist())
        subset ^= first_groups[subset]
    return groups


def search_locally(scores: Array) -> list[list[int]]:
    """Return the best local optimum from several starts. The diagonal must be zero."""
    size = len(scores)
    # Each further start groups one member with all those that it has a positive score with.
    pivots = range(0, size, -(-size // _MAX_PIVOT_COUNT))
    singletons = np.arange(size)
    starts = [singletons.copy(), *(np.where(scores[i] > 0, i, singletons) for i in pivots)]
    optima = [_improve_labels(scores, labels) for labels in starts]
    return _group_by_label(max(optima, key=lambda labels: scores[labels[:, None] == labels].sum()))


def _improve_labels(scores: Array, labels: Array) -> Array:
    """Apply the best move of one member or merge of two groups until none gains."""
    indices = np.arange(len(scores))
    while True:
        membership = np.eye(len(scores))[labels]
        attraction = scores @ membership  # (member, group)
        move_gains = attraction - attraction[indices, labels, None]
        merge_gains = np.triu(membership.T @ attraction, k=1)
        if max(move_gains.max(), merge_gains.max()) <= _MIN_GAIN:
            return labels
        if move_gains.max() >= merge_gains.max():
            member, label = divmod(int(move_gains.argmax()), len(scores))
            labels[member] = label
        else:
            first, second = divmod(int(merge_gains.argmax()), len(scores))
            labels[labels == second] = first

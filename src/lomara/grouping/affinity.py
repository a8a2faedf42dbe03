"""Affinity measures for a trainer of a merged job.

Measure on the base version, before local training. Both functions take, for each member in
order, the gradient of its own loss with respect to the trunk, as a sequence of arrays. They
return a matrix indexed [recipient][source].
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike

from lomara.protocol.tensors import Array


def measure_cosine_affinity(gradients: Sequence[Sequence[ArrayLike]]) -> list[list[float]]:
    """Return the cosine of each pair of members' gradients, or 0 for a zero gradient."""
    products = np.zeros((len(gradients), len(gradients)))
    for tensors in zip(*gradients, strict=True):
        rows = np.array([np.asarray(tensor).reshape(-1) for tensor in tensors], np.float64)
        products += rows @ rows.T
    norms = np.sqrt(products.diagonal())
    return _divide_or_zero(products, np.outer(norms, norms))


def measure_lookahead_affinity(
    trunk: Sequence[ArrayLike],
    gradients: Sequence[Sequence[ArrayLike]],
    compute_losses: Callable[[list[Array]], ArrayLike],
    learning_rate: float,
) -> list[list[float]]:
    """Return the relative fall of the recipient's loss after a trial step of the source.

    This is the measure of MAS (arXiv 2307.11285). compute_losses returns every member's loss on
    one fixed batch, given the trunk's tensors.
    """
    tensors = [np.asarray(tensor) for tensor in trunk]
    before = np.asarray(compute_losses(tensors), np.float64)[:, None]
    after = []
    for gradient in gradients:
        pairs = zip(tensors, gradient, strict=True)
        after.append(
            compute_losses([tensor - learning_rate * np.asarray(part) for tensor, part in pairs])
        )
    return _divide_or_zero(before - np.array(after).T, np.abs(before))


def _divide_or_zero(numerator: Array, denominator: Array) -> list[list[float]]:
    quotient = np.divide(
        numerator, denominator, out=np.zeros_like(numerator), where=denominator != 0
    )
    matrix: list[list[float]] = quotient.tolist()
    return matrix

"""Synthetic labelled data for tasks that share their inputs, with planted clusters of tasks.

Each cluster owns FACTOR_COUNT directions that are orthogonal to those of the other clusters.
A task's teacher reads them through its cluster's matrix plus a private one of equal variance.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lomara.protocol.tensors import Array
from lomara.simulation.models.families import ModelFamily, Samples

OUTPUT_SIZE = 4  # Classes, or forecast quantities.
FACTOR_COUNT = 4
MAX_LOCAL_SAMPLE_COUNT = 512  # A larger box reports its full count and trains on this many.
POOL_SIZE = 16384
HELD_OUT_SIZE = 2048
_TEACHER_COLUMN_NORM = 4.0
_FORECAST_SCALE = 0.35
_FORECAST_NOISE = 0.5


class Batch(NamedTuple):
    inputs: Array  # (sample, input)
    targets: Array  # (sample, task, output): one-hot classes, or forecast quantities.

    def select_samples(self, indices: Array | slice) -> "Batch":
        return Batch(self.inputs[indices], self.targets[indices])

    def select_tasks(self, task_indices: Sequence[int]) -> "Batch":
        return Batch(self.inputs, self.targets[:, task_indices])


class FederatedDataset:
    """A pool of samples from which each box draws its own, and a disjoint held-out set."""

    def __init__(
        self,
        family: ModelFamily,
        clusters: Sequence[int],
        seed: Sequence[int],
        label_skew_alpha: float,
        pool_size: int = POOL_SIZE,
        held_out_size: int = HELD_OUT_SIZE,
        shared_samples: Samples | None = None,
    ) -> None:
        """`clusters` gives the cluster of each task, numbered from 0.

        shared_samples, of pool_size + held_out_size rows, replaces a private draw to save memory.
        """
        self._seed = seed
        self._label_skew_alpha = label_skew_alpha
        generator = np.random.default_rng([*seed, 0])
        inputs, factors = shared_samples or family.draw_samples(
            generator, pool_size + held_out_size
        )
        outputs = _compute_teacher_outputs(generator, factors, clusters)
        if family.is_regression:
            targets = _FORECAST_SCALE * outputs + generator.normal(
                0, _FORECAST_NOISE, outputs.shape
            )
        else:
            # The largest of the logits plus Gumbel noise is a sample of their softmax.
            labels = (outputs + generator.gumbel(size=outputs.shape)).argmax(axis=2)
            targets = np.eye(OUTPUT_SIZE)[labels]
        samples = Batch(inputs, targets.astype(np.float32))
        self._pool = samples.select_samples(slice(pool_size))
        self.held_out = samples.select_samples(slice(pool_size, None))
        # A forecast's label is its largest quantity.
        pool_labels = self._pool.targets.argmax(axis=2).T
        self._indices_by_label = np.argsort(pool_labels, axis=1, kind="stable")
        self._label_counts = np.eye(OUTPUT_SIZE, dtype=np.int64)[pool_labels].sum(axis=1)
        self._label_starts = self._label_counts.cumsum(axis=1) - self._label_counts

    def create_box_data(self, box_index: int, sample_count: int) -> Batch:
        """Return the box's samples, which are Dirichlet-skewed on one task's labels."""
        generator = np.random.default_rng([*self._seed, 1, box_index])
        task_index = generator.integers(len(self._label_counts))
        proportions = generator.dirichlet([self._label_skew_alpha] * OUTPUT_SIZE)
        label_quantiles, quantiles = generator.random(
            (2, min(sample_count, MAX_LOCAL_SAMPLE_COUNT))
        )
        labels = proportions[:-1].cumsum().searchsorted(label_quantiles)
        offsets = (quantiles * self._label_counts[task_index, labels]).astype(np.int64)
        positions = self._label_starts[task_index, labels] + offsets
        return self._pool.select_samples(self._indices_by_label[task_index, positions])


def _compute_teacher_outputs(
    generator: np.random.Generator, factors: Array, clusters: Sequence[int]
) -> Array:
    input_size = factors.shape[1]
    cluster_count = max(clusters) + 1
    # Clusters beyond input_size / FACTOR_COUNT take their directions from further random bases.
    basis_count = -(-cluster_count * FACTOR_COUNT // input_size)
    bases = np.linalg.qr(generator.standard_normal((basis_count, input_size, input_size))).Q
    directions = np.hstack(list(bases))[:, : cluster_count * FACTOR_COUNT].astype(np.float32)
    features = np.tanh(factors @ directions).reshape(len(factors), cluster_count, FACTOR_COUNT)
    cluster_matrices = generator.standard_normal((cluster_count, FACTOR_COUNT, OUTPUT_SIZE))
    outputs = []
    for cluster in clusters:
        teacher = cluster_matrices[cluster] + generator.standard_normal((FACTOR_COUNT, OUTPUT_SIZE))
        teacher -= teacher.mean(axis=1, keepdims=True)
        teacher *= _TEACHER_COLUMN_NORM / np.sqrt(np.square(teacher).sum(axis=0).mean())
        outputs.append(features[:, cluster] @ teacher[:, generator.permutation(OUTPUT_SIZE)])
    return np.stack(outputs, axis=1)

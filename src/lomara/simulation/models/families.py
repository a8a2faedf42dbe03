"""The three model families: how each draws its inputs, and whether it classifies or forecasts."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from lomara.protocol.tensors import Array

_IMAGE_SIDE = 8
_VOCABULARY_SIZE = 96
_NOTE_LENGTH = 60
_CHANNEL_COUNT = 4
_WINDOW_LENGTH = 16
_AUTOCORRELATION = 0.5


class Samples(NamedTuple):
    inputs: Array  # (sample, input): what the model sees.
    factors: Array  # The same shape, uncorrelated and of unit variance: what the labels depend on.


class ModelFamily(NamedTuple):
    input_size: int
    draw_samples: Callable[[np.random.Generator, int], Samples]
    is_regression: bool
    learning_rate: float


def _draw_images(generator: np.random.Generator, count: int) -> Samples:
    """Gaussian noise images, blurred along both axes."""
    factors = generator.standard_normal((count, _IMAGE_SIDE, _IMAGE_SIDE), np.float32)
    blur = np.eye(_IMAGE_SIDE) + 0.2 * (np.eye(_IMAGE_SIDE, k=1) + np.eye(_IMAGE_SIDE, k=-1))
    blur = (blur / np.linalg.norm(blur, axis=1, keepdims=True)).astype(np.float32)
    return Samples((blur @ factors @ blur.T).reshape(count, -1), factors.reshape(count, -1))


def _draw_notes(generator: np.random.Generator, count: int) -> Samples:
    """Standardized word counts of notes whose word frequencies follow a power law."""
    frequencies = np.arange(1, _VOCABULARY_SIZE + 1) ** -0.5
    expected_counts = _NOTE_LENGTH * frequencies / frequencies.sum()
    counts = generator.poisson(expected_counts, (count, _VOCABULARY_SIZE))
    inputs = ((counts - expected_counts) / np.sqrt(expected_counts)).astype(np.float32)
    return Samples(inputs, inputs)


def _draw_windows(generator: np.random.Generator, count: int) -> Samples:
    """Windows of first-order autoregressive signals on several channels."""
    innovations = generator.standard_normal((count, _WINDOW_LENGTH, _CHANNEL_COUNT), np.float32)
    signals = innovations.copy()
    for step in range(1, _WINDOW_LENGTH):
        signals[:, step] *= (1 - _AUTOCORRELATION**2) ** 0.5
        signals[:, step] += _AUTOCORRELATION * signals[:, step - 1]
    return Samples(signals.reshape(count, -1), innovations.reshape(count, -1))


FAMILIES = {
    "imaging": ModelFamily(_IMAGE_SIDE**2, _draw_images, is_regression=False, learning_rate=0.3),
    "text": ModelFamily(_VOCABULARY_SIZE, _draw_notes, is_regression=False, learning_rate=0.3),
    "sensor": ModelFamily(
        _WINDOW_LENGTH * _CHANNEL_COUNT, _draw_windows, is_regression=True, learning_rate=0.15
    ),
}

"""Gaussian noise from the operating system's cryptographic generator."""

import math
import os

import numpy as np
from scipy.special import ndtri

from lomara.protocol.tensors import Array

# One sample takes few of the floating-point values near it, which can reveal what it was added to.
# A sum of several takes them all.
_SUMMED_SAMPLE_COUNT = 2


def add_gaussian_noise(values: Array, deviation: float) -> Array:
    """Return a flat array plus noise, added in float64 and then rounded to the array's dtype."""
    count = _SUMMED_SAMPLE_COUNT * values.size
    bits = np.frombuffer(os.urandom(8 * count), np.uint64)
    # The sign has its own bit, so that both tails have the precision of numbers near zero.
    samples = ndtri(((bits >> np.uint64(1)).astype(np.float64) + 0.5) * 2.0**-64)
    samples *= 1.0 - 2.0 * (bits & np.uint64(1))
    noise = samples.reshape(_SUMMED_SAMPLE_COUNT, -1).sum(axis=0)
    noisy: Array = values + noise * (deviation / math.sqrt(_SUMMED_SAMPLE_COUNT))
    return noisy.astype(values.dtype, copy=False)

"""The synthetic model, trainer and version log of every peer application."""

import json
import os
import time

import numpy as np
from numpy.typing import NDArray

Arrays = list[NDArray[np.float32]]

ARRAY_SIZE_MB = 10


def create_model(size_mb: int) -> Arrays:
    """Return random float32 arrays of size_mb * 10**6 bytes in total."""
    array_count = max(1, size_mb // ARRAY_SIZE_MB)
    element_count = size_mb * 10**6 // 4 // array_count
    generator = np.random.default_rng(0)
    return [generator.random(element_count, dtype=np.float32) for _ in range(array_count)]


def train_model(arrays: Arrays) -> Arrays:
    """Add PEER_CLIENT_INDEX + 1 to every element, so that every client's update differs."""
    increment = np.float32(int(os.environ["PEER_CLIENT_INDEX"]) + 1)
    return [array + increment for array in arrays]


def record_version(update_count: int, last_value: float) -> None:
    """Append a line to PEER_VERSION_LOG. last_value is the model's last element."""
    version = {"time": time.time(), "update_count": update_count, "last_value": last_value}
    with open(os.environ["PEER_VERSION_LOG"], "a") as log:
        log.write(json.dumps(version) + "\n")

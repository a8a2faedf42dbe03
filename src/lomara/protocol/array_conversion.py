"""The servers' conversions of an evaluation's arrays. Clients start without NumPy."""

import struct

import numpy as np
from numpy.typing import NDArray

from lomara.protocol.arrays import ArrayValues


def convert_to_array(values: list[float]) -> NDArray[np.float64]:
    """Return a read-only array, in a quarter of the time of np.array."""
    return np.frombuffer(struct.pack(f"{len(values)}d", *values), np.float64)


def compact_arrays(arrays: ArrayValues) -> ArrayValues:
    """Turn arrays of counts into integers, which take 1 to 5 bytes in MessagePack instead of 9."""
    compacted = dict(arrays)
    for name, values in arrays.items():
        array = convert_to_array(values)
        if np.abs(array).max(initial=0) < 2**32 and (array == np.rint(array)).all():
            compacted[name] = array.astype(np.int64).tolist()
    return compacted

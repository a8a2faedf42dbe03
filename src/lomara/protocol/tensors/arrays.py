"""Users' tensors as NumPy arrays."""

import sys
from collections.abc import Mapping

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import Array
from lomara.protocol.tensors.layout import serialize_tensors
from lomara.protocol.tensors.naming import encode_naming


def convert_tensors(tensors: Mapping[str, object]) -> dict[str, Array]:
    """Accept NumPy arrays and PyTorch tensors. The results may share memory with them."""
    return {name: _convert_tensor(name, tensor) for name, tensor in tensors.items()}


def serialize_state_dict(tensors: Mapping[str, object]) -> memoryview:
    """Return a safetensors file that records the order, and stores tied PyTorch tensors once."""
    arrays, ties = convert_tensors(tensors), {}
    if "torch" in sys.modules:
        from lomara.protocol.tensors.pytorch import find_ties

        ties = find_ties(tensors)
    stored = {name: array for name, array in arrays.items() if name not in ties}
    return serialize_tensors(stored, encode_naming(arrays, ties))


def _convert_tensor(name: object, tensor: object) -> Array:
    if not isinstance(name, str):
        raise LomaraError("invalid", f"tensor name {name!r} is not a string")
    if isinstance(tensor, np.ndarray | np.generic):
        return np.asarray(tensor)
    if "torch" not in sys.modules:
        raise LomaraError("invalid", f"{name!r} is a {type(tensor).__name__}; expected a tensor")
    from lomara.protocol.tensors.pytorch import convert_to_array

    return convert_to_array(name, tensor)

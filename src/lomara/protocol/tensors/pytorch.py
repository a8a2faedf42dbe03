"""Conversion between PyTorch tensors and NumPy arrays, also for dtypes that NumPy lacks.

Importing this module requires the extra `lomara[torch]`.
"""

from collections.abc import Mapping

import numpy as np
import torch

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import DTYPES, Array

# PyTorch, NumPy and ml_dtypes use the same dtype names.
_NUMPY_DTYPES = {f"torch.{dtype.name}": dtype for dtype in DTYPES.values()}


def has_dense_data(tensor: torch.Tensor) -> bool:
    is_dense = tensor.layout == torch.strided and not tensor.is_nested
    return is_dense and not (torch.nn.parameter.is_lazy(tensor) or tensor.is_meta)


def convert_to_array(name: str, tensor: object) -> Array:
    """Return the tensor's values. A contiguous CPU tensor shares its memory with the result."""
    if not isinstance(tensor, torch.Tensor):
        raise LomaraError("invalid", f"{name!r} is a {type(tensor).__name__}; expected a tensor")
    dtype = _NUMPY_DTYPES.get(str(tensor.dtype))
    if dtype is None:
        raise LomaraError("invalid", f"tensor {name!r} has unsupported dtype {tensor.dtype}")
    if not has_dense_data(tensor):
        raise LomaraError("invalid", f"tensor {name!r} is sparse or has no data; expected dense")
    if tensor.numel() == 0:
        return np.empty(tuple(tensor.shape), dtype)
    flat = tensor.detach().cpu().resolve_conj().resolve_neg().contiguous().view(-1)
    # A one-element tensor counts as contiguous with any stride, which a byte view refuses.
    flat = flat.as_strided(flat.shape, (1,))
    return flat.view(torch.uint8).numpy().view(dtype).reshape(tuple(tensor.shape))


def find_ties(tensors: Mapping[str, object]) -> dict[str, str]:
    """Return the first name of each tensor that a state_dict repeats, by its later names."""
    first_names: dict[object, str] = {}
    ties = {}
    for name, tensor in tensors.items():
        if isinstance(tensor, torch.Tensor) and tensor.numel():
            view = (tensor.device, tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride())
            first_name = first_names.setdefault((view, tensor.is_conj(), tensor.is_neg()), name)
            if first_name != name and first_name.isdigit() == name.isdigit():
                ties[name] = first_name
    return ties


def convert_to_tensor(array: Array) -> torch.Tensor:
    """Return a copy of the array with the same dtype."""
    tensor = torch.empty(array.shape, dtype=getattr(torch, array.dtype.name), device="cpu")
    np.copyto(convert_to_array("", tensor), array)
    return tensor


def convert_to_state_dict(arrays: Mapping[str, Array]) -> dict[str, torch.Tensor]:
    return {name: convert_to_tensor(array) for name, array in arrays.items()}

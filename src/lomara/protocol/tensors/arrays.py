"""Users' tensors as NumPy arrays."""

import sys
from collections import OrderedDict
from collections.abc import Mapping
from itertools import groupby, pairwise
from typing import Any, TypeVar
from weakref import WeakValueDictionary

import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import Array
from lomara.protocol.tensors.layout import create_layout, get_tensor_type, serialize_tensors
from lomara.protocol.tensors.naming import encode_naming, read_naming

_UNCONFIRMED_ORDER_ATTRIBUTE = "_lomara_unconfirmed_order"
# By id. A deep copy of a dictionary keeps its attribute, and a shallow copy keeps its tensors.
_unconfirmed_tensors: WeakValueDictionary[int, object] = WeakValueDictionary()

_Tensor = TypeVar("_Tensor")


def convert_tensors(tensors: Mapping[str, object]) -> dict[str, Array]:
    """Accept NumPy arrays and PyTorch tensors. The results may share memory with them."""
    return {name: _convert_tensor(name, tensor) for name, tensor in tensors.items()}


def serialize_state_dict(tensors: Mapping[str, object]) -> memoryview:
    """Return a safetensors file that records the order, and stores tied PyTorch tensors once."""
    # Only Module.state_dict() sets _metadata, and its order is the network's even if it is sorted.
    is_state_dict = hasattr(tensors, "_metadata")
    is_unconfirmed = hasattr(tensors, _UNCONFIRMED_ORDER_ATTRIBUTE)
    # A mapping may load each tensor on access, into the memory of one that was freed.
    tensors = dict(tensors.items())
    is_unconfirmed |= any(id(tensor) in _unconfirmed_tensors for tensor in tensors.values())
    arrays, ties = convert_tensors(tensors), {}
    if "torch" in sys.modules:
        from lomara.protocol.tensors.pytorch import find_ties

        ties = find_ties(tensors)
    stored = {name: array for name, array in arrays.items() if name not in ties}
    names = list(arrays)
    if is_state_dict or not (is_unconfirmed or _has_file_order(tensors, arrays)):
        return serialize_tensors(stored, encode_naming(names, ties, is_confirmed=True))
    layout = create_layout({name: get_tensor_type(name, stored[name]) for name in stored}, ties)
    if names == sorted(names) == read_naming(layout).names:
        return serialize_tensors(stored, ties)
    return serialize_tensors(stored, encode_naming(names, ties, is_confirmed=False))


def mark_order_unconfirmed(tensors: Mapping[str, _Tensor]) -> dict[str, _Tensor]:
    """Return a dictionary whose order serialize_state_dict does not record as the network's."""
    marked = OrderedDict(tensors)  # torch.load refuses a subclass of dict that it does not know.
    setattr(marked, _UNCONFIRMED_ORDER_ATTRIBUTE, True)
    _unconfirmed_tensors.update({id(tensor): tensor for tensor in marked.values()})
    return marked


def _has_file_order(tensors: Mapping[str, object], arrays: Mapping[str, Array]) -> bool:
    """Whether the order may be that of a loaded file, which says nothing about the network's.

    The safetensors library's `load_file` orders by falling item size, dtype and name. Its `load`
    has a random order, and gives each tensor a byte buffer of its own.
    """
    if is_in_offset_order(arrays) or list(arrays) == sorted(arrays):
        return True
    runs = [
        (is_loaded, {name: arrays[name] for name in names})
        for is_loaded, names in groupby(tensors, lambda name: _wraps_own_buffer(tensors[name]))
    ]
    loaded_counts = [len(run) for is_loaded, run in runs if is_loaded]
    if loaded_counts == [len(arrays)]:
        return not _is_reordered_file(arrays)
    # A conversion to one dtype copies every tensor except the run that already has it.
    has_loaded_run = len(loaded_counts) == 1 and loaded_counts[0] > 1
    return has_loaded_run and all(is_in_offset_order(run) for _, run in runs)


def is_in_offset_order(arrays: Mapping[str, Array]) -> bool:
    return all(
        first.itemsize >= second.itemsize and (first.dtype != second.dtype or name < next_name)
        for (name, first), (next_name, second) in pairwise(arrays.items())
    )


def _is_reordered_file(arrays: Mapping[str, Array]) -> bool:
    """Whether several layers each list the weight before the bias, unlike sorted names.

    A random order can too, so the arrays must be adjacent in memory, as in a mapped file.
    """
    indices = {name: index for index, name in enumerate(arrays)}
    bias_offsets = [
        index - indices[weight]
        for name, index in indices.items()
        if name.endswith(".bias") and (weight := name.removesuffix("bias") + "weight") in indices
    ]
    sizes = {array.ctypes.data: array.nbytes for array in arrays.values() if array.size}
    is_mapped = any(address + size in sizes for address, size in sizes.items())
    return is_mapped and len(bias_offsets) > 1 and min(bias_offsets) > 0


def _wraps_own_buffer(tensor: Any) -> bool:
    if isinstance(tensor, np.ndarray | np.generic):
        buffer = getattr(getattr(tensor.base, "base", None), "obj", None)
        is_unpickled = not tensor.dtype.isbuiltin  # Its buffer is alike, but its dtype is a copy.
        return isinstance(buffer, bytearray) and len(buffer) == tensor.nbytes and not is_unpickled
    is_view = tensor._base is not None and tensor._base.shape == (tensor.numel(),)
    return not tensor.numel() or (is_view and not tensor.untyped_storage().resizable())


def _convert_tensor(name: object, tensor: object) -> Array:
    if not isinstance(name, str):
        raise LomaraError("invalid", f"tensor name {name!r} is not a string")
    if isinstance(tensor, np.ndarray | np.generic):
        return np.asarray(tensor)
    if "torch" not in sys.modules:
        raise LomaraError("invalid", f"{name!r} is a {type(tensor).__name__}; expected a tensor")
    from lomara.protocol.tensors.pytorch import convert_to_array

    return convert_to_array(name, tensor)

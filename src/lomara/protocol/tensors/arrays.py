"""Conversion between users' dictionaries of tensors and models."""

import sys
from collections import OrderedDict
from collections.abc import Mapping
from typing import TypeVar

import msgspec
import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.dtypes import Array
from lomara.protocol.tensors.layout import create_layout, get_tensor_type, serialize_tensors
from lomara.protocol.tensors.naming import (
    MODULES_KEY,
    TensorNaming,
    add_format,
    decode_module_metadata,
    encode_order,
)

# Module.state_dict() sets it, to each module's version. A dictionary with it declares its order.
_MODULES_ATTRIBUTE = "_metadata"
# The ties of a pulled dictionary. Its tied tensors are copies, as safetensors' save_file requires.
_TIES_ATTRIBUTE = "_lomara_ties"

_Tensor = TypeVar("_Tensor")


def convert_tensors(tensors: Mapping[str, object]) -> dict[str, Array]:
    """Accept NumPy arrays and PyTorch tensors. The results may share memory with them."""
    return {name: _convert_tensor(name, tensor) for name, tensor in tensors.items()}


def create_state_dict(tensors: Mapping[str, _Tensor], naming: TensorNaming) -> dict[str, _Tensor]:
    """Return a dictionary from which serialize_state_dict records the same naming again."""
    if not (naming.is_ordered or naming.ties):
        return dict(tensors)
    state_dict = OrderedDict(tensors)  # torch.load refuses any other subclass of dict.
    if naming.is_ordered:
        setattr(state_dict, _MODULES_ATTRIBUTE, OrderedDict(decode_module_metadata(naming)))
    if naming.ties:
        setattr(state_dict, _TIES_ATTRIBUTE, dict(naming.ties))
    return state_dict


def serialize_state_dict(source: Mapping[str, object]) -> memoryview:
    """Return a safetensors file that records the naming, and stores tied tensors once."""
    # A mapping may load each tensor on access, into the memory of one that was freed.
    tensors = dict(source.items())
    arrays = convert_tensors(tensors)
    ties = _select_intact_ties(getattr(source, _TIES_ATTRIBUTE, {}), arrays)
    is_pytorch = not all(isinstance(x, np.ndarray | np.generic) for x in tensors.values())
    if is_pytorch:
        from lomara.protocol.tensors.pytorch import find_ties

        shared = find_ties({name: tensors[name] for name in tensors if name not in ties})
        ties = shared | {name: shared.get(target, target) for name, target in ties.items()}
    stored = {name: array for name, array in arrays.items() if name not in ties}
    layout = create_layout({name: get_tensor_type(name, stored[name]) for name in stored})

    metadata, names = dict(ties), list(arrays)
    is_declared = hasattr(source, _MODULES_ATTRIBUTE)
    if is_declared or names != list(layout.tensors):
        metadata |= encode_order(names, is_declared=is_declared)
    if modules := getattr(source, _MODULES_ATTRIBUTE, None):
        metadata[MODULES_KEY] = _encode_module_metadata(modules)
    return serialize_tensors(stored, add_format(metadata, names) if metadata or is_pytorch else {})


def _select_intact_ties(ties: Mapping[str, str], arrays: Mapping[str, Array]) -> dict[str, str]:
    """Return the ties whose two arrays are still present and equal."""
    return {
        name: target
        for name, target in ties.items()
        if name in arrays
        and target in arrays
        and arrays[name].dtype == arrays[target].dtype
        and np.array_equal(arrays[name], arrays[target])
    }


def _encode_module_metadata(modules: object) -> str:
    try:
        tables = msgspec.convert(modules, dict[str, dict[str, object]])
        for table in tables.values():
            # load_state_dict(assign=True) leaves this behind, and every later load would obey it.
            table.pop("assign_to_params_buffers", None)
        return msgspec.json.encode(tables).decode()
    except (msgspec.MsgspecError, TypeError) as error:
        raise LomaraError(
            "invalid", f"the state_dict's `_metadata` cannot be stored as JSON: {error}"
        ) from error


def _convert_tensor(name: object, tensor: object) -> Array:
    if not isinstance(name, str):
        raise LomaraError("invalid", f"tensor name {name!r} is not a string")
    if isinstance(tensor, np.ndarray | np.generic):
        return np.asarray(tensor)
    if "torch" not in sys.modules:
        raise LomaraError("invalid", f"{name!r} is a {type(tensor).__name__}; expected a tensor")
    from lomara.protocol.tensors.pytorch import convert_to_array

    return convert_to_array(name, tensor)

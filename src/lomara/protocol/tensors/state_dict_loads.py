"""Refuses a PyTorch network that is loaded with the model's tensors under each other's names.

Importing this module requires the extra `lomara[torch]`.
"""

import contextlib
import functools
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch

from lomara.protocol.tensors import Array
from lomara.protocol.tensors.positions import TensorOrderError
from lomara.protocol.tensors.pytorch import convert_to_tensor, has_dense_data


@contextlib.contextmanager
def check_state_dict_loads(bases: Sequence[Mapping[str, Array]]) -> Iterator[None]:
    """Compare each argument of Module.load_state_dict with `bases`, the trainer's ordered models.

    PyTorch has no global hook for that method, and its global forward hooks break torch.compile.
    """
    load_state_dict = torch.nn.Module.load_state_dict

    @functools.wraps(load_state_dict)
    def load_checked_state_dict(
        self: torch.nn.Module, state_dict: Mapping[str, Any], *arguments: Any, **options: Any
    ) -> Any:
        if isinstance(state_dict, Mapping):  # PyTorch reports any other type.
            for base in bases:
                _check_loaded_names(state_dict, base)
        return load_state_dict(self, state_dict, *arguments, **options)

    torch.nn.Module.load_state_dict = load_checked_state_dict  # type: ignore[method-assign]
    try:
        yield
    finally:
        torch.nn.Module.load_state_dict = load_state_dict  # type: ignore[method-assign]


def _check_loaded_names(state_dict: Mapping[str, object], base: Mapping[str, Array]) -> None:
    """Refuse a state_dict that has exactly the tensors of `base` by position, but not by name."""
    loaded_names = [name for name in state_dict if name in base]
    base_names = [name for name in base if name in state_dict]
    sources = {x: y for x, y in zip(loaded_names, base_names, strict=True) if x != y}
    if not all(_is_equal(state_dict[name], base[source]) for name, source in sources.items()):
        return
    for name, source in sources.items():
        if not _is_equal(state_dict[name], base[name]):
            raise TensorOrderError(
                "invalid",
                f"the trainer loads tensor {source!r} as {name!r}, by position; set the task key "
                "`tensor_order` to the network's order, which is list(network.state_dict())",
            )


def _is_equal(tensor: object, array: Array) -> bool:
    """Compare in the dtype of `tensor`, to which the trainer may have converted `array`."""
    return (
        isinstance(tensor, torch.Tensor)
        and has_dense_data(tensor)
        and not tensor.is_quantized
        and tensor.shape == array.shape
        and torch.equal(tensor, convert_to_tensor(array).to(tensor))
    )

"""Refuses a PyTorch network that was trained from the model's tensors under each other's names.

At its first optimizer step, a parameter still equals the tensor that it was loaded from, by any
means. At the end, it equals the result's tensor of its own name.

Importing this module requires the extra `lomara[torch]`.
"""

import contextlib
import weakref
from collections import Counter
from collections.abc import Iterator, Mapping

import numpy as np
import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from lomara.protocol.tensors import Array
from lomara.protocol.tensors.positions import create_order_error
from lomara.protocol.tensors.pytorch import convert_to_array, has_dense_data

_SAMPLE_SIZE = 256

_Sample = tuple[tuple[int, ...], bytes]  # A tensor's shape and its first values.


class ParameterSources:
    def __init__(self, base: Mapping[str, Array]) -> None:
        self._base_samples = {name: _sample_array(array) for name, array in base.items()}
        self._base_names = _index_unique_samples(self._base_samples)
        self._optimizers: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()
        self._parameters: dict[str, torch.Tensor] = {}  # By the base tensor that it started from.

    def record_step(self, optimizer: torch.optim.Optimizer) -> None:
        if optimizer in self._optimizers:
            return
        self._optimizers.add(optimizer)
        for group in optimizer.param_groups:
            for parameter in group["params"]:
                if source := self._base_names.get(_sample_parameter(parameter)):
                    self._parameters[source] = parameter

    def check_result(self, trained: Mapping[str, Array]) -> None:
        """Refuse only a cycle, since a trainer may initialize one tensor from another by name."""
        if not self._parameters:
            return
        names = _index_unique_samples({name: _sample_array(x) for name, x in trained.items()})
        # A tensor that no optimizer has is returned as it was loaded.
        final_samples = self._base_samples | {
            source: _sample_parameter(parameter) for source, parameter in self._parameters.items()
        }
        targets = {
            source: target
            for source, sample in final_samples.items()
            if (target := names.get(sample, source)) != source
        }
        while targets.keys() - set(targets.values()):
            reached = set(targets.values())
            targets = {source: target for source, target in targets.items() if source in reached}
        if source := next((x for x in targets if x in self._parameters), None):
            raise create_order_error(f"the trainer trains tensor {source!r} as {targets[source]!r}")


_active_sources: list[ParameterSources] = []


@contextlib.contextmanager
def record_parameter_sources(base: Mapping[str, Array]) -> Iterator[ParameterSources]:
    _active_sources.append(sources := ParameterSources(base))
    try:
        yield sources
    finally:
        _active_sources.remove(sources)


def _record_step(optimizer: torch.optim.Optimizer, arguments: object, options: object) -> None:
    if not torch.compiler.is_compiling():
        for sources in _active_sources:
            sources.record_step(optimizer)


# Once for the process, because a new hook would recompile a compiled optimizer in each lease.
register_optimizer_step_pre_hook(_record_step)


def _sample_array(array: Array) -> _Sample:
    return array.shape, np.real(array.flat[:_SAMPLE_SIZE]).astype(np.float64).tobytes()


def _sample_parameter(parameter: torch.Tensor) -> _Sample:
    """A subclass, such as a sharded tensor, may not be readable in one process."""
    is_plain = type(parameter) in (torch.nn.Parameter, torch.Tensor)
    if not (is_plain and parameter.is_floating_point() and has_dense_data(parameter)):
        return (), b""
    values = parameter.detach().reshape(-1)[:_SAMPLE_SIZE].cpu().double()
    return tuple(parameter.shape), convert_to_array("", values).tobytes()


def _index_unique_samples(samples: Mapping[str, _Sample]) -> dict[_Sample, str]:
    counts = Counter(samples.values())
    return {sample: name for name, sample in samples.items() if counts[sample] == 1}

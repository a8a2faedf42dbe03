"""A chain of rounded versions, and their patches."""

import numpy as np

from lomara.aggregation import aggregate_round, get_sum_layout
from lomara.protocol.box import GrantedPatch
from lomara.protocol.tensors import compute_digest, parse_layout, serialize_tensors, view_tensors
from lomara.protocol.tensors.layout import allocate_file


class VersionChain:
    def __init__(self, version_count: int, size: int = 300_000) -> None:
        generator, state = np.random.default_rng(0), None
        model = serialize_tensors({"weight": np.zeros(size, np.float32), "count": np.array(5)})
        self.models, self.patches = [bytes(model)], []
        for _ in range(version_count):
            total = allocate_file(get_sum_layout(parse_layout(model)))
            for tensor in view_tensors(total).values():
                tensor[...] = generator.standard_normal(tensor.shape)
            result = aggregate_round(model, total, 1.0, optimizer_state=state, patch_bits=1.0)
            model, state = result.model, result.optimizer_state
            self.models.append(bytes(model))
            self.patches.append(result.rounding.patch)

    def describe_patches(self, first: int, last: int) -> tuple[GrantedPatch, ...]:
        """Return the chain from version `first` to version `last`."""
        pairs = zip(self.models[first:last], self.patches[first:last], strict=True)
        return tuple(GrantedPatch(compute_digest(x), compute_digest(y), len(y)) for x, y in pairs)

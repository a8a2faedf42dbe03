"""How far an update changes a model's integer tensors, which its norm does not cover."""

from functools import lru_cache

from lomara.aggregation.validation import get_max_magnitude
from lomara.protocol.tensors import Buffer, Layout, parse_layout
from lomara.protocol.tensors.dtypes import is_integer
from lomara.protocol.tensors.layout import LAYOUT_CACHE_SIZE, view_components
from lomara.protocol.values import IntegerChanges


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def list_integer_tensors(model_layout: Layout) -> list[str]:
    tensors = model_layout.tensors.items()
    return [name for name, entry in tensors if is_integer(entry.dtype) and entry.element_count]


def measure_integer_changes(update: Buffer, model_layout: Layout) -> IntegerChanges:
    """`update` has passed validation."""
    entries = parse_layout(update).tensors
    counter_change = table_change = 0
    for name in list_integer_tensors(model_layout):
        deltas = view_components(update, entries[name])
        magnitude = get_max_magnitude(deltas)
        if deltas.size == 1:
            counter_change = max(counter_change, magnitude)
        else:
            table_change = max(table_change, magnitude)
    return IntegerChanges(counter_change, table_change)

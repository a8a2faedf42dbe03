"""How far an update changes a model's integer tensors, which its norm does not cover."""

import binascii
from collections.abc import Sequence
from functools import lru_cache

from lomara.aggregation.composition import find_head_tasks
from lomara.aggregation.validation import get_max_magnitude
from lomara.protocol.tensors import Array, Buffer, Layout, parse_layout
from lomara.protocol.tensors.dtypes import is_integer
from lomara.protocol.tensors.layout import LAYOUT_CACHE_SIZE, view_components
from lomara.protocol.values import TRUNK_PART, IntegerChanges, merge_integer_changes


@lru_cache(maxsize=LAYOUT_CACHE_SIZE)
def list_integer_tensors(model_layout: Layout) -> list[str]:
    tensors = model_layout.tensors.items()
    return [name for name, entry in tensors if is_integer(entry.dtype) and entry.element_count]


def measure_integer_changes(
    update: Buffer, model_layout: Layout, tasks: Sequence[str] = ()
) -> IntegerChanges:
    """`update` has passed validation, and is of a lease of `tasks`."""
    entries = parse_layout(update).tensors
    head_tasks = find_head_tasks(model_layout) if len(tasks) > 1 else {}
    trunk: list[IntegerChanges] = []
    heads: dict[str, list[IntegerChanges]] = {task: [] for task in tasks}
    for name in list_integer_tensors(model_layout):
        deltas = view_components(update, entries[name])
        if head_tasks.get(name) in heads:
            heads[head_tasks[name]].append(_measure_tensor(name.partition("/")[2], deltas))
        else:
            trunk.append(_measure_tensor(name, deltas))
    changes = merge_integer_changes(trunk)
    if any(heads.values()):
        parts = {task: merge_integer_changes([changes, *head]) for task, head in heads.items()}
        parts[TRUNK_PART] = changes
        changes = merge_integer_changes(list(parts.values()))
        changes.set_parts(parts)
    return changes


def _measure_tensor(own_name: str, deltas: Array) -> IntegerChanges:
    magnitude = get_max_magnitude(deltas)
    if deltas.size == 1 or not magnitude:
        return IntegerChanges(magnitude, 0)
    return IntegerChanges(0, magnitude, (binascii.crc_hqx(own_name.encode(), 0),))

"""What a safetensors layout does not say about a state_dict: its order, ties and module versions.

All are entries of the model's metadata, which every later version copies. A tied name is an entry
whose value is the name of a stored tensor, as `safetensors.torch.save_model` writes it.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors.dtypes import ITEM_SIZES, Array
from lomara.protocol.tensors.layout import Layout, TensorEntry, format_names
from lomara.protocol.tensors.members import select_member_tensors

# A JSON array: for each name in the submitted order, its index among the sorted names.
ORDER_KEY = "lomara.order"
# Present if that order is only a dictionary's or a file's, and was not declared.
UNCONFIRMED_ORDER_KEY = "lomara.unconfirmed_order"
# A JSON array of the tied names. Present if another entry's value is also a tensor's name.
TIES_KEY = "lomara.ties"
# The `_metadata` attribute of a PyTorch state_dict, as JSON.
MODULES_KEY = "lomara.modules"
NAMING_KEYS = (ORDER_KEY, UNCONFIRMED_ORDER_KEY, TIES_KEY, MODULES_KEY)
# Transformers 4 refuses a file whose metadata lacks this entry.
FORMAT_KEY, PYTORCH_FORMAT = "format", "pt"
# In a merged job's model, this prefix and a task's name have that member's entries as JSON.
MEMBER_KEY_PREFIX = "lomara.member/"
# In a merged job's model: the trunk tensors whose names begin like a head's, with `task/`, as JSON.
PREFIXED_TRUNK_KEY = MEMBER_KEY_PREFIX + "/trunk"

_Value = TypeVar("_Value")


class TensorNaming(NamedTuple):
    names: list[str]  # Stored and tied, in the submitted order.
    ties: dict[str, str]  # The stored name of each tied name.
    is_ordered: bool  # Whether the order of `names` was declared.
    metadata: dict[str, str]  # The entries that a merge keeps for this member.


def is_positional(names: Collection[str]) -> bool:
    """Whether the names are the indices of a list of arrays."""
    return set(names) == set(map(str, range(len(names))))


def encode_order(names: Sequence[str], *, is_declared: bool) -> dict[str, str]:
    """Return the metadata entries of an order. `names` includes the tied names."""
    if is_positional(names):
        return {}
    indices = {name: index for index, name in enumerate(sorted(names))}
    entries = {ORDER_KEY: msgspec.json.encode([indices[name] for name in names]).decode()}
    return entries if is_declared else {**entries, UNCONFIRMED_ORDER_KEY: "may be a loader's"}


def remove_order(metadata: Mapping[str, str]) -> dict[str, str]:
    return {key: metadata[key] for key in metadata if key not in (ORDER_KEY, UNCONFIRMED_ORDER_KEY)}


def add_format(metadata: Mapping[str, str], names: Collection[str]) -> dict[str, str]:
    """Return `metadata` with a FORMAT_KEY, unless that would read as a tie to one of `names`."""
    return dict(metadata) if PYTORCH_FORMAT in names else {FORMAT_KEY: PYTORCH_FORMAT, **metadata}


def declare_order(naming: TensorNaming, tensor_order: Sequence[str]) -> TensorNaming:
    """Apply the task key `tensor_order`, which must list each of the model's names once."""
    names = list(tensor_order)
    mismatches = {
        "repeats": {name for name, count in Counter(names).items() if count > 1},
        "has the unknown name": set(names) - set(naming.names),
        "lacks": set(naming.names) - set(names),
    }
    if faults := [f"{verb} {format_names(x)}" for verb, x in mismatches.items() if x]:
        raise LomaraError(
            "invalid",
            f"key `tensor_order` {', and '.join(faults)}; expected each of the model's "
            f"{len(naming.names)} tensor names once, tied names included",
        )
    if is_positional(names) and names != naming.names:
        raise LomaraError(
            "invalid", "key `tensor_order` contradicts the model's names, which are indices"
        )
    metadata = remove_order(naming.metadata) | encode_order(names, is_declared=True)
    return TensorNaming(names, naming.ties, True, add_format(metadata, names))


def find_tie_entries(stored: Collection[str], metadata: Mapping[str, str]) -> dict[str, str]:
    """Return the entries that have the form of a tie, except those that TIES_KEY omits."""
    tied_names = _decode_entry(metadata, TIES_KEY, set[str])
    return {
        key: value
        for key, value in metadata.items()
        # An entry such as epoch = "3" does not tie a name to a positional tensor.
        if value in stored and key not in stored and key.isdigit() == value.isdigit()
        if tied_names is None or key in tied_names
    }


def decode_module_metadata(naming: TensorNaming) -> dict[str, Any]:
    """Return a new copy of the submitted state_dict's `_metadata`, which PyTorch may modify."""
    return _decode_entry(naming.metadata, MODULES_KEY, dict[str, Any]) or {}


def read_naming(layout: Layout) -> TensorNaming:
    return _decode_naming(layout.tensors, layout.metadata)


def read_member_naming(layout: Layout, member: Member, members: Sequence[Member]) -> TensorNaming:
    """Return the naming of member's own model, from the layout of its job's model."""
    if len(members) == 1:
        return read_naming(layout)
    text = layout.metadata.get(MEMBER_KEY_PREFIX + member.task)
    metadata = msgspec.json.decode(text, type=dict[str, str]) if text else layout.metadata
    stored = select_member_tensors(layout.tensors, member, members)
    # A head's offset depends on its task's name, so the offsets do not give the member's order.
    return _decode_naming(dict.fromkeys(_sort_canonically(stored)), metadata)


def encode_member_naming(layout: Layout, member: Member) -> dict[str, str]:
    """Return the entry from which read_member_naming restores the naming of `layout`."""
    naming = read_naming(layout)
    entries = naming.metadata
    if ORDER_KEY not in entries and list(layout.tensors) != _sort_canonically(layout.tensors):
        entries = entries | encode_order(naming.names, is_declared=False)
    if not entries:
        return {}
    return {MEMBER_KEY_PREFIX + member.task: msgspec.json.encode(entries).decode()}


def _sort_canonically(stored: Mapping[str, TensorEntry]) -> list[str]:
    """Return the names in the order of create_layout."""
    return sorted(stored, key=lambda name: (-ITEM_SIZES[stored[name].dtype], name))


def _decode_entry(metadata: Mapping[str, str], key: str, value_type: type[_Value]) -> _Value | None:
    """Return None if the entry is absent, or another program wrote something else under `key`."""
    try:
        return msgspec.json.decode(metadata.get(key, ""), type=value_type)
    except msgspec.MsgspecError:
        return None


def _decode_naming(stored: Collection[str], metadata: Mapping[str, str]) -> TensorNaming:
    ties = find_tie_entries(stored, metadata)
    entries = ties | {key: metadata[key] for key in (*NAMING_KEYS, FORMAT_KEY) if key in metadata}
    names = [*stored, *ties]
    if is_positional(names):
        return TensorNaming(sorted(names, key=int), ties, True, remove_order(entries))
    indices = _decode_entry(metadata, ORDER_KEY, list[int]) or []
    # Another program may have changed the tensors and kept the metadata.
    if sorted(indices) != list(range(len(names))):
        return TensorNaming(names, ties, False, remove_order(entries))
    names.sort()
    is_declared = UNCONFIRMED_ORDER_KEY not in metadata
    return TensorNaming([names[index] for index in indices], ties, is_declared, entries)


def expand_tensors(stored: Mapping[str, Array], naming: TensorNaming) -> dict[str, Array]:
    """Return the state_dict: in order, and with a copy for each tied name."""
    return {
        name: stored[naming.ties[name]].copy() if name in naming.ties else stored[name]
        for name in naming.names
    }


def drop_tied_tensors(trained: Mapping[str, Array], naming: TensorNaming) -> dict[str, Array]:
    """Return the tensors of a trained state_dict that the model stores.

    Some writers omit a tied name without recording it, so an unknown duplicate is dropped too.
    """
    known_names = set(naming.names)
    stored = {name: trained[name] for name in trained if name not in naming.ties}
    for name, tensor in trained.items():
        if (target := naming.ties.get(name)) is not None:
            if (shape := stored.setdefault(target, tensor).shape) != tensor.shape:
                raise LomaraError(
                    "invalid",
                    f"the model ties {name!r} to {target!r}, but their trained shapes are "
                    f"{tensor.shape} and {shape}; save_model records a slice as a tie, so "
                    "submit the network's state_dict",
                )
            if not np.array_equal(stored[target], tensor, equal_nan=True):
                raise LomaraError(
                    "invalid",
                    f"the model ties {name!r} to {target!r}, but their trained values differ; "
                    "tie them in the trainer, or submit separate tensors",
                )
        elif name not in known_names and any(
            np.array_equal(trained[other], tensor) for other in known_names & trained.keys()
        ):
            del stored[name]
    return stored


def find_head_tasks(layout: Layout) -> dict[str, str]:
    """Map each head tensor of a merged job's model to its task, without the members' patterns.

    A trunk tensor is absent, or maps to a name that no member has.
    """
    text = layout.metadata.get(PREFIXED_TRUNK_KEY, "[]")
    names = layout.tensors.keys() - msgspec.json.decode(text, type=set[str])
    return {name: name.partition("/")[0] for name in names if "/" in name}

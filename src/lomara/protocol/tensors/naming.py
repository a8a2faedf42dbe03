"""What a safetensors layout does not say about a state_dict: its order and its tied names.

Both are in the model's metadata. A tied name is an entry whose value is the name of a stored
tensor, as `safetensors.torch.save_model` writes it.
"""

import contextlib
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member
from lomara.protocol.tensors.dtypes import ITEM_SIZES, Array
from lomara.protocol.tensors.layout import Layout, TensorEntry
from lomara.protocol.tensors.members import select_member_tensors

# A JSON array: for each name in the state_dict's order, its index among the sorted names.
ORDER_KEY = "lomara.order"
# Present if that order may be a file loader's instead of the network's. Earlier releases ignore it.
UNCONFIRMED_ORDER_KEY = "lomara.unconfirmed_order"
# In a merged job's model, this prefix and a task's name have that member's entries as JSON.
MEMBER_KEY_PREFIX = "lomara.member/"


class TensorNaming(NamedTuple):
    names: list[str]  # Stored and tied, in the submitted order, or else in a file's.
    ties: dict[str, str]  # The stored name of each tied name.
    is_ordered: bool  # Whether `names` is known to be in the network's order.
    metadata: dict[str, str]  # The entries that say this.


def is_positional(names: Sequence[str]) -> bool:
    """Whether the names are the indices of a list of arrays."""
    return set(names) == set(map(str, range(len(names))))


def encode_naming(
    names: Sequence[str], ties: Mapping[str, str], *, is_confirmed: bool
) -> dict[str, str]:
    """Return the metadata of a model. `names` is in the submitted order, with the tied names."""
    if is_positional(names):
        return dict(ties)
    indices = {name: index for index, name in enumerate(sorted(names))}
    entries = {**ties, ORDER_KEY: msgspec.json.encode([indices[name] for name in names]).decode()}
    return entries if is_confirmed else {**entries, UNCONFIRMED_ORDER_KEY: "may be a loader's"}


def read_naming(layout: Layout) -> TensorNaming:
    return _decode_naming(layout.tensors, layout.metadata, is_merged=False)


def read_member_naming(layout: Layout, member: Member, members: Sequence[Member]) -> TensorNaming:
    """Return the naming of member's own model, from the layout of its job's model."""
    text = layout.metadata.get(MEMBER_KEY_PREFIX + member.task) if len(members) > 1 else None
    metadata = msgspec.json.decode(text, type=dict[str, str]) if text else layout.metadata
    stored = select_member_tensors(layout.tensors, member, members)
    return _decode_naming(stored, metadata, is_merged=len(members) > 1)


def _decode_naming(
    stored: Mapping[str, TensorEntry], metadata: Mapping[str, str], *, is_merged: bool
) -> TensorNaming:
    ties = {
        key: value
        for key, value in metadata.items()
        # An entry such as epoch = "3" does not tie a name to a positional tensor.
        if value in stored and key not in stored and key.isdigit() == value.isdigit()
    }
    names = [*stored, *ties]
    if is_positional(names):
        return TensorNaming(sorted(names, key=int), ties, True, ties)
    # Another program may have changed the tensors and kept the metadata.
    with contextlib.suppress(msgspec.MsgspecError):
        indices = msgspec.json.decode(metadata.get(ORDER_KEY, ""), type=list[int])
        if sorted(indices) == list(range(len(names))):
            names.sort()
            entries = {**ties, ORDER_KEY: metadata[ORDER_KEY]}
            if not (is_ordered := UNCONFIRMED_ORDER_KEY not in metadata):
                entries[UNCONFIRMED_ORDER_KEY] = metadata[UNCONFIRMED_ORDER_KEY]
            return TensorNaming([names[index] for index in indices], ties, is_ordered, entries)
    if is_merged:
        # A head's offset depends on its task's name. This is create_layout's order for one member.
        names = [*sorted(stored, key=lambda name: (-ITEM_SIZES[stored[name].dtype], name)), *ties]
    return TensorNaming(names, ties, False, ties)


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

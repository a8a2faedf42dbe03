"""Writes a task's declared order and ties into its model's metadata, once."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import Member, TensorOrders
from lomara.protocol.tensors.digests import compute_digest
from lomara.protocol.tensors.layout import (
    Buffer,
    Layout,
    format_names,
    parse_layout,
    replace_metadata,
)
from lomara.protocol.tensors.naming import (
    FORMAT_KEY,
    MEMBER_KEY_PREFIX,
    ORDER_KEY,
    TIES_KEY,
    declare_order,
    encode_order,
    read_member_naming,
    read_naming,
    remove_order,
)


class InitialMetadata(NamedTuple):
    entries: dict[str, str]
    warnings: list[str]


def create_initial_metadata(layout: Layout, tensor_order: Sequence[str] | None) -> InitialMetadata:
    """Return the metadata of version 0, given the layout of the submitted file."""
    naming, entries, warnings = read_naming(layout), dict(layout.metadata), []
    has_declared_ties = naming.is_ordered or naming.metadata.keys() & {ORDER_KEY, TIES_KEY}
    if not has_declared_ties:
        tied_names = sorted(x for x in naming.ties if _is_parameter_name(x, naming.ties[x]))
        if tied_names:
            warnings.append(
                f"the file ties {format_names(tied_names)} to stored tensors; save_model records "
                "a slice in the same way, so if one is a slice, submit the network's state_dict"
            )
        if other_keys := naming.ties.keys() - tied_names:
            entries[TIES_KEY] = msgspec.json.encode(tied_names).decode()
            warnings.append(
                f"the file's metadata {format_names(other_keys)} names a tensor and stays text; "
                "if it is a tied parameter, submit the network's state_dict"
            )
    if tensor_order is not None:
        naming = read_naming(Layout(layout.header, layout.tensors, entries, layout.size))
        entries = remove_order(entries) | declare_order(naming, tensor_order).metadata
    return InitialMetadata(entries, warnings)


def _is_parameter_name(key: str, stored_name: str) -> bool:
    """Whether an entry key = stored_name is a tie of save_model, rather than free-form text."""
    attribute = key.rpartition(".")[2]
    return key.endswith((".weight", ".bias")) or attribute == stored_name.rpartition(".")[2]


def record_orders(model: Buffer, members: Sequence[Member], orders: TensorOrders) -> Buffer:
    """Return a job's model with its members' `tensor_order`. It is copied only if one is new."""
    layout = parse_layout(model)
    metadata = dict(layout.metadata)
    for member in members:
        if member.task not in orders:
            continue
        try:
            naming = declare_order(read_member_naming(layout, member, members), orders[member.task])
        except LomaraError:
            # The leader lacks the names of an earlier release's task. Its boxes report the error.
            continue
        if len(members) == 1:
            metadata = remove_order(metadata) | naming.metadata
        else:
            text = msgspec.json.encode(naming.metadata, order="sorted").decode()
            metadata[MEMBER_KEY_PREFIX + member.task] = text
    return model if metadata == layout.metadata else b"".join(replace_metadata(model, metadata))


def compute_content_digest(model: Buffer, *, has_tensor_order: bool) -> str:
    """Identify a submitted model. Its order counts only if the model itself declares it."""
    layout = parse_layout(model)
    metadata = {key: value for key, value in layout.metadata.items() if key != FORMAT_KEY}
    if has_tensor_order or not read_naming(layout).is_ordered:
        metadata = remove_order(metadata)
    return compute_digest(*replace_metadata(model, metadata))


def list_earlier_digests(model: Buffer) -> tuple[str, ...]:
    """Return the digests with which earlier releases may have stored the same submission."""
    layout = parse_layout(model)
    naming = read_naming(layout)
    orders = [encode_order(naming.names, is_declared=value) for value in (True, False)]
    if not naming.is_ordered or naming.names == [*layout.tensors, *naming.ties]:
        orders.append({})
    return tuple(compute_digest(*replace_metadata(model, naming.ties | order)) for order in orders)

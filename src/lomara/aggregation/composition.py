"""Conversion between the model of a merged job and the models of its members."""

from collections.abc import Sequence

import msgspec

from lomara.protocol.tasks import Member
from lomara.protocol.tensors import (
    Buffer,
    combine_member_tensors,
    parse_layout,
    select_member_tensors,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.naming import MEMBER_KEY_PREFIX, read_member_naming, read_naming


def compose_model(models: Sequence[Buffer], members: Sequence[Member]) -> memoryview:
    """Return the trunk of models[0] with the head of each member's model.

    Only the metadata that all models have in common is kept, so that none passes between tenants.
    Each member's order and tied names are kept under its own key.
    """
    tensors = combine_member_tensors([view_tensors(model) for model in models], members)
    layouts = [parse_layout(model) for model in models]
    metadata = dict(set.intersection(*(set(layout.metadata.items()) for layout in layouts)))
    for layout, member in zip(layouts, members, strict=True):
        if entries := read_naming(layout).metadata:
            metadata[MEMBER_KEY_PREFIX + member.task] = msgspec.json.encode(entries).decode()
    return serialize_tensors(tensors, metadata)


def extract_member(model: Buffer, member: Member, members: Sequence[Member]) -> memoryview:
    """Return member's own model, the trunk and its head, from the model of a merged job."""
    tensors = select_member_tensors(view_tensors(model), member, members)
    layout = parse_layout(model)
    common = {
        key: value
        for key, value in layout.metadata.items()
        if not key.startswith(MEMBER_KEY_PREFIX)
    }
    return serialize_tensors(tensors, common | read_member_naming(layout, member, members).metadata)

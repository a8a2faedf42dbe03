"""Conversion between the model of a merged job and the models of its members."""

from collections.abc import Sequence

import msgspec

from lomara.protocol.tasks import Member
from lomara.protocol.tensors import (
    Buffer,
    combine_member_tensors,
    parse_job_name,
    parse_layout,
    select_member_tensors,
    serialize_tensors,
    view_tensors,
)
from lomara.protocol.tensors.naming import (
    MEMBER_KEY_PREFIX,
    NAMING_KEYS,
    PREFIXED_TRUNK_KEY,
    encode_member_naming,
    read_member_naming,
)


def compose_model(
    models: Sequence[Buffer], members: Sequence[Member], trunk_model: Buffer | None = None
) -> memoryview:
    """Return the trunk of trunk_model, or else of models[0], with the head of each member's model.

    Only the metadata that all models have in common is kept, so that none passes between tenants.
    Each member's order and tied names are kept under its own key.
    """
    tensors = combine_member_tensors([view_tensors(model) for model in models], members)
    layouts = [parse_layout(model) for model in models]
    trunk_names = [name for name in tensors if parse_job_name(name, members)[0] is None]
    if trunk_model is not None:
        trunk = view_tensors(trunk_model)
        tensors |= {name: trunk[name] for name in trunk_names}
    if len(members) == 1:
        return serialize_tensors(tensors, layouts[0].metadata)
    metadata = dict(set.intersection(*(set(layout.metadata.items()) for layout in layouts)))
    metadata.pop(PREFIXED_TRUNK_KEY, None)
    for layout, member in zip(layouts, members, strict=True):
        metadata |= encode_member_naming(layout, member)
    prefixes = tuple(f"{member.task}/" for member in members)
    if prefixed_names := [name for name in trunk_names if name.startswith(prefixes)]:
        metadata[PREFIXED_TRUNK_KEY] = msgspec.json.encode(prefixed_names).decode()
    return serialize_tensors(tensors, metadata)


def extract_member(model: Buffer, member: Member, members: Sequence[Member]) -> memoryview:
    """Return member's own model, the trunk and its head, from the model of a merged job."""
    tensors = select_member_tensors(view_tensors(model), member, members)
    layout = parse_layout(model)
    common = {
        key: value
        for key, value in layout.metadata.items()
        if not key.startswith(MEMBER_KEY_PREFIX) and key not in NAMING_KEYS
    }
    return serialize_tensors(tensors, common | read_member_naming(layout, member, members).metadata)

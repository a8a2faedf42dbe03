"""Conversion between the model of a merged job and the models of its members."""

from collections.abc import Sequence

from lomara.protocol.tasks import Member
from lomara.protocol.tensors import (
    Buffer,
    combine_member_tensors,
    parse_layout,
    select_member_tensors,
    serialize_tensors,
    view_tensors,
)


def compose_model(models: Sequence[Buffer], members: Sequence[Member]) -> memoryview:
    """Return the trunk of models[0] with the head of each member's model.

    Only the metadata that all models have in common is kept, so that none passes between tenants.
    """
    tensors = combine_member_tensors([view_tensors(model) for model in models], members)
    metadata = set.intersection(*(set(parse_layout(model).metadata.items()) for model in models))
    return serialize_tensors(tensors, dict(metadata))


def extract_member(model: Buffer, member: Member, members: Sequence[Member]) -> memoryview:
    """Return member's own model, the trunk and its head, from the model of a merged job."""
    tensors = select_member_tensors(view_tensors(model), member, members)
    return serialize_tensors(tensors, parse_layout(model).metadata)

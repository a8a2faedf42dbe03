"""Tensor names in merged jobs: trunk tensors keep theirs, and head tensors become `task/name`."""

from collections.abc import Mapping, Sequence
from typing import TypeVar

from lomara.protocol.tasks import Member
from lomara.protocol.tensors.patterns import matches_any

Value = TypeVar("Value")


def get_job_name(name: str, member: Member, members: Sequence[Member]) -> str:
    """Return the name that the job of `members` uses for member's own tensor `name`."""
    if len(members) > 1 and matches_any(name, member.head_tensors):
        return f"{member.task}/{name}"
    return name


def parse_job_name(job_name: str, members: Sequence[Member]) -> tuple[Member | None, str]:
    """Return the member whose head has the tensor (None for the trunk), and its name there."""
    if len(members) == 1:
        is_head = matches_any(job_name, members[0].head_tensors)
        return (members[0] if is_head else None), job_name
    task, separator, name = job_name.partition("/")
    for member in members:
        if separator and member.task == task and matches_any(name, member.head_tensors):
            return member, name
    return None, job_name


def project_name(job_name: str, members: Sequence[Member], source_members: Sequence[Member]) -> str:
    """Return the name in the job of source_members of a tensor in the job of `members`."""
    member, name = parse_job_name(job_name, members)
    return name if member is None else get_job_name(name, member, source_members)


def select_member_tensors(
    tensors: Mapping[str, Value], member: Member, members: Sequence[Member]
) -> dict[str, Value]:
    """Return the trunk and member's head from a job's tensors, under the member's own names."""
    selected = {}
    for job_name, tensor in tensors.items():
        owner, name = parse_job_name(job_name, members)
        if owner is None or owner.task == member.task:
            selected[name] = tensor
    return selected


def combine_member_tensors(
    models: Sequence[Mapping[str, Value]], members: Sequence[Member]
) -> dict[str, Value]:
    """Return a job's tensors: the trunk of models[0] and the head of every model."""
    combined: dict[str, Value] = {}
    for model, member in zip(models, members, strict=True):
        for name, tensor in model.items():
            combined.setdefault(get_job_name(name, member, members), tensor)
    return combined

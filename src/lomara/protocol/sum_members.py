"""The members of a sum at a site with min_sum_size, as its gateways and its boxes record them."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from lomara.protocol.gateways import MAX_SUM_SIZE, get_task_key
from lomara.protocol.identifiers import get_lease_history_id
from lomara.protocol.values import Digest, Name


class SumMembers(Struct, frozen=True):
    boxes: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_SUM_SIZE)]  # Sorted.
    # Of the boxes' weights, by task and for a merged trunk. Two sums that differ in one weight
    # also reveal that box.
    weight_digests: dict[Name, Digest]
    proposal_id: str = ""  # By which the gateway that proposed it can withdraw it. Empty: final.

    def conflicts_with(self, other: "SumMembers") -> bool:
        """Whether at most one of two sums of the same SumBase may leave the site."""
        if self.boxes != other.boxes:
            return not set(self.boxes).isdisjoint(other.boxes)
        digests = self.weight_digests.items()
        return any(other.weight_digests.get(task, digest) != digest for task, digest in digests)

    def covers(self, other: "SumMembers") -> bool:
        """Whether a record of this sum also stands for `other`."""
        is_subset = other.weight_digests.items() <= self.weight_digests.items()
        return self.boxes == other.boxes and is_subset


class SumBase(NamedTuple):
    """What the updates of a sum were trained from."""

    task_keys: tuple[str, ...]
    version: int
    history_id: int
    model_digest: str


def create_sum_base(
    lease_id: str, tasks: Sequence[str], task_ids: Sequence[str], version: int, model_digest: str
) -> SumBase:
    keys = tuple(map(get_task_key, tasks, task_ids or [""] * len(tasks)))
    return SumBase(keys, version, get_lease_history_id(lease_id), model_digest)

"""Changes of etcd's membership, serialized by a committed lock.

The lock never expires, because etcd cannot fence a membership request. It is free again once the
change that it names is complete, so a holder that dies after its last step blocks nobody.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from lomara.config import ClusterConfig, NodeSpec
from lomara.consensus.client import NO_OPERATION, EtcdClient
from lomara.consensus.endpoints import get_peer_url
from lomara.consensus.keys import CLUSTER_KEY, GENERATION_KEY, MEMBERSHIP_LOCK_KEY
from lomara.consensus.messages import (
    EtcdMember,
    KeyValue,
    MemberList,
    Operation,
    TransactionResult,
    compare_unchanged,
    get_key,
    put_key,
)
from lomara.protocol.errors import LomaraError

TIMEOUT_SECONDS = 3.0


class MembershipLock(msgspec.Struct):
    node: str
    retired_ids: list[int]  # The members that the change removes.


@dataclass(frozen=True)
class Membership:
    """The committed membership, as read from the voter at `endpoint`."""

    client: EtcdClient
    endpoint: str
    cluster: ClusterConfig
    generation: int
    members: list[EtcdMember]
    stored_lock: KeyValue | None
    stored_cluster: KeyValue | None

    def get_lock_holder(self) -> str | None:
        if self.stored_lock is None:
            return None
        lock = msgspec.json.decode(self.stored_lock.value, type=MembershipLock)
        is_expected = any(node.name == lock.node for node in self.cluster.coordinators)
        is_voter = any(item.name == lock.node and not item.is_learner for item in self.members)
        is_retired = not any(item.id in lock.retired_ids for item in self.members)
        return None if is_retired and (is_voter or not is_expected) else lock.node

    async def remove_member(self, node: NodeSpec, operations: Sequence[Operation] = ()) -> None:
        """Take the lock for node, commit `operations` with it, and remove the node's member."""
        holder = self.get_lock_holder()
        if holder not in (None, node.name):
            raise LomaraError(
                "conflict",
                f"{node.name} waits for the membership change of {holder}. Start {holder}, or "
                f"if it is lost, run `lomara cluster replace {holder}` or "
                f"`lomara cluster remove {holder}`",
            )
        # A learner can only be the remainder of an interrupted rejoin.
        retired_ids = [
            item.id
            for item in self.members
            if item.is_learner or item.name == node.name or get_peer_url(node) in item.peer_urls
        ]
        lock = msgspec.json.encode(MembershipLock(node.name, retired_ids))
        await self.commit([put_key(MEMBERSHIP_LOCK_KEY, lock), *operations])
        for member_id in retired_ids:
            await self._change_members("remove", {"ID": member_id})

    async def add_learner(self, node: NodeSpec) -> dict[str, str]:
        """Return the peer URLs by member name, with which the learner must start."""
        peer_url = get_peer_url(node)
        members = await self._change_members("add", {"peerURLs": [peer_url], "isLearner": True})
        others = [item for item in members if peer_url not in item.peer_urls]
        return {f"id-{item.id}": item.peer_urls[0] for item in others} | {node.name: peer_url}

    def find_learner(self, node: NodeSpec) -> EtcdMember | None:
        # A member has a name once it has started and applied the log.
        return next((m for m in self.members if m.is_learner and m.name == node.name), None)

    async def promote(self, learner: EtcdMember) -> None:
        """Raises EtcdError until the learner has caught up."""
        await self._change_members("promote", {"ID": learner.id})

    async def commit(self, operations: Sequence[Operation]) -> None:
        """Run operations if neither the lock nor the node list has changed since the read."""
        request = {
            "compare": [
                compare_unchanged(MEMBERSHIP_LOCK_KEY, self.stored_lock),
                compare_unchanged(CLUSTER_KEY, self.stored_cluster),
            ],
            "success": operations,
        }
        result = await self.client.call(
            self.endpoint, "kv/txn", request, TransactionResult, TIMEOUT_SECONDS
        )
        if not result.succeeded:
            raise LomaraError("unavailable", "another membership change committed first")

    async def _change_members(self, action: str, request: dict[str, Any]) -> list[EtcdMember]:
        method = f"cluster/member/{action}"
        result = await self.client.call(self.endpoint, method, request, MemberList, TIMEOUT_SECONDS)
        return result.members


async def read_membership(
    client: EtcdClient, endpoint: str, initial_cluster: ClusterConfig
) -> Membership:
    """initial_cluster applies until the first change of the node list. Raises EtcdError."""
    reads = [get_key(MEMBERSHIP_LOCK_KEY), get_key(CLUSTER_KEY), get_key(GENERATION_KEY)]
    request = {"success": [*reads, NO_OPERATION]}
    result = await client.call(endpoint, "kv/txn", request, TransactionResult, TIMEOUT_SECONDS)
    # The member list is read locally, so it is current only after that transaction.
    listing = await client.call(endpoint, "cluster/member/list", {}, MemberList, TIMEOUT_SECONDS)
    stored_lock, stored_cluster, stored_generation = map(result.get_value, range(len(reads)))
    return Membership(
        client,
        endpoint,
        decode_cluster(stored_cluster) or initial_cluster,
        int(stored_generation.value) if stored_generation else 0,
        listing.members,
        stored_lock,
        stored_cluster,
    )


def decode_cluster(stored_cluster: KeyValue | None) -> ClusterConfig | None:
    return msgspec.json.decode(stored_cluster.value, type=ClusterConfig) if stored_cluster else None

"""Changes of etcd's membership, serialized by a committed lock.

The lock is free once the change that it names is complete. etcd cannot fence a membership request,
so the lock does not simply expire: a waiting node cancels a stalled change in a way that makes the
holder's delayed requests fail. See journal/membership-lock.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from lomara.config import ClusterConfig, NodeSpec
from lomara.consensus.checksums import has_valid_checksum, put_with_checksum
from lomara.consensus.client import NO_OPERATION, EtcdClient
from lomara.consensus.corruption import decode_json_value
from lomara.consensus.endpoints import get_peer_url
from lomara.consensus.keys import CLUSTER_KEY, GENERATION_KEY, HEAD_KEY, MEMBERSHIP_LOCK_KEY
from lomara.consensus.messages import (
    EtcdMember,
    KeyValue,
    MemberList,
    MemberStatus,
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
    is_cancelled: bool = False
    is_demotion: bool = False  # The others took the lock for `node`, because it was absent.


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
    # False until a takeover by this release: an earlier one may still read what this one stores.
    has_checksums: bool = True

    @property
    def voter_count(self) -> int:
        return MemberList(self.members).voter_count

    def put_value(self, key: bytes, value: object) -> Operation:
        """Return the operation that stores `value` as JSON."""
        content = msgspec.json.encode(value)
        return put_with_checksum(key, content) if self.has_checksums else put_key(key, content)

    def get_lock_holder(self) -> str | None:
        lock = decode_lock(self.stored_lock)
        is_retired = not any(item.id in lock.retired_ids for item in self.members)
        is_settled = (
            self._find_coordinator(lock.node) is None
            or any(item.name == lock.node and not item.is_learner for item in self.members)
            or (lock.is_cancelled and self.voter_count % 2 == 1)
        )
        return None if is_retired and is_settled else lock.node

    def get_demoted_name(self) -> str | None:
        """Return the coordinator whose demotion has begun, unless it has returned since."""
        lock = decode_lock(self.stored_lock)
        return self.get_lock_holder() if lock.is_demotion and not lock.is_cancelled else None

    def list_joining_coordinators(self) -> list[str]:
        """Return those that are neither voters, which may be down, nor demoted."""
        voters = [item for item in self.members if not item.is_learner]
        return [
            node.name
            for node in self.cluster.coordinators
            if node.name != self.get_demoted_name()
            and not any(_is_member_of(item, node) for item in voters)
        ]

    def can_demote(self, node: NodeSpec) -> bool:
        """Whether the quorum without `node` is f+1, and no other change is in progress."""
        node_count, own_ids = len(self.cluster.coordinators), self._list_member_ids(node)
        other_count = sum(not (m.is_learner or m.id in own_ids) for m in self.members)
        is_free = self.get_lock_holder() in (None, node.name)
        return is_free and node_count % 2 == 1 and other_count == node_count - 1

    def has_voter(self, node: NodeSpec) -> bool:
        own_ids = self._list_member_ids(node)
        return any(item.id in own_ids and not item.is_learner for item in self.members)

    async def begin_demotion(self, node: NodeSpec) -> None:
        """Take the lock for the absent `node` and remove its member, as its own rejoin would."""
        lock = MembershipLock(node.name, self._list_member_ids(node), is_demotion=True)
        await self._retire_members(lock)

    async def finish_demotion(self, node: NodeSpec, leader_term: int) -> None:
        """Add a learner that never starts, by which a cold start recognizes the demotion.

        `endpoint` must have led in leader_term before it listed `members` without node's voter.
        A write in that term then shows that neither it nor a later leader counts that voter.
        """
        if (await self.commit([NO_OPERATION])).header.raft_term != leader_term:
            raise LomaraError("unavailable", f"etcd's Raft term {leader_term} has ended")
        await self.add_learner(node)

    async def cancel_change(self) -> None:
        """Free the lock by leaving its holder as an ordinary voter that is down.

        The holder's removals are completed and its learner is removed, so a delayed `remove` or
        `promote` finds no member. A placeholder, a voter that has not started, takes its peer URL,
        so a delayed `add` fails too. It also keeps the next removal from shrinking the quorum.
        """
        lock = decode_lock(self.stored_lock)
        await self._retire_members(msgspec.structs.replace(lock, retired_ids=[], is_cancelled=True))
        node = self._find_coordinator(lock.node)
        # With an odd count, as when the holder is new, a placeholder would enlarge the quorum.
        if node and (await self._call_member_method("list", {})).voter_count % 2 == 0:
            await self._call_member_method("add", {"peerURLs": [get_peer_url(node)]})

    async def remove_member(self, node: NodeSpec, operations: Sequence[Operation] = ()) -> None:
        """Take the lock for node, commit `operations` with it, and remove the node's member."""
        holder = self.get_lock_holder()
        if holder not in (None, node.name):
            if decode_lock(self.stored_lock).is_demotion:
                # Only one coordinator at a time may lack a voter, or the quorum would shrink.
                await self.cancel_change()
                raise LomaraError("unavailable", f"the demotion of {holder} had to end first")
            raise LomaraError(
                "conflict",
                f"{node.name} waits for the membership change of {holder}. Start {holder}, or "
                f"if it is lost, run `lomara cluster replace {holder}` or "
                f"`lomara cluster remove {holder}`",
            )
        lock = MembershipLock(node.name, self._list_member_ids(node))
        await self._retire_members(lock, operations)

    async def remove_unlisted_member(self) -> None:
        """Remove one member of no coordinator, if the lock is free and each of them has its own.

        Otherwise it may be a replaced coordinator's, which the successor removes as it joins.
        """
        nodes = self.cluster.coordinators
        is_complete = all(any(_is_member_of(m, node) for m in self.members) for node in nodes)
        if self.stored_cluster and is_complete and (member_ids := self._list_unlisted_ids()):
            await self._retire_members(MembershipLock(f"id-{member_ids[0]}", member_ids[:1]))

    async def add_learner(self, node: NodeSpec) -> MemberList:
        """Return the members, with which the learner must start."""
        request = {"peerURLs": [get_peer_url(node)], "isLearner": True}
        return await self._call_member_method("add", request)

    def find_learner(self, node: NodeSpec) -> EtcdMember | None:
        # A member has a name once it has started and applied the log.
        return next((m for m in self.members if m.is_learner and m.name == node.name), None)

    def find_added_coordinator(self) -> str | None:
        """Return the only coordinator without a member, unless it has begun to join or rejoin."""
        nodes = self.cluster.coordinators
        names = [n.name for n in nodes if not any(_is_member_of(m, n) for m in self.members)]
        is_added = len(names) == 1 and len(self.members) == len(nodes) - 1
        return names[0] if is_added and self.get_lock_holder() != names[0] else None

    async def promote(self, learner: EtcdMember) -> None:
        """Raises EtcdError until the learner has caught up."""
        await self._call_member_method("promote", {"ID": learner.id})

    async def commit(self, operations: Sequence[Operation]) -> TransactionResult:
        """Run operations if neither the lock nor the node list has changed since the read."""
        request = {
            "compare": [
                compare_unchanged(MEMBERSHIP_LOCK_KEY, self.stored_lock),
                compare_unchanged(CLUSTER_KEY, self.stored_cluster),
            ],
            "success": operations,
        }
        result = await self.client.run_transaction(self.endpoint, request, TIMEOUT_SECONDS)
        if not result.succeeded:
            raise LomaraError("unavailable", "another membership change committed first")
        return result

    def _find_coordinator(self, name: str) -> NodeSpec | None:
        return next((node for node in self.cluster.coordinators if node.name == name), None)

    def _list_member_ids(self, node: NodeSpec) -> list[int]:
        """Return the node's members. A placeholder has no name, and a replaced node a new URL."""
        if own_ids := [item.id for item in self.members if _is_member_of(item, node)]:
            return own_ids
        return self._list_unlisted_ids()[:1]

    def _list_unlisted_ids(self) -> list[int]:
        nodes = self.cluster.coordinators
        return [m.id for m in self.members if not any(_is_member_of(m, n) for n in nodes)]

    async def _retire_members(
        self, lock: MembershipLock, operations: Sequence[Operation] = ()
    ) -> None:
        """Commit lock and remove its members, those of the last lock, and every learner."""
        listed_ids = {*lock.retired_ids, *decode_lock(self.stored_lock).retired_ids}
        # A learner can only be the remainder of an interrupted rejoin.
        lock.retired_ids = [m.id for m in self.members if m.is_learner or m.id in listed_ids]
        await self.commit([self.put_value(MEMBERSHIP_LOCK_KEY, lock), *operations])
        for member_id in lock.retired_ids:
            await self._call_member_method("remove", {"ID": member_id})

    async def _call_member_method(self, action: str, request: dict[str, Any]) -> MemberList:
        method = f"cluster/member/{action}"
        return await self.client.call(self.endpoint, method, request, MemberList, TIMEOUT_SECONDS)


def _is_member_of(member: EtcdMember, node: NodeSpec) -> bool:
    return member.name == node.name or get_peer_url(node) in member.peer_urls


async def read_membership(
    client: EtcdClient, endpoint: str, initial_cluster: ClusterConfig
) -> Membership:
    """initial_cluster applies until the first change of the node list. Raises EtcdError."""
    reads = [get_key(key) for key in (MEMBERSHIP_LOCK_KEY, CLUSTER_KEY, GENERATION_KEY, HEAD_KEY)]
    request = {"success": [*reads, NO_OPERATION]}
    result = await client.call(endpoint, "kv/txn", request, TransactionResult, TIMEOUT_SECONDS)
    # The member list is read locally, so it is current only after that transaction.
    listing = await client.call(endpoint, "cluster/member/list", {}, MemberList, TIMEOUT_SECONDS)
    stored_lock, stored_cluster, stored_generation, head = map(result.get_value, range(len(reads)))
    return Membership(
        client,
        endpoint,
        decode_cluster(stored_cluster) or initial_cluster,
        decode_generation(stored_generation),
        listing.members,
        stored_lock,
        stored_cluster,
        has_checksums=head is None or has_valid_checksum(head),
    )


async def read_leader_term(client: EtcdClient, endpoint: str) -> int | None:
    """Return the Raft term of the member at `endpoint` if it is etcd's leader. Raises EtcdError."""
    status = await client.call(endpoint, "maintenance/status", {}, MemberStatus, TIMEOUT_SECONDS)
    return status.header.raft_term if status.leader == status.header.member_id else None


def decode_cluster(stored_cluster: KeyValue | None) -> ClusterConfig | None:
    return decode_json_value(stored_cluster, ClusterConfig) if stored_cluster else None


def decode_lock(stored_lock: KeyValue | None) -> MembershipLock:
    return decode_json_value(stored_lock, MembershipLock) if stored_lock else MembershipLock("", [])


def decode_generation(stored_generation: KeyValue | None) -> int:
    return decode_json_value(stored_generation, int) if stored_generation else 0

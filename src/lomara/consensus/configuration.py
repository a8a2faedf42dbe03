"""etcd's member list, as its Raft snapshots and configuration changes record it."""

from collections.abc import Iterable
from enum import IntEnum

import msgspec
from msgspec import Struct, field

from lomara.consensus.protobuf import parse_message


class RaftMember(Struct, frozen=True):
    id: int
    peer_url: str
    is_learner: bool = False
    is_placeholder: bool = False  # A voter that was added without a disk, by a cancellation.


Configuration = tuple[RaftMember, ...]


def find_demoted_member(configuration: Configuration, node_count: int) -> RaftMember | None:
    """Return the learner, if the voters are even in number and their quorum is f+1 of node_count.

    A learner is added only once its node's former member can acknowledge nothing more, so these
    voters alone commit all that follows. See journal/demotion.md.
    """
    learners = [member for member in configuration if member.is_learner]
    voter_count = len(configuration) - len(learners)
    has_full_quorum = voter_count % 2 == 0 and voter_count // 2 + 1 >= (node_count + 1) // 2
    return learners[0] if learners and has_full_quorum else None


class ChangeType(IntEnum):
    ADD_VOTER = 0
    REMOVE = 1
    ADD_LEARNER = 3


class _Attributes(Struct, rename="camel"):
    peer_urls: list[str] | None = field(name="peerURLs", default=None)
    name: str = ""
    is_learner: bool = False
    is_promote: bool = False


class _StoreNode(Struct, rename="pascal"):
    value: str = ""
    children: "dict[str, _StoreNode] | None" = None

    def get_child(self, name: str) -> "_StoreNode":
        return (self.children or {}).get(name, _StoreNode("{}"))


class _Store(Struct, rename="pascal"):
    root: _StoreNode = field(default_factory=_StoreNode)


def replay_changes(store: bytes | None, changes: Iterable[bytes]) -> list[Configuration]:
    """Return the members in a snapshot's v2 store, and those after each ConfChange message.

    etcd validates a change when it applies it (ValidateConfigurationChange), so the log also holds
    changes that have no effect.
    """
    root = msgspec.json.decode(store or b"{}", type=_Store).root.get_child("0")
    removed_ids = {int(key, 16) for key in root.get_child("removed_members").children or ()}
    members = {}
    for key, node in (root.get_child("members").children or {}).items():
        attributes = _decode_attributes(node.get_child("raftAttributes").value)
        attributes.name = _decode_attributes(node.get_child("attributes").value).name
        members[int(key, 16)] = _create_member(int(key, 16), attributes)
    configurations = [tuple(members.values())]
    for change in changes:
        _apply_change(members, removed_ids, change)
        configurations.append(tuple(members.values()))
    return configurations


def _apply_change(members: dict[int, RaftMember], removed_ids: set[int], change: bytes) -> None:
    integers, strings = parse_message(change)
    change_type, member_id = integers.get(2, 0), integers.get(3, 0)
    if change_type == ChangeType.REMOVE:
        if members.pop(member_id, None):
            removed_ids.add(member_id)
        return
    attributes = _decode_attributes(strings.get(4, b"{}"))
    if member_id in members:
        if attributes.is_promote:
            members[member_id] = msgspec.structs.replace(members[member_id], is_learner=False)
    elif not (attributes.is_promote or member_id in removed_ids):
        member = _create_member(member_id, attributes)
        if not any(
            other.peer_url == member.peer_url or (other.is_learner and member.is_learner)
            for other in members.values()
        ):
            members[member_id] = member


def _decode_attributes(text: str | bytes) -> _Attributes:
    return msgspec.json.decode(text, type=_Attributes)


def _create_member(member_id: int, attributes: _Attributes) -> RaftMember:
    is_placeholder = not (attributes.name or attributes.is_learner)
    peer_url = attributes.peer_urls[0] if attributes.peer_urls else ""
    return RaftMember(member_id, peer_url, attributes.is_learner, is_placeholder)

"""The part of etcd's v3 JSON gateway that Lomara uses.

msgspec encodes bytes as base64, as the gateway does. The gateway omits zero values and sends
64-bit integers as strings, so responses have defaults and are decoded with strict=False.
"""

from typing import Any

from msgspec import Struct, field

Operation = dict[str, Any]
Comparison = dict[str, Any]


class KeyValue(Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class RangeResult(Struct):
    kvs: list[KeyValue] = []


class OperationResult(Struct):
    response_range: RangeResult = field(default_factory=RangeResult)


class ResponseHeader(Struct):
    cluster_id: int = 0
    revision: int = 0
    raft_term: int = 0
    member_id: int = 0


class TransactionResult(Struct):
    header: ResponseHeader = field(default_factory=ResponseHeader)
    succeeded: bool = False
    responses: list[OperationResult] = []

    def get_values(self, operation_index: int) -> list[KeyValue]:
        return self.responses[operation_index].response_range.kvs

    def get_value(self, operation_index: int) -> KeyValue | None:
        return next(iter(self.get_values(operation_index)), None)


class EtcdMember(Struct):
    id: int = field(name="ID")
    name: str = ""  # Empty until the member has started.
    peer_urls: list[str] = field(name="peerURLs", default_factory=list)
    is_learner: bool = field(name="isLearner", default=False)


class MemberList(Struct):
    members: list[EtcdMember] = []
    header: ResponseHeader = field(default_factory=ResponseHeader)

    @property
    def voter_count(self) -> int:
        return sum(not member.is_learner for member in self.members)


class Versions(Struct):
    server: str = field(name="etcdserver")
    cluster: str = field(name="etcdcluster")


class MemberStatus(Struct, rename="camel"):
    header: ResponseHeader = field(default_factory=ResponseHeader)
    leader: int = 0  # A member ID.
    db_size: int = 0
    db_size_in_use: int = 0


class AlarmList(Struct):
    alarms: list[dict[str, str]] = []


class Empty(Struct):
    """A response whose fields are not used."""


def compare_value(key: bytes, value: bytes) -> Comparison:
    """True if key exists and holds value."""
    return {"key": key, "target": "VALUE", "value": value}


def compare_unchanged(key: bytes, previous: KeyValue | None) -> Comparison:
    """True if key has not been written since `previous` was read; None means that it is absent."""
    return {"key": key, "target": "MOD", "mod_revision": previous.mod_revision if previous else 0}


def compare_same_value(key: bytes, previous: KeyValue | None) -> Comparison:
    """Like compare_unchanged, but also valid across a forced recovery, which resets revisions."""
    return compare_value(key, previous.value) if previous else compare_unchanged(key, None)


def get_key(key: bytes) -> Operation:
    return {"request_range": {"key": key}}


def get_range(start_key: bytes, end_key: bytes, limit: int) -> Operation:
    return {"request_range": {"key": start_key, "range_end": end_key, "limit": limit}}


def put_key(key: bytes, value: bytes) -> Operation:
    return {"request_put": {"key": key, "value": value}}


def delete_key(key: bytes) -> Operation:
    return {"request_delete_range": {"key": key}}


def delete_range(start_key: bytes, end_key: bytes) -> Operation:
    return {"request_delete_range": {"key": start_key, "range_end": end_key}}

"""A link's first frame: [version, hello]. Only programs of one LINK_VERSION are linked.

Every worker needs a link, so this also decides which workers exchange blobs, sums and tickets.
"""

from typing import TypeVar

import msgspec

from lomara.protocol.errors import LomaraError

# It rises only with a change that cannot wait for a cluster version: see versions.py.
LINK_VERSION = 4
# In the leader's answer to a request without an upgrade. A leader without LINK_VERSION omits it.
LINK_VERSION_HEADER = "Lomara-Link-Version"

_Hello = TypeVar("_Hello")


class LinkVersionError(LomaraError):
    def __init__(self, peer: str, leader: str, is_peer_outdated: bool) -> None:
        earlier, later = (peer, leader) if is_peer_outdated else (leader, peer)
        super().__init__(
            "conflict",
            f"{earlier} runs an earlier release of Lomara than {later}; upgrade {earlier}",
        )
        self.is_peer_outdated = is_peer_outdated


def encode_hello(hello: msgspec.Struct) -> bytes:
    return msgspec.msgpack.encode((LINK_VERSION, hello))


def decode_hello(data: bytes, hello_type: type[_Hello], peer: str, leader: str) -> _Hello:
    """`peer` and `leader` name the link's two ends in a LinkVersionError."""
    match msgspec.msgpack.decode(data):
        case [int(version), _] if version == LINK_VERSION:
            _, hello = msgspec.msgpack.decode(data, type=tuple[int, msgspec.Raw])
            return msgspec.msgpack.decode(hello, type=hello_type)
        case [int(version), *_]:
            raise LinkVersionError(peer, leader, is_peer_outdated=version < LINK_VERSION)
        case _:  # The releases without LINK_VERSION send a bare LinkHello.
            raise LinkVersionError(peer, leader, is_peer_outdated=True)

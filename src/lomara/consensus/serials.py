"""The serial numbers of the certificates that were issued to nodes.

A removal revokes them, because a copy of the cluster directory lacks those that were issued later.
"""

from lomara.consensus.client import EtcdClient
from lomara.consensus.keys import get_serial_key
from lomara.consensus.messages import get_range, put_key

_READ_TIMEOUT_SECONDS = 10.0
_WRITE_TIMEOUT_SECONDS = 1.0


async def store_node_serial(
    client: EtcdClient, name: str, serial: str, timeout: float = _WRITE_TIMEOUT_SECONDS
) -> None:
    operation = put_key(get_serial_key(name, serial), serial.encode())
    await client.write([], [operation], timeout=timeout)


async def read_node_serials(client: EtcdClient, name: str) -> list[str]:
    """An entry whose key and value differ is corrupt, and is omitted."""
    prefix = get_serial_key(name, "")
    operation = get_range(prefix, prefix + b"\xff", limit=0)  # 0: no limit.
    items = (await client.read([operation], _READ_TIMEOUT_SECONDS)).get_values(0)
    return [item.value.decode() for item in items if item.key == prefix + item.value]

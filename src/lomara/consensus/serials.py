"""The serial numbers of the certificates that were issued to nodes.

A removal revokes them, because a copy of the cluster directory lacks those that were issued later.
"""

from lomara.consensus.checksums import extract_payload, put_with_checksum
from lomara.consensus.client import EtcdClient
from lomara.consensus.keys import get_serial_key
from lomara.consensus.messages import get_range

_READ_TIMEOUT_SECONDS = 10.0
_WRITE_TIMEOUT_SECONDS = 1.0


async def store_node_serial(
    client: EtcdClient, name: str, serial: str, timeout: float = _WRITE_TIMEOUT_SECONDS
) -> None:
    operation = put_with_checksum(get_serial_key(name, serial), serial.encode())
    await client.write([], [operation], timeout=timeout)


async def read_node_serials(client: EtcdClient, name: str) -> list[str]:
    """Raises LogCorrupt. An earlier release's entry is omitted if its key and value differ."""
    prefix = get_serial_key(name, "")
    operation = get_range(prefix, prefix + b"\xff", limit=0)  # 0: no limit.
    items = (await client.read([operation], _READ_TIMEOUT_SECONDS)).get_values(0)
    serials = {item.key: extract_payload(item) for item in items}
    return [serial.decode() for key, serial in serials.items() if key == prefix + serial]

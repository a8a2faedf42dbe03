import contextlib
import ssl
import tracemalloc
from pathlib import Path

from lomara.config import NodeSpec
from lomara.deployment.initialize import create_cluster
from lomara.security.credentials import Credentials


def test_large_read_returns_every_byte_and_allocates_one_record(tmp_path: Path) -> None:
    node = NodeSpec(name="node0", roles=("coordinator", "aggregator"))
    directory = create_cluster(tmp_path / "cluster", [node])
    credentials = Credentials(directory.get_node_directory(node.name))
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = credentials.create_client_context().wrap_bio(downstream, upstream, False, "127.0.0.1")
    server = credentials.create_server_context().wrap_bio(upstream, downstream, True)
    for side in (client, server) * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    message = bytes(range(256)) * 80
    client.write(message)

    tracemalloc.start()
    records = [server.read(256 * 1024) for _ in range(2)]
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert b"".join(records) == message
    assert peak_bytes < 64 * 1024

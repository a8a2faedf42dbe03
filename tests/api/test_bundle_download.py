"""A box's download of a bundle from a coordinator, through a connection that drops."""

import asyncio
import contextlib
import random
from functools import partial

import pytest

from lomara.agent.connector import Connector
from lomara.agent.pacing import Link
from lomara.agent.site.bundles import BundleCache
from lomara.protocol import routes
from lomara.protocol.bundles import compute_bundle_digest, pack_bundle
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError
from lomara.testing.api_cluster import OPERATOR

FILE_BYTES = 1_000_000
MAX_CONNECTION_BYTES = 400_000
ATTEMPT_COUNT = 10


async def copy_bytes(reader, writer, max_bytes):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while max_bytes and (data := await reader.read(max_bytes)):
            writer.write(data)
            max_bytes -= len(data)


async def forward_connection(address, max_bytes, client_reader, client_writer):
    """Close the connection after max_bytes toward the client."""
    reader, writer = await asyncio.open_connection(*address.split(":"))
    await asyncio.gather(
        copy_bytes(client_reader, writer, FILE_BYTES), copy_bytes(reader, client_writer, max_bytes)
    )


@pytest.mark.parametrize("max_connection_bytes", [2 * FILE_BYTES, MAX_CONNECTION_BYTES])
async def test_bundle_arrives_although_connections_drop(
    api_cluster, tmp_path, max_connection_bytes
):
    archive = pack_bundle({"trainer.py": b"", "words.bin": random.Random(0).randbytes(FILE_BYTES)})
    path = routes.PUSH_BUNDLE.format_path(tenant="radiology")
    await api_cluster.send("POST", path, data=archive)
    address = api_cluster.get_address(api_cluster.leader)
    handler = partial(forward_connection, address, max_connection_bytes)
    cache, directory = BundleCache(tmp_path / "bundles"), None
    async with await asyncio.start_server(handler, "127.0.0.1") as proxy:
        proxy_address = f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        async with Connector([proxy_address], api_cluster.get_context(OPERATOR)) as connector:
            cache.download = partial(connector.download, downlink=Link(1e4), clock=REAL_TIME_CLOCK)
            for _ in range(ATTEMPT_COUNT):
                with contextlib.suppress(LomaraError):
                    directory, _ = await cache.fetch_bundle(compute_bundle_digest(archive))

    assert directory is not None, f"the bundle is incomplete after {ATTEMPT_COUNT} attempts"

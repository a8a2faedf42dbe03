"""A bundle's download continues at the byte at which it was interrupted."""

import asyncio
import random
import ssl

import pytest
from aiohttp import test_utils, web

from lomara.agent.connector import Connector
from lomara.agent.pacing import Link, Pacer
from lomara.coordinator.api import transfers
from lomara.protocol import routes
from lomara.protocol.bundles import compute_bundle_digest, pack_bundle
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.errors import LomaraError

CONTENT = random.Random(0).randbytes(200_000)


async def test_coordinator_sends_the_archive_from_an_offset(api_cluster, monkeypatch):
    monkeypatch.setattr(transfers, "CHUNK_BYTES", 50_000)
    archive = pack_bundle({"trainer.py": b"", "words.bin": CONTENT})
    await api_cluster.send("POST", routes.PUSH_BUNDLE.format_path(tenant="radiology"), data=archive)
    digest, size = compute_bundle_digest(archive), len(archive)
    offsets = {f"bytes={offset}-": offset for offset in (0, 1, 50_000, 120_000, size - 1)}

    for header, offset in (offsets | {f"bytes={size}-": 0, "bytes=1-2": 0}).items():
        reply = await api_cluster.call(routes.PULL_BUNDLE, headers={"Range": header}, bundle=digest)

        assert (reply.status, reply.body) == (206 if offset else 200, archive[offset:])


@pytest.mark.parametrize("supports_range", [False, True])
async def test_agent_keeps_a_partial_download_through_an_outage(monkeypatch, supports_range):
    offsets, has_received = [], asyncio.Event()
    acquire = Pacer.acquire

    async def record_chunk(pacer, size):
        has_received.set()
        return await acquire(pacer, size)

    monkeypatch.setattr(Pacer, "acquire", record_chunk)

    async def send_content(request):
        offsets.append(request.http_range.start)
        if len(offsets) == 2:
            return web.json_response({"code": "no_quorum", "message": "no leader"}, status=503)
        if len(offsets) == 3:
            offset = offsets[-1] if supports_range else 0
            return web.Response(status=206 if offset else 200, body=CONTENT[offset:])
        response = web.StreamResponse(headers={"Content-Length": str(len(CONTENT))})
        await response.prepare(request)
        await response.write(CONTENT[:1000])
        await has_received.wait()
        request.transport.close()
        return response

    async with (
        test_utils.RawTestServer(send_content) as server,
        Connector([f"127.0.0.1:{server.port}"], ssl.create_default_context()) as client,
    ):
        request = client._session._request
        monkeypatch.setattr(  # The server has no TLS.
            type(client._session),
            "_request",
            lambda _, method, url, **options: request(method, server.make_url("/"), **options),
        )
        with pytest.raises(LomaraError, match="no leader"):
            await client.download("/", Link(1e4), REAL_TIME_CLOCK)

        assert await client.download("/", Link(1e4), REAL_TIME_CLOCK) == CONTENT
        assert offsets == [0, 1000, 1000]

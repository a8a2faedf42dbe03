"""A worker that reaches the leader but not the box stays in the box's grants."""

import asyncio

import pytest
from support.bulk_service import CONTENT, UPLOAD, credentials, service
from support.waiting import run_ready_callbacks

from lomara.protocol.errors import LomaraError
from lomara.transport.messages import Download, Query, Upload
from lomara.transport.pool import ConnectionPool

__all__ = ["credentials", "service"]


class SilentWorker:
    """Its transfers time out at once. A query is answered once `recovered` is set."""

    def __init__(self):
        self.request_types = []
        self.recovered = asyncio.Event()


@pytest.fixture
def worker(service, monkeypatch):
    worker, send_request = SilentWorker(), ConnectionPool.send_request

    async def route_request(pool, address, request, channel=None):
        if address == service.address:
            return await send_request(pool, address, request, channel)
        worker.request_types.append(type(request))
        if not isinstance(request, Query):
            raise TimeoutError
        await worker.recovered.wait()
        raise LomaraError("not_found", "no complete update")

    monkeypatch.setattr(ConnectionPool, "send_request", route_request)
    return worker


async def test_only_one_transfer_waits_for_a_silent_worker_until_it_answers(service, worker):
    client, addresses = service.create_client(), ["silent:1", service.address]

    await client.download(lambda: addresses, "ticket", len)
    await client.upload(lambda: addresses, UPLOAD, [CONTENT])
    await client.download(lambda: addresses, "ticket", len)

    assert service.received == CONTENT
    assert worker.request_types == [Download, Query]

    worker.recovered.set()
    await run_ready_callbacks()
    await client.download(lambda: addresses, "ticket", len)

    assert worker.request_types == [Download, Query, Download]


async def test_every_transfer_first_tries_the_gateway_of_its_grant(service, worker):
    client, addresses = service.create_client(), ["north@silent:1", service.address]

    await client.download(lambda: addresses, "ticket", len)
    await client.upload(lambda: addresses, UPLOAD, [CONTENT])

    assert worker.request_types == [Download, Upload]

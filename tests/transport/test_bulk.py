"""The bulk transport against an in-process server, with and without TLS."""

import asyncio
import contextlib
import random
import ssl
import struct
from functools import partial

import pytest
from support.bulk_service import CONTENT, UPLOAD, Service, credentials, service

from lomara.protocol.addresses import parse_address
from lomara.protocol.box import Receipt
from lomara.protocol.errors import LomaraError
from lomara.security.credentials import Credentials
from lomara.transport import messages
from lomara.transport.box_client import BoxTransferClient
from lomara.transport.connection import Connection
from lomara.transport.dialer import open_stream

__all__ = ["credentials", "service"]


def create_uneven_pacer(seed: int):
    generator = random.Random(seed)

    async def pace(remaining_bytes: int) -> int:
        await asyncio.sleep(generator.choice([0, 0.001]))
        return min(remaining_bytes, generator.choice([1, 4096, 16_384, 70_000, 300_000]))

    return pace


async def download_model(service: Service, client: BoxTransferClient, pace=None) -> bytes:
    content = bytearray()
    await client.download(service.get_addresses, "ticket", content.extend, pace)
    return bytes(content)


@pytest.mark.parametrize("seed", range(3))
async def test_paced_transfers_share_one_connection(service: Service, seed: int) -> None:
    client, pace = service.create_client(), create_uneven_pacer(seed)

    assert await download_model(service, client, pace) == CONTENT
    body = [CONTENT[:10], b"", memoryview(CONTENT)[10:]]
    upload = await client.upload(service.get_addresses, UPLOAD, body, pace)

    assert await upload.wait_for_answer() == Receipt("box:1")
    assert service.received == CONTENT
    assert len(service.requests) == 2
    assert len(service.connections) == 1


@pytest.mark.parametrize("service", ["tls"], indirect=True)
async def test_damaged_tls_streams_leave_concurrent_transfers_intact(
    service: Service, credentials: Credentials
) -> None:
    async def send_damaged_records() -> None:
        stream = await open_stream(service.address, credentials.create_client_context(), 10)
        stream.get_extra_info("socket").send(b"\x17\x03\x03\x00\x20" + CONTENT[:5000])
        with contextlib.closing(stream), pytest.raises(ssl.SSLError, match="BAD_RECORD_MAC"):
            await Connection(stream).receive_stream(1, len)

    contents = await asyncio.gather(
        *(
            download_model(service, service.create_client(), create_uneven_pacer(seed))
            for seed in range(8)
        ),
        *(send_damaged_records() for _ in range(8)),
    )

    assert contents[:8] == [CONTENT] * 8
    assert len(service.requests) == 8


async def test_interrupted_download_resumes(service: Service) -> None:
    service.failure_count = 3

    assert await download_model(service, service.create_client()) == CONTENT
    assert service.requests[-1].offset > 0


async def test_interrupted_upload_resumes_across_parts(service: Service) -> None:
    service.failure_count = 2
    body = [CONTENT[start : start + 100_000] for start in range(0, len(CONTENT), 100_000)]

    upload = await service.create_client().upload(service.get_addresses, UPLOAD, body)

    assert await upload.wait_for_answer() == Receipt("box:1")
    assert service.received == CONTENT


async def test_lost_answer_is_queried_without_resending(service: Service) -> None:
    service.drops_answer = True

    upload = await service.create_client().upload(service.get_addresses, UPLOAD, [CONTENT])

    assert await upload.wait_for_answer() == Receipt("box:1")
    assert service.requests == [UPLOAD, messages.Query("ticket")]


async def test_only_retryable_errors_are_retried(service: Service) -> None:
    service.errors = [LomaraError("overloaded", "busy"), LomaraError("lease_ended", "too late")]

    with pytest.raises(LomaraError, match="too late"):
        await download_model(service, service.create_client())
    assert len(service.requests) == 2


async def test_silent_server_is_replaced_by_the_next_address(service: Service) -> None:
    writers = []
    silent = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0)
    addresses = [f"127.0.0.1:{silent.sockets[0].getsockname()[1]}", service.address]
    content = bytearray()

    client = service.create_client(timeout_seconds=0.3)
    await client.download(lambda: addresses, "ticket", content.extend)

    assert content == CONTENT
    assert writers
    silent.close()
    for writer in writers:
        writer.close()


async def test_header_larger_than_one_read_is_received(service: Service) -> None:
    ticket = "t" * 400_000

    await service.create_client().download(service.get_addresses, ticket, len)

    assert service.requests == [messages.Download(ticket)]


async def test_transfer_passes_through_a_connect_proxy(service: Service) -> None:
    heads = []

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while data := await reader.read(65536):
            writer.write(data)

    async def serve_tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        target_reader, target_writer = await asyncio.open_connection(
            *parse_address(service.address)
        )
        writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
        copies = copy_stream(reader, target_writer), copy_stream(target_reader, writer)
        await asyncio.gather(*copies, return_exceptions=True)
        writer.close()
        target_writer.close()

    proxy = await asyncio.start_server(serve_tunnel, "127.0.0.1", 0)
    url = f"http://user:secret@127.0.0.1:{proxy.sockets[0].getsockname()[1]}"

    assert await download_model(service, service.create_client(proxy=url)) == CONTENT
    assert heads[0].startswith(f"CONNECT {service.address} HTTP/1.1\r\n".encode())
    assert b"Proxy-Authorization: Basic dXNlcjpzZWNyZXQ=\r\n" in heads[0]
    proxy.close()


def encode_frame(header: bytes) -> bytes:
    return struct.pack("!I", len(header)) + header


async def exchange_bytes(address: str, data: bytes) -> bytes:
    reader, writer = await asyncio.open_connection(*parse_address(address))
    writer.write(data)
    (size,) = struct.unpack("!I", await reader.readexactly(4))
    reply = await reader.readexactly(size)
    writer.close()
    return reply


@pytest.mark.parametrize("service", ["plain"], indirect=True)
@pytest.mark.parametrize(
    ("data", "expected_code"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", b"too_large"),
        (encode_frame(b""), b"invalid"),
        (encode_frame(b'{"type": "download", "ticket": "\xff"}'), b"invalid"),
        (encode_frame(b'{"type": "download", "ticket": "t", "offset": -1}'), b"invalid"),
        (encode_frame(b'{"type": "download", "ticket": "t", "note": "text"}'), b"invalid"),
        (encode_frame(b'{"x": ' + b"[" * 100_000), b"invalid"),
        (
            encode_frame(b'{"type": "get_blob", "id": "../key", "digest": "", "size": 1}'),
            b"invalid",
        ),
    ],
    ids=range(7),
)
async def test_malformed_request_is_refused(
    service: Service, data: bytes, expected_code: bytes
) -> None:
    assert b'"code":"%s"' % expected_code in await exchange_bytes(service.address, data)
    assert not service.requests


@pytest.mark.parametrize("service", ["plain"], indirect=True)
async def test_every_mutated_header_gets_a_reply(service: Service, caplog) -> None:
    generator = random.Random(2)
    for _ in range(300):
        header = bytearray(b'{"type":"query","ticket":"abc"}')
        for _ in range(generator.randint(1, 4)):
            header[generator.randrange(len(header))] = generator.randrange(256)

        reply = await exchange_bytes(service.address, encode_frame(header))

        assert b'"code":"invalid"' in reply or b'"receipt"' in reply
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


async def test_connections_beyond_max_idle_count_are_kept_only_while_recent(service, monkeypatch):
    client = service.create_client(max_idle_count=1)
    download = partial(client.download, service.get_addresses, "ticket", len)

    for _ in range(2):
        await asyncio.gather(download(), download(), download())
    assert len(service.connections) == 3

    monkeypatch.setattr("lomara.transport.pool._RECENT_USE_SECONDS", 0.0)
    await download()
    assert len(client.list_transports()) == 1

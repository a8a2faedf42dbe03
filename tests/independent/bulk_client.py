"""The bulk connection of docs/protocol.md, with one connection for each request."""

import asyncio
import contextlib
import hashlib
import json
import ssl
from collections.abc import AsyncIterator, Callable

import xxhash

from independent.api_client import RetryableError
from independent.record import Json

SILENCE_TIMEOUT_SECONDS = 5.0


class BulkError(RetryableError):
    """An `error` reply, which decides nothing about the update."""


def compute_digest(content: bytes) -> str:
    return xxhash.xxh3_128(content).hexdigest()


def parse_address(address: str) -> tuple[str, int, str]:
    """Return the host, the port and the server name of `host:port` or `SITE@host:port`."""
    site, _, host_and_port = address.rpartition("@")
    host, _, port = host_and_port.rpartition(":")
    gateway_name = f"{hashlib.sha256(site.encode()).hexdigest()[:32]}.gateway.invalid"
    return host, int(port), gateway_name if site else host


@contextlib.asynccontextmanager
async def send_request(
    tls: ssl.SSLContext, address: str, message: Json
) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    host, port, name = parse_address(address)
    try:
        async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(
                host, port, ssl=tls, server_hostname=name
            )
        try:
            frame = json.dumps(message).encode()
            writer.write(len(frame).to_bytes(4, "big") + frame)
            yield reader, writer
        finally:
            writer.transport.abort()
    except (OSError, asyncio.IncompleteReadError) as error:
        raise RetryableError(repr(error)) from error


async def read_reply(reader: asyncio.StreamReader) -> Json:
    while True:
        async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
            length = int.from_bytes(await reader.readexactly(4), "big")
            reply = json.loads(await reader.readexactly(length))
        if reply["type"] == "error":
            raise BulkError(reply["code"])
        if reply["type"] != "pending":
            return reply


async def download_model(tls: ssl.SSLContext, address: str, ticket: str) -> bytes:
    async with send_request(tls, address, {"type": "download", "ticket": ticket}) as (reader, _):
        size = (await read_reply(reader))["size"]
        return await asyncio.wait_for(reader.readexactly(size), SILENCE_TIMEOUT_SECONDS)


async def upload_update(
    tls: ssl.SSLContext,
    address: str,
    ticket: str,
    update: bytes,
    sample_count: int,
    on_received: Callable[[], None],
    on_continue: Callable[[int], int | None] = lambda offset: None,
) -> Json:
    """Return the receipt or the rejection.

    on_continue gets the worker's offset. If it returns another, the connection is dropped there.
    """
    request = {
        "type": "upload",
        "ticket": ticket,
        "size": len(update),
        "digest": compute_digest(update),
        "sample_count": sample_count,
    }
    async with send_request(tls, address, request) as (reader, writer):
        reply = await read_reply(reader)
        if reply["type"] == "continue":
            end_offset = on_continue(reply["offset"])
            writer.write(update[reply["offset"] : end_offset])
            if end_offset is not None:
                await writer.drain()
                raise ConnectionAbortedError("the box interrupts the upload")
            reply = await read_reply(reader)
        if reply["type"] == "received":
            on_received()
            reply = await read_reply(reader)
        return reply


async def query_answer(tls: ssl.SSLContext, address: str, ticket: str) -> Json:
    async with send_request(tls, address, {"type": "query", "ticket": ticket}) as (reader, _):
        reply = await read_reply(reader)
        return await read_reply(reader) if reply["type"] == "received" else reply

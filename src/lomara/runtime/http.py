"""The serving side of aiohttp."""

import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import msgspec
from aiohttp import web

from lomara.runtime.sockets import create_listening_socket


@asynccontextmanager
async def serve_application(
    app: web.Application,
    host: str,
    port: int,
    *,
    shutdown_seconds: float,
    ssl_context: ssl.SSLContext | None = None,
    backlog: int = 128,
) -> AsyncIterator[int]:
    """Listen and yield the bound port. On exit, open requests get shutdown_seconds to finish."""
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=shutdown_seconds)
    await runner.setup()
    try:
        listener = create_listening_socket(host, port, backlog)
        await web.SockSite(runner, listener, ssl_context=ssl_context, backlog=backlog).start()
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()


def create_json_response(body: msgspec.Struct, status: int = 200) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(body), status=status, content_type="application/json"
    )

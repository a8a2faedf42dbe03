"""Liveness and readiness over plain HTTP, for an orchestrator that has no certificate."""

import asyncio
import contextlib
import ssl
from collections.abc import Awaitable, Callable, Mapping

import aiohttp
from aiohttp import web

from lomara.protocol.addresses import parse_address
from lomara.protocol.errors import LomaraError
from lomara.runtime.http import serve_application

READINESS_PATH = "/readyz"
_TIMEOUT_SECONDS = 2.0


async def _describe_start() -> str:
    return "starting"


class Readiness:
    def __init__(self) -> None:
        # Returns why the program is not ready, or an empty string. Anyone may read the text.
        self.find_problem: Callable[[], Awaitable[str]] = _describe_start


async def run_with_probes(
    address: str | None, main: Callable[[Readiness], Awaitable[None]]
) -> None:
    """While `main` runs, answer /healthz and /readyz at `address`, if there is one."""
    readiness = Readiness()

    async def get_health(_: web.Request) -> web.Response:
        return web.Response(text="alive\n")

    async def get_readiness(_: web.Request) -> web.Response:
        problem = await readiness.find_problem()
        return web.Response(status=503 if problem else 200, text=f"{problem or 'ready'}\n")

    async with contextlib.AsyncExitStack() as stack:
        if address:
            app = web.Application()
            app.add_routes(
                [web.get("/healthz", get_health), web.get(READINESS_PATH, get_readiness)]
            )
            server = serve_application(app, *parse_address(address), shutdown_seconds=0.1)
            try:
                await stack.enter_async_context(server)
            except OSError as error:
                raise LomaraError(
                    "conflict", f"cannot listen on --probe-address {address}: {error.strerror}"
                ) from error
        await main(readiness)


async def describe_unready_servers(
    origins: Mapping[str, str], context: ssl.SSLContext, server_name: str | None = None
) -> str:
    """Ask a program's own servers. `origins` has each one's scheme://host:port, by its name."""

    async def is_ready(origin: str) -> bool:
        with contextlib.suppress(OSError, aiohttp.ClientError):
            url = origin + READINESS_PATH
            async with session.get(url, ssl=context, server_hostname=server_name) as response:
                return response.ok
        return False

    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_TIMEOUT_SECONDS)) as session:
        answers = await asyncio.gather(*map(is_ready, origins.values()))
    names = [name for name, answer in zip(origins, answers, strict=True) if not answer]
    return f"not serving: {', '.join(names)}" if names else ""

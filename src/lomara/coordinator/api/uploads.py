"""Tells a client whether its unanswered upload is still being stored, or its connection is lost."""

import asyncio
from collections.abc import Awaitable, Callable

from aiohttp import web

from lomara.protocol import api
from lomara.security.identity import Identity

# Real seconds for which an upload still counts after its end, while the response travels.
RESPONSE_SECONDS = 10.0


class ActiveUploads:
    """Each step of an upload fails once it stalls, so a client may wait while it is listed."""

    def __init__(self) -> None:
        self._keys: list[str] = []  # The idempotency key of each attempt.

    def __contains__(self, key: str) -> bool:
        return bool(key) and key in self._keys

    async def track_upload(
        self,
        handler: Callable[[web.Request, Identity | None], Awaitable[bytes]],
        request: web.Request,
        identity: Identity | None,
    ) -> bytes:
        key = request.headers.get(api.IDEMPOTENCY_HEADER, "")
        self._keys.append(key)
        try:
            return await handler(request, identity)
        finally:
            asyncio.get_running_loop().call_later(RESPONSE_SECONDS, self._keys.remove, key)

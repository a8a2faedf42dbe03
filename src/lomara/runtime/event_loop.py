"""The event loop of long-running processes."""

import ipaddress
import socket
from functools import partial
from typing import Any

import uvloop

from lomara.runtime.concurrency import SingleFlight, call_in_thread


class EventLoop(uvloop.Loop):
    """Resolves each name in its own thread.

    libuv runs two lookups at a time, so DNS queries that time out for one lost host would delay
    every connection to the others.
    """

    def __init__(self) -> None:
        super().__init__()
        self._lookups: SingleFlight[Any] = SingleFlight()

    async def getaddrinfo(self, host: Any, port: Any, **options: int) -> Any:
        if _is_ip_address(host):
            return await super().getaddrinfo(host, port, **options)
        resolve_host = partial(call_in_thread, socket.getaddrinfo, host, port, **options)
        return await self._lookups.run(repr((host, port, options)), resolve_host)


def _is_ip_address(host: Any) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True

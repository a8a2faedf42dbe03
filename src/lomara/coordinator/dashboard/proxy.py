"""A loopback proxy that shows the dashboard to a browser without a client certificate.

A one-time login URL sets a session cookie. Browsers send a host's cookies to all of its ports, so
the cookie is confined to a random path, which other local servers cannot name.
"""

import json
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

import aiohttp
from aiohttp import web
from yarl import URL

from lomara.coordinator.dashboard.actions import PAGE_ACTIONS, is_from_own_page
from lomara.coordinator.dashboard.assets import DASHBOARD_PATH, SECURITY_HEADERS
from lomara.coordinator.responses import create_error_response
from lomara.protocol import api
from lomara.protocol.addresses import LOOPBACK_HOST
from lomara.protocol.routes import GET_STATUS, PULL_BUNDLE, PULL_MODEL, Route
from lomara.runtime.http import serve_application
from lomara.security.credentials import describe_tls_error
from lomara.security.profile import Profile
from lomara.transport.proxies import find_environment_proxy

_COOKIE_NAME = "lomara_session"
_TIMEOUT = aiohttp.ClientTimeout(connect=2.0, sock_read=10.0)
_DOWNLOAD_TIMEOUT = aiohttp.ClientTimeout(connect=2.0, sock_read=120.0)
_DOWNLOADS = (PULL_MODEL, PULL_BUNDLE)
# What the dashboard reads. Backups and the audit log are out of a browser's reach.
_FORWARDED_PATHS = (
    r"dashboard/(?:\w+\.\w+)?"
    r"|v1/(?:status|shares|tenants|usage|families|versions|gateways|bundles|comparison"
    r"|tasks(?:/\w[\w.-]*(?:/versions(?:/\d+)?|/sites)?)?|sites(?:/\w[\w.-]*(?:/boxes|/tasks)?)?)"
)


def _is_equal(presented: str, expected: str) -> bool:
    return presented.isascii() and secrets.compare_digest(presented, expected)


def _create_login_page() -> web.Response:
    text = (
        '<!doctype html><html lang="en"><title>Lomara</title><h1>Lomara</h1><p>This link is wrong '
        "or was used. Run <code>lomara dashboard</code> again, and open the link that it prints."
    )
    status = api.HTTP_STATUS_BY_CODE["unauthenticated"]
    return web.Response(text=text, status=status, content_type="text/html")


class _Proxy:
    def __init__(self, session: aiohttp.ClientSession, coordinators: tuple[str, ...]) -> None:
        self._session = session
        self._coordinators = list(coordinators)  # The last one that answered is first.
        self._proxies = {address: find_environment_proxy(address) for address in coordinators}
        self._cookie = secrets.token_urlsafe(32)
        self.prefix = f"/{secrets.token_hex(8)}"
        self.login_token: str | None = secrets.token_urlsafe(32)

    async def log_in(self, request: web.Request) -> web.Response:
        if not self.login_token or not _is_equal(request.query.get("token", ""), self.login_token):
            return _create_login_page()
        self.login_token = None
        response = web.Response(status=303, headers={"Location": self.prefix + DASHBOARD_PATH})
        response.set_cookie(
            _COOKIE_NAME, self._cookie, path=self.prefix, httponly=True, samesite="Lax"
        )
        return response

    async def forward_route(self, route: Route[object], request: web.Request) -> web.StreamResponse:
        """Forward an action or a download. The coordinator checks the profile's role."""
        if route.method != "GET" and not is_from_own_page(request):
            return create_error_response("forbidden", "only the dashboard may request an action")
        path = route.format_path(**request.match_info).removeprefix("/")
        return await self._forward(request, route.method, path, is_download=route in _DOWNLOADS)

    async def forward_read(self, request: web.Request) -> web.StreamResponse:
        return await self._forward(request, "GET", request.match_info["path"], is_download=False)

    async def _forward(
        self, request: web.Request, method: str, path: str, *, is_download: bool
    ) -> web.StreamResponse:
        if not _is_equal(request.cookies.get(_COOKIE_NAME, ""), self._cookie):
            if path == DASHBOARD_PATH.removeprefix("/"):
                return _create_login_page()
            return create_error_response(
                "unauthenticated", "open the link that `lomara dashboard` printed"
            )
        answer, failures = None, []
        key = {} if method == "GET" else {api.IDEMPOTENCY_HEADER: secrets.token_hex(16)}
        for address in self._coordinators:
            url = URL(f"https://{address}") / path % request.query
            proxy = self._proxies[address]
            try:
                async with self._session.request(
                    method,
                    url,
                    headers=key,
                    allow_redirects=False,
                    timeout=_DOWNLOAD_TIMEOUT if is_download else _TIMEOUT,
                    proxy=proxy.url if proxy else None,
                    proxy_headers=proxy.headers if proxy else None,
                ) as response:
                    if is_download and response.ok:
                        return await _stream_download(request, response)
                    body = await response.read()
            except (aiohttp.ClientError, OSError) as error:
                failures.append(f"{address}: {describe_tls_error(error) or error}")
                continue
            is_unavailable = response.status == api.HTTP_STATUS_BY_CODE["no_quorum"]
            if answer is None or not is_unavailable:
                headers = {"Content-Type": response.headers["Content-Type"]}
                answer = web.Response(body=body, status=response.status, headers=headers)
            if not is_unavailable:
                self._coordinators = list(dict.fromkeys([address, *self._coordinators]))
                # A status succeeds without a quorum, which another coordinator may have.
                if url.path != GET_STATUS.path or not response.ok or json.loads(body)["leader"]:
                    break
        if answer is None:
            message = f"no coordinator answered ({'; '.join(failures)})"
            return create_error_response("unavailable", message)
        return answer


async def _stream_download(
    request: web.Request, source: aiohttp.ClientResponse
) -> web.StreamResponse:
    """A failure cuts the connection, so that the browser keeps no incomplete file."""
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    response.content_length = source.content_length
    try:
        await response.prepare(request)
        async for chunk in source.content.iter_any():
            await response.write(chunk)
    except (aiohttp.ClientError, OSError):
        if request.transport:
            request.transport.abort()
    return response


async def _add_security_headers(_: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(SECURITY_HEADERS)


@asynccontextmanager
async def serve_dashboard(profile: Profile, port: int = 0) -> AsyncIterator[str]:
    """Listen on loopback and yield the one-time login URL. Port 0 selects a free port."""
    connector = aiohttp.TCPConnector(ssl=profile.credentials.create_client_context())
    async with aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT) as session:
        proxy = _Proxy(session, profile.coordinators)
        app = web.Application()
        app.router.add_get("/login", proxy.log_in, allow_head=False)
        app.router.add_get(f"{proxy.prefix}/{{path:{_FORWARDED_PATHS}}}", proxy.forward_read)
        for route in (*PAGE_ACTIONS, *_DOWNLOADS):
            # A parameter is one name, so it can reach no other route.
            path = proxy.prefix + route.path.replace("}", r":\w[\w.-]*}")
            app.router.add_route(route.method, path, partial(proxy.forward_route, route))
        app.on_response_prepare.append(_add_security_headers)
        async with serve_application(app, LOOPBACK_HOST, port, shutdown_seconds=1.0) as bound_port:
            yield f"http://{LOOPBACK_HOST}:{bound_port}/login?token={proxy.login_token}"

"""The dashboard's static files, and the headers that confine a browser to them."""

from functools import cache
from importlib import resources
from pathlib import PurePath

from aiohttp import web

from lomara.protocol.errors import LomaraError

DASHBOARD_PATH = "/dashboard/"
SECURITY_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}
_CONTENT_TYPE_BY_SUFFIX = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}


@cache
def _load_assets() -> dict[str, bytes]:
    directory = resources.files(__package__) / "static"
    return {file.name: file.read_bytes() for file in directory.iterdir()}


def create_asset_response(name: str) -> web.Response:
    """Serve the file `name`, or index.html for an empty name."""
    name = name or "index.html"
    if name not in _load_assets():
        raise LomaraError("not_found", f"the dashboard has no file {name!r}")
    content_type = _CONTENT_TYPE_BY_SUFFIX[PurePath(name).suffix]
    return web.Response(body=_load_assets()[name], content_type=content_type, charset="utf-8")

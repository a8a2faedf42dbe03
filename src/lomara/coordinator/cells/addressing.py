"""Refuses a request for another cell, from a node whose list of ports is outdated."""

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from lomara.coordinator.responses import create_error_response
from lomara.protocol.cells import CELL_HEADER


def create_cell_check(cell: int) -> Middleware:
    """A leader would take the files of another cell's worker for orphans, and delete them."""

    @web.middleware
    async def check_cell(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.headers.get(CELL_HEADER, str(cell)) != str(cell):
            return create_error_response("unavailable", f"this port now belongs to cell {cell}")
        return await handler(request)

    return check_cell

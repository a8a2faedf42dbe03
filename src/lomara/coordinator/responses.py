"""The JSON error response of the API and of the dashboard's proxy."""

import msgspec
from aiohttp import web

from lomara.protocol import api
from lomara.protocol.errors import RETRYABLE_CODES, ErrorCode


def create_error_response(code: ErrorCode, message: str) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(api.ErrorResponse(code, message)),
        status=api.HTTP_STATUS_BY_CODE[code],
        headers={"Retry-After": "1"} if code in RETRYABLE_CODES else None,
        content_type="application/json",
    )

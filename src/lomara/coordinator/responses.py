"""The JSON error response of the API and of the dashboard's proxy."""

from aiohttp import web

from lomara.protocol import api
from lomara.protocol.errors import RETRYABLE_CODES, ErrorCode
from lomara.runtime.http import create_json_response


def create_error_response(code: ErrorCode, message: str) -> web.Response:
    response = create_json_response(api.ErrorResponse(code, message), api.HTTP_STATUS_BY_CODE[code])
    if code in RETRYABLE_CODES:
        response.headers["Retry-After"] = "1"
    return response

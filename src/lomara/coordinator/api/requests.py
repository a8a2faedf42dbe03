"""Validation of a request's path, query string and body."""

import asyncio
import hashlib
import secrets
from typing import Annotated, TypeVar

import msgspec
from aiohttp import hdrs, web

from lomara.coordinator.api.calls import Envelope, TimeBounds
from lomara.protocol import api
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import Route, has_task_id_parameter
from lomara.protocol.validation import convert_table
from lomara.protocol.values import Name, NonNegativeFloat
from lomara.security.identity import Identity

# Real seconds for which a client may send or receive nothing in the middle of a body.
CLIENT_TIMEOUT_SECONDS = 30.0

_VersionSelector = Annotated[str, msgspec.Meta(pattern=r"^(latest|best|[0-9]{1,15})\Z")]
_Body = TypeVar("_Body")


def decode_json(content: bytes, body_type: type[_Body], subject: str) -> _Body:
    try:
        table = msgspec.json.decode(content, type=dict[str, object])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise LomaraError("invalid", f"{subject}: {error}") from error
    return convert_table(table, body_type, subject)


def _get_own_query(request: web.Request) -> dict[str, str]:
    """Omit the parameter that every route of a task has."""
    query = dict(request.query)
    if has_task_id_parameter(request.path):
        query.pop(api.TASK_ID_PARAMETER, None)
    return query


def decode_query(request: web.Request, query_type: type[_Body]) -> _Body:
    try:
        return msgspec.convert(_get_own_query(request), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise LomaraError("invalid", f"query string: {error}") from error


def get_body_size(request: web.Request, limit: int) -> int:
    """Return the declared size, so that a body past `limit` is refused before it is read."""
    if hdrs.CONTENT_ENCODING in request.headers or hdrs.TRANSFER_ENCODING in request.headers:
        raise LomaraError("invalid", "a request body needs Content-Length and no encoding")
    size = request.content_length or 0
    if size > limit:
        raise LomaraError("too_large", f"the request body has {size} bytes; the limit is {limit}")
    return size


async def _read_input(request: web.Request, route: Route[object]) -> object:
    if route.method != "GET" and _get_own_query(request):
        raise LomaraError("invalid", f"{route.name} takes no query string; use the JSON body")
    if route.request is None:
        return None
    if route.method == "GET":
        return decode_query(request, route.request)
    get_body_size(request, api.MAX_JSON_BYTES)
    async with asyncio.timeout(CLIENT_TIMEOUT_SECONDS):
        content = await request.read()
    return decode_json(content or b"{}", route.request, "request body")


async def create_envelope(
    request: web.Request, route: Route[object], identity: Identity | None
) -> Envelope:
    """Return the validated request, addressed to the operation that has the route's name."""
    parameters = dict(request.match_info)
    for name, value in parameters.items():
        try:
            msgspec.convert(value, _VersionSelector if name == "version" else Name)
        except msgspec.ValidationError as error:
            raise LomaraError("invalid", f"{name} {value[:80]!r}: {error}") from error
    task_id = request.query.get(api.TASK_ID_PARAMETER)
    if task_id is not None and has_task_id_parameter(route.path):
        parameters[api.TASK_ID_PARAMETER] = task_id
    body = msgspec.json.encode(await _read_input(request, route))
    request_id = compute_request_id(request, identity, route.name, parameters, body)
    return Envelope(route.name, identity, parameters, body, request_id, parse_start_time(request))


def parse_start_time(request: web.Request) -> TimeBounds | None:
    if (text := request.headers.get(api.START_TIME_HEADER)) is None:
        return None
    try:
        start_time = msgspec.convert(text, NonNegativeFloat, strict=False)
    except ValueError as error:
        raise LomaraError("invalid", f"header {api.START_TIME_HEADER}: {error}") from error
    return TimeBounds(start_time, start_time)


def compute_request_id(request: web.Request, identity: Identity | None, *content: object) -> str:
    """A key that is reused by another caller or with other `content` suppresses nothing."""
    key = request.headers.get(api.IDEMPOTENCY_HEADER) or secrets.token_hex(16)
    return hashlib.sha256(repr((key, identity, *content)).encode()).hexdigest()[:32]

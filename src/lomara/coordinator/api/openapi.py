"""The OpenAPI 3.1 document, generated from the route table."""

import re
from importlib import metadata
from typing import Any

import msgspec

from lomara.protocol import api
from lomara.protocol.routes import (
    ANONYMOUS,
    PUSH_BUNDLE,
    ROUTES,
    SUBMIT_TASK,
    Route,
    has_task_id_parameter,
)

JsonObject = dict[str, Any]

_UNSTRUCTURED_CONTENT: dict[type, JsonObject] = {
    bytes: {"application/octet-stream": {}},
    str: {"text/plain": {}},
}


def create_openapi_document() -> JsonObject:
    used_types = [body for route in ROUTES for body in (route.request, route.response) if body]
    types = [api.ErrorResponse, *(body for body in used_types if body not in _UNSTRUCTURED_CONTENT)]
    references, components = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )
    content_by_type = _UNSTRUCTURED_CONTENT | {
        body: {"application/json": {"schema": reference}}
        for body, reference in zip(types, references, strict=True)
    }
    paths: dict[str, JsonObject] = {}
    for route in ROUTES:
        operation = _describe_route(route, content_by_type, components)
        paths.setdefault(route.path, {})[route.method.lower()] = operation
    document = {
        "openapi": "3.1.0",
        "info": {"title": "Lomara coordinator API", "version": metadata.version("lomara")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"certificate": {"type": "mutualTLS"}},
        },
    }
    # JSON Schema patterns are ECMAScript, which spells Python's \Z as $.
    encoded = msgspec.json.encode(document).replace(rb'\\Z"', b'$"')
    return msgspec.json.decode(encoded, type=JsonObject)


def _describe_route(
    route: Route[object], content_by_type: dict[type, JsonObject], components: JsonObject
) -> JsonObject:
    parameters: list[JsonObject] = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in re.findall(r"{(\w+)}", route.path)
    ]
    operation: JsonObject = {
        "operationId": route.name,
        "summary": route.summary,
        "description": f"Roles: {', '.join(sorted(route.roles))}.",
        "security": [] if ANONYMOUS in route.roles else [{"certificate": []}],
        "parameters": parameters,
        "responses": {
            "200": {"description": "Success.", "content": content_by_type[route.response]},
            "default": {"description": "An error.", "content": content_by_type[api.ErrorResponse]},
        },
    }
    if has_task_id_parameter(route.path):
        parameters += [{"name": api.TASK_ID_PARAMETER, "in": "query", "schema": {"type": "string"}}]
    if route.method != "GET":
        parameters += [
            {"name": api.IDEMPOTENCY_HEADER, "in": "header", "schema": {"type": "string"}},
            {"name": api.START_TIME_HEADER, "in": "header", "schema": {"type": "number"}},
        ]
    if route.request and route.method == "GET":
        properties = components[route.request.__name__]["properties"]
        parameters += [
            {"name": name, "in": "query", "schema": schema} for name, schema in properties.items()
        ]
    elif route.request or route is PUSH_BUNDLE:
        body_type = bytes if route is SUBMIT_TASK else route.request or bytes
        operation["requestBody"] = {"required": True, "content": content_by_type[body_type]}
    return operation

"""Bad input, limits, metrics and the published descriptions of the API."""

import random
import re
from pathlib import Path

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from lomara.coordinator.api import access
from lomara.coordinator.api.openapi import create_openapi_document
from lomara.protocol import api, routes
from lomara.protocol.errors import LomaraError
from lomara.testing.api_cluster import BOX, MEMBER, OPERATOR, iterate_chunks

REPOSITORY = Path(__file__).parents[2]


async def test_bad_requests_are_refused_with_the_cause(api_cluster):
    await api_cluster.submit()
    weight_path = "/v1/tasks/xray/weight"
    for method, path, data, expected_code, expected_text in [
        ("GET", "/v2/tasks", None, "not_found", "no route"),
        ("GET", "/v1/tasks/xray/cancel", None, "not_found", "no route GET"),
        ("GET", "/v1/tasks/missing", None, "not_found", "'missing'"),
        ("GET", "/v1/tasks/a%0D%0Ab", None, "invalid", r"'a\r\nb'"),
        ("GET", "/v1/tasks/xray/versions/-1", None, "invalid", "version '-1'"),
        ("GET", "/v1/tasks/xray/versions?limit=1001", None, "invalid", "<= 1000"),
        ("GET", "/v1/shares?points=3", None, "invalid", "`points`"),
        ("GET", "/dashboard/..%2Fproxy.py", None, "not_found", "no file"),
        ("PUT", weight_path, b'{"weight": 0}', "invalid", "key `weight`"),
        ("PUT", weight_path, b'{"weight": 1e999}', "invalid", "out of range"),
        ("PUT", weight_path, b" " * (api.MAX_JSON_BYTES + 1), "too_large", "limit"),
        ("PUT", weight_path, iterate_chunks(b"{}"), "invalid", "Content-Length"),
    ]:
        reply = await api_cluster.send(method, path, data=data)
        assert reply.code == expected_code, (path, reply.body)
        assert expected_text in reply.json["message"]


@pytest.mark.slow
async def test_random_input_never_causes_a_server_error(api_cluster):
    await api_cluster.submit()
    generator = random.Random(0)
    values = ["xray", "latest", "0", "box", "é\x00", "9" * 70, -1, 1e300, None, True, [[]], {"": 1}]
    for route in routes.ROUTES:
        fields = getattr(route.request, "__struct_fields__", ())
        for _ in range(12):
            names = re.findall(r"{(\w+)}", route.path)
            path = route.format_path(**{name: generator.choice(values[:6]) for name in names})
            body = {name: generator.choice(values) for name in fields if generator.random() < 0.8}
            content = bytearray(msgspec.json.encode(body))
            if generator.random() < 0.3:
                content[generator.randrange(len(content))] = generator.randrange(256)
            options = {"params": {name: str(value) for name, value in body.items()}}
            options = options if route.method == "GET" else {"data": bytes(content)}
            reply = await api_cluster.send(route.method, path, **options)
            assert reply.status < 500, (path, options, reply.body)


def test_rate_limit_is_per_caller_and_refills():
    limiter = access.RateLimiter()

    def count_admitted(identity, now, address="10.0.0.1"):
        for count in range(100_000):
            try:
                limiter.admit_request(identity, address, now)
            except LomaraError as error:
                assert error.code == "overloaded"
                return count

    assert count_admitted(BOX, now=0) == pytest.approx(20, abs=1)
    assert count_admitted(BOX, now=1) == pytest.approx(5, abs=1)
    assert count_admitted(MEMBER, now=1) == pytest.approx(2000, abs=1)
    assert count_admitted(None, now=1) == pytest.approx(400, abs=1)
    assert count_admitted(None, now=1, address="10.0.0.2") == pytest.approx(400, abs=1)


async def test_caller_past_its_rate_gets_429(api_cluster, monkeypatch):
    monkeypatch.setitem(access.REQUEST_RATE_BY_ROLE, "box", 0.001)
    reply = await api_cluster.call(routes.GET_ENDPOINTS, identity=BOX)
    assert (reply.status, reply.code, reply.headers["Retry-After"]) == (429, "overloaded", "1")
    assert (await api_cluster.call(routes.GET_ENDPOINTS, identity=OPERATOR)).code == "ok"


async def test_certificate_that_expires_on_an_open_connection_is_refused(api_cluster, monkeypatch):
    assert (await api_cluster.call(routes.LIST_TASKS)).code == "ok"
    monkeypatch.setattr(access, "get_peer_expiry_time", lambda _: 0.0)
    assert "expired" in (await api_cluster.call(routes.LIST_TASKS)).json["message"]


async def test_metrics_reflect_the_state_and_cover_the_alert_rules_and_the_manual(api_cluster):
    await api_cluster.submit()
    api_cluster.join_boxes({"north-1": "north"})
    await api_cluster.publish_version()
    await api_cluster.wait_for_replicas()
    text = (await api_cluster.call(routes.GET_METRICS)).body.decode()
    families = list(text_string_to_metric_families(text))
    samples = {sample.name: sample for family in families for sample in family.samples}
    assert samples["lomara_task_version"][1:3] == ({"task": "xray", "tenant": "radiology"}, 1)
    assert samples["lomara_task_updates_total"].value == samples["lomara_online_boxes"].value == 1
    text += (await api_cluster.call(routes.GET_METRICS, node=api_cluster.leader)).body.decode()
    exported = set(re.findall(r"^# TYPE (lomara_\w+)", text, re.MULTILINE))
    rules = (REPOSITORY / "examples/monitoring/alerts.yml").read_text()
    assert set(re.findall(r"lomara_\w+", rules)) <= exported
    manual = (REPOSITORY / "docs/operations.md").read_text()
    assert [name for name in exported if name not in manual and "_created" not in name] == []


def test_openapi_document_describes_every_route_and_resolves():
    document = create_openapi_document()
    text = msgspec.json.encode(document).decode()
    for route in routes.ROUTES:
        assert document["paths"][route.path][route.method.lower()]["operationId"] == route.name
    references = set(re.findall(r'"#/components/schemas/([^"]+)"', text))
    assert "TaskDetail" in references and references <= document["components"]["schemas"].keys()
    assert "\\Z" not in text
    assert "prefixItems" not in text  # No internal, positionally encoded record is exposed.


def test_manual_lists_every_route():
    manual = (REPOSITORY / "docs/api.md").read_text()
    assert [
        route for route in routes.ROUTES if f"`{route.method} {route.path}`" not in manual
    ] == []

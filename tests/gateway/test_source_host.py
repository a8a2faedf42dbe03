"""The address of a gateway whose policy has no `host`."""

import asyncio
import socket
from unittest import mock

import pytest

from lomara.gateway import service
from lomara.gateway.policy import GatewayPolicy
from lomara.protocol.errors import LomaraError


def start_gateway_with(tmp_path, monkeypatch, coordinators):
    """Run it until it has chosen its address. Only numeric hosts resolve."""
    get_addresses = socket.getaddrinfo

    def resolve_numeric_host(*arguments, **options):
        return get_addresses(*arguments, **options, flags=socket.AI_NUMERICHOST)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_numeric_host)
    profile = mock.Mock(coordinators=coordinators)
    monkeypatch.setattr(service, "load_or_enrol", mock.AsyncMock(return_value=profile))
    monkeypatch.setattr(service, "find_listen_error", lambda host, ports: f"listens on {host}")
    asyncio.run(service.run_gateway(GatewayPolicy(state_directory=str(tmp_path)), None, "name"))


def test_gateway_skips_a_coordinator_whose_name_does_not_resolve(tmp_path, monkeypatch):
    with pytest.raises(LomaraError, match=r"listens on 127\.0\.0\.1"):
        start_gateway_with(tmp_path, monkeypatch, ["old.invalid:7400", "127.0.0.1:7400"])


def test_error_names_every_coordinator_without_a_route(tmp_path, monkeypatch):
    with pytest.raises(LomaraError, match=r"no route to a\.invalid .*b\.invalid .*set `host`"):
        start_gateway_with(tmp_path, monkeypatch, ["a.invalid:7400", "b.invalid:7400"])

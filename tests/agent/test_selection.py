"""A box's search for its site's gateway."""

from unittest import mock

import pytest
from support.scripted_worker import wait_until

from lomara.agent import selection
from lomara.agent.gateways import KnownGateways
from lomara.protocol.box import SiteGateways
from lomara.protocol.reconnection import FALLBACK_LIMIT_MESSAGE, LINK_RESET_MESSAGE

GATEWAY = "site@gateway:7500"
WORKERS = ["worker0.example:7410", "worker1.example:7410", "worker2.example:7410"]


async def test_gateway_is_not_contacted_before_its_authority_is_known(monkeypatch):
    """A worker can list a gateway before the coordinator that the box asks knows of it."""
    monkeypatch.setattr(selection, "_MIN_GATEWAY_RETRY_SECONDS", 0.001)
    connector, reconnect = mock.Mock(gateways=KnownGateways(), gateway_authority=""), mock.Mock()
    listed_authorities, used_authorities = iter(["", "", "authority"]), []

    async def refresh_addresses():
        connector.gateway_authority = next(listed_authorities)

    async def open_connection(address, timeout_seconds):
        used_authorities.append(connector.gateway_authority)

    connector.refresh_control_addresses = refresh_addresses
    connector.open_control_connection = open_connection
    selector = selection.WorkerSelector("site", connector, mock.Mock(), lambda: None, reconnect)

    selector.record_gateways(SiteGateways(("site@gateway:7500",)), "node:7410")

    await wait_until(lambda: reconnect.called)
    assert used_authorities == ["authority"]


@pytest.fixture
def selector():
    connector = mock.Mock(gateways=KnownGateways(), gateway_authority="authority")
    connector.refresh_control_addresses = mock.AsyncMock()
    connector.list_control_addresses.return_value = WORKERS
    connector.gateways.update("site", SiteGateways((GATEWAY,)))
    return selection.WorkerSelector("site", connector, mock.Mock(), lambda: None, mock.Mock())


async def test_box_returns_to_a_gateway_that_has_a_new_session(selector):
    assert (
        await selector.select_address(GATEWAY, 0, f"unavailable: {LINK_RESET_MESSAGE}") == GATEWAY
    )
    assert await selector.select_address(GATEWAY, 0, "no_quorum: it is cut off") in WORKERS


async def test_box_whose_fallback_is_refused_tries_its_gateway_next(selector):
    worker = await selector.select_address(GATEWAY, 0, "no_quorum: it is cut off")

    reason = f"overloaded: {FALLBACK_LIMIT_MESSAGE}"
    assert await selector.select_address(worker, 1, reason) == GATEWAY
    assert await selector.select_address(GATEWAY, 2, "it is still cut off") in WORKERS

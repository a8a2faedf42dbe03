"""A box's search for its site's gateway."""

from unittest import mock

from support.scripted_worker import wait_until

from lomara.agent import selection
from lomara.agent.gateways import KnownGateways
from lomara.protocol.box import SiteGateways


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

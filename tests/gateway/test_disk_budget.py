"""A gateway saves the updates in its memory too, so that memory adds no space to its spool."""

import pytest
from support.waiting import wait_until

pytestmark = pytest.mark.slow


def test_gateway_offers_at_most_its_spool_budget(client, start_gateway):
    start_gateway("budget", spool_budget_mb=10)

    def get_spool_bytes():
        return sum(x.spool_bytes for x in client.list_gateways() if x.site == "budget")

    wait_until(get_spool_bytes)
    assert 9e6 < get_spool_bytes() <= 10e6

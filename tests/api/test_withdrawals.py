"""A site's withdrawals from several tenants' tasks of one name."""

import pytest

from lomara.protocol import routes
from lomara.testing.api_cluster import SITE_ADMIN, create_spec

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("is_deleted", "body", "expected_code", "expected_tenants"),
    [
        (False, None, "ok", ["first"]),
        (True, None, "conflict", ["first", "second"]),
        (True, {"tenant": "first"}, "ok", ["second"]),
        (False, {"tenant": "third"}, "not_found", ["first", "second"]),
    ],
)
async def test_rejoin_ends_only_one_tenants_withdrawal(
    api_cluster, is_deleted, body, expected_code, expected_tenants
):
    path = {"site": "north", "task": "xray"}
    for tenant in ("first", "second"):
        await api_cluster.submit(create_spec(tenant=tenant))
        await api_cluster.call(routes.WITHDRAW_SITE, None, SITE_ADMIN, **path)
        if tenant == "first" or is_deleted:
            await api_cluster.call(routes.CANCEL_TASK, **path)
            await api_cluster.call(routes.DELETE_TASK, **path)

    reply = await api_cluster.call(routes.REJOIN_SITE, body, SITE_ADMIN, **path)

    withdrawals = api_cluster.state.site_rules["north"].withdrawals
    assert withdrawals == tuple(f"{tenant}/xray" for tenant in expected_tenants)
    assert reply.code == expected_code

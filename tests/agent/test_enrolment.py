"""What an administrator reads when the first start cannot reach the cluster."""

import contextlib
import socket

import pytest

from lomara.agent.site.egress import EgressLog
from lomara.agent.site.identity import load_or_enrol
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.enrolment import SiteToken, encode_site_token
from lomara.protocol.errors import LomaraError


@pytest.mark.parametrize("has_proxy", [False, True])
@pytest.mark.parametrize("has_shared_port", [False, True])
async def test_unreachable_cluster_names_the_missing_settings(tmp_path, has_proxy, has_shared_port):
    authority = create_cluster(tmp_path / "cluster", plan_nodes(1)).node_authority_path.read_text()
    with socket.socket() as closed, contextlib.closing(EgressLog(tmp_path / "egress")) as log:
        closed.bind(("127.0.0.1", 0))  # Without listen(), it refuses connections.
        port = closed.getsockname()[1]
        address = f"127.0.0.1:{port}"
        token = SiteToken("north", [address], authority, "secret", (address,) * has_shared_port)
        proxy = f"http://{address}" if has_proxy else None

        with pytest.raises(LomaraError) as error:
            await load_or_enrol(tmp_path / "id", encode_site_token(token), "box", "one", proxy, log)

    message = error.value.message
    assert f"cannot connect to 127.0.0.1 port {port}: Connection refused" in message
    assert ("set `proxy`" in message) != has_proxy
    assert ("shared_port = 443" in message) != has_shared_port

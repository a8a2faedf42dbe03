"""What an administrator reads when a box cannot enrol, or has the identity of another."""

import contextlib
import socket
from datetime import timedelta

import pytest

from lomara.agent.site.egress import EgressLog
from lomara.agent.site.identity import load_or_enrol
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.protocol.enrolment import SiteToken, encode_site_token
from lomara.protocol.errors import LomaraError
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity
from lomara.security.profile import Profile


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


@pytest.fixture(params=["box", "gateway"])
def restart_enrolled(tmp_path, request):
    """Return a function that starts with the stored identity north-1 of site north."""
    clusters = {name: create_cluster(tmp_path / name, plan_nodes(1)) for name in ("own", "other")}
    credentials = Credentials(tmp_path / "state/identity")
    identity = Identity(request.param, "north-1", "north")
    clusters["own"].issue_credentials(credentials, identity, timedelta(days=1), [])
    Profile(credentials, ("127.0.0.1:1",)).save()

    async def restart(name, site, cluster="own"):
        authority = clusters[cluster].node_authority_path.read_text()
        token = site and encode_site_token(SiteToken(site, [], authority, "secret"))
        with contextlib.closing(EgressLog(tmp_path / "egress")) as log:
            return await load_or_enrol(credentials.directory, token, request.param, name, None, log)

    return restart


@pytest.mark.parametrize(
    ("name", "site", "cluster", "expected_text"),
    [
        ("north-2", None, "own", "--name is north-2"),
        ("north-2", "north", "own", "--name is north-2"),
        (None, "south", "own", "the token is for site south"),
        ("north-1", "north", "other", "the token is for another cluster"),
    ],
)
async def test_clone_refuses_the_stored_identity(
    restart_enrolled, name, site, cluster, expected_text
):
    with pytest.raises(LomaraError, match=f"north-1 of site north, but {expected_text}"):
        await restart_enrolled(name, site, cluster)


@pytest.mark.parametrize("name", [None, "north-1"])
@pytest.mark.parametrize("site", [None, "north"])
async def test_restart_keeps_the_stored_identity(restart_enrolled, name, site):
    profile = await restart_enrolled(name, site)
    assert profile.credentials.load_identity().name == "north-1"

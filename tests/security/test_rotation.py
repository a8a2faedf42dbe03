"""Which certificates are accepted at each step of a rotation, and what a client comes to trust."""

import contextlib
import shutil
import ssl
from unittest import mock

import pytest
from msgspec.structs import replace

from lomara.agent import connector
from lomara.agent.connector import Connector
from lomara.deployment import rotation
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.reissue import reissue_certificates
from lomara.protocol.errors import LomaraError
from lomara.security.certificates import Authority, encode_certificate, load_certificates
from lomara.security.credentials import Credentials, describe_tls_error
from lomara.security.identity import NODE_AUTHORITY_NAME
from lomara.security.trust import describe_authorities, update_trust


def complete_handshake(client_context, server_context):
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname="localhost")
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for end in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    assert server.getpeercert()


def connect(client: Credentials, server: Credentials):
    complete_handshake(client.create_client_context(), server.create_server_context())


class Rotation:
    def __init__(self, path):
        self.directory, self._path = create_cluster(path / "cluster", plan_nodes()), path
        self.config = self.directory.load_config()
        self.node = Credentials(self.directory.get_node_directory("node0"))
        self.operator = Credentials(self.directory.operator_directory)

    def copy(self, credentials, name):
        return Credentials(shutil.copytree(credentials.directory, self._path / name))

    def run_steps(self, *steps):
        for step in steps:
            if step == "start":
                rotation.start_rotation(self.directory, self.config)
            elif step == "switch":
                rotation.switch_authorities(self.directory, self.config, force=True)
            else:
                rotation.finish_rotation(self.directory, self.config, force=True)


@pytest.fixture
def cluster(tmp_path):
    return Rotation(tmp_path)


def test_old_keys_work_until_the_finish(cluster):
    old_node, old_user = cluster.copy(cluster.node, "node"), cluster.copy(cluster.operator, "user")
    for step in ("start", "start", "switch"):
        cluster.run_steps(step)
        for client in (old_node, old_user, cluster.operator):
            connect(client, cluster.node)
    with pytest.raises(LomaraError, match="authority has been replaced"):
        reissue_certificates(cluster.directory, [old_node.directory])

    cluster.run_steps("finish")

    connect(cluster.operator, cluster.node)
    for client, server in (
        (old_node, cluster.node),
        (old_user, cluster.node),
        (cluster.operator, old_node),
    ):
        with pytest.raises(ssl.SSLCertVerificationError):
            connect(client, server)
    for name in ("identity.key", "client-ca.key", "ticket.secret"):
        assert (old_node.directory / name).read_bytes() != (
            cluster.node.directory / name
        ).read_bytes()


def test_client_that_missed_two_rotations_connects_and_catches_up(cluster):
    first_authority = cluster.operator.authority_path.read_bytes()
    cluster.run_steps(*("start", "switch", "finish") * 2)
    client = cluster.copy(cluster.operator, "user")
    client.authority_path.write_bytes(first_authority)

    connect(client, cluster.node)
    update_trust(client, describe_authorities(cluster.node))

    assert client.authority_path.read_bytes() == cluster.node.authority_path.read_bytes()


def test_node_key_alone_can_neither_add_nor_restore_an_authority(cluster):
    client, old_pem = (
        cluster.copy(cluster.operator, "user"),
        cluster.node.authority_path.read_text(),
    )
    cluster.run_steps("start", "switch")
    authorities = describe_authorities(cluster.node)
    update_trust(client, authorities)
    expected = load_certificates(cluster.node.authority_path)
    forged = Authority.create(NODE_AUTHORITY_NAME, cluster.config.cluster_id)
    forged_pem = encode_certificate(forged.certificate)

    for changes in (
        {"node_authorities": old_pem},
        {"node_authorities": forged_pem + authorities.node_authorities},
        {
            "node_authorities": forged_pem,
            "succession": encode_certificate(forged.sign_successor(forged)),
        },
    ):
        update_trust(client, replace(authorities, **changes))
        assert load_certificates(client.authority_path) == expected

    cluster.run_steps("finish")
    for offer in (describe_authorities(cluster.node), authorities):
        update_trust(client, offer)
        assert load_certificates(client.authority_path) == expected[:1]


def test_steps_are_refused_out_of_order(cluster):
    for done, refused, expected in (
        ((), "switch", "start"),
        (("start",), "finish", "switch"),
        (("switch",), "start", "finish"),
    ):
        cluster.run_steps(*done)
        with pytest.raises(LomaraError, match=f"rotate {expected}"):
            cluster.run_steps(refused)


@pytest.mark.skipif(ssl.OPENSSL_VERSION_INFO < (3,), reason="it does not keep a refused chain")
def test_refused_server_certificate_is_named_by_its_issuer(cluster, tmp_path):
    other = Rotation(tmp_path / "other")
    with pytest.raises(ssl.SSLCertVerificationError) as caught:
        connect(cluster.operator, other.node)
    expected = f"its issuer is '{other.config.cluster_id}, {NODE_AUTHORITY_NAME}'"
    assert expected in describe_tls_error(caught.value)


async def test_connection_is_refused_if_the_certificate_was_renewed_during_its_handshake(cluster):
    stream = mock.Mock()
    async with Connector([], cluster.operator.create_client_context()) as box_connector:

        async def renew_certificate(*_):
            box_connector.ssl_context = cluster.operator.create_client_context()
            return b""

        stubs = {
            "open_stream": mock.AsyncMock(return_value=stream),
            "request_upgrade": renew_certificate,
        }
        with (
            mock.patch.multiple(connector, **stubs),
            pytest.raises(ConnectionError, match="renewed"),
        ):
            await box_connector.open_control_connection("127.0.0.1:1", 5)
    assert stream.abort.called

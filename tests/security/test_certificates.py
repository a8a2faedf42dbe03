"""Real TLS handshakes over memory buffers."""

import ssl
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from lomara.deployment.initialize import ClusterDirectory, create_cluster, plan_nodes
from lomara.protocol.errors import LomaraError
from lomara.security.certificates import (
    BOX_LIFETIME,
    Authority,
    create_private_key,
    create_signing_request,
    encode_certificate,
    load_private_key,
)
from lomara.security.credentials import Credentials, create_anonymous_context, describe_tls_error
from lomara.security.identity import Identity, get_peer_identity

BOX = Identity("box", "box-1", "general")


@pytest.fixture
def cluster(tmp_path: Path) -> ClusterDirectory:
    return create_cluster(tmp_path / "cluster", plan_nodes(1))


@pytest.fixture
def node(cluster: ClusterDirectory) -> Credentials:
    return Credentials(cluster.get_node_directory("node0"))


@pytest.fixture
def operator(cluster: ClusterDirectory) -> Credentials:
    return Credentials(cluster.operator_directory)


@pytest.fixture
def authority(cluster: ClusterDirectory) -> Authority:
    return Authority.load(cluster.client_authority_path)


def authenticate_client(
    client_context: ssl.SSLContext, server_context: ssl.SSLContext, host: str = "127.0.0.1"
) -> Identity:
    """Complete a handshake and return the identity that the server sees."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server):
        with pytest.raises(ssl.SSLWantReadError):
            endpoint.do_handshake()
    client.do_handshake()
    try:
        server.do_handshake()
    except ssl.SSLError:
        client.read()  # Raises the server's alert.
    return get_peer_identity(SimpleNamespace(get_extra_info=lambda name: server.getpeercert()))


def test_signed_request_authenticates_as_the_authority_decided(
    node: Credentials, authority: Authority, tmp_path: Path
) -> None:
    key = create_private_key()
    certificate = authority.sign_request(create_signing_request(key), BOX, BOX_LIFETIME)
    box = Credentials(tmp_path / "box")
    box.save(node.authority_path.read_text(), encode_certificate(certificate), key)

    actual = authenticate_client(box.create_client_context(), node.create_server_context())

    assert actual == Identity("box", "box-1", "general", f"{certificate.serial_number:x}")
    assert actual == box.load_identity()


def test_node_port_accepts_only_nodes(node: Credentials, operator: Credentials) -> None:
    context = node.create_server_context(nodes_only=True)

    assert authenticate_client(node.create_client_context(), context).role == "node"
    with pytest.raises(ssl.SSLError) as raised:
        authenticate_client(operator.create_client_context(), context)
    assert describe_tls_error(raised.value).endswith("unknown ca")


def test_client_certificate_cannot_serve(node: Credentials, operator: Credentials) -> None:
    with pytest.raises(ssl.SSLCertVerificationError):
        authenticate_client(
            node.create_client_context(), operator.create_server_context(nodes_only=True)
        )


def test_client_authority_cannot_grant_the_node_role(
    node: Credentials, operator: Credentials, authority: Authority
) -> None:
    key = load_private_key(operator.key_path)
    original = x509.load_pem_x509_certificate(operator.certificate_path.read_bytes())
    builder = x509.CertificateBuilder(
        authority.certificate.subject,
        x509.Name.from_rfc4514_string("CN=node0,OU=node"),
        key.public_key(),
        1,
        original.not_valid_before_utc,
        original.not_valid_after_utc,
    )
    operator.save_certificate(encode_certificate(builder.sign(authority.key, hashes.SHA256())))

    with pytest.raises(LomaraError, match="issuer cannot grant the role 'node'"):
        authenticate_client(operator.create_client_context(), node.create_server_context())


def test_connection_without_certificate_has_no_identity(node: Credentials) -> None:
    anonymous = create_anonymous_context(node.authority_path)

    with pytest.raises(LomaraError, match="no client certificate"):
        authenticate_client(anonymous, node.create_server_context(require_certificate=False))
    with pytest.raises(ssl.SSLError) as raised:
        authenticate_client(anonymous, node.create_server_context())
    assert describe_tls_error(raised.value).endswith("certificate required")


def test_other_cluster_and_wrong_host_are_named(node: Credentials, tmp_path: Path) -> None:
    other = Credentials(create_cluster(tmp_path / "other", plan_nodes(1)).operator_directory)

    with pytest.raises(ssl.SSLError) as untrusted:
        authenticate_client(other.create_client_context(), node.create_server_context())
    with pytest.raises(ssl.SSLError) as mismatched:
        authenticate_client(
            node.create_client_context(), node.create_server_context(), "other.example"
        )

    assert "server's certificate was refused" in describe_tls_error(untrusted.value)
    assert "Hostname mismatch" in describe_tls_error(mismatched.value)


def test_certificate_of_another_cluster_is_named(operator: Credentials, tmp_path: Path) -> None:
    other = create_cluster(tmp_path / "other", plan_nodes(1))
    operator.authority_path.write_bytes(other.node_authority_path.read_bytes())

    with pytest.raises(LomaraError, match="not issued by the cluster"):
        operator.create_client_context()


def test_expired_certificate_is_named(operator: Credentials, authority: Authority) -> None:
    public_key = load_private_key(operator.key_path).public_key()
    expired = authority.issue_certificate(BOX, public_key, timedelta(hours=-1))
    operator.save_certificate(encode_certificate(expired))

    with pytest.raises(LomaraError, match="expired at"):
        operator.create_client_context()


@pytest.mark.parametrize(
    "identity",
    [
        Identity("node", "node0"),
        Identity("box", "sim-1", "general"),
        Identity("member", "ada"),
        Identity("operator", "ada", "tenant"),
        Identity("member", "ada,OU=operator", "tenant"),
    ],
)
def test_invalid_identity_is_not_signed(authority: Authority, identity: Identity) -> None:
    with pytest.raises(LomaraError):
        authority.sign_request(create_signing_request(create_private_key()), identity, BOX_LIFETIME)


def test_invalid_request_is_not_signed(authority: Authority) -> None:
    builder = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    other_curve = builder.sign(ec.generate_private_key(ec.SECP384R1()), hashes.SHA256())

    with pytest.raises(LomaraError, match="PEM"):
        authority.sign_request("text", BOX, BOX_LIFETIME)
    with pytest.raises(LomaraError, match="P-256"):
        pem = other_curve.public_bytes(serialization.Encoding.PEM).decode()
        authority.sign_request(pem, BOX, BOX_LIFETIME)


@pytest.mark.parametrize(
    ("identity", "box", "site", "expected"),
    [
        (BOX, "box-1", "general", True),
        (BOX, "box-2", "general", False),
        (BOX, "box-1", "other", False),
        (Identity("fleet", "fleet"), "sim-7", "any", True),
        (Identity("fleet", "fleet"), "box-1", "general", False),
        (Identity("site_admin", "box-1", "general"), "box-1", "general", False),
    ],
)
def test_identity_speaks_only_for_its_boxes(
    identity: Identity, box: str, site: str, expected: bool
) -> None:
    assert identity.can_speak_for(box, site) == expected


@pytest.mark.parametrize(
    ("identity", "revoked", "expected"),
    [
        (BOX, {"box": ["box-1"]}, True),
        (BOX, {"site": ["general"]}, True),
        (BOX, {"user": ["box-1"]}, False),
        (Identity("member", "ada", "general"), {"site": ["general"]}, False),
        (Identity("member", "ada", "general"), {"user": ["ada"]}, True),
        (Identity("operator", "ada", serial="1f"), {"serial": ["1f"]}, True),
    ],
)
def test_revocation_matches_only_its_kind(
    identity: Identity, revoked: dict[str, list[str]], expected: bool
) -> None:
    assert identity.is_revoked(revoked) == expected


def test_node_certificate_without_hosts_is_only_a_client(
    cluster: ClusterDirectory, node: Credentials, tmp_path: Path
) -> None:
    """RFC 5280 forbids an empty list of names, and cryptography 51 refuses to write one."""
    credentials = Credentials(tmp_path / "client")
    cluster.issue_credentials(credentials, Identity("node", "operator"), timedelta(days=1))

    extensions = x509.load_pem_x509_certificate(
        credentials.certificate_path.read_bytes()
    ).extensions
    identity = authenticate_client(
        credentials.create_client_context(), node.create_server_context()
    )

    assert x509.SubjectAlternativeName.oid not in [extension.oid for extension in extensions]
    assert (identity.role, identity.name) == ("node", "operator")


def test_certificate_from_a_clock_that_is_ahead_is_valid_now(authority: Authority) -> None:
    now = datetime.now(UTC)
    with mock.patch("lomara.security.certificates.datetime") as clock:
        clock.now.return_value = now + timedelta(days=10)
        request = create_signing_request(create_private_key())
        certificate = authority.sign_request(request, BOX, BOX_LIFETIME)

    assert certificate.not_valid_before_utc < now < certificate.not_valid_after_utc


@pytest.mark.parametrize(("lag_days", "is_saved"), [(0, True), (10, True), (100, False)])
def test_renewal_from_a_clock_that_is_behind_keeps_a_valid_certificate(
    authority: Authority, tmp_path: Path, lag_days: int, is_saved: bool
) -> None:
    def issue_certificate(days: int) -> str:
        with mock.patch("lomara.security.certificates.datetime") as clock:
            clock.now.return_value = datetime.now(UTC) - timedelta(days=days)
            request = create_signing_request(create_private_key())
            return encode_certificate(authority.sign_request(request, BOX, BOX_LIFETIME))

    credentials, present, renewed = Credentials(tmp_path), *map(issue_certificate, (5, lag_days))
    credentials.save_certificate(present)

    with nullcontext() if is_saved else pytest.raises(LomaraError, match="clock"):
        credentials.save_renewed_certificate(renewed)

    assert credentials.certificate_path.read_text() == (renewed if is_saved else present)

"""Keys, signing requests and the two certificate authorities.

The node authority signs servers; its key stays in the cluster directory. The client authority
signs users, boxes and gateways; coordinators hold its key. Keys are P-256, for cheap handshakes.
"""

import ipaddress
import secrets
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self, cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_gateway_server_name
from lomara.protocol.values import Name
from lomara.runtime.files import write_file_atomically
from lomara.security.identity import (
    NODE_AUTHORITY_NAME,
    SIMULATED_BOX_PREFIX,
    Identity,
    Role,
    format_serial,
)

PrivateKey = ec.EllipticCurvePrivateKey

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
NODE_LIFETIME = timedelta(days=5 * 365)
USER_LIFETIME = timedelta(days=365)
BOX_LIFETIME = timedelta(days=90)
# Certificates are backdated, so that a peer whose clock is behind accepts them.
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)

_SCOPED_ROLES = ("member", "site_admin", "box", "gateway")


def create_private_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def save_private_key(path: Path, key: PrivateKey) -> None:
    write_file_atomically(path, encode_private_key(key), mode=0o600)


def load_private_key(path: Path) -> PrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, ValueError, TypeError) as error:
        raise LomaraError("invalid", f"cannot load the private key {path}: {error}") from error
    if not isinstance(key, PrivateKey):
        raise LomaraError("invalid", f"{path}: expected a P-256 private key")
    return key


def encode_certificate(certificate: x509.Certificate) -> str:
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def encode_certificates(certificates: Iterable[x509.Certificate]) -> str:
    return "".join(map(encode_certificate, certificates))


def is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (InvalidSignature, TypeError, ValueError):
        return False
    return True


def load_certificate(path: Path) -> x509.Certificate:
    """Return the first in the file."""
    return load_certificates(path)[0]


def load_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError) as error:
        raise LomaraError("invalid", f"cannot load the certificate {path}: {error}") from error


def list_certificate_hosts(certificate: x509.Certificate) -> list[str]:
    """Return the DNS names and IP addresses of a node's certificate."""
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return [str(name.value) for name in names]


def get_certificate_identity(certificate: x509.Certificate) -> Identity:
    """Read the subject of a local certificate. Peers are identified by get_peer_identity."""
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    return Identity(
        role=cast(Role, subject.get(NameOID.ORGANIZATIONAL_UNIT_NAME, "")),
        name=subject.get(NameOID.COMMON_NAME, ""),
        scope=subject.get(NameOID.ORGANIZATION_NAME, ""),
        serial=format_serial(certificate.serial_number),
    )


def get_cluster_id(certificate: x509.Certificate) -> str:
    """Return the cluster of the certificate's issuer. Both authorities name it in O."""
    attributes = certificate.issuer.get_attributes_for_oid(NameOID.ORGANIZATION_NAME)
    return str(attributes[0].value) if attributes else ""


def create_signing_request(key: PrivateKey) -> str:
    """Return a PEM request. Its subject is empty, because the authority decides the identity."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    key: PrivateKey

    @classmethod
    def create(cls, common_name: str, cluster_id: str) -> Self:
        key = create_private_key()
        name = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATION_NAME, cluster_id),
                x509.NameAttribute(NameOID.COMMON_NAME, common_name),
            ]
        )
        builder = _start_certificate(name, name, key.public_key(), AUTHORITY_LIFETIME, True)
        return cls(builder.sign(key, hashes.SHA256()), key)

    @classmethod
    def load(cls, certificate_path: Path) -> Self:
        """Load NAME.key, and its certificate from NAME.crt, which has two during a rotation."""
        key = load_private_key(certificate_path.with_suffix(".key"))
        for certificate in load_certificates(certificate_path):
            if certificate.public_key() == key.public_key():
                return cls(certificate, key)
        raise LomaraError("invalid", f"{certificate_path} has no certificate of its .key file")

    @property
    def serial_prefix(self) -> str:
        """A client CA's serials start with this, so a serial tells which CA has issued it."""
        identifier = x509.SubjectKeyIdentifier.from_public_key(self.key.public_key())
        return f"1{identifier.digest.hex()[:7]}"

    def sign_successor(self, successor: "Authority") -> x509.Certificate:
        """Both have one name, so the result does not count toward this CA's path length of 0."""
        name, public_key = self.certificate.subject, successor.key.public_key()
        builder = _start_certificate(name, name, public_key, AUTHORITY_LIFETIME, True)
        issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        return builder.add_extension(issuer_key, critical=False).sign(self.key, hashes.SHA256())

    def save(self, certificate_path: Path) -> None:
        save_private_key(certificate_path.with_suffix(".key"), self.key)
        write_file_atomically(certificate_path, encode_certificate(self.certificate).encode())

    def issue_certificate(
        self,
        identity: Identity,
        public_key: ec.EllipticCurvePublicKey,
        lifetime: timedelta,
        hosts: Collection[str] = (),
        serial: str | None = None,
    ) -> x509.Certificate:
        """Sign `public_key`. Only nodes may serve, as `hosts`, and gateways, as their site."""
        validate_identity(identity)
        is_node = identity.role == "node"
        assert is_node == (get_certificate_identity(self.certificate).name == NODE_AUTHORITY_NAME)
        attributes = {
            NameOID.ORGANIZATION_NAME: identity.scope,
            NameOID.ORGANIZATIONAL_UNIT_NAME: identity.role,
            NameOID.COMMON_NAME: identity.name,
        }
        subject = x509.Name([x509.NameAttribute(*item) for item in attributes.items() if item[1]])
        if not (is_node or serial):
            serial = self.serial_prefix + secrets.token_hex(15)
        issuer, start_time = self.certificate.subject, self.certificate.not_valid_before_utc
        builder = _start_certificate(
            subject, issuer, public_key, lifetime, False, serial, start_time
        )
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if identity.role == "gateway":
            hosts = [get_gateway_server_name(identity.scope)]
        if hosts and (is_node or identity.role == "gateway"):
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            names = x509.SubjectAlternativeName(map(_create_host_name, sorted(set(hosts))))
            builder = builder.add_extension(names, critical=False)
        issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        return builder.add_extension(issuer_key, critical=False).sign(self.key, hashes.SHA256())

    def sign_request(
        self, signing_request: str, identity: Identity, lifetime: timedelta
    ) -> x509.Certificate:
        """Certify the key of a PEM request as `identity`, ignoring the request's other fields."""
        try:
            request = x509.load_pem_x509_csr(signing_request.encode())
            public_key = request.public_key()
            is_signature_valid = request.is_signature_valid
        except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
            raise LomaraError("invalid", "expected a PEM certificate signing request") from error
        if not is_signature_valid:
            raise LomaraError("invalid", "the signing request's signature does not match its key")
        if not isinstance(public_key, ec.EllipticCurvePublicKey) or not isinstance(
            public_key.curve, ec.SECP256R1
        ):
            raise LomaraError("invalid", "expected a signing request with a P-256 key")
        if identity.role == "node":
            raise LomaraError("forbidden", "a signing request cannot obtain the role 'node'")
        return self.issue_certificate(identity, public_key, lifetime)


def validate_identity(identity: Identity) -> None:
    is_scoped = identity.role in _SCOPED_ROLES
    if is_scoped != bool(identity.scope):
        requirement = "requires a" if is_scoped else "takes no"
        raise LomaraError("invalid", f"role {identity.role!r} {requirement} tenant or site")
    for name in (identity.name, identity.scope) if is_scoped else (identity.name,):
        try:
            msgspec.convert(name, Name)
        except msgspec.ValidationError as error:
            raise LomaraError("invalid", f"invalid name {name!r}: {error}") from error
    if identity.role in ("box", "gateway") and identity.name.startswith(SIMULATED_BOX_PREFIX):
        raise LomaraError(
            "invalid",
            f"{identity.role} names that start with {SIMULATED_BOX_PREFIX!r} are reserved",
        )


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    lifetime: timedelta,
    is_authority: bool,
    serial: str | None = None,
    max_start_time: datetime | None = None,
) -> x509.CertificateBuilder:
    """max_start_time keeps a clock that is ahead from issuing one that is not yet valid."""
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(int(serial, 16) if serial else x509.random_serial_number())
        .not_valid_before(min(now - CLOCK_SKEW_ALLOWANCE, max_start_time or now))
        .not_valid_after(now + lifetime)
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )

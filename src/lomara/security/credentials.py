"""A directory with a key and its certificate, and the TLS contexts made from it."""

import ssl
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically
from lomara.security.certificates import (
    CLOCK_SKEW_ALLOWANCE,
    PrivateKey,
    get_certificate_identity,
    get_cluster_id,
    load_certificate,
    save_private_key,
)
from lomara.security.handshakes import IssuerNamingSslObject, IssuerNamingSslSocket
from lomara.security.identity import Identity


@dataclass(frozen=True)
class Credentials:
    directory: Path

    @property
    def authority_path(self) -> Path:
        """The node CA's certificate, which authenticates every server."""
        return self.directory / "ca.crt"

    @property
    def client_authority_path(self) -> Path:
        """The client CA's certificate. Only nodes have it, and only coordinators its key."""
        return self.directory / "client-ca.crt"

    @property
    def certificate_path(self) -> Path:
        return self.directory / "identity.crt"

    @property
    def key_path(self) -> Path:
        return self.directory / "identity.key"

    def save(self, authority_pem: str, certificate_pem: str, key: PrivateKey) -> None:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file_atomically(self.authority_path, authority_pem.encode())
        save_private_key(self.key_path, key)
        self.save_certificate(certificate_pem)

    def save_certificate(self, certificate_pem: str) -> None:
        """Renew atomically. The certificate must be for the existing key."""
        write_file_atomically(self.certificate_path, certificate_pem.encode())

    def save_renewed_certificate(self, certificate_pem: str) -> None:
        """Raise LomaraError instead of replacing a certificate with one that has expired sooner."""
        expiry = x509.load_pem_x509_certificate(certificate_pem.encode()).not_valid_after_utc
        present_expiry = load_certificate(self.certificate_path).not_valid_after_utc
        if expiry < min(present_expiry, datetime.now(UTC) + CLOCK_SKEW_ALLOWANCE):
            raise LomaraError(
                "invalid",
                f"the renewed certificate ends on {expiry:%Y-%m-%d}, so the present one is kept; "
                "check the clocks of the coordinators and of this machine",
            )
        self.save_certificate(certificate_pem)

    def load_identity(self) -> Identity:
        return get_certificate_identity(load_certificate(self.certificate_path))

    def select_scope(self, role: str, scope: str | None, noun: str) -> str:
        """Return `scope`, or else this identity's own tenant or site if it has the role."""
        if scope is not None:
            return scope
        identity = self.load_identity()
        if identity.role != role:
            raise LomaraError(
                "invalid", f"the role {identity.role} has no {noun} of its own; pass --{noun}"
            )
        return identity.scope

    def create_client_context(self) -> ssl.SSLContext:
        """Return a context that presents this certificate and accepts only nodes."""
        context = create_anonymous_context(self.authority_path)
        self._load_chain(context)
        return context

    def create_server_context(
        self, *, nodes_only: bool = False, require_certificate: bool = True
    ) -> ssl.SSLContext:
        """Return a node's listening context.

        With require_certificate=False a client without a certificate may connect, as enrolment
        needs; get_peer_identity then raises. A certificate that is presented is always verified.
        """
        context = _create_context(ssl.PROTOCOL_TLS_SERVER, self.authority_path)
        if not nodes_only:
            _trust_authority(context, self.client_authority_path)
        context.verify_mode = ssl.CERT_REQUIRED if require_certificate else ssl.CERT_OPTIONAL
        # A resumed session would skip the check of the certificate's expiry.
        context.num_tickets = 0
        self._load_chain(context)
        return context

    def _check_certificate(self) -> None:
        """Name a fault here, because a server that refuses a certificate just disconnects."""
        certificate = load_certificate(self.certificate_path)
        if (expiry := certificate.not_valid_after_utc) <= datetime.now(UTC):
            raise LomaraError(
                "unauthenticated",
                f"the certificate {self.certificate_path} expired at {expiry.isoformat()}. "
                f"An operator can replace it with `lomara certificate reissue {self.directory}`",
            )
        if get_cluster_id(certificate) != get_cluster_id(load_certificate(self.authority_path)):
            raise LomaraError(
                "unauthenticated",
                f"the certificate {self.certificate_path} was not issued by the cluster of "
                f"{self.authority_path}",
            )

    def _load_chain(self, context: ssl.SSLContext) -> None:
        self._check_certificate()
        try:
            context.load_cert_chain(self.certificate_path, self.key_path)
        except OSError as error:
            raise LomaraError(
                "invalid", f"cannot use {self.key_path} with {self.certificate_path}: {error}"
            ) from error


def create_anonymous_context(authority_path: Path) -> ssl.SSLContext:
    """Return a client context that verifies nodes and presents no certificate, for enrolment."""
    return _create_context(ssl.PROTOCOL_TLS_CLIENT, authority_path)


def describe_tls_error(error: BaseException) -> str | None:
    """Name the certificate problem behind a connection error, or return None if there is none."""
    cause: BaseException | None = error
    while cause is not None:
        # aiohttp's wrappers subclass the ssl errors without setting their attributes.
        if verify_message := getattr(cause, "verify_message", None):
            return f"the server's certificate was refused: {verify_message}"
        reason = getattr(cause, "reason", None) if isinstance(cause, ssl.SSLError) else None
        if reason and "ALERT" in reason:
            alert = reason.partition("ALERT_")[2].replace("_", " ").lower()
            hint = ", whose authority may have been replaced" * (alert == "unknown ca")
            return f"the server refused this client's certificate{hint}: {alert}"
        cause = cause.__cause__ or cause.__context__
    return None


def _create_context(protocol: int, authority_path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.sslobject_class, context.sslsocket_class = IssuerNamingSslObject, IssuerNamingSslSocket
    _trust_authority(context, authority_path)
    return context


def _trust_authority(context: ssl.SSLContext, path: Path) -> None:
    try:
        context.load_verify_locations(path)
    except OSError as error:
        raise LomaraError("invalid", f"cannot load the CA certificate {path}: {error}") from error

"""Enrolling a box or a gateway, and the upkeep of its profile. Its private key never leaves it."""

import asyncio
import dataclasses
import logging
import socket
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

from cryptography import x509

from lomara.agent.connector import Connector
from lomara.agent.site.egress import EgressLog
from lomara.protocol import api, routes
from lomara.protocol.enrolment import SiteToken, decode_site_token, select_coordinators
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically
from lomara.security.certificates import (
    BOX_LIFETIME,
    create_private_key,
    create_signing_request,
    get_cluster_id,
    load_certificate,
    load_certificates,
    load_private_key,
    validate_identity,
)
from lomara.security.credentials import Credentials, create_anonymous_context
from lomara.security.identity import Identity, format_serial
from lomara.security.profile import PROFILE_FILE_NAME, Profile, load_profile
from lomara.security.trust import update_trust

logger = logging.getLogger(__name__)

# Renewing after a third of the lifetime tolerates two months offline or of clock error.
_RENEWAL_MARGIN = BOX_LIFETIME * 2 / 3
_RENEWAL_CHECK_SECONDS = 60.0
_REPEATED_RENEWAL_SECONDS = 3600.0
_COORDINATOR_CHECK_SECONDS = 600.0


async def load_or_enrol(
    directory: Path,
    token_text: str | None,
    role: Literal["box", "gateway"],
    name: str | None,
    proxy: str | None,
    egress_log: EgressLog,
) -> Profile:
    """Return the profile in `directory`. Without one, exchange a site token for a certificate.

    A `name` of None accepts the stored name, and enrols under one derived from the host name.
    """
    token = None if token_text is None else decode_site_token(token_text)
    if (directory / PROFILE_FILE_NAME).exists():
        _check_stored_identity(Credentials(directory), token, name)
        return load_profile(directory)
    if token is None:
        raise LomaraError(
            "unauthenticated",
            f"{directory} has no identity: pass a site token with --token or LOMARA_TOKEN. If this "
            f"{role} has enrolled before, set the policy's state_directory to its earlier one",
        )
    name = name or _get_default_name(role)
    validate_identity(Identity(role, name, token.site))
    coordinators = select_coordinators(role, token.coordinators, token.shared_addresses)
    credentials = Credentials(directory)
    directory.mkdir(mode=0o700, exist_ok=True)
    write_file_atomically(credentials.authority_path, token.authority.encode())
    key = create_private_key()
    request = api.EnrolRequest(token.secret, name, create_signing_request(key), role)
    egress_log.record("enrolment", box=name, certificate_request=request.certificate_request)
    context = create_anonymous_context(credentials.authority_path)
    async with Connector(coordinators, context, proxy=proxy) as connector:
        try:
            issued = await connector.send_request(routes.ENROL_BOX, request)
        except LomaraError as error:
            if error.code != "unavailable":
                raise
            raise LomaraError(error.code, error.message + _get_advice(token, proxy)) from error
    credentials.save(token.authority, issued.certificate, key)
    Profile(credentials, coordinators).save()
    logger.info("enrolled", extra={role: name, "site": token.site, "serial": issued.serial})
    return load_profile(directory)


def _get_default_name(role: str) -> str:
    host_name = socket.gethostname()
    return host_name if role == "box" else f"{host_name[:56]}-gateway"


def _check_stored_identity(
    credentials: Credentials, token: SiteToken | None, name: str | None
) -> None:
    """Refuse an identity that contradicts `token` or `name`, as a cloned machine's does."""
    identity = credentials.load_identity()
    differences = []
    if name and name != identity.name:
        differences.append(f"--name is {name}")
    if token is not None:
        if token.site != identity.scope:
            differences.append(f"the token is for site {token.site}")
        if _read_cluster_id(token) != get_cluster_id(load_certificate(credentials.authority_path)):
            differences.append("the token is for another cluster")
    if differences:
        raise LomaraError(
            "conflict",
            f"{credentials.directory.parent} belongs to {identity.role} {identity.name} of site "
            f"{identity.scope}, but {' and '.join(differences)}. To enrol anew, as a cloned "
            f"machine must, delete that directory. To run as {identity.name}, omit --name and "
            "the token",
        )


def _read_cluster_id(token: SiteToken) -> str:
    try:
        return get_cluster_id(x509.load_pem_x509_certificate(token.authority.encode()))
    except ValueError as error:
        raise LomaraError("invalid", "the site token's CA certificate is altered") from error


def _get_advice(token: SiteToken, proxy: str | None) -> str:
    """Name the settings that a site's firewall may call for."""
    advice = ""
    if proxy is None:
        advice += ". Behind a proxy, set `proxy` in the policy file; HTTPS_PROXY is not read"
    if not token.shared_addresses:
        advice += (
            ". If only port 443 is open, ask the operator for `shared_port = 443` and a new token"
        )
    return advice


async def maintain_certificate(
    credentials: Credentials,
    connector: Connector,
    egress_log: EgressLog,
    on_renewal: Callable[[], None],
) -> None:
    """Renew the certificate whenever it is due, load a reissued one, and follow a rotation."""
    loaded = load_certificate(credentials.certificate_path)
    trusted = load_certificates(credentials.authority_path)

    def load_changed_certificate() -> None:
        nonlocal loaded, trusted
        try:
            if connector.authorities:
                update_trust(credentials, connector.authorities)
        except (LomaraError, OSError) as error:
            logger.warning("cannot save the cluster's new authorities: %s", error)
        try:
            certificate = load_certificate(credentials.certificate_path)
            authorities = load_certificates(credentials.authority_path)
            if (certificate, authorities) == (loaded, trusted):
                return
            connector.ssl_context, loaded = credentials.create_client_context(), certificate
        except (LomaraError, OSError) as error:
            logger.warning("cannot load the changed certificate: %s", error)
            return
        message = "renewed the certificate" if authorities == trusted else "the authorities changed"
        trusted = authorities
        on_renewal()
        logger.info(message, extra={"serial": format_serial(loaded.serial_number)})

    while True:
        load_changed_certificate()
        prefix = connector.authorities.serial_prefix if connector.authorities else ""
        is_outdated = not format_serial(loaded.serial_number).startswith(prefix)
        expiry = loaded.not_valid_after_utc
        if is_outdated or expiry - datetime.now(UTC) < _RENEWAL_MARGIN:
            signing_request = create_signing_request(load_private_key(credentials.key_path))
            try:
                egress_log.record("renewal", certificate_request=signing_request)
                issued = await connector.send_request(
                    routes.RENEW_CERTIFICATE, api.RenewRequest(signing_request)
                )
                credentials.save_renewed_certificate(issued.certificate)
            except (LomaraError, OSError) as error:
                logger.warning("cannot renew the certificate: %s", error, extra={"expiry": expiry})
            else:
                load_changed_certificate()
                if loaded.not_valid_after_utc - datetime.now(UTC) < _RENEWAL_MARGIN:
                    await asyncio.sleep(_REPEATED_RENEWAL_SECONDS)  # The local clock is ahead.
        await asyncio.sleep(_RENEWAL_CHECK_SECONDS)


async def update_coordinators(profile: Profile, connector: Connector) -> None:
    try:
        endpoints = await connector.send_request(routes.GET_ENDPOINTS)
        connector.record_authorities(endpoints)
        addresses = endpoints.coordinator_addresses
        if addresses and addresses != connector.coordinators:
            dataclasses.replace(profile, coordinators=addresses).save()
            connector.coordinators = addresses
            logger.info("the coordinators changed", extra={"coordinators": addresses})
    except (LomaraError, OSError) as error:
        logger.warning("cannot update the coordinators' addresses: %s", error)


async def follow_coordinators(profile: Profile, connector: Connector) -> None:
    """Keep the connector's and the saved profile's coordinators current, until cancelled."""
    while True:
        await update_coordinators(profile, connector)
        await asyncio.sleep(_COORDINATOR_CHECK_SECONDS)

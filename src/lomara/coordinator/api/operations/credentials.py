"""Operations on tokens, certificates, revocations and the audit log."""

import hashlib
import time
from datetime import timedelta
from functools import cache

import msgspec
from msgspec.structs import replace

from lomara.coordinator.api.calls import Action, Call, Change, Envelope, Query
from lomara.coordinator.api.name_validation import (
    check_user_exists,
    check_was_revoked,
    describe_revocation,
    describe_user,
)
from lomara.coordinator.api.operations.cells import assign_new_site
from lomara.coordinator.api.operations.gateways import list_shared_addresses
from lomara.coordinator.api.operations.sites import check_site_exists
from lomara.core.boxes.site_rules import get_site_rules
from lomara.core.commands import AddEnrolmentToken, Command, EnrolBox, SetRevoked, SetSiteRules
from lomara.core.state import ClusterState, EnrolmentToken
from lomara.protocol import api
from lomara.protocol.enrolment import SiteToken, encode_site_token
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import get_gateway_node_name
from lomara.security.certificates import (
    BOX_LIFETIME,
    USER_LIFETIME,
    Authority,
    encode_certificate,
    validate_identity,
)
from lomara.security.identity import Identity, format_serial

MAX_SITE_TOKEN_COUNT = 1000  # Unexpired tokens of one site.

_load_authority = cache(Authority.load)


def hash_secret(secret: str) -> str:
    return hashlib.sha256(secret.encode()).hexdigest()


def _list_token_digests(call: Call, site: str, now: float) -> list[str]:
    tokens = call.state.enrolment_tokens.items()
    return [key for key, token in tokens if token.site == site and token.expiry_wall_time > now]


def check_identity_allowed(call: Call, identity: Identity) -> None:
    validate_identity(identity)
    if identity.is_revoked(call.state.revoked):
        raise LomaraError(
            "forbidden",
            f"{identity.role} {identity.name!r} or its site is revoked; "
            "an operator must reinstate it first",
        )


def sign_request(
    call: Call, certificate_request: str, identity: Identity, lifetime: timedelta
) -> api.IssuedCertificate:
    check_identity_allowed(call, identity)
    authority = _load_authority(call.node.credentials.client_authority_path)
    certificate = authority.sign_request(certificate_request, identity, lifetime)
    return api.IssuedCertificate(
        certificate=encode_certificate(certificate),
        serial=format_serial(certificate.serial_number),
        expiry_wall_time=certificate.not_valid_after_utc.timestamp(),
        authorities=call.node.authorities,
    )


def get_token_expiry(call: Call, new_expiry_time: float) -> float:
    """Return the expiry of the token that an earlier attempt of the request created, if any."""
    token = call.state.enrolment_tokens.get(hash_secret(call.derive_secret()))
    return token.expiry_wall_time if token else new_expiry_time


def create_site_token(call: Call) -> Change:
    request, now = call.decode_body(api.SiteTokenRequest), time.time()
    site, expiry = request.site, get_token_expiry(call, now + request.valid_seconds)
    call.check_site(site)
    if len(_list_token_digests(call, site, now)) >= MAX_SITE_TOKEN_COUNT:
        raise LomaraError(
            "too_large",
            f"site {site!r} has {MAX_SITE_TOKEN_COUNT} tokens; one token can enrol every box",
        )
    token = SiteToken(
        site=site,
        coordinators=list(call.node.cluster.coordinator_addresses),
        authority=call.node.credentials.authority_path.read_text(),
        secret=call.derive_secret(),
        shared_addresses=list_shared_addresses(call.state, call.node),
    )
    return Change(
        [
            *assign_new_site(call.state, site),
            AddEnrolmentToken(hash_secret(token.secret), EnrolmentToken(site, expiry), now),
        ],
        site,
        f"valid_seconds={request.valid_seconds:g}",
        api.SiteTokenResponse(encode_site_token(token), site, expiry),
        has_secret=True,
    )


def delete_site_tokens(call: Call) -> Change:
    site, now = call.parameters["site"], time.time()
    call.check_site(site)
    check_site_exists(call.state, site, "no token was deleted")
    expired = EnrolmentToken(site, expiry_wall_time=0.0)
    # An expired token is valid again if the clock is set back.
    commands: list[Command] = [
        AddEnrolmentToken(digest, expired, now) for digest in _list_token_digests(call, site, 0.0)
    ]
    return Change(commands, site, f"token_count={len(commands)}")


def enrol_box(call: Call) -> Change:
    request = call.decode_body(api.EnrolRequest)
    token_digest = hash_secret(request.secret)
    token = call.state.enrolment_tokens.get(token_digest)
    if token is None or token.user or token.expiry_wall_time <= time.time():
        raise LomaraError(
            "unauthenticated", "the site token has expired or is unknown; ask for a new one"
        )
    identity = Identity(request.role, request.box, token.site)
    _check_name_unused(call, identity)
    issued = sign_request(call, request.certificate_request, identity, BOX_LIFETIME)
    return Change(
        [EnrolBox(request.box, token.site, is_gateway=request.role == "gateway")],
        request.box,
        f"role={request.role} site={token.site} serial={issued.serial} token={token_digest[:12]}",
        issued,
    )


class OnlineSites(msgspec.Struct):
    sites: list[str]  # Where a machine with the enrolling one's role and name is online.


def find_online_name(call: Call) -> OnlineSites:
    state, request = call.state, call.decode_body(api.EnrolRequest)
    if request.role == "gateway":
        infos = (worker.info for worker in state.workers.values())
        return OnlineSites(
            [x.site for x in infos if x.node == get_gateway_node_name(x.site, request.box)]
        )
    box = state.boxes.get(request.box)
    return OnlineSites([box.site] if box and box.worker is not None else [])


def find_enrolling_site(state: ClusterState, envelope: Envelope) -> str:
    """Return an empty string for an unknown token."""
    secret = msgspec.json.decode(envelope.body, type=api.EnrolRequest).secret
    token = state.enrolment_tokens.get(hash_secret(secret))
    return token.site if token else ""


def _check_name_unused(call: Call, identity: Identity) -> None:
    """A name may enrol again, but two running machines with one name disconnect each other."""
    answers = (find_online_name(call), *call.decode_cell_answers(OnlineSites))
    if any(identity.scope in answer.sites for answer in answers):
        raise LomaraError(
            "conflict",
            f"a {identity.role} named {identity.name!r} is online; give this one another name with "
            "--name. To replace that one, stop it and try again after 30 s",
        )


def renew_certificate(call: Call) -> Change:
    identity, request = call.identity, call.decode_body(api.RenewRequest)
    lifetime = BOX_LIFETIME if identity.role in ("box", "gateway") else USER_LIFETIME
    issued = sign_request(call, request.certificate_request, identity, lifetime)
    detail = f"serial={issued.serial} previous_serial={identity.serial}"
    return Change([], identity.name, detail, issued, is_audited=identity.role != "box")


def create_user(call: Call) -> Change:
    request = call.decode_body(api.UserRequest)
    identity = Identity(request.role, request.name, request.scope or "")
    issued = sign_request(call, request.certificate_request, identity, USER_LIFETIME)
    detail = f"{describe_user(identity)}serial={issued.serial}"
    return Change([], identity.name, detail, issued)


def set_revocation(call: Call) -> Change:
    identity, request = call.identity, call.decode_body(api.RevocationRequest)
    kind, name = request.kind, request.name
    if identity.role == "site_admin":
        if kind != "box":
            raise LomaraError(
                "forbidden", "a site administrator may act only on boxes and gateways"
            )
        call.check_site(call.state.find_enrolled_site(name))
    if kind == "serial":
        # Other tools print serials in upper case or with leading zeros, which would never match.
        try:
            name = format_serial(int(name, 16))
        except ValueError:
            raise LomaraError("invalid", f"expected a hexadecimal serial, got {name!r}") from None
    if request.revoked and identity.is_revoked({kind: [name]}):
        raise LomaraError("conflict", "an operator cannot revoke the credentials that it is using")
    if request.revoked and not request.force:
        advice = "nothing was revoked. Check the name, or pass --force"
        if kind == "site":
            check_site_exists(call.state, name, advice)
        elif kind == "user":
            check_user_exists(call.state, name)
        elif kind == "box" and not (
            call.state.find_enrolled_site(name) or name in call.state.boxes
        ):
            raise LomaraError("not_found", f"box {name!r} has not enrolled; {advice}")
    elif not request.force:
        check_was_revoked(call.state, kind, name)
    commands = _record_revoking_site(call, name, request.revoked) if kind == "box" else []
    commands.append(SetRevoked(kind, name, request.revoked))
    return Change(commands, name, describe_revocation(kind, request.revoked))


def _record_revoking_site(call: Call, box: str, revoked: bool) -> list[Command]:
    """A site's administrator may reinstate only the boxes that the site revoked itself."""
    state, site = call.state, call.state.find_enrolled_site(box)
    rules = get_site_rules(state, site)
    names = tuple(name for name in rules.revoked_boxes if name != box)
    if call.identity.role == "site_admin":
        if box in state.revoked["box"] and box not in rules.revoked_boxes:
            if not revoked:
                raise LomaraError("forbidden", f"an operator revoked box {box!r}; ask an operator")
        elif revoked:
            names += (box,)
    is_changed = names != rules.revoked_boxes
    return [SetSiteRules(site, replace(rules, revoked_boxes=names))] if is_changed else []


def list_revocations(call: Call) -> api.RevocationList:
    return api.RevocationList(call.state.revoked)


def get_audit_log(call: Call) -> api.AuditLog:
    query, entries = call.decode_body(api.AuditQuery), call.state.audit_log
    end_index = max(0, len(entries) - query.skip_count)
    return api.AuditLog(
        [
            api.AuditRecord(entry.wall_time, entry.actor, entry.action, entry.target, entry.detail)
            for entry in entries[max(0, end_index - query.limit) : end_index]
        ]
    )


QUERIES: tuple[Query, ...] = (list_revocations, get_audit_log)
ACTIONS: tuple[Action, ...] = (
    create_site_token,
    delete_site_tokens,
    enrol_box,
    renew_certificate,
    create_user,
    set_revocation,
)

"""Tokens with which a user obtains a certificate for a key of their own."""

import hashlib
import time
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec.structs import replace

from lomara.coordinator.api.calls import Action, Call, Change
from lomara.coordinator.api.name_validation import describe_user
from lomara.coordinator.api.operations.credentials import (
    check_identity_allowed,
    get_token_expiry,
    hash_secret,
    sign_request,
)
from lomara.core.commands import AddEnrolmentToken, Command
from lomara.core.state import EnrolmentToken, InvitedUser
from lomara.protocol import api
from lomara.protocol.enrolment import UserToken, encode_user_token
from lomara.protocol.errors import LomaraError
from lomara.security.certificates import USER_LIFETIME
from lomara.security.identity import Identity, Role


def create_user_token(call: Call) -> Change:
    """It replaces the user's earlier token."""
    request, now, cluster = call.decode_body(api.UserTokenRequest), time.time(), call.node.cluster
    identity = Identity(request.role, request.name, request.scope or "")
    check_identity_allowed(call, identity)
    token = UserToken(
        name=identity.name,
        coordinators=list(cluster.coordinator_addresses),
        authority=call.node.credentials.authority_path.read_text(),
        secret=call.derive_secret(),
        insecure=cluster.insecure,
    )
    commands: list[Command] = [
        AddEnrolmentToken(digest, replace(earlier, expiry_wall_time=0.0), now)
        for digest, earlier in call.state.enrolment_tokens.items()
        if earlier.user and earlier.user.name == identity.name
    ]
    user, expiry = (
        InvitedUser(identity.role, identity.name, identity.scope),
        get_token_expiry(call, now + request.valid_seconds),
    )
    commands.append(
        AddEnrolmentToken(hash_secret(token.secret), EnrolmentToken("", expiry, user), now)
    )
    detail = f"{describe_user(identity)}valid_seconds={request.valid_seconds:g}"
    return Change(
        commands,
        identity.name,
        detail,
        api.UserTokenResponse(encode_user_token(token), expiry),
        has_secret=True,
    )


def enrol_user(call: Call) -> Change:
    request, now = call.decode_body(api.EnrolUserRequest), time.time()
    token_digest = hash_secret(request.secret)
    token = call.state.enrolment_tokens.get(token_digest)
    if token is None or token.user is None or token.expiry_wall_time <= now:
        raise LomaraError(
            "unauthenticated",
            "the token has expired, was replaced or is unknown; ask for a new one",
        )
    user = token.user
    identity = Identity(cast(Role, user.role), user.name, user.scope)
    issued = sign_request(call, request.certificate_request, identity, USER_LIFETIME)
    key = x509.load_pem_x509_certificate(issued.certificate.encode()).public_key()
    key_digest = hashlib.sha256(
        key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    ).hexdigest()
    if user.key_digest not in ("", key_digest):
        raise LomaraError(
            "forbidden",
            "the token was already used with another key. If that was not you, ask an operator "
            f"to revoke user {user.name!r}",
        )
    used_token = replace(token, user=replace(user, key_digest=key_digest))
    detail = f"{describe_user(identity)}serial={issued.serial}"
    return Change([AddEnrolmentToken(token_digest, used_token, now)], user.name, detail, issued)


ACTIONS: tuple[Action, ...] = (create_user_token, enrol_user)

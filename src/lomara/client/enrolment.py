"""Creating a user's profile from a token, so that the private key never leaves the machine."""

import contextlib
import os

from lomara.client.session import Session
from lomara.protocol import api, routes
from lomara.protocol.enrolment import decode_user_token
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically
from lomara.runtime.paths import expand_path
from lomara.security.certificates import (
    create_private_key,
    create_signing_request,
    load_private_key,
    save_private_key,
)
from lomara.security.credentials import Credentials, create_anonymous_context
from lomara.security.profile import Profile


def enrol_user(
    token_text: str, output_directory: str | os.PathLike[str], retry_seconds: float = 30.0
) -> api.IssuedCertificate:
    """Write a new profile. After a failure, the call can be repeated with the same directory."""
    token, credentials = decode_user_token(token_text), Credentials(expand_path(output_directory))
    directory = credentials.directory
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    own_paths = {credentials.authority_path, credentials.key_path, credentials.certificate_path}
    is_other_identity = (
        credentials.certificate_path.exists() and credentials.load_identity().name != token.name
    )
    if is_other_identity or set(directory.iterdir()) - own_paths:
        raise LomaraError("conflict", f"{directory} is not empty; expected a new profile directory")
    # The token is bound to the first key that uses it, so that key is saved before the request.
    if not credentials.key_path.exists():
        save_private_key(credentials.key_path, create_private_key())
    write_file_atomically(credentials.authority_path, token.authority.encode())
    signing_request = create_signing_request(load_private_key(credentials.key_path))
    context = create_anonymous_context(credentials.authority_path)
    with contextlib.closing(Session(context, token.coordinators, retry_seconds)) as session:
        issued = session.call(
            routes.ENROL_USER, api.EnrolUserRequest(token.secret, signing_request)
        )
    credentials.save_certificate(issued.certificate)
    Profile(credentials, tuple(token.coordinators), token.insecure).save()
    return issued

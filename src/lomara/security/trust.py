"""How clients follow a rotation of the authorities.

Every file of authorities lists the newest first. Each node CA signs its successor, and a node sends
those signatures with its certificate. So a client that knows only an earlier CA still connects,
and a client accepts a new CA on no lesser word than that of the offline key.
"""

from cryptography import x509

from lomara.protocol.api import Authorities
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import write_file_atomically
from lomara.security.certificates import (
    Authority,
    encode_certificates,
    is_issued_by,
    load_certificates,
)
from lomara.security.credentials import Credentials


def describe_authorities(credentials: Credentials) -> Authorities | None:
    """Return what a coordinator tells its clients, or None before the new CAs first sign."""
    _, *chain = load_certificates(credentials.certificate_path)
    trusted = load_certificates(credentials.authority_path)
    if not (succession := [item for item in chain if item not in trusted]):
        return None
    issuer = Authority.load(credentials.client_authority_path)
    is_newest = issuer.certificate == load_certificates(credentials.client_authority_path)[0]
    return Authorities(
        node_authorities=encode_certificates(trusted),
        succession=encode_certificates(succession),
        serial_prefix=issuer.serial_prefix if is_newest else "",
    )


def update_trust(credentials: Credentials, authorities: Authorities) -> None:
    """Add the successors of the trusted node CAs to ca.crt, and drop the retired CAs."""
    current = load_certificates(credentials.authority_path)
    try:
        offered = x509.load_pem_x509_certificates(authorities.node_authorities.encode())
        succession = x509.load_pem_x509_certificates(authorities.succession.encode())
    except ValueError as error:
        raise LomaraError("invalid", f"the cluster's authorities are malformed: {error}") from error
    known = list(current)
    for certificate in reversed(succession):
        if is_issued_by(certificate, known[0]):
            known.insert(0, certificate)
    keys = [certificate.public_key() for certificate in known]
    accepted = [item for item in offered if item.public_key() in keys and is_issued_by(item, item)]
    accepted.sort(key=lambda item: keys.index(item.public_key()))
    # A node that lags, or whoever has a retired node's key, must not take the newest away.
    if accepted and accepted[0].public_key() == keys[0] and accepted != current:
        write_file_atomically(credentials.authority_path, encode_certificates(accepted).encode())

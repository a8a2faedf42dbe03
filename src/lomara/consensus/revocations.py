"""The revocation list with which etcd refuses removed nodes. It rereads it for each connection."""

import contextlib
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from lomara.config import NodeConfig
from lomara.runtime.files import write_file_atomically
from lomara.security.certificates import NODE_LIFETIME, load_certificate, load_private_key

REVOCATION_LIST_FILE_NAME = "removed-nodes.crl"


def update_revocation_list(config: NodeConfig) -> Path:
    """Return the list's path. etcd compares only serial numbers, so the node signs it itself."""
    path = config.directory / REVOCATION_LIST_FILE_NAME
    serial_numbers = [int(serial, 16) for serial in config.cluster.revoked_node_serials or ()]
    with contextlib.suppress(FileNotFoundError, ValueError):
        entries = x509.load_der_x509_crl(path.read_bytes())
        if [entry.serial_number for entry in entries] == serial_numbers:
            return path
    credentials, now = config.credentials, datetime.now(UTC)
    builder = x509.CertificateRevocationListBuilder(
        issuer_name=load_certificate(credentials.certificate_path).subject,
        last_update=now.replace(tzinfo=None),
        next_update=(now + NODE_LIFETIME).replace(tzinfo=None),
    )
    for number in serial_numbers:
        entry = x509.RevokedCertificateBuilder().serial_number(number).revocation_date(now)
        builder = builder.add_revoked_certificate(entry.build())
    revocation_list = builder.sign(load_private_key(credentials.key_path), hashes.SHA256())
    write_file_atomically(path, revocation_list.public_bytes(serialization.Encoding.DER))
    return path

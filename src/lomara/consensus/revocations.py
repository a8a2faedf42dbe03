"""The revocation list with which etcd refuses removed nodes. It rereads it for each connection."""

import os
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from lomara.config import NodeConfig
from lomara.runtime.files import create_memory_file
from lomara.security.certificates import NODE_LIFETIME, load_certificate, load_private_key


class RevocationList:
    """A file in memory, which a full disk cannot keep outdated. etcd inherits `descriptor`."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._serial_numbers: list[int] | None = None
        self.descriptor = create_memory_file("removed-nodes.crl")
        self.path = f"/proc/self/fd/{self.descriptor}"

    def update_entries(self) -> None:
        """A connection that reads a partial update is refused, and its peer connects again."""
        numbers = [int(serial, 16) for serial in self._config.cluster.revoked_node_serials or ()]
        if numbers != self._serial_numbers:
            content = _encode_list(self._config, numbers)
            os.pwrite(self.descriptor, content, 0)
            os.ftruncate(self.descriptor, len(content))
            self._serial_numbers = numbers


def _encode_list(config: NodeConfig, serial_numbers: list[int]) -> bytes:
    """etcd compares only serial numbers, so the node signs the list itself."""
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
    return revocation_list.public_bytes(serialization.Encoding.DER)

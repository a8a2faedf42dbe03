"""TLS clients whose errors name the issuer that the server presented, often a site's own proxy."""

import ssl
from typing import Any

from lomara.runtime.tls_reads import ExactReadSslObject

_MAX_NAME_LENGTH = 200


def _name_issuer(connection: Any, error: ssl.SSLCertVerificationError) -> None:
    # The method is public from Python 3.13. Before OpenSSL 3, a refused chain is not kept.
    if chain := connection._sslobj.get_unverified_chain():
        issuer = ", ".join(value for part in chain[0].get_info()["issuer"] for _, value in part)
        error.verify_message += f" (its issuer is {issuer[:_MAX_NAME_LENGTH]!r})"


class IssuerNamingSslObject(ExactReadSslObject):
    def do_handshake(self) -> None:
        try:
            super().do_handshake()
        except ssl.SSLCertVerificationError as error:
            _name_issuer(self, error)
            raise


class IssuerNamingSslSocket(ssl.SSLSocket):
    def do_handshake(self, block: bool = False) -> None:
        try:
            super().do_handshake(block)
        except ssl.SSLCertVerificationError as error:
            _name_issuer(self, error)
            raise

"""Warnings ahead of a certificate's expiry."""

import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from lomara.security.certificates import load_certificate
from lomara.security.credentials import Credentials

WARNING_PERIOD = timedelta(days=30)
# A rotation needs every box to be online once, and every user to renew.
AUTHORITY_WARNING_PERIOD = timedelta(days=365)
NODE_REMEDY = "Run `lomara certificate reissue`, copy the node's identity.crt and restart it"
USER_REMEDY = "Run `lomara user renew`"
AUTHORITY_REMEDY = "An operator must run `lomara certificate rotate start`"


def read_expiry_time(certificate_path: Path) -> float:
    """Return a Unix time."""
    return load_certificate(certificate_path).not_valid_after_utc.timestamp()


def describe_expiry(
    subject: str, expiry_time: float, remedy: str, period: timedelta = WARNING_PERIOD
) -> list[str]:
    """Return one warning if the Unix time expiry_time is within `period`, and otherwise none."""
    remaining_seconds = expiry_time - time.time()
    if remaining_seconds > period.total_seconds():
        return []
    verb = "expires" if remaining_seconds > 0 else "expired"
    date = datetime.fromtimestamp(expiry_time, UTC).isoformat(timespec="minutes")
    return [f"The certificate {subject} {verb} at {date}. {remedy}."]


def list_authority_warnings(credentials: Credentials) -> list[str]:
    """Both authorities of a cluster are created together, so the node CA stands for both."""
    expiry_time = read_expiry_time(credentials.authority_path)
    subject = "of the cluster's authorities"
    return describe_expiry(subject, expiry_time, AUTHORITY_REMEDY, AUTHORITY_WARNING_PERIOD)


def list_expiry_warnings(credentials: Credentials, remedy: str) -> list[str]:
    path = credentials.certificate_path
    warnings = describe_expiry(str(path), read_expiry_time(path), remedy)
    return warnings + list_authority_warnings(credentials)

"""Bounds on a box's release, from its lease and from the time that the leader has observed."""

from msgspec.structs import replace

from lomara.core.state import Lease
from lomara.protocol.box import Release

# Of a `quantized` update's expected size. The time of a smaller upload does not show a rate.
_MIN_UPLOAD_FRACTION = 1 / 8


def limit_release(lease: Lease, release: Release, now: float) -> Release:
    """Return the release with each number in its possible range. The scheduler reads no other."""
    max_seconds = now - lease.start_time
    upload_bytes, work_fraction = release.upload_bytes, release.work_fraction
    if upload_bytes is not None and lease.quantization:
        min_bytes = 1 + int(_MIN_UPLOAD_FRACTION * lease.quantization.expected_bytes)
        upload_bytes = max(upload_bytes, min_bytes)
    if work_fraction is not None:
        work_fraction = lease.work_bounds and lease.work_bounds.clamp_fraction(work_fraction)
    return replace(
        release,
        download_seconds=min(release.download_seconds, max_seconds),
        train_seconds=min(release.train_seconds, max_seconds),
        upload_seconds=min(release.upload_seconds, max_seconds),
        upload_bytes=upload_bytes,
        work_fraction=work_fraction or None,
    )


def is_failure(lease: Lease, reason: str, release: Release | None) -> bool:
    """Whether the box ended a running training lease without an update, and without an order."""
    if reason == "revoked":  # A box that lacks the grant of a suspended lease releases it so.
        return release is not None and not lease.suspended
    return reason in ("failed", "refused", "expired", "evaluated")

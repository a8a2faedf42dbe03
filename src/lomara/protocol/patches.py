"""The sizes of version patches, and the chain of them that a lease may download.

A patch turns one model of a `quantized` job into the next. See journal/version-patches.md.
"""

from collections.abc import Sequence

from lomara.protocol.values import Blob, Record

# The bits for each parameter that a box should download for one lease, on average. With the
# coder's overhead and the leases that are lost, an update then costs 1/16 of float32.
DOWNLOAD_BITS = 1.7
# At fewer bits, the published model would follow the server's exact one too slowly.
MIN_PATCH_BITS = 0.25
INITIAL_PATCH_COUNT = 2.0  # Assumed for a download, until boxes have reported their own.
# A job keeps its latest patches within both limits. Older ones would save little.
MAX_PATCH_COUNT = 32
MAX_CHAIN_FRACTION = 0.5  # Of the model's size.
# The fraction of a step from which a change rounds away from zero. Most changes near a threshold
# are small, so this leaves less error than 0.5 at the same size.
ROUNDING_THRESHOLD = 0.75
# The base_id and base_digest of a keyframe's patch, which needs no base.
KEYFRAME_BASE = ""
MIN_KEYFRAME_MODEL_BYTES = 1_000_000  # A smaller model takes under 2 s at 5 Mbps.
KEYFRAME_BITS = 7.0  # For each parameter, with normally distributed values.


class VersionPatch(Record):
    """A stored patch, and the model that it applies to. That model has the result's header."""

    blob: Blob
    base_id: str
    base_digest: str


def has_patches(encoding: str) -> bool:
    return encoding == "quantized"


def choose_patch_bits(mean_patch_count: float) -> float:
    """Return the bits for each parameter of a patch, if a download has mean_patch_count of them."""
    return max(MIN_PATCH_BITS, DOWNLOAD_BITS / max(1.0, mean_patch_count))


def estimate_patch_bytes(model_bytes: int, bits_per_parameter: float) -> int:
    """Return the size of one patch of a float32 model."""
    return round(model_bytes * bits_per_parameter / 32)


def estimate_download_bytes(model_bytes: int, encoding: str) -> int:
    """Return a lease's mean download, once its box has had a lease of the job."""
    if not has_patches(encoding):
        return model_bytes
    return estimate_patch_bytes(model_bytes, DOWNLOAD_BITS)


def count_retained_patches(sizes: Sequence[int], model_bytes: int) -> int:
    """Return how many of the last patches, of these `sizes`, a job keeps."""
    count = min(len(sizes), MAX_PATCH_COUNT)
    while count and sum(sizes[-count:]) > MAX_CHAIN_FRACTION * model_bytes:
        count -= 1
    return count

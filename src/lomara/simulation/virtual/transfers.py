"""What a virtual lease downloads and uploads."""

from collections.abc import Container

from lomara.protocol.link import LeaseTerms
from lomara.protocol.patches import KEYFRAME_BASE
from lomara.protocol.values import Blob


def select_downloads(terms: LeaseTerms, held_model_ids: Container[str | None]) -> list[Blob]:
    """Return the patches from the latest held model or a keyframe, or else the whole model."""
    if terms.patches is not None:
        if terms.model.id in held_model_ids:
            return []
        for index in reversed(range(len(terms.patches))):
            base_id = terms.patches[index].base_id
            if base_id in held_model_ids or base_id == KEYFRAME_BASE:
                return [patch.blob for patch in terms.patches[index:]]
    return [terms.model]


def starts_with_keyframe(terms: LeaseTerms, downloads: list[Blob]) -> bool:
    patches = terms.patches or ()
    return any(
        patch.base_id == KEYFRAME_BASE and patch.blob is downloads[0] for patch in patches[:1]
    )


def estimate_update_bytes(terms: LeaseTerms, max_bytes: int, sample_count: int) -> int:
    """Only a `quantized` update is smaller than its job's max_bytes."""
    if (quantization := terms.quantization) is None:
        return max_bytes
    extra_bits = quantization.compute_bits(sample_count) - quantization.bits_per_parameter
    return quantization.expected_bytes + round(extra_bits * terms.model.size / 32)

"""The XXH3-128 digest that identifies the bytes of a model, an update or a sum."""

import xxhash

from lomara.protocol.tensors.layout import Buffer


def create_hasher() -> xxhash.xxh3_128:
    """Return a hasher for streamed bytes, whose hexdigest() equals compute_digest's."""
    return xxhash.xxh3_128()


def compute_digest(*parts: Buffer) -> str:
    """Return the digest of the concatenated parts, in hexadecimal."""
    hasher = create_hasher()
    for part in parts:
        hasher.update(part)
    return hasher.hexdigest()

"""A simulated box's cache, which has only the trained tensors of each job's latest version."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import NamedTuple

from lomara.protocol.box import Grant
from lomara.protocol.tensors.keyframes import iterate_chain_parts


class HeldPrefix(NamedTuple):
    version: int
    digest: str  # Of the whole model.
    content: bytes


class PrefixCache:
    """One lease's VersionCache. Without the padding, only each patch's own digest is checked."""

    def __init__(
        self,
        held: dict[tuple[str, ...], HeldPrefix],
        grant: Grant,
        model_prefix: bytearray,
        prefix_size: int,
    ) -> None:
        """`held` is the box's, by job. model_prefix receives the first prefix_size bytes."""
        self.patch_bytes = self.patch_count = 0
        self._held = held
        self._key = (*(member.task for member in grant.members), *grant.task_ids)
        self._grant = grant
        self._model_prefix = model_prefix
        self._prefix_size = prefix_size
        self._base: bytes | None = None
        self._patch_prefixes: defaultdict[int, bytearray] = defaultdict(bytearray)

    def select_base(self, digests: Collection[str]) -> str | None:
        held = self._held.get(self._key)
        if held is None or held.digest not in digests:
            return None
        self._base = held.content
        return held.digest

    def consume_patch(self, index: int, part: memoryview) -> None:
        """The framing of a patch, with a keyframe's header, is shorter than the prefix."""
        self.patch_bytes += len(part)
        prefix = self._patch_prefixes[index]
        prefix += part[: 2 * self._prefix_size - len(prefix)]

    async def apply_patches(self, sizes: Sequence[int]) -> None:
        self.patch_count = len(sizes)
        parts = iterate_chain_parts(self._base, list(self._patch_prefixes.values()))
        while len(self._model_prefix) < self._prefix_size:
            self._model_prefix += next(parts)

    def store_model(self) -> None:
        grant, held = self._grant, self._held.get(self._key)
        version = grant.base_versions[0]
        if grant.train or held is None or held.version <= version:
            content = bytes(self._model_prefix)
            self._held[self._key] = HeldPrefix(version, grant.model_digest, content)

"""A lease's base model: from the box's cache and patches, or else downloaded whole."""

import logging
from collections.abc import Awaitable, Callable, Sequence

from lomara.agent.work import VersionCache, Work
from lomara.protocol.box import Grant, GrantedPatch
from lomara.protocol.errors import LomaraError
from lomara.protocol.patches import KEYFRAME_BASE
from lomara.protocol.tensors import create_hasher
from lomara.transport.connection import Consumer
from lomara.transport.messages import Download

logger = logging.getLogger(__name__)

# Passes a request's body, of the given size, to the consumer at the lease's pace.
Transfer = Callable[[Download, int, Consumer], Awaitable[None]]


class ModelDownload:
    def __init__(self, grant: Grant, transfer: Transfer) -> None:
        self.byte_count = 0
        self.patch_count = 0  # Of the patches that gave the model from a cached version.
        self._grant = grant
        self._transfer = transfer

    async def fetch_model(self, work: Work, cache: VersionCache | None) -> None:
        is_model_inline = self._grant.inline_blobs == (self._grant.model_digest,)
        if cache is None or is_model_inline or not await self._patch_held_version(cache):
            await self._download_whole_model(work)
        if cache is not None:
            cache.store_model()

    async def _patch_held_version(self, cache: VersionCache) -> bool:
        """Return whether the work now has the model."""
        grant, chain = self._grant, self._grant.patches or ()
        digests = [*(patch.base_digest for patch in chain), grant.model_digest]
        try:
            if (base_digest := cache.select_base(digests) or KEYFRAME_BASE) not in digests:
                return False
            # A round can leave the model unchanged, so a digest can occur twice.
            patches = chain[len(digests) - 1 - digests[::-1].index(base_digest) :]
            await self._download_patches(patches, cache)
            await cache.apply_patches([patch.size for patch in patches])
        except (LomaraError, OSError) as error:
            if isinstance(error, LomaraError) and error.code not in ("not_found", "corrupt"):
                raise
            logger.warning("downloading the whole model: %s", error, extra={"lease": grant.lease})
            return False
        self.patch_count = 0 if base_digest == KEYFRAME_BASE else len(patches)
        return True

    async def _download_patches(self, patches: Sequence[GrantedPatch], cache: VersionCache) -> None:
        if not patches:  # An empty download still tells the worker to expect the update.
            request = Download(self._grant.ticket, offset=self._grant.model_size)
            await self._transfer(request, 0, lambda part: None)
            return
        unfinished, hasher, offset = list(patches), create_hasher(), 0

        def consume_part(part: memoryview) -> None:
            nonlocal offset
            self.byte_count += len(part)
            while part and unfinished:
                patch = unfinished[0]
                own_part, part = part[: patch.size - offset], part[patch.size - offset :]
                cache.consume_patch(len(patches) - len(unfinished), own_part)
                hasher.update(own_part)
                offset += len(own_part)
                if offset == patch.size:
                    _check_digest("a patch", hasher.hexdigest(), patch.digest)
                    del unfinished[0]
                    hasher.reset()
                    offset = 0

        request = Download(self._grant.ticket, blobs=tuple(patch.digest for patch in patches))
        await self._transfer(request, sum(patch.size for patch in patches), consume_part)

    async def _download_whole_model(self, work: Work) -> None:
        grant, hasher = self._grant, create_hasher()

        def consume_part(part: memoryview) -> None:
            self.byte_count += len(part)
            hasher.update(part)
            work.consume_model(part)

        await self._transfer(Download(grant.ticket), grant.model_size, consume_part)
        _check_digest("the base model", hasher.hexdigest(), grant.model_digest)


def _check_digest(subject: str, digest: str, expected: str) -> None:
    if digest != expected:
        raise LomaraError("corrupt", f"{subject} has digest {digest}; expected {expected}")

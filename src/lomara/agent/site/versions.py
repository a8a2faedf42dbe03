"""A real box's latest version of each `quantized` job, from which patches give the next ones."""

import asyncio
import logging
import mmap
from collections.abc import Collection, Sequence
from itertools import accumulate, pairwise
from pathlib import Path
from typing import BinaryIO

import msgspec

from lomara.agent.site.cache import FileCache, link_file
from lomara.protocol.box import Grant
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest, create_hasher
from lomara.protocol.tensors.keyframes import iterate_chain_parts
from lomara.runtime.files import map_file

logger = logging.getLogger(__name__)


class VersionFiles:
    """One lease's VersionCache. A job's directory has one file, named VERSION-DIGEST."""

    def __init__(self, cache: FileCache, grant: Grant, model_path: Path) -> None:
        self._cache = cache
        self._grant = grant
        # The digest is not cryptographic, so no job may find another's file by it.
        key = (grant.tenants, [member.task for member in grant.members], grant.task_ids)
        self._directory = cache.root / compute_digest(msgspec.json.encode((key, grant.history_id)))
        self._model_path = model_path
        self._base_path = model_path.with_name("base.safetensors")
        self._patch_path = model_path.with_name("patches")
        self._has_base = False

    def select_base(self, digests: Collection[str]) -> str | None:
        for path in self._directory.glob("*"):
            if (digest := path.name.partition("-")[2]) in digests:
                link_file(path, self._base_path)  # Another lease may evict it meanwhile.
                self._has_base = True
                return digest
        return None

    def consume_patch(self, index: int, part: memoryview) -> None:
        with self._patch_path.open("ab") as file:
            file.write(part)

    async def apply_patches(self, sizes: Sequence[int]) -> None:
        try:
            base = self._map_base() if self._has_base else None
            if sizes or base is None:
                chain = memoryview(map_file(self._patch_path, mmap.ACCESS_READ))
                patches = [chain[start:end] for start, end in pairwise([0, *accumulate(sizes)])]
                # The thread may outlast the lease, so it must not create a file in its directory.
                with self._model_path.open("wb") as file:
                    digest = await asyncio.to_thread(_write_patched_model, base, patches, file)
            else:
                digest = await asyncio.to_thread(compute_digest, base)
                self._base_path.replace(self._model_path)
            if digest != self._grant.model_digest:
                raise LomaraError("corrupt", f"the result has digest {digest}")
        except (LomaraError, OSError) as error:
            self._model_path.unlink(missing_ok=True)
            raise LomaraError("corrupt", f"cannot patch the cached version: {error}") from error
        finally:
            self._base_path.unlink(missing_ok=True)
            self._patch_path.unlink(missing_ok=True)

    def _map_base(self) -> mmap.mmap:
        if self._base_path.stat().st_size != self._grant.model_size:
            raise LomaraError("corrupt", "it has another size than the model")
        return map_file(self._base_path, mmap.ACCESS_READ)

    def store_model(self) -> None:
        """An evaluation of an earlier version keeps the later one."""
        version = self._grant.base_versions[0]
        try:
            for path in self._directory.glob("*"):
                held_version = path.name.partition("-")[0]
                if not self._grant.train and held_version.isdigit() and int(held_version) > version:
                    return
                path.unlink()
            name = f"{version}-{self._grant.model_digest}"  # It equals a computed digest.
            self._cache.add_file(self._model_path, self._directory / name)
        except OSError as error:
            logger.warning("cannot cache the model: %s", error, extra={"lease": self._grant.lease})


def _write_patched_model(
    base: mmap.mmap | None, patches: Sequence[memoryview], file: BinaryIO
) -> str:
    """Return the digest of what was written."""
    hasher = create_hasher()
    for part in iterate_chain_parts(base, patches):
        hasher.update(part)
        file.write(part)
    return hasher.hexdigest()

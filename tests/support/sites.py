"""A real box in the test's process, against a scripted worker."""

import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from support.scripted_worker import TIMEOUT_SECONDS, ScriptedWorker

from lomara.agent.site.host import SiteHost
from lomara.agent.site.policy import load_policy
from lomara.agent.site.service import open_site
from lomara.protocol.box import Hello, Release
from lomara.protocol.bundles import compute_bundle_digest, pack_bundle
from lomara.protocol.tensors import view_tensors


def compute_source_digest(source: str) -> str:
    """Return the digest of a bundle whose only file, trainer.py, contains `source`."""
    return compute_bundle_digest(pack_bundle({"trainer.py": source.encode()}))


@contextlib.asynccontextmanager
async def open_checked_site(path: Path) -> AsyncIterator[SiteHost]:
    """On a busy machine, open_site returns before the site offers its trainers."""
    async with open_site(load_policy(path)) as site:
        assert await site.availability.wait_for_checks(TIMEOUT_SECONDS)
        yield site


@contextlib.asynccontextmanager
async def run_site(worker: ScriptedWorker, path: Path) -> AsyncIterator[Hello]:
    async with (
        open_checked_site(path) as site,
        worker.create_connector() as connector,
        worker.run_box(site.create_box("box", "site", connector)) as hello,
    ):
        yield hello


async def run_lease(worker: ScriptedWorker, lease: str, **fields: Any) -> Release:
    await worker.send_grant(lease, **fields)
    return await worker.receive_message(Release)


def get_delta(worker: ScriptedWorker, lease: str) -> dict[str, np.ndarray]:
    return view_tensors(worker.uploads[lease][1])


def has_exited(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True

"""Application of a changed policy file, and of changed availability, to a running box."""

import asyncio
import logging
from pathlib import Path

from lomara.agent.box import Box
from lomara.agent.site.host import SiteHost
from lomara.agent.site.policy import Policy, encode_settings, load_policy
from lomara.protocol.errors import LomaraError
from lomara.runtime.concurrency import call_in_thread

logger = logging.getLogger(__name__)

_POLL_SECONDS = 1.0
_READ_TIMEOUT_SECONDS = 5.0
_RESOLVE_TIMEOUT_SECONDS = 2.0


async def follow_policy(path: Path, site: SiteHost, box: Box) -> None:
    """Keep the box's policy and capacity current, until cancelled."""
    previous: Policy | str = site.policy
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        reading = asyncio.ensure_future(asyncio.to_thread(_read_policy, path, site.policy))
        if not (await asyncio.wait([reading], timeout=_READ_TIMEOUT_SECONDS))[0]:
            cause = f"reading it, or a path in it, takes over {_READ_TIMEOUT_SECONDS:g} s"
            await _apply_policy(f"{path}: {cause}", site, box)
            box.set_capacity(site.get_capacity())
        current = await reading
        # A file that is being written differs between two reads.
        if encode_settings(current) == encode_settings(previous):
            await _apply_policy(current, site, box)
        previous = current
        box.set_capacity(site.get_capacity())


def _read_policy(path: Path, running_policy: Policy) -> Policy | str:
    """Return the policy, or why it cannot be applied."""
    try:
        policy = load_policy(path)
    except LomaraError as error:
        return error.message
    for key in ("state_directory", "proxy"):
        if getattr(policy, key) != getattr(running_policy, key):
            return f"{path}: key `{key}` has changed, which needs a restart of the agent"
    return policy


async def _list_exposing_datasets(old_policy: Policy, policy: Policy) -> set[str]:
    """Return the datasets whose running sandboxes may show a dataset that `policy` adds."""
    added_paths = policy.list_dataset_paths() - old_policy.list_dataset_paths()
    if not (added_paths and policy.bundles and policy.bundles.sandbox):
        return set()
    try:
        async with asyncio.timeout(_RESOLVE_TIMEOUT_SECONDS):
            return await call_in_thread(policy.list_exposing_datasets, added_paths)
    except TimeoutError:  # A mount hangs.
        return set(policy.datasets)


async def _apply_policy(policy: Policy | str, site: SiteHost, box: Box) -> None:
    # The edit may have been meant to forbid something, so the old policy admits no new lease.
    error = policy if isinstance(policy, str) else None
    if error and error != site.policy_error:
        logger.error("no lease is accepted until the policy is corrected: %s", error)
    if isinstance(policy, Policy) and encode_settings(policy) != encode_settings(site.policy):
        old_policy = site.policy
        exposing_datasets = await _list_exposing_datasets(old_policy, policy)
        site.apply_policy(policy)
        box.require_gateway(policy.require_gateway)
        box.abandon_leases(
            lambda grant: (
                policy.select_rules(grant) != old_policy.select_rules(grant)
                or site.sees_undeclared_gpu(grant)
                or (grant.bundle is not None and grant.dataset in exposing_datasets)
            )
        )
        logger.info("the policy changed")
    site.policy_error = error

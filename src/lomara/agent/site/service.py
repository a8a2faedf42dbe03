"""The agent process of a real box."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

from lomara.agent.connector import Connector
from lomara.agent.site.egress import EgressLog
from lomara.agent.site.host import SiteHost
from lomara.agent.site.identity import follow_coordinators, load_or_enrol, maintain_certificate
from lomara.agent.site.policy import Policy
from lomara.agent.site.reloading import follow_policy
from lomara.agent.site.storage import StateDirectory
from lomara.protocol.errors import LomaraError
from lomara.runtime.probes import Readiness
from lomara.security.profile import Profile

# A box joins without the trainers that take longer to import, and offers them later.
_START_TIMEOUT_SECONDS = 15.0


@contextlib.asynccontextmanager
async def open_site(policy: Policy) -> AsyncIterator[SiteHost]:
    """Lock the state directory and check the datasets and the trainers."""
    state = StateDirectory(Path(policy.state_directory))
    with state.lock(), contextlib.closing(EgressLog(state.egress_log_path)) as egress_log:
        site = SiteHost(policy, state, egress_log)
        try:
            is_checked = await site.availability.wait_for_checks(_START_TIMEOUT_SECONDS)
            capacity = site.get_capacity()
            has_code = capacity.trainers or capacity.bundles != ()
            if is_checked and not (capacity.datasets and has_code):
                errors = "; ".join(site.availability.list_errors())
                raise LomaraError("invalid", f"the box can run no task: {errors}")
            yield site
        finally:
            await site.close()


async def run_agent(
    policy_path: Path,
    policy: Policy,
    token: str | None,
    box_name: str | None,
    readiness: Readiness | None = None,
) -> None:
    """Serve leases until cancelled. A box without an identity first enrols as box_name."""
    async with open_site(policy) as site:
        profile = await load_or_enrol(
            site.state.identity_directory, token, "box", box_name, policy.proxy, site.egress_log
        )
        await _serve_leases(site, profile, policy_path, readiness or Readiness())


async def _serve_leases(
    site: SiteHost, profile: Profile, policy_path: Path, readiness: Readiness
) -> None:
    credentials = profile.credentials
    identity = credentials.load_identity()
    context = credentials.create_client_context()
    async with Connector(
        profile.coordinators, context, insecure=profile.insecure, proxy=site.policy.proxy
    ) as connector:
        box = site.create_box(identity.name, identity.scope, connector)

        async def find_problem() -> str:
            if site.policy_error:
                return "the policy file has an error"
            return "" if box.connected.is_set() else "not connected to the cluster"

        readiness.find_problem = find_problem

        def use_renewed_certificate() -> None:
            box.transfers.set_ssl_context(connector.ssl_context)
            box.reconnect()

        async with asyncio.TaskGroup() as group:
            group.create_task(box.run())
            group.create_task(follow_policy(policy_path, site, box))
            group.create_task(follow_coordinators(profile, connector))
            group.create_task(
                maintain_certificate(
                    credentials, connector, site.egress_log, use_renewed_certificate
                )
            )

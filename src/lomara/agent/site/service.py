"""The agent process of a real box."""

import asyncio
import contextlib
from pathlib import Path

from lomara.agent.box import Box
from lomara.agent.connector import Connector
from lomara.agent.site.host import EgressLog, SiteHost
from lomara.agent.site.identity import enrol_box, maintain_certificate
from lomara.agent.site.policy import Policy
from lomara.agent.site.processes import TrainerPool
from lomara.agent.site.storage import StateDirectory
from lomara.protocol.errors import LomaraError
from lomara.security.profile import PROFILE_FILE_NAME, load_profile

_IDLE_PROCESSES_PER_SLOT = 2


async def run_agent(policy: Policy, token: str | None, box_name: str) -> None:
    """Serve leases until cancelled. A box without an identity first enrols as box_name."""
    state = StateDirectory(Path(policy.state_directory))
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(state.lock())
        is_enrolled = (state.identity_directory / PROFILE_FILE_NAME).exists()
        if not is_enrolled and token is None:
            raise LomaraError(
                "unauthenticated",
                f"{state.identity_directory} holds no identity: "
                "pass a site token with --token or LOMARA_TOKEN",
            )
        egress_log = stack.enter_context(contextlib.closing(EgressLog(state.egress_log_path)))
        max_idle_count = _IDLE_PROCESSES_PER_SLOT * policy.capacity.slot_count
        pool = TrainerPool(policy.trainers, state.log_directory, max_idle_count)
        stack.push_async_callback(pool.close)
        await pool.check_trainers()
        if not is_enrolled and token is not None:
            await enrol_box(state.identity_directory, token, box_name, policy.proxy, egress_log)
        await _serve_leases(policy, state, SiteHost(policy, state, pool, egress_log), egress_log)


async def _serve_leases(
    policy: Policy, state: StateDirectory, host: SiteHost, egress_log: EgressLog
) -> None:
    profile = load_profile(state.identity_directory)
    identity = profile.credentials.load_identity()
    context = profile.credentials.create_client_context()
    async with Connector(
        profile.coordinators, context, insecure=profile.insecure, proxy=policy.proxy
    ) as connector:
        box = Box(identity.name, identity.scope, policy.get_capacity(), host, connector)
        for files in state.recover_leases():
            box.restore_update(files.lease, files.close)

        def use_renewed_certificate() -> None:
            box.transfers.set_ssl_context(connector.ssl_context)
            box.reconnect()

        async with asyncio.TaskGroup() as group:
            group.create_task(box.run())
            group.create_task(
                maintain_certificate(
                    profile.credentials, connector, egress_log, use_renewed_certificate
                )
            )

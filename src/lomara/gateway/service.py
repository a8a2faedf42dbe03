"""The parent process of a gateway: enrols it, runs its workers and renews its certificate."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from lomara.agent.connector import Connector
from lomara.agent.site.egress import EgressLog
from lomara.agent.site.identity import follow_coordinators, load_or_enrol, maintain_certificate
from lomara.gateway.policy import GatewayDirectory, GatewayPolicy, find_source_host
from lomara.gateway.worker import fetch_settings
from lomara.protocol import routes
from lomara.protocol.addresses import format_address, get_local_host
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateway_api import GatewaySettings
from lomara.protocol.gateways import get_gateway_server_name
from lomara.runtime.children import stop_children
from lomara.runtime.files import (
    create_state_directory,
    delete_directory,
    lock_directory,
    sync_directory,
    write_file_if_changed,
)
from lomara.runtime.probes import Readiness, describe_unready_servers
from lomara.runtime.services import Service
from lomara.runtime.toml import encode_toml
from lomara.security.credentials import Credentials
from lomara.transport.listener import find_listen_error

logger = logging.getLogger(__name__)

STOP_TIMEOUT_SECONDS = 3.0
KEY_CHECK_SECONDS = 60.0


async def run_gateway(
    policy: GatewayPolicy, token: str | None, name: str | None, readiness: Readiness | None = None
) -> None:
    """Serve until cancelled. A gateway without an identity first enrols as `name`."""
    directory = GatewayDirectory(Path(policy.state_directory))
    create_state_directory(directory.path)
    credentials = directory.credentials
    with (
        lock_directory(directory.path, "gateway"),
        contextlib.closing(EgressLog(directory.get_egress_log_path("main"))) as egress_log,
    ):
        profile = await load_or_enrol(
            credentials.directory, token, "gateway", name, policy.proxy, egress_log
        )
        host = policy.host or await asyncio.to_thread(
            find_source_host, policy, profile.coordinators
        )
        policy = replace(policy, host=host, listen_host=policy.listen_host or host)
        if listen_error := find_listen_error(policy.listen_host or host, policy.ports):
            raise LomaraError("conflict", f"{listen_error}; see `base_port` and `listen_host`")
        settings = await fetch_settings(policy, directory)  # A refusal ends the gateway.
        write_file_if_changed(directory.effective_policy_path, encode_toml(policy))
        _reassign_held_updates(directory, policy.worker_count)
        _delete_unused_spools(directory, policy.worker_count)
        workers = [
            Service("lomara.gateway.worker", directory.path, index)
            for index in range(policy.worker_count)
        ]
        site = credentials.load_identity().scope
        logger.info("started", extra={"site": site, "host": host, "ports": list(policy.ports)})

        if readiness is not None:
            readiness.find_problem = partial(_find_problem, policy, credentials, site)

        def restart_workers() -> None:
            for worker in workers:
                worker.process.terminate()

        context = credentials.create_client_context()
        try:
            async with (
                Connector(profile.coordinators, context, proxy=policy.proxy) as connector,
                asyncio.TaskGroup() as group,
            ):
                for worker in workers:
                    group.create_task(worker.keep_running())
                group.create_task(follow_coordinators(profile, connector))
                group.create_task(_follow_keys(settings, connector, restart_workers))
                group.create_task(
                    maintain_certificate(credentials, connector, egress_log, restart_workers)
                )
        finally:
            await stop_children([worker.process for worker in workers], STOP_TIMEOUT_SECONDS)


async def _follow_keys(
    settings: GatewaySettings, connector: Connector, restart_workers: Callable[[], None]
) -> None:
    """A worker fetches the keys at its start, and a rotation of the authorities changes them."""

    def get_keys(item: GatewaySettings) -> tuple[str, set[bytes]]:
        return item.client_authority, {item.ticket_key, item.alternate_ticket_key}

    while True:
        await asyncio.sleep(KEY_CHECK_SECONDS)
        with contextlib.suppress(LomaraError):
            current = await connector.send_request(routes.GET_GATEWAY_SETTINGS)
            if get_keys(current) != get_keys(settings):
                logger.info("restarting the workers, because the cluster's keys changed")
                settings = current
                restart_workers()


async def _find_problem(policy: GatewayPolicy, credentials: Credentials, site: str) -> str:
    try:
        context = credentials.create_client_context()
        context.load_verify_locations(credentials.client_authority_path)
    except (LomaraError, OSError):
        return "its certificate cannot be used"
    host = get_local_host(policy.listen_host or "")
    origins = {
        f"worker {index}": f"https://{format_address(host, port)}"
        for index, port in enumerate(policy.ports[::2])
    }
    return await describe_unready_servers(origins, context, get_gateway_server_name(site))


def _reassign_held_updates(directory: GatewayDirectory, worker_count: int) -> None:
    """Give the first worker what is held by those that a smaller worker_count has removed."""
    kept = [directory.get_held_directory(index) for index in range(worker_count)]
    kept[0].mkdir(parents=True, exist_ok=True)
    for removed in set(kept[0].parent.iterdir()) - set(kept):
        for path in removed.iterdir():
            os.replace(path, kept[0] / path.name)
        # Otherwise a power loss could restore a file here after its evaluations have left.
        sync_directory(kept[0])
        sync_directory(removed)
        removed.rmdir()


def _delete_unused_spools(directory: GatewayDirectory, worker_count: int) -> None:
    """No box can resume an upload at a worker that a smaller worker_count has removed."""
    kept = [directory.get_spool_directory(index) for index in range(worker_count)]
    for removed in set(kept[0].parent.glob("*")) - set(kept):
        delete_directory(removed)

"""The coordinator process: `python -m lomara.coordinator.server NODE_DIRECTORY`."""

import asyncio
import contextlib
import sys
from functools import partial
from pathlib import Path

import ml_dtypes  # noqa: F401  # On demand, it would stall the leader long enough for a takeover.
from aiohttp import web

from lomara.config import COORDINATOR_PORT, NodeConfig, load_node_config
from lomara.consensus.checksum_migration import add_missing_checksums
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.log import ReplicatedLog
from lomara.coordinator.api.routes import add_routes
from lomara.coordinator.links.handler import handle_link
from lomara.coordinator.node_audit import collect_node_changes
from lomara.coordinator.replication.copy_count import follow_copy_count
from lomara.coordinator.replication.driver import Driver
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import LINK_PATH
from lomara.runtime.concurrency import BackgroundTasks
from lomara.runtime.http import serve_application
from lomara.runtime.huge_pages import use_huge_pages
from lomara.runtime.memory import reclaim_memory
from lomara.runtime.process import run_process

LISTEN_BACKLOG = 4096
MIGRATION_RETRY_SECONDS = 1.0


async def migrate_stored_values(driver: Driver, config: NodeConfig) -> None:
    """Once this coordinator leads, add a checksum to each value in etcd that lacks one."""
    while True:
        await asyncio.sleep(MIGRATION_RETRY_SECONDS)
        if driver.is_leader:
            with contextlib.suppress(LomaraError):
                async with create_etcd_client(config) as client:
                    return await add_missing_checksums(client)


async def serve_coordinator(node_directory: Path) -> None:
    config = load_node_config(node_directory)
    log = ReplicatedLog(config)
    driver = Driver(config, log, on_state_discarded=reclaim_memory)
    app = web.Application()
    app.router.add_get(LINK_PATH, partial(handle_link, driver, config))
    add_routes(app, driver, config)
    tasks = BackgroundTasks()
    tasks.start(collect_node_changes(driver, config))
    tasks.start(migrate_stored_values(driver, config))
    tasks.start(follow_copy_count(driver, config))
    try:
        async with serve_application(
            app,
            config.listen_host,
            config.get_listen_port(COORDINATOR_PORT),
            shutdown_seconds=0.5,
            # Enrolment and health checks come without a certificate; every other route needs one.
            ssl_context=config.credentials.create_server_context(require_certificate=False),
            backlog=LISTEN_BACKLOG,
        ):
            with use_huge_pages():
                await driver.run()
    finally:
        await tasks.close()
        await log.close()


if __name__ == "__main__":
    run_process("coordinator", partial(serve_coordinator, Path(sys.argv[1])))

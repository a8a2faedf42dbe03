"""The coordinator process: `python -m lomara.coordinator.server NODE_DIRECTORY [--cell N]`."""

import argparse
import asyncio
import contextlib
from functools import partial
from pathlib import Path

import ml_dtypes  # noqa: F401  # On demand, it would stall the leader long enough for a takeover.
from aiohttp import web

from lomara.config import COORDINATOR_PORT, NodeConfig, get_process_name, load_node_config
from lomara.consensus.checksum_migration import add_missing_checksums
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.log import ReplicatedLog
from lomara.consensus.renewal import renew_while_busy
from lomara.coordinator.api.routes import add_routes
from lomara.coordinator.cells.addressing import create_cell_check
from lomara.coordinator.cells.leaders import resign_when_cut_from_root
from lomara.coordinator.cells.link import CELL_LINK_PATH, handle_cell_link, link_to_root
from lomara.coordinator.links.handler import handle_link
from lomara.coordinator.node_audit import collect_node_changes
from lomara.coordinator.replication.copy_count import follow_copy_count
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.replication.handover import run_with_handover
from lomara.coordinator.replication.priority import prioritize_leader
from lomara.protocol.cells import ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import LINK_PATH
from lomara.runtime.concurrency import BackgroundTasks
from lomara.runtime.files import lock_directory
from lomara.runtime.http import serve_application
from lomara.runtime.huge_pages import use_huge_pages
from lomara.runtime.memory import reclaim_memory
from lomara.runtime.process import run_process
from lomara.transport.link_budget import LINK_BUDGET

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


def _list_probe_addresses(config: NodeConfig) -> list[str]:
    nodes = (node for node in config.cluster.coordinators if node.name != config.name)
    return [config.get_address(node, COORDINATOR_PORT) for node in nodes]


async def serve_coordinator(node_directory: Path, cell: int = ROOT_CELL) -> None:
    config = load_node_config(node_directory, cell)
    log = ReplicatedLog(config)
    lock_load = partial(lock_directory, config.directory, "follower")  # etcd locks data_directory.
    driver = Driver(config, log, on_state_discarded=reclaim_memory, lock_load=lock_load)
    app = web.Application(middlewares=[create_cell_check(config.cell)])
    app.router.add_get(LINK_PATH, partial(handle_link, driver, config))
    tasks = BackgroundTasks()
    tasks.start(follow_copy_count(driver, config))
    list_addresses = partial(_list_probe_addresses, config)
    tasks.start(LINK_BUDGET.run(list_addresses, lambda: driver.has_confirmed_leader))
    tasks.start(prioritize_leader(driver, config))
    if cell == ROOT_CELL:
        app.router.add_get(CELL_LINK_PATH, partial(handle_cell_link, driver, config))
        tasks.start(collect_node_changes(driver, config))
        tasks.start(migrate_stored_values(driver, config))
    else:
        tasks.start(link_to_root(driver, config))
        tasks.start(resign_when_cut_from_root(driver, config))
    add_routes(app, driver, config)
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
            renewal = renew_while_busy(
                lambda: log.last_append if driver.is_leader else None,
                config.credentials.create_client_context(),
                config.timing,
            )
            with use_huge_pages(), renewal:
                await run_with_handover(driver, config)
    finally:
        await tasks.close()
        await log.close()


def main() -> None:
    parser = argparse.ArgumentParser(description="Run one coordinator of a node.")
    parser.add_argument("node_directory", type=Path)
    parser.add_argument("--cell", type=int, default=ROOT_CELL)
    arguments = parser.parse_args()
    serve = partial(serve_coordinator, arguments.node_directory, arguments.cell)
    run_process(get_process_name("coordinator", arguments.cell), serve)


if __name__ == "__main__":
    main()

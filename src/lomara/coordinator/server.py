"""The coordinator process: `python -m lomara.coordinator.server NODE_DIRECTORY`."""

import sys
from functools import partial
from pathlib import Path

from aiohttp import web

from lomara.config import COORDINATOR_PORT, load_node_config
from lomara.consensus.log import ReplicatedLog
from lomara.coordinator.api.routes import add_routes
from lomara.coordinator.driver import Driver
from lomara.coordinator.link_handler import handle_link
from lomara.protocol.link import LINK_PATH
from lomara.runtime.process import run_process

LISTEN_BACKLOG = 4096


async def serve_coordinator(node_directory: Path) -> None:
    config = load_node_config(node_directory)
    log = ReplicatedLog(config)
    driver = Driver(config, log)
    app = web.Application()
    app.router.add_get(LINK_PATH, partial(handle_link, driver))
    add_routes(app, driver, config)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.5)
    await runner.setup()
    try:
        # Enrolment and health checks come without a certificate; every other route needs one.
        context = config.credentials.create_server_context(require_certificate=False)
        port = config.get_listen_port(COORDINATOR_PORT)
        site = web.TCPSite(
            runner, config.listen_host, port, ssl_context=context, backlog=LISTEN_BACKLOG
        )
        await site.start()
        await driver.run()
    finally:
        await runner.cleanup()
        await log.close()


if __name__ == "__main__":
    run_process("coordinator", partial(serve_coordinator, Path(sys.argv[1])))

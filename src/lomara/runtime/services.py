"""Servers that run as child processes."""

import asyncio
import logging
import time

from lomara.runtime.backoff import Backoff
from lomara.runtime.children import ChildProcess, create_module_command, start_child, wait_for_exit

logger = logging.getLogger(__name__)

MIN_RESTART_DELAY_SECONDS = 0.1
MAX_RESTART_DELAY_SECONDS = 10.0


class Service:
    """A child process that is restarted whenever it exits."""

    def __init__(self, module: str, *arguments: object) -> None:
        self._command = create_module_command(module, *map(str, arguments))
        self._name = " ".join([module, *map(str, arguments)])
        self.process: ChildProcess = start_child(self._command)

    async def keep_running(self) -> None:
        delay = Backoff(MIN_RESTART_DELAY_SECONDS, MAX_RESTART_DELAY_SECONDS)
        while True:
            start_time = time.monotonic()
            await wait_for_exit(self.process)
            logger.error("%s exited with status %d", self._name, self.process.returncode)
            if time.monotonic() - start_time > MAX_RESTART_DELAY_SECONDS:
                delay.reset()
            await asyncio.sleep(delay.advance())
            self.process = start_child(self._command)

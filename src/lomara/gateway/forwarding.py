"""Moving a site's held evaluations to one of its gateways' workers, which can then pool them."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Callable, Sequence

from lomara.gateway.evaluations import HeldEvaluations
from lomara.gateway.saved_evaluations import PoolSaver
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import WorkerInfo
from lomara.protocol.placement import rank_workers
from lomara.transport.messages import PutEvaluations, Stored
from lomara.transport.pool import ConnectionPool, expect_reply

logger = logging.getLogger(__name__)

# Real seconds.
PEER_TIMEOUT_SECONDS = 3.0
RETRY_SECONDS = 0.5
MAX_BATCH_SIZE = 512  # Evaluations in one request, whose header is limited.
_PROBE = PutEvaluations("", "", [])


class EvaluationForwarder:
    """A box sends its evaluation to whichever worker it is connected to.

    Evaluations move only to a worker of a lower rank, and move on once a still lower one answers.
    """

    def __init__(
        self,
        worker_name: str,
        site: str,
        held: HeldEvaluations,
        saver: PoolSaver,
        ssl_context: ssl.SSLContext,
    ) -> None:
        self.is_stopping = False  # No further evaluation leaves this worker.
        self.is_sending = False  # Some are no longer held here, and have no reply yet.
        self._worker_name = worker_name
        self._site = site
        self._held = held
        self._saver = saver
        self._failed_addresses: set[str] = set()
        self._pool = ConnectionPool(
            ssl_context, timeout_seconds=PEER_TIMEOUT_SECONDS, max_idle_count=8
        )

    def close(self) -> None:
        self._pool.close()

    async def run(self, list_workers: Callable[[], Sequence[WorkerInfo]]) -> None:
        while True:
            self._held.added.clear()
            await self.forward_evaluations(list_workers())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if self._held.is_empty else RETRY_SECONDS):
                    await self._held.added.wait()

    async def forward_evaluations(self, workers: Sequence[WorkerInfo]) -> None:
        """Move them to the site's first worker that answers, unless that is this one.

        Two pools with one evaluation could reveal it, so only an empty request is ever repeated.
        """
        addresses = {
            x.name: x.bulk_address for x in workers if x.min_sum_size >= self._held.min_sum_size
        }
        names = rank_workers(self._site, {*addresses, self._worker_name})
        for name in names[: names.index(self._worker_name)]:
            while self._has_work() and await self._send_request(addresses[name], _PROBE):
                # A pool can become due, and the worker can stop, during any await.
                if not self._has_work():
                    return
                pool_id = self._held.select_pool_id()
                if not await self._saver.delete_files(pool_id) or self.is_stopping:
                    return
                if request := self._held.take_evaluations(pool_id, MAX_BATCH_SIZE):
                    self.is_sending = True
                    await self._send_request(addresses[name], request)
                    self.is_sending = False

    def _has_work(self) -> bool:
        return not (self.is_stopping or self._held.is_empty)

    async def _send_request(self, address: str, request: PutEvaluations) -> bool:
        try:
            connection, reply = await self._pool.send_request(address, request)
            with self._pool.use(connection):
                expect_reply(reply, Stored)
        except (OSError, LomaraError) as error:
            if address not in self._failed_addresses:
                logger.warning("cannot forward evaluations to %s: %r", address, error)
            self._failed_addresses.add(address)
            return False
        self._failed_addresses.discard(address)
        return True

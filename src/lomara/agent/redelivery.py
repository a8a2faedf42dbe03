"""Getting an answer for a complete upload whose worker has failed. See journal/faults.md."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable

from lomara.agent.outages import OutageTimer
from lomara.agent.pacing import DeadlineUnreachableError
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.gateways import split_gateway_address
from lomara.runtime.backoff import Backoff
from lomara.transport.box_client import CompletedUpload

# An update is sent again at most this often, in case it is what makes the workers fail.
MAX_RESEND_COUNT = 8
# Real seconds. After an outage of the leader, workers link to it within RESEND_DELAY_SECONDS of
# each other, so no box repeats an update that its worker still has.
RESEND_DELAY_SECONDS = 3.0
_MIN_QUERY_DELAY_SECONDS = 0.5
_MAX_QUERY_DELAY_SECONDS = 4.0


class Redelivery:
    """Sends the update again, and meanwhile asks the failed worker, which may return with it.

    `connected` is set while the box has a control connection, which implies a leader. get_deadline
    returns the lease's, a time.monotonic() value. resend_update takes the failed worker's address.
    Without `outages`, the wait does not extend the deadline. is_allowed_address returns whether the
    box may still contact a worker.
    """

    def __init__(
        self,
        connected: asyncio.Event,
        get_deadline: Callable[[], float],
        outages: OutageTimer | None,
        resend_update: Callable[[str], Awaitable[CompletedUpload]],
        is_allowed_address: Callable[[str], bool],
    ) -> None:
        self._connected = connected
        self._get_deadline = get_deadline
        self._outages = outages
        self._resend_update = resend_update
        self._is_allowed_address = is_allowed_address
        self._resend_count = 0

    async def wait_for_answer(self, upload: CompletedUpload) -> Receipt | Rejection | None:
        """Return None once no worker has the update, or the deadline has passed."""
        while (answer := await upload.wait_for_answer()) is None:
            if (next_upload := await self._find_holder(upload)) is None:
                return None
            upload = next_upload
        return answer

    async def _find_holder(self, upload: CompletedUpload) -> CompletedUpload | None:
        """Return the upload at the first worker that has both the update and a leader."""
        tasks = [asyncio.create_task(self._resend(upload))]
        if not upload.is_discarded:
            tasks.append(asyncio.create_task(self._query_until_held(upload)))
        pending = set(tasks)
        if self._outages is not None:
            self._outages.record_failure(None, 0.0)
        try:
            while pending and (seconds := self._get_deadline() - time.monotonic()) > 0:
                finished, pending = await asyncio.wait(
                    pending, timeout=seconds, return_when=asyncio.FIRST_COMPLETED
                )
                for task in finished:
                    if held_upload := task.result():
                        return held_upload
            return None
        finally:
            if self._outages is not None:
                self._outages.stop()
            for task in tasks:
                task.cancel()

    async def _query_until_held(self, upload: CompletedUpload) -> CompletedUpload | None:
        delay = Backoff(_MIN_QUERY_DELAY_SECONDS, _MAX_QUERY_DELAY_SECONDS)
        while True:
            await self._connected.wait()
            await asyncio.sleep(random.uniform(0.5, 1.0) * delay.advance())
            if not self._is_allowed_address(upload.address):
                return None
            try:
                return await upload.query_worker()
            except LomaraError as error:
                if error.code not in RETRYABLE_CODES:
                    return None
            except ConnectionRefusedError:
                # A restarted node has only the bytes, and needs the upload's header again.
                if not split_gateway_address(upload.address)[0]:
                    return None
            except OSError:
                pass

    async def _resend(self, upload: CompletedUpload) -> CompletedUpload | None:
        if self._resend_count == MAX_RESEND_COUNT:
            return None
        if not upload.is_discarded:
            await self._connected.wait()
            await asyncio.sleep(RESEND_DELAY_SECONDS)
        self._resend_count += 1
        with contextlib.suppress(DeadlineUnreachableError, LomaraError):
            return await self._resend_update(upload.address)
        return None

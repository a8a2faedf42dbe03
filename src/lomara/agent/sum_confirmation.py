"""A box's confirmation of the sum that its update may enter, at a site with min_sum_size."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from lomara.agent.sum_ledger import SumLedger
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.sum_members import SumBase, SumMembers
from lomara.runtime.backoff import Backoff
from lomara.transport.messages import SumProposal

logger = logging.getLogger(__name__)

# Real seconds.
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 1.0
_LEDGER_RETRY_SECONDS = 5.0

SumPoller = Callable[[list[SumMembers]], Awaitable[SumProposal]]


async def confirm_sums(ledger: SumLedger, base: SumBase, lease_id: str, poll: SumPoller) -> None:
    """Follow the proposals of the gateway that holds the lease's update, until cancelled.

    Each request declares what the ledger has, so the request after a proposal confirms it.
    """
    while True:
        try:
            sums = await asyncio.to_thread(ledger.list_declared_sums, base, lease_id)
            if (reply := await _wait_for_change(poll, sums)) is None:
                return
            if reply.withdrawn_id:
                await asyncio.to_thread(ledger.delete_proposal, base, reply.withdrawn_id)
            if reply.members:
                await asyncio.to_thread(ledger.add_sum, base, reply.members, lease_id)
        except OSError as error:
            logger.error("the update can enter no sum: %s", error, extra={"lease": lease_id})
            await asyncio.sleep(_LEDGER_RETRY_SECONDS)


async def _wait_for_change(poll: SumPoller, sums: list[SumMembers]) -> SumProposal | None:
    """Return None if the gateway takes no confirmation, as one of an earlier release."""
    delay = Backoff(_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS)
    while True:
        try:
            reply = await poll(sums)
        except (OSError, LomaraError) as error:
            # It may still be validating the update, or restoring it.
            if isinstance(error, LomaraError) and error.code not in (*RETRYABLE_CODES, "not_found"):
                return None
            await asyncio.sleep(delay.advance())
        else:
            if reply.members or reply.withdrawn_id:
                return reply
            delay.reset()

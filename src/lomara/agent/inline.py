"""The downloads that a box's worker sends with its grants, until their leases use them."""

import asyncio

from lomara.protocol.box import Grant
from lomara.transport.messages import Download

_NO_BODY = memoryview(b"")


def list_requested_digests(grant: Grant, request: Download) -> tuple[str, ...]:
    """Return the request's files, as Grant.inline_blobs would name them."""
    if request.blobs or request.offset == grant.model_size:
        return request.blobs
    return (grant.model_digest,)


class InlineBodies:
    """Only a running or queued lease has one, which bounds their memory."""

    def __init__(self) -> None:
        self._bodies: dict[str, asyncio.Future[memoryview]] = {}  # By lease ID.

    def expect_body(self, grant: Grant) -> None:
        if grant.inline_blobs:
            self._bodies[grant.lease] = asyncio.get_running_loop().create_future()

    def deliver_body(self, lease_id: str, content: memoryview) -> None:
        future = self._bodies.get(lease_id)
        if future is not None and not future.done():
            future.set_result(content)

    def fail_pending_bodies(self) -> None:
        """Call when the control connection has ended."""
        for lease_id in self._bodies:
            self.deliver_body(lease_id, _NO_BODY)

    def drop_body(self, lease_id: str) -> None:
        self._bodies.pop(lease_id, None)

    async def take_body(self, grant: Grant, request: Download, size: int) -> memoryview | None:
        """Return the `size` bytes that `request` asks for, or None if it has to be sent."""
        if grant.inline_blobs != list_requested_digests(grant, request):
            return None
        if not size:  # The worker already expects the update.
            return _NO_BODY
        if (future := self._bodies.get(grant.lease)) is None:
            return None
        content = await future
        self.drop_body(grant.lease)
        return content if len(content) == size else None

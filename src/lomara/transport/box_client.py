"""A box's resumable downloads and uploads."""

import asyncio
import logging
import math
import random
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from typing import TypeVar

import msgspec

from lomara.protocol.box import NoAnswer, Receipt, Rejection
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.gateways import split_gateway_address
from lomara.protocol.sum_members import SumMembers
from lomara.runtime.backoff import Backoff
from lomara.security.credentials import describe_tls_error
from lomara.transport.channels import MAX_TRANSFER_BYTES, Channel, Multiplexer
from lomara.transport.connection import Connection, Consumer, Pacer
from lomara.transport.inline import MAX_MESSAGE_BYTES, InlineUpload, encode_inline_header
from lomara.transport.messages import (
    AnyReply,
    Body,
    Continue,
    Download,
    PollSum,
    Query,
    Received,
    SumProposal,
    Upload,
)
from lomara.transport.partial_uploads import PartialUploads
from lomara.transport.pool import (
    ConnectionPool,
    ConnectLimiter,
    MalformedReplyError,
    expect_reply,
    receive_reply,
)
from lomara.transport.websocket import WebSocket

logger = logging.getLogger(__name__)

_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 2.0
_MAX_QUERY_COUNT = 3

_Result = TypeVar("_Result")
# Returns bulk addresses in order of preference. Called before every attempt.
AddressSource = Callable[[], Sequence[str]]
# Called after each failed attempt, with the real seconds for which it had made no progress.
FailureListener = Callable[[float], None]
# None: the control connection will not bring the answer. TimeoutError: its worker is silent.
_ControlResult = Receipt | Rejection | NoAnswer | TimeoutError | None
_ControlAnswer = asyncio.Future[_ControlResult]


class UploadOrphanedError(Exception):
    """A worker that the lease has left may have the whole update, which no other may get."""


def consume_download_part(consume: Consumer, part: memoryview) -> None:
    """A transfer would repeat an OSError, so that of `consume` becomes a LomaraError."""
    try:
        consume(part)
    except OSError as error:
        raise LomaraError("invalid", f"cannot store the model: {error}") from error


def _find_server_error(address: str, error: Exception) -> LomaraError | None:
    """Return why no retry at `address` can succeed, although another address may."""
    if problem := describe_tls_error(error):
        return LomaraError("unauthenticated", f"{address}: {problem}")
    if isinstance(error, MalformedReplyError):
        return LomaraError("invalid", f"{address}: {error}")
    return None


class _Attempts:
    """The requests in progress, which can be interrupted also while they connect."""

    def __init__(self) -> None:
        self._addresses: dict[asyncio.Timeout, str] = {}

    async def run(self, address: str, request: Awaitable[_Result]) -> _Result:
        async with asyncio.timeout(None) as timeout:
            self._addresses[timeout] = address
            try:
                return await request
            finally:
                del self._addresses[timeout]

    def interrupt(self, address: str) -> None:
        for timeout, other_address in self._addresses.items():
            if other_address == address and not timeout.expired():
                timeout.reschedule(0)


class _SilentWorkers:
    """The workers at which a transfer has timed out. Grants name them while they reach the leader.

    A transfer starts elsewhere until such a worker answers a query, for which nothing waits.
    """

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        self._addresses: set[str] = set()
        self._queries: dict[str, asyncio.Task[None]] = {}  # The latest, by address.

    def record_timeout(self, address: str) -> None:
        # With min_sum_size, an update at another gateway than its grant's may find no sum.
        if not split_gateway_address(address)[0]:
            self._addresses.add(address)

    def record_answer(self, address: str) -> None:
        self._addresses.discard(address)

    def choose_address(self, addresses: Sequence[str], ticket: str) -> str:
        """Return the first that is not silent, or else the first."""
        chosen = next((x for x in addresses if x not in self._addresses), addresses[0])
        for address in addresses[: addresses.index(chosen)]:
            if address not in self._queries or self._queries[address].done():
                self._queries[address] = asyncio.create_task(self._query_worker(address, ticket))
        return chosen

    def cancel_queries(self) -> None:
        for query in self._queries.values():
            query.cancel()

    async def _query_worker(self, address: str, ticket: str) -> None:
        with suppress(OSError):
            with suppress(LomaraError):  # An error reply is an answer.
                connection, _ = await self._pool.send_request(address, Query(ticket))
                with self._pool.use(connection):
                    connection.abort()  # Further replies may follow.
            self.record_answer(address)


class CompletedUpload:
    """An update whose last byte is in.

    `source` brings its answer: the control connection, or else a connection with its last reply,
    which it holds until wait_for_answer ends.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        address: str,
        ticket: str,
        source: tuple[Connection, AnyReply] | _ControlAnswer,
    ) -> None:
        self._pool = pool
        self.address = address
        self._ticket = ticket
        self._source = source
        self.is_discarded = False  # The worker has said that it does not keep the update.

    @property
    def is_rejected(self) -> bool:
        return isinstance(self._source, tuple) and isinstance(self._source[1], Rejection)

    async def query_worker(self) -> "CompletedUpload":
        """Raise OSError or LomaraError, unless the worker has a leader and knows the update."""
        source = await self._pool.send_request(self.address, Query(self._ticket))
        return CompletedUpload(self._pool, self.address, self._ticket, source)

    async def wait_for_answer(self) -> Receipt | Rejection | None:
        """Return the answer, or None if the worker cannot give one now."""
        requests: list[tuple[Connection, AnyReply] | None] = [None] * _MAX_QUERY_COUNT
        if isinstance(self._source, tuple):
            requests.insert(0, self._source)
        else:
            answer = await asyncio.shield(self._source)
            self.is_discarded = isinstance(answer, NoAnswer) and answer.is_discarded
            if self.is_discarded or isinstance(answer, TimeoutError):
                return None
            if isinstance(answer, Receipt | Rejection):
                return answer
        for open_request in requests:  # None stands for a new query.
            try:
                connection, reply = open_request or await self._pool.send_request(
                    self.address, Query(self._ticket)
                )
                with self._pool.use(connection):
                    if isinstance(reply, Received):
                        reply = await receive_reply(connection)
                    return reply if isinstance(reply, Rejection) else expect_reply(reply, Receipt)
            except (OSError, LomaraError) as error:
                logger.debug("no answer from %s: %r", self.address, error)
                if isinstance(error, LomaraError | TimeoutError):
                    break
        return None


class BoxTransferClient:
    """The transfers of one box.

    A transfer retries with backoff, resuming where it stopped, until it completes or its task
    is cancelled, so the caller bounds it with the lease's deadline. It raises LomaraError when
    a retry cannot succeed. timeout_seconds is the real time without progress that ends an
    attempt. See ConnectionPool for the other parameters.
    """

    def __init__(
        self,
        ssl_context: ssl.SSLContext | None,
        *,
        timeout_seconds: float = 10.0,
        max_idle_count: int = 2,
        proxy: str | None = None,
        local_host: str | None = None,
        connect_limiter: ConnectLimiter = nullcontext,
    ) -> None:
        self._pool = ConnectionPool(
            ssl_context,
            timeout_seconds=timeout_seconds,
            max_idle_count=max_idle_count,
            proxy=proxy,
            local_host=local_host,
            connect_limiter=connect_limiter,
        )
        self._attempts = _Attempts()
        self._silent_workers = _SilentWorkers(self._pool)
        self._home_address: str | None = None
        self._multiplexer: Multiplexer | None = None
        self._accepts_inline_uploads = False
        self._control_answers: dict[str, _ControlAnswer] = {}  # By lease ID.

    def set_home_worker(
        self,
        address: str | None,
        multiplexer: Multiplexer | None,
        accepts_inline_uploads: bool = False,
    ) -> None:
        """Name the bulk address for which the control connection carries answers and channels."""
        self._home_address, self._multiplexer = address, multiplexer
        self._accepts_inline_uploads = accepts_inline_uploads
        for lease_id in list(self._control_answers):
            self.deliver_answer(lease_id, None)

    def record_silent_home_worker(self) -> None:
        """Its heartbeat has timed out, so no transfer and no query need wait for it again."""
        if self._home_address is not None:
            self._silent_workers.record_timeout(self._home_address)
            self.interrupt_transfers(self._home_address)
        for lease_id in list(self._control_answers):
            self.deliver_answer(lease_id, TimeoutError())

    def deliver_answer(self, lease_id: str, answer: _ControlResult) -> None:
        if future := self._control_answers.pop(lease_id, None):
            future.set_result(answer)

    def interrupt_transfers(self, address: str) -> None:
        """End the attempts at a failed worker now, as their timeout would."""
        self._attempts.interrupt(address)

    def set_ssl_context(self, ssl_context: ssl.SSLContext) -> None:
        """Use a renewed certificate for new connections."""
        self._pool.ssl_context = ssl_context

    def list_transports(self) -> list[asyncio.Transport]:
        return self._pool.list_transports()

    def close(self) -> None:
        """Abort every connection. A transfer that is not cancelled reconnects."""
        self._silent_workers.cancel_queries()
        self._pool.close()

    def _open_channel(self, address: str, size: float) -> Channel | None:
        if self._multiplexer and address == self._home_address and size <= MAX_TRANSFER_BYTES:
            return self._multiplexer.open_channel()
        return None

    def can_upload_inline(self, address: str, size: int) -> bool:
        return self._find_inline_socket(address, size) is not None

    def upload_inline(
        self, address: str, request: Upload, body: Sequence[bytes | memoryview], lease_id: str
    ) -> CompletedUpload | None:
        """Buffer the update in the control connection, or return None if that cannot take it.

        The caller's `release` follows it in the same write. No reply confirms its arrival.
        """
        fields = msgspec.structs.astuple(request)
        header = encode_inline_header(InlineUpload(*fields, lease=lease_id))
        if (socket := self._find_inline_socket(address, len(header) + request.size)) is None:
            return None
        socket.buffer_binary(b"".join((header, *body)))
        answer = self._control_answers[lease_id] = asyncio.get_running_loop().create_future()
        return CompletedUpload(self._pool, address, request.ticket, answer)

    def _find_inline_socket(self, address: str, size: int) -> WebSocket | None:
        if not (self._multiplexer and self._accepts_inline_uploads):
            return None
        socket = self._multiplexer.socket
        is_usable = address == self._home_address and socket.is_open and not socket.is_output_queued
        return socket if is_usable and size <= MAX_MESSAGE_BYTES else None

    async def download(
        self,
        get_addresses: AddressSource,
        ticket: str,
        consume: Consumer,
        pace: Pacer | None = None,
        model_size: float = math.inf,
        on_failure: FailureListener = lambda seconds: None,
        offset: int = 0,
        blobs: tuple[str, ...] = (),
    ) -> None:
        """Pass each byte of the base model or of `blobs`, from `offset`, to `consume` once.

        The caller checks the digest. An OSError from `consume` becomes a LomaraError.
        """

        def consume_part(part: memoryview) -> None:
            nonlocal offset
            consume_download_part(consume, part)
            offset += len(part)

        async def attempt(address: str) -> None:
            request = Download(ticket, offset, blobs)
            channel = self._open_channel(address, model_size)
            connection, reply = await self._pool.send_request(address, request, channel)
            with self._pool.use(connection):
                end = offset + expect_reply(reply, Body).size
                while offset < end:
                    size = end - offset if pace is None else await pace(end - offset)
                    await connection.receive_stream(size, consume_part)

        await self._retry_transfer(ticket, get_addresses, attempt, lambda: offset, on_failure)

    async def upload(
        self,
        get_addresses: AddressSource,
        request: Upload,
        body: Sequence[bytes | memoryview],
        pace: Pacer | None = None,
        on_resume: Callable[[int], None] = lambda offset: None,
        lease_id: str | None = None,
        is_exclusive: bool = False,
        is_earlier_release: Callable[[str], bool] = lambda address: False,
        on_failure: FailureListener = lambda seconds: None,
        offsets: dict[str, int] | None = None,
        can_return: Callable[[str], bool] = lambda address: True,
        on_body: Callable[[str], None] | None = None,
        exclusive_address: str = "",
    ) -> CompletedUpload:
        """Send the concatenation of `body`; return once a worker has it or has answered.

        on_resume gets the offset at which each attempt that is not new starts. With a lease_id, the
        answer may come through deliver_answer, which frees the connection for the next lease.
        With is_exclusive, only one address gets the last byte, and UploadOrphanedError is raised if
        get_addresses then omits it. An is_earlier_release address gets no member_sample_counts.
        See PartialUploads for `offsets` and can_return. on_body gets each address before it is
        sent any byte. exclusive_address may have had the last byte from an earlier process.
        """
        parts = [memoryview(part).cast("B") for part in body if part]
        if is_exclusive:
            parts[-1:] = parts[-1][:-1], parts[-1][-1:]
        body_count = 0
        partial_uploads = PartialUploads(
            self._pool,
            request.ticket,
            offsets or {},
            lambda address: not exclusive_address and can_return(address),
        )

        async def count_bytes(address: str, remaining_bytes: int) -> int:
            size = remaining_bytes if pace is None else await pace(remaining_bytes)
            partial_uploads.offsets[address] += size
            return size

        def get_allowed_addresses() -> Sequence[str]:
            addresses = get_addresses()
            if exclusive_address and exclusive_address not in addresses:
                raise UploadOrphanedError(exclusive_address)
            return [exclusive_address] if exclusive_address else addresses

        async def attempt(address: str) -> CompletedUpload:
            if lease_id is None or address != self._home_address:
                open_request = await send_update(address, request)
                return CompletedUpload(self._pool, address, request.ticket, open_request)
            # The answer can overtake the reply.
            answer = self._control_answers[lease_id] = asyncio.get_running_loop().create_future()
            is_received = False
            try:
                detached = msgspec.structs.replace(request, answer_on_control=True)
                connection, reply = await send_update(address, detached)
                if is_received := isinstance(reply, Received):
                    self._pool.release(connection)
            finally:
                if not is_received:
                    self.deliver_answer(lease_id, None)
            source = answer if is_received else (connection, reply)
            return CompletedUpload(self._pool, address, request.ticket, source)

        async def send_update(address: str, header: Upload) -> tuple[Connection, AnyReply]:
            nonlocal body_count, exclusive_address
            if header.member_sample_counts and is_earlier_release(address):
                header = msgspec.structs.replace(header, member_sample_counts=None)
            connection, reply = await self._send_upload_header(address, header)
            with self._pool.abort_on_error(connection):
                if isinstance(reply, Continue):
                    if on_body is not None:
                        on_body(address)
                    if body_count or reply.offset:
                        on_resume(reply.offset)
                    partial_uploads.record_offset(reply.offset)
                    body_count += 1
                    skipped = reply.offset
                    for part in parts:
                        if is_exclusive and part is parts[-1]:
                            exclusive_address = address
                        await connection.send_body(part[skipped:], partial(count_bytes, address))
                        skipped = max(0, skipped - len(part))
                    reply = await receive_reply(connection)
            return connection, reply

        try:
            return await self._retry_transfer(
                request.ticket,
                get_allowed_addresses,
                lambda address: partial_uploads.run_attempt(address, attempt(address)),
                lambda: body_count,
                on_failure,
                partial_uploads.find_return_address,
            )
        finally:
            partial_uploads.close()

    async def _send_upload_header(
        self, address: str, header: Upload
    ) -> tuple[Connection, AnyReply]:
        """A gateway of an earlier release refuses confirms_sum, and asks for no confirmation."""
        try:
            channel = self._open_channel(address, header.size)
            return await self._pool.send_request(address, header, channel)
        except LomaraError as error:
            if not (header.confirms_sum and error.code == "invalid"):
                raise
        header = msgspec.structs.replace(header, confirms_sum=False)
        return await self._send_upload_header(address, header)

    async def poll_sum(self, address: str, ticket: str, sums: list[SumMembers]) -> SumProposal:
        channel = self._open_channel(address, 0)
        connection, reply = await self._pool.send_request(address, PollSum(ticket, sums), channel)
        with self._pool.use(connection):
            return expect_reply(reply, SumProposal)

    async def query_answer(self, address: str, ticket: str) -> Receipt | Rejection | None:
        """Wait for the answer to a complete upload. Return None if its worker cannot give one."""
        try:
            source = await self._pool.send_request(address, Query(ticket))
        except (OSError, LomaraError):
            return None
        return await CompletedUpload(self._pool, address, ticket, source).wait_for_answer()

    async def _retry_transfer(
        self,
        ticket: str,
        get_addresses: AddressSource,
        attempt: Callable[[str], Awaitable[_Result]],
        get_progress: Callable[[], int],
        on_failure: FailureListener,
        find_return_address: Callable[[], str | None] = lambda: None,
    ) -> _Result:
        """Stay with an address while attempts make progress, since it holds the partial upload."""
        address, has_failed = self._silent_workers.choose_address(get_addresses(), ticket), False
        delay = Backoff(_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS)
        unusable_addresses: set[str] = set()
        while True:
            addresses = list(dict.fromkeys(get_addresses()))
            index = addresses.index(address) + has_failed if address in addresses else 0
            address = find_return_address() or addresses[index % len(addresses)]
            progress, start_time = get_progress(), time.monotonic()
            try:
                result = await self._attempts.run(address, attempt(address))
            except (OSError, LomaraError) as error:
                if isinstance(error, LomaraError) and error.code not in RETRYABLE_CODES:
                    raise
                if server_error := _find_server_error(address, error):
                    if {address, *unusable_addresses}.issuperset(get_addresses()):
                        raise server_error from error
                    if address not in unusable_addresses:
                        logger.warning("trying another worker: %s", server_error.message)
                    unusable_addresses.add(address)
                if find_return_address():
                    continue
                logger.debug("transfer with %s failed: %r", address, error)
                has_failed = get_progress() == progress or isinstance(error, LomaraError)
                attempt_seconds, stall_seconds = time.monotonic() - start_time, 0.0
                if isinstance(error, TimeoutError):
                    self._silent_workers.record_timeout(address)
                    stall_seconds = min(attempt_seconds, self._pool.timeout_seconds)
                on_failure(stall_seconds)
                if attempt_seconds > _MAX_RETRY_SECONDS and not has_failed:
                    delay.reset()
            else:
                self._silent_workers.record_answer(address)
                return result
            await asyncio.sleep(random.uniform(0.5, 1.0) * delay.advance())

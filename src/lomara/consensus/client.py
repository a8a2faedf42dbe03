"""An etcd client with deadlines and hedged requests. See journal/consensus-store.md."""

import asyncio
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NamedTuple, Self, TypeVar

import aiohttp
import msgspec

from lomara.consensus.connections import ConnectionPool
from lomara.consensus.messages import (
    Comparison,
    KeyValue,
    MemberList,
    Operation,
    TransactionResult,
    Versions,
    delete_key,
    get_key,
)
from lomara.consensus.versions import EtcdVersion
from lomara.protocol.errors import LomaraError

Response = TypeVar("Response")

# A request that a member forwarded to a dead etcd leader is never answered, so another attempt
# starts after this delay. Earlier attempts continue, because a slow disk looks the same.
HEDGE_DELAY_SECONDS = 0.15
# The delay is this many times the usual latency if that is longer, up to a maximum that still
# leaves a write two attempts after an election.
HEDGE_LATENCY_FACTOR = 2.0
MAX_HEDGE_DELAY_SECONDS = 0.6
_LATENCY_SMOOTHING = 0.25  # The weight of a new sample.
# A larger write is repeated only once a later proposal has overtaken it.
MAX_DUPLICATED_BYTES = 4096
HEDGE_BYTES_PER_SECOND = 5e6  # Larger requests are given longer before they are duplicated.
RETRY_DELAY_SECONDS = 0.03
# No election takes this long. Attempts then slow down, which leaves the CPU to the members.
OUTAGE_SECONDS = 3.0
# After a failed first attempt the client avoids the first endpoint and ReadIndex for this long.
FALLBACK_SECONDS = 8.0
SLOWNESS_CHECK_SECONDS = 0.5  # Between checks of an overdue write, and the timeout of each.
DURABILITY_CHECK_SECONDS = 1.0  # Between checks of whether a sole voter still needs barriers.
# A write that changes nothing. It sends a transaction through the Raft log.
NO_OPERATION = delete_key(b"/lomara/unused")
_ALREADY_COMPACTED_TEXT = "required revision has been compacted"  # rpctypes.ErrGRPCCompacted
_NO_LEADER_TEXT = "etcdserver: no leader"  # rpctypes.ErrGRPCNoLeader
# A member without a leader refuses such a request at once, instead of blocking.
_HEADERS = {"Content-Type": "application/json", "Grpc-Metadata-hasleader": "true"}


class _Extension(NamedTuple):
    """Of a request's timeout."""

    seconds: float
    # It takes the preferred endpoint, and whether an attempt has long been unanswered.
    is_justified: Callable[[str, bool], Awaitable[bool]]


class EtcdError(Exception):
    """One request failed. A write may commit nevertheless."""


class _LatencyEstimate:
    def __init__(self) -> None:
        self._seconds = 0.0

    def record_latency(self, seconds: float) -> None:
        self._seconds += _LATENCY_SMOOTHING * (seconds - self._seconds)

    def get_hedge_delay(self) -> float:
        seconds = min(HEDGE_LATENCY_FACTOR * self._seconds, MAX_HEDGE_DELAY_SECONDS)
        return max(seconds, HEDGE_DELAY_SECONDS)


class EtcdClient:
    def __init__(self, get_endpoints: Callable[[], list[str]], ssl_context: ssl.SSLContext) -> None:
        """get_endpoints returns the members' current client URLs, the nearest first."""
        self._get_endpoints = get_endpoints
        self._connections = ConnectionPool(ssl_context, _HEADERS)
        self._outage_start_time: float | None = None
        self._read_latency, self._write_latency = _LatencyEstimate(), _LatencyEstimate()
        self._fallback_endpoint = ""
        self._fallback_deadline = 0.0
        self.last_endpoint = ""  # Of the member that answered the last read or write.
        # An etcd cluster that is known to sync before it answers. It never returns to one voter.
        self._durable_cluster_id: int | None = None
        self._next_durability_check_time = 0.0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._connections.aclose()

    def list_endpoints(self) -> list[str]:
        return self._get_endpoints()

    def switch_endpoint(self) -> None:
        """For FALLBACK_SECONDS, prefer the member after last_endpoint."""
        endpoints = self._get_endpoints()
        index = endpoints.index(self.last_endpoint) + 1 if self.last_endpoint in endpoints else 0
        self._fallback_endpoint = endpoints[index % len(endpoints)]
        self._fallback_deadline = time.monotonic() + FALLBACK_SECONDS

    async def call(
        self,
        endpoint: str,
        method: str,
        request: Any,
        response_type: type[Response],
        timeout: float,
    ) -> Response:
        """Send one request to one member. Raises EtcdError."""
        payload = msgspec.json.encode(request)
        return await self._send(endpoint, f"v3/{method}", payload, response_type, timeout)

    async def get_versions(self, endpoint: str, timeout: float) -> Versions:
        return await self._send(endpoint, "version", None, Versions, timeout)

    async def run_transaction(
        self, endpoint: str, request: Any, timeout: float
    ) -> TransactionResult:
        """Like call, but return only once all that the result shows is on disk.

        As the only voter, etcd before 3.4.21 answers while it syncs. It finishes that sync before
        it applies a later proposal, so a second write in the same Raft term is a barrier.
        """
        durable_cluster_id = self._durable_cluster_id
        result = await self.call(endpoint, "kv/txn", request, TransactionResult, timeout)
        header = result.header
        if header.cluster_id == durable_cluster_id:
            return result
        request = {"success": [NO_OPERATION]}
        barrier = (await self.call(endpoint, "kv/txn", request, TransactionResult, timeout)).header
        if (barrier.cluster_id, barrier.raft_term) != (header.cluster_id, header.raft_term):
            raise EtcdError(f"{endpoint}: Raft term {header.raft_term} ended before the barrier")
        if time.monotonic() >= self._next_durability_check_time:
            if await self._check_durability(endpoint, timeout):
                self._durable_cluster_id = header.cluster_id
            self._next_durability_check_time = time.monotonic() + DURABILITY_CHECK_SECONDS
        return result

    async def _check_durability(self, endpoint: str, timeout: float) -> bool:
        listing = await self.call(endpoint, "cluster/member/list", {}, MemberList, timeout)
        if listing.voter_count > 1:
            return True
        version = EtcdVersion.parse((await self.get_versions(endpoint, timeout)).server)
        return version is not None and version.syncs_as_sole_voter

    async def _send(
        self,
        endpoint: str,
        path: str,
        payload: bytes | None,
        response_type: type[Response],
        timeout: float,
    ) -> Response:
        try:
            status, body = await self._connections.send_request(endpoint, path, payload, timeout)
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"{endpoint}: {str(error) or type(error).__name__}") from error
        if status != 200:
            raise EtcdError(f"{endpoint}: {body[:200].decode(errors='replace')}")
        return msgspec.json.decode(body, type=response_type, strict=False)

    async def check_quorum(self, endpoint: str, timeout: float) -> bool:
        """Whether the member at endpoint is a voter that has applied every committed write."""
        request = {"success": [NO_OPERATION]}
        try:
            await self.call(endpoint, "kv/txn", request, TransactionResult, timeout)
        except EtcdError:
            return False
        return True

    async def find_quorum(self, endpoints: Sequence[str], timeout: float) -> str | None:
        """Return the first of endpoints to pass check_quorum."""
        checks = {asyncio.create_task(self.check_quorum(url, timeout)): url for url in endpoints}
        try:
            while checks:
                finished, _ = await asyncio.wait(checks, return_when=asyncio.FIRST_COMPLETED)
                for check in finished:
                    endpoint = checks.pop(check)
                    if check.result():
                        return endpoint
            return None
        finally:
            for check in checks:
                check.cancel()

    async def get(self, key: bytes, timeout: float) -> KeyValue | None:
        return (await self.read([get_key(key)], timeout)).get_value(0)

    async def read(self, operations: Sequence[Operation], timeout: float) -> TransactionResult:
        """Read linearizably, at one revision. Raises no_quorum after timeout seconds."""
        # etcd 3.4 can drop a ReadIndex request just after an election, and the member then blocks
        # its reads for 6 s. A read through the Raft log is not affected.
        logged_request = {"success": [*operations, NO_OPERATION]}

        def send(endpoint: str, is_fallback: bool) -> Awaitable[TransactionResult]:
            request = logged_request if is_fallback else {"success": operations}
            return self.run_transaction(endpoint, request, timeout)

        return await self._send_hedged(send, self._read_latency, timeout)

    async def write(
        self,
        comparisons: Sequence[Comparison],
        success: Sequence[Operation],
        failure: Sequence[Operation] = (),
        *,
        timeout: float,
        slow_timeout: float = 0.0,
        on_quorum_lost: Callable[[], None] = lambda: None,
    ) -> TransactionResult:
        """Run a transaction at least once, and return the result of any one execution.

        It must be idempotent, even if a duplicate runs much later. Raises no_quorum after
        timeout seconds, and the outcome is then unknown. slow_timeout applies instead while etcd
        is slow or has no leader, unless the preferred member's copy contradicts `comparisons`.
        on_quorum_lost is called whenever that member has no leader after `timeout`, and if no
        majority of the members is then reachable for another `timeout`.
        """
        request = {"compare": comparisons, "success": success, "failure": failure}
        size = sum(len(item["request_put"]["value"]) for item in success if "request_put" in item)
        timeout_limit = max(timeout, slow_timeout)
        sent_count = failed_count = 0
        has_seen_election = False
        reachability_check: asyncio.Task[None] | None = None

        async def send(endpoint: str, is_fallback: bool) -> TransactionResult:
            nonlocal sent_count, failed_count, has_seen_election
            # etcd replicates a duplicate's whole payload before its comparison fails.
            while size > MAX_DUPLICATED_BYTES and (count := sent_count) > failed_count:
                barrier = {"success": [NO_OPERATION]}
                await self.call(endpoint, "kv/txn", barrier, TransactionResult, timeout_limit)
                await asyncio.sleep(RETRY_DELAY_SECONDS)  # One commit can have both proposals.
                if count == sent_count:
                    break
            sent_count += 1
            try:
                return await self.run_transaction(endpoint, request, timeout_limit)
            except EtcdError as error:
                failed_count += 1
                has_seen_election |= _NO_LEADER_TEXT in str(error)
                raise

        async def check_reachability() -> None:
            """A member that can only receive still has a leader, and an outdated copy."""
            if await self._count_reachable_members(timeout) <= len(self._get_endpoints()) / 2:
                on_quorum_lost()

        async def may_commit_later(endpoint: str, is_waiting: bool) -> bool:
            """A member evaluates a transaction without operations locally, if it has a leader."""
            nonlocal reachability_check
            if reachability_check is None or reachability_check.done():
                reachability_check = asyncio.create_task(check_reachability())
            check, seconds = {"compare": comparisons}, SLOWNESS_CHECK_SECONDS
            try:
                result = await self.call(endpoint, "kv/txn", check, TransactionResult, seconds)
            except EtcdError:
                on_quorum_lost()
                return True
            # Attempts that a leader refuses, as after a space alarm, would be refused again.
            return result.succeeded and (is_waiting or has_seen_election)

        extension = _Extension(timeout_limit - timeout, may_commit_later)
        transfer_seconds = size / HEDGE_BYTES_PER_SECOND
        latency = self._write_latency
        try:
            return await self._send_hedged(send, latency, timeout, transfer_seconds, extension)
        finally:
            if reachability_check:
                reachability_check.cancel()

    async def _count_reachable_members(self, timeout: float) -> int:
        """A member answers for its version without its disk or a quorum."""
        requests = [self.get_versions(endpoint, timeout) for endpoint in self._get_endpoints()]
        answers = await asyncio.gather(*requests, return_exceptions=True)
        return sum(not isinstance(answer, BaseException) for answer in answers)

    async def check_members(self, timeout: float) -> bool:
        """Return whether a majority answer that they have a leader, before one says it has none.

        A member evaluates a transaction without operations locally, so it needs no commit.
        """
        endpoints, answer_count, failure_count = self._get_endpoints(), 0, 0
        checks = [
            asyncio.create_task(self.call(endpoint, "kv/txn", {}, TransactionResult, timeout))
            for endpoint in endpoints
        ]
        try:
            for check in asyncio.as_completed(checks):
                try:
                    await check
                except EtcdError as error:
                    failure_count += 1
                    if _NO_LEADER_TEXT in str(error) or 2 * failure_count >= len(endpoints):
                        break
                else:
                    answer_count += 1
                    if 2 * answer_count > len(endpoints):
                        return True
            return False
        finally:
            for task in checks:
                if not task.cancel():
                    task.exception()  # Marks the error of a finished check as handled.

    async def compact_history(self, timeout: float) -> None:
        """Free deleted and replaced values. Raises no_quorum after timeout seconds."""
        # The latest revision stays: if it is a deletion, a member that crashes while it compacts
        # that revision restarts at a lower one (https://github.com/etcd-io/etcd/issues/17780).
        request = {"revision": (await self.read([NO_OPERATION], timeout)).header.revision - 1}

        async def send(endpoint: str, is_fallback: bool) -> TransactionResult:
            try:
                return await self.call(
                    endpoint, "kv/compaction", request, TransactionResult, timeout
                )
            except EtcdError as error:
                if _ALREADY_COMPACTED_TEXT not in str(error):
                    raise
                return TransactionResult()

        await self._send_hedged(send, self._write_latency, timeout)

    async def _send_hedged(
        self,
        send: Callable[[str, bool], Awaitable[TransactionResult]],
        latency: _LatencyEstimate,
        timeout: float,
        transfer_seconds: float = 0.0,
        extension: _Extension | None = None,
    ) -> TransactionResult:
        endpoints = self._get_endpoints()
        now = time.monotonic()
        is_fallback = now < self._fallback_deadline and self._fallback_endpoint in endpoints
        first_index = endpoints.index(self._fallback_endpoint) if is_fallback else 0
        self._outage_start_time = self._outage_start_time or now
        is_outage = now - self._outage_start_time > OUTAGE_SECONDS
        retry_delay = HEDGE_DELAY_SECONDS if is_outage else RETRY_DELAY_SECONDS
        hedge_delay = latency.get_hedge_delay() + transfer_seconds
        pending: dict[asyncio.Future[TransactionResult], int] = {}
        start_times: list[float] = []  # Of the attempts.
        extended_seconds = 0.0
        next_attempt_time = now
        # Time for which this process was not running is no evidence about the quorum, so each
        # wait is charged for at most its requested duration.
        remaining_seconds = timeout
        last_error = "no member answered"
        try:
            while remaining_seconds > 0:
                if now >= next_attempt_time:
                    attempt_index = len(start_times)
                    endpoint = endpoints[(first_index + attempt_index) % len(endpoints)]
                    attempt = send(endpoint, is_fallback or attempt_index > 0)
                    pending[asyncio.ensure_future(attempt)] = attempt_index
                    start_times.append(now)
                    delay = MAX_HEDGE_DELAY_SECONDS if extended_seconds else hedge_delay
                    next_attempt_time = now + delay
                wait_seconds = min(next_attempt_time - now, max(remaining_seconds, retry_delay))
                finished = await _wait_for_first(list(pending), wait_seconds)
                previous_time, now = now, time.monotonic()
                remaining_seconds -= min(now - previous_time, wait_seconds)
                for future in finished:
                    attempt_index = pending.pop(future)
                    try:
                        result = future.result()
                    except EtcdError as error:
                        last_error = str(error)
                        next_attempt_time = min(next_attempt_time, now + retry_delay)
                        continue
                    self.last_endpoint = endpoints[(first_index + attempt_index) % len(endpoints)]
                    if attempt_index > 0:
                        self._fallback_endpoint = self.last_endpoint
                        self._fallback_deadline = now + FALLBACK_SECONDS
                    self._outage_start_time = None
                    latency.record_latency(now - start_times[attempt_index])
                    return result
                is_waiting = any(now - start_times[x] > timeout / 2 for x in pending.values())
                if remaining_seconds <= 0 and extension and extended_seconds < extension.seconds:
                    is_justified = await extension.is_justified(endpoints[first_index], is_waiting)
                    # The comparison is also false once the write itself has committed, which an
                    # attempt then shows.
                    remaining_seconds = SLOWNESS_CHECK_SECONDS if is_justified else timeout
                    extended_seconds += (
                        SLOWNESS_CHECK_SECONDS if is_justified else extension.seconds
                    )
                    now = time.monotonic()
        finally:
            for future in pending:
                if not future.cancel():
                    future.exception()  # Marks the error of a finished attempt as handled.
        raise LomaraError(
            "no_quorum",
            f"no quorum: a majority of the coordinators did not answer in {timeout:g} s "
            f"({last_error})",
        )


async def _wait_for_first(
    futures: list[asyncio.Future[Response]], timeout: float
) -> set[asyncio.Future[Response]]:
    if not futures:
        await asyncio.sleep(timeout)
        return set()
    finished, _ = await asyncio.wait(futures, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
    return finished

"""Runs an operation on the leader, whichever coordinator received the request."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import time
from collections.abc import Iterable
from datetime import UTC, datetime
from functools import cache
from itertools import takewhile

import aiohttp
import msgspec
from msgspec.structs import replace

from lomara.config import COORDINATOR_PORT, NodeConfig
from lomara.coordinator.access_recorder import (
    RECORDED_OPERATIONS,
    AccessRecorder,
    find_added_coordinator,
)
from lomara.coordinator.api.access import check_revocation, get_role
from lomara.coordinator.api.archives import VersionArchiver
from lomara.coordinator.api.calls import (
    Action,
    ArchivesNotLoadedError,
    Call,
    Envelope,
    Query,
    TimeBounds,
)
from lomara.coordinator.api.deferral import DeferringBuilder
from lomara.coordinator.api.idempotency import (
    check_not_outdated,
    check_not_refused,
    find_earlier_response,
    is_request_audited,
    list_refusal_commands,
)
from lomara.coordinator.api.pacing import ActionLimiter, LoopPacer, ReadLimiter, create_flow
from lomara.coordinator.cells.client import CellClient
from lomara.coordinator.cells.gathering import (
    CELL_QUERY_NAMES,
    FINAL_QUERY_NAMES,
    CellWaiter,
    select_cells,
)
from lomara.coordinator.replication.admission import Flow, Priority
from lomara.coordinator.replication.driver import Driver
from lomara.core.commands import RecordAudit
from lomara.core.state import AuditEntry
from lomara.protocol import api
from lomara.protocol.cells import CELL_HEADER
from lomara.protocol.clock import get_cluster_clock
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.protocol.routes import CREATE_SNAPSHOT

FORWARDING_PATH = "/v1/internal/operations"
# Real seconds.
POLL_INTERVAL_SECONDS = 0.05
CLOCK_ROUND_TRIP_SECONDS = 0.005
_READ_CLOCK_OPERATION = "read_clock"
# No user sees their answers, and the action that follows checks them again. So they need no commit.
_ADVISORY_QUERIES = frozenset({"list_storage_targets"})
# Cheap steps of actions and readiness checks, which must not wait behind their tenant's reads.
_COMMAND_QUERIES = frozenset({"confirm_access", *_ADVISORY_QUERIES})
# A busy leader may take seconds for their steps, and a second attempt would only start again.
_LONG_QUERIES = frozenset(
    {"list_tasks", "list_results", "list_recent_versions", "list_site_tasks"}
    | {"get_arrays", "get_usage", "compare_tasks"}
)

logger = logging.getLogger(__name__)


def log_audit_entry(entry: AuditEntry) -> None:
    fields = msgspec.structs.asdict(entry)
    del fields["response"]
    logger.info("audit", extra=fields)


class LeaderClock(msgspec.Struct):
    time: float
    term_start_time: float


class LeaderForwarder:
    def __init__(
        self,
        driver: Driver,
        node: NodeConfig,
        queries: Iterable[Query],
        actions: Iterable[Action],
    ) -> None:
        self._driver = driver
        self._node = node
        self._get_cell_config = cache(node.select_cell)
        self.access_recorder = AccessRecorder(
            driver, node, self.post_to_coordinator, lambda: find_added_coordinator(node)
        )
        self.cells = CellClient(
            node,
            lambda name, path, body, cell: self.post_to_coordinator(name, path, body, cell=cell),
        )
        self._cell_waiter = CellWaiter(driver)
        self.pacer = LoopPacer(driver)
        self.read_limiter = ReadLimiter()
        self._action_limiter = ActionLimiter()
        self.archiver = VersionArchiver(driver, node)
        self._queries = {query.__name__: query for query in queries}
        self._actions = {action.__name__: action for action in actions}
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=node.credentials.create_client_context(), limit=0),
        )

    async def close(self) -> None:
        self.archiver.close()
        await self.access_recorder.background_tasks.close()
        await self._session.close()

    def get_leader(self) -> str:
        if self._driver.leader is None:
            raise LomaraError(
                "no_quorum",
                f"no quorum: coordinator {self._node.name} cannot reach a leader that has a "
                "majority; try another coordinator",
            )
        return self._driver.leader

    async def _read_leader_clock(self) -> LeaderClock:
        encoded = await self.call_leader(Envelope(_READ_CLOCK_OPERATION, identity=None))
        return msgspec.json.decode(encoded, type=LeaderClock)

    async def convert_arrival_time(self, arrival_time: TimeBounds) -> TimeBounds:
        """Return it as a cluster time, which no later delay on the way to the leader changes."""
        convert = get_cluster_clock(self._node.cluster.time_scale).to_cluster_seconds
        estimate, max_round_trip_seconds = math.inf, CLOCK_ROUND_TRIP_SECONDS
        while True:
            send_time = asyncio.get_running_loop().time()
            clock = await self._read_leader_clock()
            # This is late by at most the round trip, so a slow one is repeated.
            estimate = min(estimate, clock.time - convert(send_time - arrival_time.latest))
            if time.monotonic() - send_time <= max_round_trip_seconds:
                break
            max_round_trip_seconds *= 10
        # Cluster time can stand still between two terms, which makes the estimate too early.
        earliest = estimate - convert(arrival_time.latest - arrival_time.earliest)
        return TimeBounds(earliest, max(estimate, clock.term_start_time))

    async def call_leader(
        self, envelope: Envelope, arrival_time: TimeBounds | None = None
    ) -> bytes:
        """Return the operation's encoded response, retrying across a leader change.

        `arrival_time` is the monotonic time at which the request reached this coordinator. It is
        the start of an action whose caller has stated none.
        """
        timeout_seconds = self._node.timing.forwarding_timeout_seconds
        stale_error: LomaraError | None = None
        try:
            async with asyncio.timeout(timeout_seconds), self._limit_requests(envelope):
                is_action = envelope.operation in self._actions
                if arrival_time and is_action and envelope.start_time is None:
                    start_time = await self.convert_arrival_time(arrival_time)
                    envelope = replace(envelope, start_time=start_time)
                while True:
                    response = await self._attempt_call(envelope)
                    if isinstance(response, bytes):
                        break
                    stale_error = response
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
        except TimeoutError:
            if stale_error:
                raise LomaraError("unavailable", stale_error.message) from None
            raise LomaraError(
                "unavailable",
                f"the leader did not answer coordinator {self._node.name} within "
                f"{timeout_seconds:g} s; an action may still take effect",
            ) from None
        if query_name := FINAL_QUERY_NAMES.get(envelope.operation):
            await self._query_cells(envelope, query_name)
        return response

    def _get_flow(self, envelope: Envelope) -> Flow:
        is_command = envelope.operation in self._actions or envelope.operation in _COMMAND_QUERIES
        return create_flow(Priority.COMMANDS if is_command else Priority.READS, envelope.identity)

    def _limit_requests(self, envelope: Envelope) -> contextlib.AbstractAsyncContextManager[None]:
        """A read without an identity is the coordinator's own, and may be part of an action."""
        if envelope.operation in self._actions and not self._driver.is_leader:
            return self._action_limiter.admit_action(envelope.identity)
        if envelope.identity and (flow := self._get_flow(envelope)).priority is Priority.READS:
            return self.read_limiter.admit_read(flow)
        return contextlib.nullcontext()

    def list_active_cells(self) -> list[int]:
        """Return the other cells, without those that this replica knows to have had no site."""
        if self._driver.is_leader or self._driver.is_current_follower:
            return list(self._driver.controller.state.active_cells)
        return list(self.cells.list_cells())

    async def _query_cells(self, envelope: Envelope, query_name: str) -> tuple[bytes, ...]:
        cells = select_cells(self._driver.controller.state, envelope, self.list_active_cells())
        query = replace(envelope, operation=query_name, root_operation=envelope.operation)
        body = msgspec.msgpack.encode(query)
        return tuple(await self.cells.post_to_cells(cells, FORWARDING_PATH, body))

    async def _attempt_call(self, envelope: Envelope) -> bytes | LomaraError | None:
        """Return None if the leader is unreachable or deposed, and an error if a cell's answer is
        outdated. Both need another attempt."""
        leader = self.get_leader()
        if self.cells.list_cells() and (query_name := CELL_QUERY_NAMES.get(envelope.operation)):
            envelope = replace(envelope, cell_answers=await self._query_cells(envelope, query_name))
        try:
            if leader == self._node.name:
                return await self.run_operation(envelope)
            return await self._forward_call(leader, envelope)
        except (aiohttp.ClientError, OSError):
            return None
        except LomaraError as error:
            if error.code == "no_quorum":
                return None
            if error.code == "stale" and envelope.operation in CELL_QUERY_NAMES:
                return error
            raise

    async def _forward_call(self, leader: str, envelope: Envelope) -> bytes | None:
        body = msgspec.msgpack.encode(envelope)
        is_long = envelope.operation in _LONG_QUERIES
        seconds = self._node.timing.forwarding_timeout_seconds if is_long else None
        attempt = asyncio.create_task(
            self.post_to_coordinator(leader, FORWARDING_PATH, body, seconds)
        )
        try:
            # A paused leader keeps its connections open, so only the election reveals its failure.
            while not attempt.done():
                if self._driver.leader != leader:
                    return None
                await asyncio.wait([attempt], timeout=POLL_INTERVAL_SECONDS)
            return attempt.result()
        finally:
            attempt.cancel()

    async def post_to_coordinator(
        self,
        name: str,
        path: str,
        body: bytes,
        read_timeout: float | None = None,
        *,
        cell: int | None = None,
    ) -> bytes:
        """Make one attempt. Raise aiohttp.ClientError or OSError if no answer arrives.

        `cell` is by default this coordinator's, and read_timeout is forwarding_attempt_seconds.
        """
        node = self._node if cell is None else self._get_cell_config(cell)
        try:
            address = node.get_address(node.cluster.get_node(name), COORDINATOR_PORT)
        except LomaraError as error:
            raise ConnectionError(error.message) from error  # The membership is being refreshed.
        url = f"https://{address}{path}"
        seconds = self._node.timing.forwarding_attempt_seconds
        timeout = aiohttp.ClientTimeout(connect=seconds, sock_read=read_timeout or seconds)
        headers = {CELL_HEADER: str(node.cell)}
        async with self._session.post(url, data=body, timeout=timeout, headers=headers) as response:
            content = await response.read()
        if response.ok:
            return content
        try:
            failure = msgspec.json.decode(content, type=api.ErrorResponse)
        except msgspec.DecodeError:
            raise LomaraError(
                "unavailable", f"coordinator {name} failed with status {response.status}"
            ) from None
        if failure.code == "forbidden" and failure.message.startswith(f"node {self._node.name!r} "):
            # check_coordinator refused this node, not its caller, who must try another one.
            raise LomaraError("unavailable", failure.message)
        raise LomaraError(failure.code, failure.message)

    async def run_operation(self, envelope: Envelope) -> bytes:
        """Run the operation on this node, or raise `no_quorum` if it does not lead."""
        term = self._driver.get_term()
        if envelope.operation == _READ_CLOCK_OPERATION:
            return msgspec.json.encode(LeaderClock(term.get_cluster_time(), term.start_time))
        is_action, flow = envelope.operation in self._actions, self._get_flow(envelope)
        while True:
            await self._driver.get_term().wait_for_capacity(flow, len(envelope.body) * is_action)
            try:
                return await self._answer_operation(envelope)
            except ArchivesNotLoadedError as error:
                await self.archiver.load_archives(error.blob_ids)

    async def _answer_operation(self, envelope: Envelope) -> bytes:
        term = self._driver.get_term()
        if action := self._actions.get(envelope.operation):
            response = await self._answer_action(action, envelope)
            await self._cell_waiter.wait_for_commits(envelope, response)
            return response
        if query := self._queries.get(envelope.operation):
            if envelope.operation in _ADVISORY_QUERIES:
                with contextlib.suppress(LomaraError):  # A refusal must wait for the commit.
                    call = term.submit(lambda _: self._create_call(envelope), wake=False)
                    return msgspec.json.encode(query(call))
            return await self._answer_query(query, envelope)
        raise LomaraError("not_found", f"the leader has no operation {envelope.operation!r}")

    async def _answer_query(self, query: Query, envelope: Envelope) -> bytes:
        """As in Driver.read, the answer waits until the state that it saw is committed."""
        term = self._driver.get_term()
        try:
            builder = DeferringBuilder()
            with term.measure_read():
                response = query(dataclasses.replace(self._create_call(envelope), builder=builder))
            steps = takewhile(lambda _: term.is_active, builder)
            await self.pacer.run_steps(create_flow(Priority.READS, envelope.identity), steps)
            # Encoding at once keeps later, uncommitted changes out of the response.
            return msgspec.json.encode(response)
        finally:
            await term.wait_for_commit(is_urgent=False)

    def _create_call(self, envelope: Envelope) -> Call:
        check_revocation(self._driver.controller.state, envelope.identity)
        return Call(self._driver.controller, self._node, envelope, self.archiver.records)

    async def _answer_action(self, action: Action, envelope: Envelope) -> bytes:
        """Commit the action or its refusal, so that every attempt gets the same final answer."""
        term = self._driver.get_term()
        state = self._driver.controller.state
        try:
            return await self._commit_action(action, envelope)
        except LomaraError as error:
            if error.code in RETRYABLE_CODES or not term.is_active:
                await term.wait_for_commit()  # A refusal also reveals the state.
                raise
            if find_earlier_response(state, envelope) is None:
                commands = list_refusal_commands(envelope, error, term.get_cluster_time())
                await self._driver.execute(*commands)
                raise
        # Another attempt took effect while the state machine's refusal waited for a commit.
        return await self._commit_action(action, envelope)

    async def _commit_action(self, action: Action, envelope: Envelope) -> bytes:
        # Nothing is awaited between the action's checks and the application of its commands.
        term = self._driver.get_term()
        # Submitting also brings the cluster time up to date.
        call = term.submit(lambda _: self._create_call(envelope))
        is_recorded = envelope.operation in RECORDED_OPERATIONS
        if (response := find_earlier_response(call.state, envelope)) is not None:
            await term.wait_for_commit()
            if is_recorded:  # The first attempt may have failed after its commit.
                await self.access_recorder.replicate_record()
            return response
        check_not_refused(call)
        change = action(call)
        # A leader that stores no such entry must not take its empty response for the answer.
        secret_request_id = f"{envelope.request_id}/secret" if envelope.request_id else ""
        if change.has_secret and is_request_audited(call.state, secret_request_id):
            await term.wait_for_commit()
            return msgspec.json.encode(change.response)
        check_not_outdated(call, change)
        if change.is_prepared:
            await self._driver.execute(*change.commands)
            await self._cell_waiter.wait_for_preparation(change.is_prepared)
            return await self._commit_action(action, envelope)
        identity = envelope.identity
        entry = AuditEntry(
            wall_time=datetime.now(UTC).isoformat(timespec="milliseconds"),
            actor=f"{identity.role}:{identity.name}" if identity else get_role(identity),
            action=envelope.operation,
            target=change.target,
            detail=change.detail,
            cluster_time=term.get_cluster_time(),
        )
        response = msgspec.json.encode(change.response)
        if change.is_response_stored or isinstance(change.response, api.Empty):
            entry.request_id, entry.response = envelope.request_id or "", response
        elif change.has_secret:
            entry.request_id = secret_request_id
        audit_commands = [RecordAudit(entry)] if change.is_audited else []
        if is_recorded:
            self.access_recorder.mark_changed()
        await self._driver.execute(*change.commands, *audit_commands)
        log_audit_entry(entry)
        if is_recorded:
            await self.access_recorder.replicate_record()
        elif envelope.operation == CREATE_SNAPSHOT.name:
            # A new cluster may have no records yet. Full disks must not prevent a backup.
            self.access_recorder.mark_changed()
            with contextlib.suppress(LomaraError):
                await self.access_recorder.replicate_record()
        return response

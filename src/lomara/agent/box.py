"""The box side of the protocol, shared by the real agent and the simulated fleet."""

import asyncio
import logging
import random
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from lomara.agent.answers import SumConfirmer, UnansweredUpdates
from lomara.agent.capacity import exceeds_capacity, find_refusal
from lomara.agent.connector import Connector, describe_error
from lomara.agent.control import (
    SILENT_WORKER_MESSAGE,
    ControlConnection,
    InlineBody,
    encode_message,
)
from lomara.agent.lease import Lease, LeaseContext
from lomara.agent.pacing import Link
from lomara.agent.queued import QueuedGrants
from lomara.agent.selection import CONNECTION_ERRORS, MIN_CONNECT_TIMEOUT_SECONDS, WorkerSelector
from lomara.agent.sum_confirmation import confirm_sums
from lomara.agent.work import BoxHost, Outcome, RestoredUpload
from lomara.protocol.box import (
    INLINE_FEATURE,
    MAX_HELD_COUNT,
    MAX_UNANSWERED_COUNT,
    PROTOCOL_VERSION,
    BoxMessage,
    Capacity,
    Evaluation,
    Grant,
    Heartbeat,
    Hello,
    NoAnswer,
    Receipt,
    Rejection,
    Release,
    Resolve,
    Revoke,
    SetSlices,
    SetWork,
    Slices,
    Welcome,
)
from lomara.protocol.clock import ClusterClock
from lomara.protocol.duplicates import DUPLICATE_NAME_MESSAGE
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import split_gateway_address
from lomara.protocol.sum_members import create_sum_base
from lomara.protocol.uplink import get_max_uplink

logger = logging.getLogger(__name__)

# Real seconds. The delay before an attempt and the attempt's timeout double with each failure.
_MIN_RETRY_SECONDS = 0.05
_MAX_RETRY_SECONDS = 5.0
_MAX_CONNECT_TIMEOUT_SECONDS = 20.0
_JOINING_HEARTBEAT_SECONDS = 3.0
_WELCOME_TIMEOUT_SECONDS = 120.0
# A connection that ends sooner counts as a failure.
_STABLE_CONNECTION_SECONDS = 10.0
# A box whose connections are displaced this often, each within this time, has a duplicate. A single
# displacement can come from its own delayed Hello.
_MAX_DISPLACEMENT_COUNT = 2
_DISPLACEMENT_SECONDS = 60.0

_ECHO_TIMEOUT_FRACTION = 0.8  # Of Welcome.heartbeat_seconds.
_RECENT_LEASE_COUNT = 16


class Box:
    """Keeps a control connection and runs leases, which outlive any one connection."""

    def __init__(
        self, name: str, site: str, capacity: Capacity, host: BoxHost, connector: Connector
    ) -> None:
        self.name = name
        self.site = site
        self.capacity = capacity
        self.connected = asyncio.Event()  # Set from a Welcome until its connection ends.
        self.disconnect_reason = ""
        self.uplink = Link(capacity.uplink_mbps)
        self.uplink.borrowable_mbps = capacity.uplink_mbps * capacity.borrows_uplink
        self.downlink = Link(capacity.downlink_mbps)
        self.transfers = connector.create_transfer_client(capacity.slot_count)
        self._host = host
        self._connector = connector
        self._unanswered = UnansweredUpdates(host, self._request_answer)
        self._context = LeaseContext(
            host,
            self.transfers,
            self.uplink,
            self.downlink,
            self.connected,
            self._send_evaluation,
            self._unanswered.resolve_earlier_updates,
            self._send_message,
        )
        self._connection: ControlConnection | None = None
        self._deferred_messages: list[BoxMessage] = []  # Produced between Hello and Welcome.
        self._leases: dict[str, Lease] = {}
        self._queued = QueuedGrants(self._release_unstarted_lease)
        self._recent_lease_ids: deque[str] = deque(maxlen=_RECENT_LEASE_COUNT)
        self._recent_releases: deque[Release] = deque()  # To repeat in the next Hello.
        self._are_releases_accepted = False  # As in the latest Welcome.
        self._restored: dict[str, RestoredUpload] = {}  # By lease ID, until the first Welcome.
        self._is_draining = False
        self._displacement_count = 0
        self._is_standby = False  # Its next connection must not displace another.
        self._selector = WorkerSelector(
            site, connector, self._context, self._get_address, self.reconnect
        )

    @property
    def clock(self) -> ClusterClock:
        return self._context.clock

    async def run(self) -> None:
        """Serve until cancelled. A later call asks again about the unanswered updates."""
        self._unanswered.start_waiters()
        try:
            await self._maintain_connection()
        finally:
            self._unanswered.stop_waiters()
            self.transfers.close()
            await self._stop_leases(list(self._leases), "vanished")

    async def drain(self) -> None:
        """Start no further lease, and wait for the running ones to end."""
        self._is_draining = True
        self._queued.drop_grants()
        if self._leases:
            await asyncio.wait([lease.task for lease in self._leases.values()])

    async def wait_for_answers(self) -> None:
        """Wait until every uploaded update has its answer, or `run` has ended."""
        await self._unanswered.wait_for_answers()

    def restore_update(self, lease_id: str, close: Callable[[bool], None]) -> None:
        """Before `run`, register an update that an earlier process left without an answer."""
        self._unanswered.add_update(lease_id, close, None)

    def restore_upload(self, upload: RestoredUpload) -> None:
        """Before `run`. No byte of it is sent until the leader has confirmed its lease."""
        if upload.is_sent:
            grant, query_worker = upload.grant, partial(self._recover_answer, upload)
            confirmer = self._create_sum_confirmer(grant, upload.address)
            self._unanswered.add_update(
                grant.lease, upload.work.close, grant, None, query_worker, confirmer
            )
        else:
            self._restored[upload.grant.lease] = upload

    def _create_sum_confirmer(self, grant: Grant, address: str) -> SumConfirmer | None:
        """`address` is that of the worker that may hold the update, or empty."""
        if (ledger := self._host.sum_ledger) is None or not split_gateway_address(address)[0]:
            return None
        tasks, version = [member.task for member in grant.members], grant.base_versions[0]
        base = create_sum_base(grant.lease, tasks, grant.task_ids, version, grant.model_digest)
        poll = partial(self.transfers.poll_sum, address, grant.ticket)
        return partial(confirm_sums, ledger, base, grant.lease, poll)

    async def _recover_answer(self, upload: RestoredUpload) -> Receipt | Rejection | None:
        """An inline upload can have ended with its process, before it reached the worker."""
        answer = await self._query_worker(upload)
        if answer is not None or not (upload.is_sent_inline and upload.is_allowed()):
            return answer
        lease = Lease(
            upload.grant, self.capacity.uplink_mbps, self._context, lambda _: None, upload
        )
        self._unanswered.attach_lease(lease)
        try:
            await asyncio.wait([lease.task])
        finally:
            lease.stop("vanished")
        return await lease.wait_for_answer()

    async def _query_worker(self, upload: RestoredUpload) -> Receipt | Rejection | None:
        await self.connected.wait()
        if self._context.requires_gateway and not split_gateway_address(upload.address)[0]:
            return None
        return await self.transfers.query_answer(upload.address, upload.grant.ticket)

    def _resume_uploads(self) -> None:
        uploads, self._restored = self._restored, {}
        for upload in uploads.values():
            lease = self._start_lease(upload.grant, upload)
            if not upload.is_allowed():
                lease.abandon()

    def set_capacity(self, capacity: Capacity) -> None:
        """Declare another capacity in a new Hello, and stop the newest leases that exceed it."""
        if capacity != self.capacity:
            self.capacity = capacity
            self.uplink.borrowable_mbps = capacity.uplink_mbps * capacity.borrows_uplink
            self.uplink.mbps, self.downlink.mbps = capacity.uplink_mbps, capacity.downlink_mbps
            self._stop_excess_leases()
            self.reconnect()

    def _stop_excess_leases(self) -> None:
        """A Welcome would revoke the same leases, but a disconnected box gets none."""
        leases = [lease for lease in self._leases.values() if not lease.is_stopping]
        for resource in ("gpus", "memory_mb"):
            holders = [x for x in leases if getattr(x.grant, resource) and not x.is_stopping]
            limit = getattr(self.capacity, resource)
            while sum(getattr(x.grant, resource) for x in holders) > limit:
                holders.pop().stop("revoked")
        for is_running in (True, False):  # Each has its own limits.
            group = [x for x in leases if bool(x.uplink_mbps) == is_running and not x.is_stopping]
            while exceeds_capacity(self.capacity, [(x.grant, x.uplink_mbps) for x in group]):
                group.pop().stop("revoked")

    def require_gateway(self, is_required: bool) -> None:
        """Forbid, or allow again, every connection to a worker of the cluster's own nodes."""
        self._selector.require_gateway(is_required)

    def abandon_leases(self, is_affected: Callable[[Grant], bool]) -> None:
        self._queued.drop_grants(is_affected)
        for lease in (*self._leases.values(), *self._unanswered.list_leases()):
            if is_affected(lease.grant):
                lease.abandon()

    def reconnect(self) -> None:
        if self._connection is not None:
            self._connection.socket.abort()

    def list_transports(self) -> list[asyncio.Transport]:
        control = [self._connection.socket.stream] if self._connection else []
        return [*self.transfers.list_transports(), *control]

    # The control connection.

    def _get_address(self) -> str | None:
        return self._connection.address if self._connection else None

    async def _maintain_connection(self) -> None:
        selector, address, reason = self._selector, "", ""
        failure_count = 0
        while True:
            backoff = 2 ** min(failure_count, 10)
            start_time, close_reason, reason = time.monotonic(), reason, ""
            try:
                connection, selector.gateway_connection = selector.gateway_connection, None
                if connection is None:
                    address = await selector.select_address(address, failure_count, close_reason)
                    timeout_seconds = MIN_CONNECT_TIMEOUT_SECONDS * backoff**0.5
                    connection = await self._connector.open_control_connection(
                        address,
                        min(timeout_seconds, _MAX_CONNECT_TIMEOUT_SECONDS),
                        is_standby=self._is_standby,
                    )
                address = connection.address
                await self._serve_connection(connection)
            except CONNECTION_ERRORS as error:
                if (reason := describe_error(error)) != self.disconnect_reason:
                    logger.warning("disconnected: %s", reason, extra={"worker": address})
                self.disconnect_reason = reason
            finally:
                was_welcomed = self.connected.is_set()
                self.connected.clear()
                if reason.endswith(SILENT_WORKER_MESSAGE):
                    self.transfers.record_silent_home_worker()
                self.transfers.set_home_worker(None, None)
                self._context.inline_bodies.fail_pending_bodies()
                self.reconnect()
                self._connection = None
                self._queued.drop_grants()
                selector.stop_gateway_search()
                self._deferred_messages.clear()
            failure_count += 1
            if was_welcomed:
                connection_seconds = time.monotonic() - start_time
                self._detect_duplicate(reason, connection_seconds)
                if connection_seconds > _STABLE_CONNECTION_SECONDS:
                    failure_count, backoff = 0, 1
            if selector.gateway_connection is None:
                max_delay = min(_MIN_RETRY_SECONDS * backoff, _MAX_RETRY_SECONDS)
                await asyncio.sleep(random.uniform(0, max_delay))

    def _detect_duplicate(self, close_reason: str, connection_seconds: float) -> None:
        self._is_standby = False
        if connection_seconds > _DISPLACEMENT_SECONDS:
            self._displacement_count = 0
        elif close_reason.endswith(DUPLICATE_NAME_MESSAGE):
            self._displacement_count += 1
            self._is_standby = self._displacement_count >= _MAX_DISPLACEMENT_COUNT
        if self._is_standby:
            logger.error(
                "another agent is connected as box %s, so this one waits until it leaves; to run "
                "both, delete identity/ in one's state_directory and enrol it with another --name",
                self.name,
            )

    async def _serve_connection(self, connection: ControlConnection) -> None:
        self._connection, address = connection, connection.address
        uploaded = self._unanswered.list_lease_ids()[:MAX_UNANSWERED_COUNT]
        running = [*self._restored, *self._leases]
        hello = Hello(PROTOCOL_VERSION, self.name, self.site, self.capacity, running, uploaded)
        if self._are_releases_accepted and self._host.reports_timings:
            hello.releases = tuple(self._recent_releases)
        self._write_message(connection, hello)
        # A Welcome is slow when many boxes join. Giving up would add to the leader's backlog, so
        # the box waits as long as the worker answers heartbeats.
        connection.start_heartbeats(_JOINING_HEARTBEAT_SECONDS, 3 * _JOINING_HEARTBEAT_SECONDS)
        async with asyncio.timeout(_WELCOME_TIMEOUT_SECONDS):
            while not isinstance(welcome := await connection.receive_message(), Welcome):
                pass
        clock = ClusterClock(welcome.time_scale)
        connection.start_heartbeats(
            clock.to_real_seconds(welcome.probe_seconds or welcome.heartbeat_seconds),
            _ECHO_TIMEOUT_FRACTION * clock.to_real_seconds(welcome.heartbeat_seconds),
        )
        if welcome.is_multiplexed:
            is_inline = welcome.accepts_inline_uploads and INLINE_FEATURE in self.capacity.features
            self.transfers.set_home_worker(welcome.bulk_address, connection.multiplexer, is_inline)
        self._connector.control_addresses = welcome.control_addresses or [address]
        self._context.clock = self._host.clock = clock
        self._context.home_bulk_address = welcome.bulk_address
        self._context.accepts_member_sample_counts = welcome.accepts_member_sample_counts
        self._are_releases_accepted = welcome.accepts_releases
        self._recent_releases = deque(x for x in self._recent_releases if x not in hello.releases)
        self.connected.set()
        self.disconnect_reason = ""
        logger.info("connected", extra={"worker": address})
        self._selector.record_gateways(welcome.gateways, address)
        for deferred_message in self._deferred_messages:
            self._write_message(connection, deferred_message)
        for lease in (*self._leases.values(), *self._unanswered.list_leases()):
            lease.report_extension()
        self._resume_uploads()
        for lease in (*self._leases.values(), *self._unanswered.list_leases()):
            if lease.grant.lease in welcome.timeouts:
                lease.update_timeout(welcome.timeouts[lease.grant.lease])
        await self._stop_leases(welcome.revoked, "revoked")
        while True:
            message = await connection.receive_message()
            if isinstance(message, Grant):
                self._handle_grant(message)
            elif isinstance(message, InlineBody):
                self._context.inline_bodies.deliver_body(message.lease, message.content)
            elif isinstance(message, SetSlices):
                self._set_slices(message.slices)
            elif isinstance(message, SetWork):
                if elastic_lease := self._leases.get(message.lease):
                    elastic_lease.set_work(message.work_fraction)
            elif isinstance(message, Revoke):
                self._handle_revocation(message.lease)
            elif isinstance(message, Receipt | Rejection):
                self.transfers.deliver_answer(message.lease, message)
                self._unanswered.handle_answer(message)
            elif isinstance(message, Heartbeat) and message.gateways:
                self._selector.record_gateways(message.gateways, address)
            elif isinstance(message, NoAnswer):
                self.transfers.deliver_answer(message.lease, message)
                if message.is_forgotten:
                    self._unanswered.discard_update(message.lease)

    def _send_message(self, message: BoxMessage) -> None:
        """Drop the message while there is no connection: the next Hello supersedes it."""
        if self._connection is None:
            return
        if self.connected.is_set():
            self._write_message(self._connection, message)
        else:
            self._deferred_messages.append(message)

    def _write_message(self, connection: ControlConnection, message: BoxMessage) -> None:
        encoded_message = encode_message(message)
        try:
            self._host.record_message(encoded_message)
        except LomaraError as error:
            connection.socket.abort(error.message)  # The next Hello supersedes the message.
        else:
            connection.send_message(encoded_message)

    async def _send_evaluation(self, evaluation: Evaluation) -> None:
        """Send it once. If the connection loses it, the cluster leases the evaluation again."""
        while self._connection is None or not self.connected.is_set():
            await self.connected.wait()
        self._send_message(evaluation)

    # Leases.

    def _handle_grant(self, grant: Grant) -> None:
        lease_id = grant.lease
        if grant.slices:
            self._set_slices(grant.slices)
        if lease := self._leases.get(lease_id):
            lease.move(grant.bulk_address)
        if self._is_lease_known(lease_id):
            return
        if self._is_draining:
            # An ignored grant holds its slot until its deadline. A released one is repeated at
            # once, so only a suspended lease's need of that slot justifies it.
            if not all(lease.uplink_mbps for lease in self._leases.values()):
                self._release_unstarted_lease(lease_id)
            return
        self._context.inline_bodies.expect_body(grant)
        if grant.follows:
            self._queue_grant(grant, grant.follows)
        else:
            self._start_or_refuse_lease(grant)

    def _start_or_refuse_lease(self, grant: Grant) -> None:
        reason = find_refusal(self.capacity, grant, self._list_slices({}))
        if reason := reason or self._host.find_refusal(grant):
            self._record_ended_lease(grant.lease)
            self._host.record_refusal(grant, reason)
            self._send_message(Release(grant.lease, "refused", reason))
            return
        self._start_lease(grant)

    def _start_lease(self, grant: Grant, restored: RestoredUpload | None = None) -> Lease:
        self._host.record_lease_start(grant)
        max_uplink_mbps = get_max_uplink(self.capacity, grant.uplink_mbps, grant.is_uplink_fixed)
        lease = Lease(grant, max_uplink_mbps, self._context, self._release_lease, restored)
        self._leases[grant.lease] = lease
        return lease

    def _queue_grant(self, grant: Grant, predecessor_id: str) -> None:
        self._queued.add_grant(grant, self.clock)
        if predecessor_id not in self._leases:  # It has ended while the grant was in transit.
            outcomes = {release.lease: release.outcome for release in self._recent_releases}
            self._start_successor(predecessor_id, outcomes.get(predecessor_id) == "uploaded")

    def _start_successor(self, lease_id: str, is_uploaded: bool) -> None:
        if grant := self._queued.take_successor(lease_id, is_uploaded):
            self._start_or_refuse_lease(grant)

    def _set_slices(self, slices: Slices) -> None:
        changes = {}
        for lease_id, uplink_mbps in slices.items():
            if lease := self._leases.get(lease_id):
                if uplink_mbps != lease.uplink_mbps:
                    changes[lease_id] = max(0.0, uplink_mbps)
            elif not uplink_mbps:
                self._handle_revocation(lease_id)
        if not changes:
            return
        if exceeds_capacity(self.capacity, self._list_slices(changes)):
            for lease_id in changes:
                self._host.record_refusal(self._leases[lease_id].grant, "capacity")
                self._leases[lease_id].stop("revoked")
            return
        self._host.record_slices(changes)
        for lease_id in sorted(changes, key=changes.__getitem__):  # Suspensions come first.
            self._leases[lease_id].set_slice(changes[lease_id])
        self.uplink.update_rates()
        self.downlink.update_rates()

    def _list_slices(self, changes: Slices) -> list[tuple[Grant, float]]:
        leases = self._leases.items()
        return [(lease.grant, changes.get(key, lease.uplink_mbps)) for key, lease in leases]

    def _handle_revocation(self, lease_id: str) -> None:
        if lease_id in self._leases:
            self._leases[lease_id].stop("revoked")
        elif lease_id in self._queued:
            self._queued.drop_grant(lease_id)
        elif not self._is_lease_known(lease_id):  # Its Grant was lost.
            self._release_unstarted_lease(lease_id)

    def _release_unstarted_lease(self, lease_id: str) -> None:
        self._record_ended_lease(lease_id)
        self._send_message(Release(lease_id, "revoked"))

    def _record_ended_lease(self, lease_id: str) -> None:
        self._recent_lease_ids.append(lease_id)
        self._context.inline_bodies.drop_body(lease_id)

    def _is_lease_known(self, lease_id: str) -> bool:
        return (
            lease_id in self._leases
            or lease_id in self._queued
            or lease_id in self._unanswered
            or lease_id in self._recent_lease_ids
        )

    def _release_lease(self, lease: Lease) -> None:
        lease_id = lease.grant.lease
        del self._leases[lease_id]
        self._record_ended_lease(lease_id)
        self._host.record_lease_end(lease.grant, lease.outcome, lease.error_type)
        if lease.outcome != "vanished":
            timings = lease.phase_seconds if self._host.reports_timings else []
            release = Release(lease_id, lease.outcome, lease.error_type)
            seconds = [*(round(value, 3) for value in timings), 0.0, 0.0, 0.0]
            release.download_seconds, release.train_seconds, release.upload_seconds = seconds[:3]
            if download := lease.cached_download:
                release.download_bytes = download.byte_count
                release.patch_count = download.patch_count
            # A private task's trainer could choose the size from the data.
            if lease.grant.quantization and not lease.grant.privacy:
                release.upload_bytes = lease.update_size
            release.work_fraction, release.is_work_fixed = lease.done_fraction, lease.is_work_fixed
            self._retain_release(release)
            self._send_message(release)
        self._start_successor(lease_id, lease.outcome == "uploaded")
        if lease.work is None or (lease.outcome == "vanished" and lease.is_upload_saved):
            return
        # Otherwise it may be acknowledged, whatever the outcome is.
        if not (lease.is_body_sent or lease.is_restored):
            lease.work.close(is_acknowledged=False)
            return
        confirmer = self._create_sum_confirmer(lease.grant, lease.confirmation_address)
        self._unanswered.add_update(lease_id, lease.work.close, lease.grant, lease, None, confirmer)

    def _retain_release(self, release: Release) -> None:
        """The cluster reuses capacity only after its release, so it has every earlier one."""
        self._recent_releases.append(release)
        capacity = self.capacity  # Each slot can also have a queued lease.
        max_count = min(2 * capacity.slot_count + capacity.max_suspended_leases, MAX_HELD_COUNT)
        while len(self._recent_releases) > max_count:
            self._recent_releases.popleft()

    async def _stop_leases(self, lease_ids: list[str], outcome: Outcome) -> None:
        if leases := [self._leases[key] for key in lease_ids if key in self._leases]:
            for lease in leases:
                lease.stop(outcome)
            await asyncio.wait([lease.task for lease in leases])

    async def _request_answer(self, lease_id: str) -> None:
        await self.connected.wait()
        self._send_message(Resolve(lease_id))
        if self._connection is not None and self.connected.is_set():
            self._connection.probe_worker()

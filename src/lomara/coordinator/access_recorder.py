"""Keeps a coordinator's access record current, for a later restore."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

import aiohttp
import msgspec
from msgspec.structs import replace

from lomara.config import NodeConfig
from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.membership import read_membership
from lomara.coordinator.replication.driver import Driver
from lomara.core.cluster.access_record import (
    ACCESS_RECORD_FILE_NAME,
    AccessRecord,
    LogPosition,
    copy_access_rules,
)
from lomara.protocol import routes
from lomara.protocol.errors import LomaraError
from lomara.runtime.concurrency import BackgroundTasks
from lomara.runtime.files import write_file_atomically

ACCESS_RECORD_PATH = "/v1/internal/access-record"
# These succeed only once a majority has saved the record, also if they change nothing.
RECORDED_OPERATIONS = frozenset(
    route.name
    for route in (
        routes.SET_REVOCATION,
        routes.DELETE_SITE_TOKENS,
        routes.ENROL_BOX,
        routes.CREATE_USER,
        routes.ENROL_USER,
        routes.PAUSE_SITE,
        routes.RESUME_SITE,
        routes.SET_SITE_HOURS,
        routes.WITHDRAW_SITE,
        routes.REJOIN_SITE,
        routes.APPROVE_BUNDLE,
        routes.REVOKE_APPROVAL,
    )
)
# Real seconds.
INTERVAL_SECONDS = 0.5
START_INTERVAL_SECONDS = 0.05  # Until the replica has caught up.
REPLICATION_TIMEOUT_SECONDS = 2.0  # Below the time for which a forwarding coordinator waits.
SAVE_TIMEOUT_SECONDS = 30.0  # A slow replication continues, for the request's next attempt.

logger = logging.getLogger(__name__)


class AccessUpdate(msgspec.Struct):
    """A record of committed state on its way to a disk, from the replica or from the leader."""

    order: LogPosition
    wall_time_origin: float  # A coordinator of an earlier release requires it.
    record: AccessRecord


async def find_added_coordinator(node: NodeConfig) -> str | None:
    """Return the coordinator that `cluster add` has listed, if it has never started."""
    urls = [get_client_url(node, other) for other in node.cluster.coordinators]
    with contextlib.suppress(EtcdError, LomaraError, OSError):
        async with create_etcd_client(node) as client:
            if url := await client.find_quorum(urls, REPLICATION_TIMEOUT_SECONDS):
                return (await read_membership(client, url, node.cluster)).find_added_coordinator()
    return None


class AccessRecorder:
    def __init__(
        self,
        driver: Driver,
        node: NodeConfig,
        post_to_coordinator: Callable[[str, str, bytes, float], Awaitable[bytes]],
        find_added_coordinator: Callable[[], Awaitable[str | None]] | None = None,
    ) -> None:
        self._find_added_coordinator = find_added_coordinator
        self._driver = driver
        self._node = node
        self._post_to_coordinator = post_to_coordinator
        self._path = node.directory / ACCESS_RECORD_FILE_NAME
        initial_record = self._read_record()
        self._initial_position = initial_record.position if initial_record else LogPosition()
        # The min_sum_size of each site, for those whose gateways link to another cell.
        self.other_gateway_sites = dict(
            initial_record.rules.gateway_sites if initial_record else {}
        )
        self._saved: AccessRecord | None = None  # The last one that this process wrote.
        self._update_count = 0
        self._change_count = 0
        self._replicated = (0, 0)  # The epoch and _change_count that a majority has saved.
        self._replication: asyncio.Task[None] | None = None
        self._errors: dict[str, str] = {}  # Of the coordinators that the replication waits for.
        self._requests: dict[str, asyncio.Task[None]] = {}  # The latest to each coordinator.
        self._has_failed = False
        self._lock = asyncio.Lock()
        self.background_tasks = BackgroundTasks()

    async def run(self) -> None:
        while True:
            with contextlib.suppress(LomaraError):
                await self.save_replica()
            is_current = self._driver.is_leader or self._driver.is_current_follower
            await asyncio.sleep(INTERVAL_SECONDS if is_current else START_INTERVAL_SECONDS)

    async def save_replica(self) -> None:
        """Save the local state's rules if they have changed, unless the log is being replayed."""
        if not (self._driver.is_leader or self._driver.is_current_follower):
            return
        update, saved = self._create_update(), self._saved
        if (
            saved is None
            or saved.position.epoch != update.order.epoch
            or saved.revoked_node_serials != (self._node.cluster.revoked_node_serials or ())
            or saved.node_names != self._list_node_names()
            or saved.rules != update.record.rules
        ):
            if self._driver.is_leader:
                await self._driver.get_term().wait_for_commit(is_urgent=False)
            await self._save_if_later(update)

    def mark_changed(self) -> None:
        """Call this right before applying a command that replicate_record must cover."""
        self._change_count += 1

    async def replicate_record(self) -> None:
        """Return once a majority, which every restore's majority overlaps, has each marked change.

        Concurrent and repeated requests share a replication. Raises `unavailable` or `no_quorum`.
        """
        term = self._driver.get_term()
        required = (self._driver.controller.state.epoch, self._change_count)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REPLICATION_TIMEOUT_SECONDS):
                while self._replicated < required:
                    if not term.is_serving:
                        await term.wait_for_commit()  # Raises.
                    if self._replication is None or self._replication.done():
                        self._replication = self.background_tasks.start(self._save_on_majority())
                    await asyncio.wait([self._replication])
                return
        errors = "; ".join(f"{name}: {error}" for name, error in self._errors.items())
        raise LomaraError(
            "unavailable",
            "the change is in force, but a restore could undo it, because no majority of the "
            f"coordinators has saved {ACCESS_RECORD_FILE_NAME} ({errors}). Repeat the command",
        )

    async def _save_on_majority(self) -> None:
        with contextlib.suppress(TimeoutError, LomaraError):
            term = self._driver.get_term()
            update, change_count = self._create_update(), self._change_count
            names = [node.name for node in self._node.cluster.coordinators]
            errors = self._errors = dict.fromkeys(names, "no answer")
            await term.wait_for_commit()
            body = msgspec.msgpack.encode(update)

            async def send_update(name: str) -> None:
                try:
                    if name == self._node.name:
                        await self._save_if_later(update)
                    else:
                        await self._post_to_coordinator(
                            name, ACCESS_RECORD_PATH, body, SAVE_TIMEOUT_SECONDS
                        )
                    del errors[name]
                except (aiohttp.ClientError, OSError, LomaraError) as error:
                    errors[name] = str(error)

            async def save_on(name: str) -> None:
                # Each request to a stalled disk keeps a whole record in memory on both nodes.
                if (previous := self._requests.get(name)) and not previous.done():
                    await asyncio.wait([previous], timeout=INTERVAL_SECONDS)
                while True:
                    self._requests[name] = self.background_tasks.start(send_update(name))
                    await asyncio.wait([self._requests[name]])
                    if name not in errors:
                        return
                    await asyncio.sleep(INTERVAL_SECONDS)

            excluded_names: set[str] = set()

            async def exclude_added_coordinator(find: Callable[[], Awaitable[str | None]]) -> None:
                """A majority of the others is half of all, which overlaps each majority of all."""
                while not excluded_names:
                    await asyncio.sleep(INTERVAL_SECONDS)
                    if name := await find():
                        excluded_names.add(name)

            tasks = {self.background_tasks.start(save_on(name)) for name in names}
            if len(names) % 2 == 0 and (find := self._find_added_coordinator):
                tasks.add(self.background_tasks.start(exclude_added_coordinator(find)))
            try:
                async with asyncio.timeout(SAVE_TIMEOUT_SECONDS):
                    while 2 * len(errors.keys() - excluded_names) >= len(names):
                        _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                self._replicated = (update.order.epoch, change_count)
            finally:
                for task in tasks:
                    task.cancel()  # Its request continues.

    async def save_update(self, update: AccessUpdate) -> None:
        """Return once the file has the rules of this update from a leader, or later ones."""
        # Only a replica that has caught up can tell a late update from a file of a lost log.
        if self._saved is None and update.order < self._initial_position:
            raise LomaraError("unavailable", f"{self._path} is ahead of {update.order}")
        await self._save_if_later(update)

    async def _save_if_later(self, update: AccessUpdate) -> None:
        try:
            # Each caller that waits for a stalled disk keeps a whole record in memory.
            async with asyncio.timeout(SAVE_TIMEOUT_SECONDS):
                await self._lock.acquire()
        except TimeoutError:
            message = f"cannot save {self._path}: an earlier write has not returned"
            raise LomaraError("unavailable", message) from None
        try:
            if self._saved is None or update.order > self._saved.position:
                record = replace(
                    update.record,
                    cluster_id=self._node.cluster.cluster_id,
                    position=update.order,
                    revoked_node_serials=self._node.cluster.revoked_node_serials or (),
                    node_names=self._list_node_names(),
                )
                await self._write_record(record)
                self._saved = record
        finally:
            self._lock.release()

    def _list_node_names(self) -> tuple[str, ...]:
        return tuple(node.name for node in self._node.cluster.nodes)

    def _read_record(self) -> AccessRecord | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):  # The next record replaces it.
            return msgspec.json.decode(self._path.read_bytes(), type=AccessRecord)
        return None

    def _create_update(self) -> AccessUpdate:
        state = self._driver.controller.state
        self._update_count += 1
        update_count = self._update_count if self._driver.is_leader else 0
        record = AccessRecord(1, state.wall_time, copy_access_rules(state))
        record.rules.gateway_sites |= {
            site: size
            for site, size in self.other_gateway_sites.items()
            if state.get_site_cell(site) != state.cell
        }
        record.recovered_positions = list(state.recovered_positions or ())
        position = LogPosition(state.epoch, state.time, update_count)
        return AccessUpdate(position, state.wall_time_origin, record)

    async def _write_record(self, record: AccessRecord) -> None:
        try:
            await asyncio.to_thread(write_file_atomically, self._path, msgspec.json.encode(record))
        except OSError as error:
            message = f"cannot save {self._path}: {error}"
            if not self._has_failed:
                logger.warning(message)
            self._has_failed = True
            raise LomaraError("unavailable", message) from error
        self._has_failed = False

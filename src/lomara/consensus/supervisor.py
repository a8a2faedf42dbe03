"""The process that decides when a coordinator's etcd member may run.

A node cannot tell that its disk was rolled back, so it never simply restarts etcd. If the other
members have a quorum, it discards its disk and rejoins as a learner. Otherwise it takes part in
a cold start. See journal/consensus-store.md.
"""

import asyncio
import contextlib
import logging
import sys
import time
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from lomara.config import SUPERVISOR_PORT, NodeConfig, NodeSpec, load_node_config
from lomara.consensus.advice import (
    describe_diverged_nodes,
    describe_failed_cold_start,
    describe_missing_nodes,
    describe_start_failure,
)
from lomara.consensus.binary import EtcdBinary, find_node_etcd
from lomara.consensus.client import EtcdError
from lomara.consensus.cold_start import ColdStart
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.groups import get_minimum_report_count, list_diverged_nodes
from lomara.consensus.history import History
from lomara.consensus.maintenance import reclaim_space
from lomara.consensus.member import LocalMember
from lomara.consensus.membership import Membership, read_membership
from lomara.consensus.peers import (
    REMOVED_STATUS,
    DiskReport,
    NodeList,
    Prepare,
    Release,
    Start,
    SupervisorClient,
    SupervisorStatus,
    create_node_list,
    get_advice_path,
    select_latest_cluster,
)
from lomara.consensus.recovery import rebuild_as_sole_voter
from lomara.consensus.repair import MemberRepair
from lomara.consensus.scrub import find_intact_endpoint
from lomara.consensus.versions import EtcdVersion
from lomara.protocol.errors import LomaraError
from lomara.runtime.backoff import Backoff
from lomara.runtime.http import create_json_response, serve_application
from lomara.runtime.process import run_process
from lomara.security.identity import get_peer_identity

logger = logging.getLogger("lomara.consensus.supervisor")

QUORUM_CHECK_SECONDS = 1.0
ELECTION_GRACE_SECONDS = 5.0  # Running members get this long to elect a leader by themselves.
ADVICE_DELAY_SECONDS = 3.0
# How long a member may run outside a quorum that its node can reach before it rejoins. The
# timeout doubles each time, so a large database is transferred in the end.
INITIAL_CATCH_UP_SECONDS = 15.0
INITIAL_START_SECONDS = 4.0  # For one group of a cold start. It doubles likewise.
MAX_TIMEOUT_SECONDS = 120.0
COLD_START_RETRY_SECONDS = 3.0
# The first stopped node runs a cold start. If it does not, as when one of its links is broken,
# each later one does after this much longer.
COLD_START_TAKEOVER_SECONDS = 10.0
# Between rejoins that fail, as on a full disk. It doubles likewise.
INITIAL_REJOIN_DELAY_SECONDS = 0.25
MAX_REJOIN_DELAY_SECONDS = 15.0
MAINTENANCE_INTERVAL_SECONDS = 10.0
REVOCATION_INTERVAL_SECONDS = 1.0
ANNOUNCEMENT_LIFETIME_SECONDS = 60.0
# How long a node waits for another's membership change before it cancels it: while the other's
# etcd does not run, and while it does. The second timeout doubles likewise.
STOPPED_HOLDER_SECONDS = 5.0
INITIAL_RUNNING_HOLDER_SECONDS = 20.0
# A learner can exit once because a peer's member list lags. This many exits are reported.
PERSISTENT_FAILURE_COUNT = 3


class Supervisor:
    def __init__(self, node_config: NodeConfig, binary: EtcdBinary) -> None:
        self._config = node_config
        self._member = LocalMember(node_config, binary)
        self._etcd = create_etcd_client(node_config)
        self._repair = MemberRepair(self._etcd, node_config)
        self._supervisors = SupervisorClient(
            lambda node: node_config.get_address(node, SUPERVISOR_PORT),
            node_config.credentials.create_client_context(),
        )
        self._member_lock = asyncio.Lock()  # Held to start or stop etcd or to change its disk.
        self._is_voter = False
        self._advice: str | None = None
        self._attempt_id: str | None = None
        self._attempt_deadline = 0.0
        self._voter_time = time.monotonic()  # When the member last was a voter with a quorum.
        self._quorum_time = time.monotonic()  # When any member last had a quorum.
        self._lag_start_time: float | None = None
        self._node_list = create_node_list(node_config.cluster)  # The latest that any node has.
        self._announced_list: NodeList | None = None
        self._announcement_expiry_time = 0.0
        self._disk_error = ""
        self._next_cold_start_time = 0.0
        self._blocked_time = time.monotonic()  # When a cold start last ran or was impossible.
        self._election_seconds = ELECTION_GRACE_SECONDS
        self._catch_up_timeout = Backoff(INITIAL_CATCH_UP_SECONDS, MAX_TIMEOUT_SECONDS)
        self._start_timeout = Backoff(INITIAL_START_SECONDS, MAX_TIMEOUT_SECONDS)
        self._rejoin_delay = Backoff(INITIAL_REJOIN_DELAY_SECONDS, MAX_REJOIN_DELAY_SECONDS)
        self._next_rejoin_time = 0.0
        self._lock_holder: str | None = None  # Whose membership change this node waits for.
        self._lock_wait_start_time = 0.0
        self._running_holder_timeout = Backoff(INITIAL_RUNNING_HOLDER_SECONDS, MAX_TIMEOUT_SECONDS)

    async def run(self) -> None:
        self._set_advice("")
        with contextlib.suppress(OSError):  # A cold start tries again, and reports the error.
            self._member.undo_unfinished_recovery()
        app = web.Application(middlewares=[self._refuse_removed_node])
        app.router.add_get("/v1/status", self._handle_status)
        app.router.add_post("/v1/announce", self._handle_announcement)
        app.router.add_post("/v1/prepare", self._handle_prepare)
        app.router.add_post("/v1/start", self._handle_start)
        app.router.add_post("/v1/release", self._handle_release)
        try:
            async with serve_application(
                app,
                self._config.listen_host,
                self._config.get_listen_port(SUPERVISOR_PORT),
                shutdown_seconds=0.1,
                ssl_context=self._config.credentials.create_server_context(nodes_only=True),
            ):
                await self._run_member()
        finally:
            await self._etcd.close()
            await self._supervisors.close()

    async def _run_member(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._watch_member())
                tasks.create_task(self._reconcile_forever())
                tasks.create_task(self._follow_removals())
                tasks.create_task(self._maintain_member())
        finally:
            await self._member.stop(timeout=1.0)

    async def _follow_removals(self) -> None:
        while True:
            with contextlib.suppress(OSError, LomaraError):  # The key may be unreadable.
                self._member.revocation_list.update_entries()
            await asyncio.sleep(REVOCATION_INTERVAL_SECONDS)

    async def _maintain_member(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            with contextlib.suppress(EtcdError, LomaraError):
                # Before 3.4.20, a member with a full database also fails the quorum check.
                if self._member.is_running:
                    await reclaim_space(self._etcd, self._member.client_url)
                if self._is_voter:
                    await self._repair.scrub_member()
                    await self._finish_removal()

    async def _finish_removal(self) -> None:
        """Remove the member of a node that a command took off only the node list."""
        endpoint = self._member.client_url
        membership = await read_membership(self._etcd, endpoint, self._config.cluster)
        names = [node.name for node in membership.cluster.coordinators]
        holder = membership.get_lock_holder()
        if holder is None:
            await membership.remove_unlisted_member()
        elif holder not in names:
            await membership.cancel_change()

    @web.middleware
    async def _refuse_removed_node(
        self, request: web.Request, handler: Handler
    ) -> web.StreamResponse:
        try:
            self._config.cluster.check_certificate(get_peer_identity(request))
        except LomaraError as error:
            status = (
                REMOVED_STATUS if error.code == "forbidden" else web.HTTPUnauthorized.status_code
            )
            return web.Response(status=status, text=error.message)
        return await handler(request)

    async def _watch_member(self) -> None:
        while True:
            was_voter, self._is_voter = self._is_voter, await self._check_local_quorum()
            if self._is_voter != was_voter:
                logger.info("the member votes" if self._is_voter else "the member has no quorum")
            if self._is_voter:
                self._member.end_bootstrap()
                self._member.finish_recovery()
                self._node_list = create_node_list(self._config.cluster)
                self._disk_error = ""
                self._election_seconds = ELECTION_GRACE_SECONDS
                self._voter_time = self._quorum_time = time.monotonic()
                self._lag_start_time = None
                self._attempt_deadline = 0.0
                self._catch_up_timeout.reset()
                self._start_timeout.reset()
                self._rejoin_delay.reset()
                self._lock_holder = None
                self._running_holder_timeout.reset()
                self._member.clear_failure()
                self._set_advice("")
            await asyncio.sleep(1.0 if self._is_voter else 0.05)

    async def _check_local_quorum(self) -> bool:
        return self._member.is_running and await self._etcd.check_quorum(
            self._member.client_url, QUORUM_CHECK_SECONDS
        )

    async def _reconcile_forever(self) -> None:
        while True:
            try:
                await self._reconcile()
            except (EtcdError, LomaraError) as error:
                logger.debug("retrying", extra={"error": str(error)})
            await asyncio.sleep(0.5 if self._is_voter and self._member.is_running else 0.1)

    async def _reconcile(self) -> None:
        if self._is_voter and self._member.is_running:
            if await self._repair.remove_corrupt_member():
                logger.warning("replacing the member, whose database is corrupt")
                async with self._member_lock:
                    await self._member.stop()
            return
        if not self._member.is_running:
            self._repair.reset_scrub()
        others = [node for node in self._get_coordinators() if node.name != self._config.name]
        endpoints = [get_client_url(self._config, node) for node in others]
        endpoint = await self._etcd.find_quorum(endpoints, QUORUM_CHECK_SECONDS)
        if endpoint is None:
            self._lag_start_time = None
            await self._restore_quorum()
            return
        self._quorum_time = time.monotonic()
        cluster = self._config.cluster
        endpoint = await find_intact_endpoint(self._etcd, [endpoint, *endpoints], cluster)
        advice = (
            f"the etcd member of {self._config.name} does not vote, so the cluster tolerates one "
            "failure less. If this lasts, check that node's log and its free disk space"
        )
        try:
            await self._join_quorum(endpoint)
        except LomaraError as error:
            if error.code != "conflict":
                raise
            advice = error.message
        except OSError as error:
            self._member.record_failure(str(error))
        finally:
            if self._member.failure_count >= PERSISTENT_FAILURE_COUNT:
                advice = describe_start_failure(self._config.name, self._member.failure)
                self._set_advice(advice, delay=0)
            else:
                self._set_advice(advice)

    def _get_coordinators(self) -> list[NodeSpec]:
        own_list = create_node_list(self._config.cluster)
        return max(own_list, self._node_list, key=lambda item: item.version).coordinators

    async def _join_quorum(self, endpoint: str) -> None:
        async with self._member_lock:
            self._attempt_deadline = 0.0
            self._member.collect_exit()
            membership = await read_membership(self._etcd, endpoint, self._config.cluster)
            if self._member.is_running:
                await self._catch_up(membership)
            elif time.monotonic() >= self._next_rejoin_time:
                await self._rejoin(membership)

    async def _rejoin(self, membership: Membership) -> None:
        node = self._config.spec
        if node not in membership.cluster.coordinators:
            raise LomaraError("conflict", f"{node.name} was removed or replaced; stop this node")
        await self._check_cluster_version(membership.endpoint)
        history = await self._read_history(membership)
        self._attempt_id = None
        self._is_voter = False
        if await self._is_holder_stalled(membership):
            logger.warning("cancelling the stalled membership change of %s", self._lock_holder)
            await membership.cancel_change()
            membership = await read_membership(self._etcd, membership.endpoint, membership.cluster)
        if membership.get_lock_holder() in (None, node.name):
            await self._repair.ensure_intact_leader(membership)
        # The disk is needed for a cold start until the removal has committed.
        await membership.remove_member(node)
        self._lock_holder = None
        self._next_rejoin_time = time.monotonic() + self._rejoin_delay.advance()
        await asyncio.to_thread(self._member.delete_data)
        self._member.write_history(history)
        await self._member.start_as_learner(await membership.add_learner(node))
        self._lag_start_time = None
        logger.info("rejoining as a learner")

    async def _read_history(self, membership: Membership) -> History:
        """Ask the supervisor at membership.endpoint, and the others only if it does not answer."""
        nodes = membership.cluster.coordinators
        nearest = [n for n in nodes if get_client_url(self._config, n) == membership.endpoint]
        for candidates in (nearest, nodes):
            statuses = (await self._supervisors.get_statuses(candidates)).values()
            if histories := [status.history for status in statuses if status.state == "voter"]:
                # A supervisor of an earlier release reports no history.
                return max(histories)._replace(generation=membership.generation)
        raise LomaraError("unavailable", "no voter's supervisor answers")

    async def _check_cluster_version(self, endpoint: str) -> None:
        """Keep the disk and the membership if the local etcd could not join afterwards."""
        versions = await self._etcd.get_versions(endpoint, QUORUM_CHECK_SECONDS)
        version, binary = EtcdVersion.parse(versions.cluster), self._member.binary
        if version and not binary.version.can_join(version):
            raise LomaraError(
                "conflict",
                describe_start_failure(
                    self._config.name,
                    f"{binary} cannot join a cluster of version {version.major}.{version.minor}. "
                    "Install the latest release of that series or of the next, and restart",
                ),
            )

    async def _is_holder_stalled(self, membership: Membership) -> bool:
        holder = membership.get_lock_holder()
        # Beside a sole voter, a cancellation could remove a second one that was just promoted,
        # which EtcdClient.run_transaction relies on.
        if holder is None or holder == self._config.name or membership.voter_count == 1:
            return False
        if holder != self._lock_holder:
            self._lock_holder, self._lock_wait_start_time = holder, time.monotonic()
        wait_seconds = time.monotonic() - self._lock_wait_start_time
        if wait_seconds < STOPPED_HOLDER_SECONDS:
            return False
        statuses = await self._supervisors.get_statuses(membership.cluster.coordinators)
        if holder not in statuses or statuses[holder].state == "stopped":
            return True
        # A cold start can resume a holder before its removal, and the quorum may depend on it.
        other_voters = [n for n, item in statuses.items() if item.state == "voter" and n != holder]
        has_majority = len(other_voters) > (len(membership.cluster.coordinators) - 1) // 2
        if wait_seconds < self._running_holder_timeout.seconds or not has_majority:
            return False
        self._running_holder_timeout.advance()
        return True

    async def _catch_up(self, membership: Membership) -> None:
        self._lag_start_time = self._lag_start_time or time.monotonic()
        if time.monotonic() - self._lag_start_time > self._catch_up_timeout.seconds:
            if not await self._check_local_quorum():
                logger.warning("stopping a member that does not catch up")
                self._catch_up_timeout.advance()
                await self._member.stop()
        elif learner := membership.find_learner(self._config.spec):
            await membership.promote(learner)

    async def _restore_quorum(self) -> None:
        nodes = self._get_coordinators()
        statuses = await self._supervisors.get_statuses(nodes)
        node_lists = [status.node_list for status in statuses.values() if status.node_list]
        self._node_list = max([self._node_list, *node_lists], key=lambda item: item.version)
        await self._announce_list(nodes, statuses)
        if nodes != self._get_coordinators() or not self._needs_cold_start(nodes, statuses):
            self._blocked_time = time.monotonic()
            return
        stopped = sorted(name for name, status in statuses.items() if status.state == "stopped")
        wait_seconds = time.monotonic() - max(self._blocked_time, self._quorum_time)
        if self._config.name not in stopped[: 1 + int(wait_seconds / COLD_START_TAKEOVER_SECONDS)]:
            self._set_advice("")  # No node is missing, and another one runs the cold start.
            return
        if time.monotonic() < self._next_cold_start_time:
            return
        cold_start = ColdStart(self._supervisors, nodes, statuses)
        if await cold_start.restart(self._start_timeout):
            self._quorum_time = time.monotonic()
            return
        self._next_cold_start_time = time.monotonic() + COLD_START_RETRY_SECONDS
        if diverged_names := list_diverged_nodes(cold_start.reports):
            self._set_advice(describe_diverged_nodes(diverged_names))
        elif statuses := await self._supervisors.get_statuses(nodes):
            missing = [node.name for node in nodes if node.name not in cold_start.reports]
            has_failure = any(status.failure for status in statuses.values())
            delay = 0 if has_failure else ADVICE_DELAY_SECONDS
            self._set_advice(describe_failed_cold_start(missing, statuses), delay)

    async def _announce_list(
        self, nodes: list[NodeSpec], statuses: dict[str, SupervisorStatus]
    ) -> None:
        """An operator's outdated directory may list only coordinators that missed this one."""
        own_list = create_node_list(self._config.cluster)
        names = [
            name
            for name, status in statuses.items()
            if status.node_list
            and status.node_list.version < own_list.version
            and (status.announced_list or own_list).version <= own_list.version
        ]
        await self._supervisors.announce_list([x for x in nodes if x.name in names], own_list)

    def _needs_cold_start(
        self, nodes: list[NodeSpec], statuses: dict[str, SupervisorStatus]
    ) -> bool:
        if any(status.state == "voter" or status.is_prepared for status in statuses.values()):
            return False
        is_new = not any(status.has_log or not status.may_bootstrap for status in statuses.values())
        if len(statuses) < (len(nodes) if is_new else get_minimum_report_count(len(nodes))):
            missing = [node.name for node in nodes if node.name not in statuses]
            self._set_advice(describe_missing_nodes(missing, statuses))
            return False
        running_count = sum(status.state == "running" for status in statuses.values())
        may_elect = running_count >= (len(nodes) + 1) // 2
        return not may_elect or time.monotonic() - self._quorum_time >= self._election_seconds

    def _set_advice(self, advice: str, delay: float = ADVICE_DELAY_SECONDS) -> None:
        """Ignore `advice` until the member has not voted for `delay` seconds."""
        if advice == self._advice:
            return
        if advice:
            if time.monotonic() - self._voter_time < delay:
                return
            logger.warning(advice)
        self._advice = advice
        with contextlib.suppress(OSError):  # A full disk must not stop the supervisor.
            get_advice_path(self._config).write_text(advice)

    async def _handle_status(self, request: web.Request) -> web.Response:
        is_prepared = time.monotonic() < self._attempt_deadline
        member = self._member
        member.collect_exit()
        status = SupervisorStatus(
            "stopped",
            is_prepared,
            self._advice or "",
            failure=member.failure,
            has_log=member.has_log,
            may_bootstrap=member.may_bootstrap,
            disk_error=self._disk_error,
            history=member.history,
            spec=self._config.spec,
            node_list=create_node_list(self._config.cluster),
            has_seed=member.has_seed,
        )
        if not self._is_voter and time.monotonic() < self._announcement_expiry_time:
            status.announced_list = self._announced_list
        if member.is_running:
            status.state = "voter" if self._is_voter else "running"
        return create_json_response(status)

    async def _handle_announcement(self, request: web.Request) -> web.Response:
        self._announced_list = msgspec.json.decode(await request.read(), type=NodeList)
        self._announcement_expiry_time = time.monotonic() + ANNOUNCEMENT_LIFETIME_SECONDS
        return await self._handle_status(request)

    async def _handle_prepare(self, request: web.Request) -> web.Response:
        message = msgspec.json.decode(await request.read(), type=Prepare)
        async with self._member_lock:
            if await self._check_local_quorum():
                raise web.HTTPConflict(text="the member has a quorum")
            self._is_voter = False
            self._attempt_id = message.attempt_id
            self._blocked_time = time.monotonic()
            self._attempt_deadline = time.monotonic() + message.duration_seconds
            # Members that needed this long to start may need as long for their next election.
            self._election_seconds = max(ELECTION_GRACE_SECONDS, message.duration_seconds / 2)
            self._disk_error = ""
            member = self._member
            await member.stop()
            try:
                log = await asyncio.to_thread(member.read_disk)
            except (OSError, ValueError) as error:
                self._disk_error = str(error)
                raise web.HTTPInternalServerError(text=self._disk_error) from error
            report = DiskReport(
                member.history.generation,
                log.rank,
                member.may_bootstrap,
                member.history.id,
                log.member_id,
                log.configurations,
                member.history.recovery_number,
                log.write_time,
                log.cluster_id,
            )
            return create_json_response(report)

    async def _handle_start(self, request: web.Request) -> web.Response:
        message = msgspec.json.decode(await request.read(), type=Start)
        async with self._member_lock:
            if message.attempt_id != self._attempt_id or time.monotonic() > self._attempt_deadline:
                raise web.HTTPConflict(text=f"attempt {message.attempt_id} is over")
            self._attempt_id = None
            try:
                await self._start_member(message)
            except (OSError, LomaraError) as error:
                logger.warning("cannot start etcd: %s", error)
                self._member.record_failure(str(error))
        return await self._handle_status(request)

    async def _start_member(self, message: Start) -> None:
        member = self._member
        if message.as_sole_voter:
            logger.warning("forced recovery: this member becomes the only voter")
            # The command of an earlier release names no history.
            old = member.history
            history = message.history or History(old.last_number + 1, old.generation + 1)
            ssl_context = self._config.credentials.create_client_context()
            cluster = select_latest_cluster(self._config.cluster, message.cluster)
            await rebuild_as_sole_voter(member, history, cluster, ssl_context)
        elif message.history and message.reset_configuration:
            logger.warning("discarding a disk that is not that of this node's member")
            await asyncio.to_thread(member.delete_data)
            member.write_history(message.history)
            timeout = (self._attempt_deadline - time.monotonic()) / 2
            return await member.start_empty(
                message.reset_configuration, message.etcd_cluster_id, timeout
            )
        elif message.history:
            member.history = message.history
        member.start_from_disk()
        if member.may_bootstrap:
            await member.wait_until_serving(QUORUM_CHECK_SECONDS)

    async def _handle_release(self, request: web.Request) -> web.Response:
        message = msgspec.json.decode(await request.read(), type=Release)
        if message.attempt_id == self._attempt_id:
            self._attempt_deadline = 0.0
        return await self._handle_status(request)


async def run_supervisor(node_directory: Path) -> None:
    node_config = load_node_config(node_directory)
    binary = await asyncio.to_thread(find_node_etcd, node_config)
    await Supervisor(node_config, binary).run()


if __name__ == "__main__":
    run_process("supervisor", lambda: run_supervisor(Path(sys.argv[1])))

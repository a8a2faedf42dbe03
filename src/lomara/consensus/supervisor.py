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
from lomara.consensus.demotion import (
    DEMOTION_INTERVAL_SECONDS,
    Demotion,
    find_demoted_name,
    has_demotion,
)
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.groups import get_minimum_report_count, list_diverged_nodes
from lomara.consensus.maintenance import is_defragmentation_turn, reclaim_space
from lomara.consensus.member import QUORUM_CHECK_SECONDS, LocalMember
from lomara.consensus.membership import read_membership
from lomara.consensus.participant import ColdStartParticipant
from lomara.consensus.peers import (
    REMOVED_STATUS,
    NodeList,
    SupervisorClient,
    SupervisorStatus,
    create_node_list,
    get_advice_path,
)
from lomara.consensus.rejoin import Rejoin
from lomara.consensus.repair import MemberRepair
from lomara.consensus.scrub import find_intact_endpoint
from lomara.consensus.wal import LogSummary
from lomara.protocol.errors import LomaraError
from lomara.runtime.backoff import Backoff
from lomara.runtime.http import create_json_response, serve_application
from lomara.runtime.process import raise_priority, run_process
from lomara.security.identity import get_peer_identity

# Inherited by etcd, whose heartbeats must not wait behind a machine's saturated coordinators.
ETCD_NICENESS = -10

logger = logging.getLogger("lomara.consensus.supervisor")

ADVICE_DELAY_SECONDS = 3.0
INITIAL_START_SECONDS = 4.0  # For one group of a cold start. It doubles after each timeout.
MAX_START_SECONDS = 120.0
COLD_START_RETRY_SECONDS = 3.0
# The first stopped node runs a cold start. If it does not, as when one of its links is broken,
# each later one does after this much longer.
COLD_START_TAKEOVER_SECONDS = 10.0
# For a voter that has failed a check. A member without a leader fails it at once, and one that is
# only slow must not be stopped for a cold start or a rejoin.
SLOW_QUORUM_CHECK_SECONDS = 5.0
MAINTENANCE_INTERVAL_SECONDS = 10.0
REVOCATION_INTERVAL_SECONDS = 1.0
ANNOUNCEMENT_LIFETIME_SECONDS = 60.0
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
        self._participant = ColdStartParticipant(
            node_config, self._member, self._etcd, self._handle_status
        )
        self._rejoin = Rejoin(
            node_config, self._member, self._etcd, self._supervisors, self._repair
        )
        self._demotion = Demotion(node_config, self._etcd, self._supervisors)
        self._advice: str | None = None
        self._voter_time = time.monotonic()  # When the member last was a voter with a quorum.
        self._quorum_time = time.monotonic()  # When any member last had a quorum.
        self._node_list = create_node_list(node_config.cluster)  # The latest that any node has.
        self._announced_list: NodeList | None = None
        self._announcement_expiry_time = 0.0
        self._next_cold_start_time = 0.0
        self._blocked_time = time.monotonic()  # When a cold start last was impossible.
        self._start_timeout = Backoff(INITIAL_START_SECONDS, MAX_START_SECONDS)
        self._log: LogSummary | None = None  # While only a demotion would allow a cold start.

    async def run(self) -> None:
        self._set_advice("")
        with contextlib.suppress(OSError):  # A cold start tries again, and reports the error.
            self._member.undo_unfinished_recovery()
        app = web.Application(middlewares=[self._refuse_removed_node])
        app.router.add_get("/v1/status", self._handle_status)
        app.router.add_post("/v1/announce", self._handle_announcement)
        self._participant.add_routes(app.router)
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
                tasks.create_task(self._demote_forever())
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
                    names = [node.name for node in self._config.cluster.coordinators]
                    is_turn = is_defragmentation_turn(self._config.name, names, time.time())
                    await reclaim_space(self._etcd, self._member.client_url, is_turn=is_turn)
                if self._member.is_voter:
                    await self._repair.scrub_member()
                    await self._finish_removal()

    async def _demote_forever(self) -> None:
        while True:
            await asyncio.sleep(DEMOTION_INTERVAL_SECONDS)
            if self._member.is_voter:
                try:
                    await self._demotion.reconcile()
                except (EtcdError, LomaraError) as error:
                    logger.debug("retrying the demotion", extra={"error": str(error)})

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
            member = self._member
            has_quorum = await member.check_quorum(self._etcd)
            if member.is_voter and not has_quorum:
                has_quorum = await member.check_quorum(self._etcd, SLOW_QUORUM_CHECK_SECONDS)
            was_voter, member.is_voter = member.is_voter, has_quorum
            if has_quorum != was_voter:
                logger.info("the member votes" if has_quorum else "the member has no quorum")
            if has_quorum:
                member.end_bootstrap()
                member.end_rejoin()
                member.finish_recovery()
                member.clear_failure()
                self._node_list = create_node_list(self._config.cluster)
                self._voter_time = self._quorum_time = time.monotonic()
                self._log = None
                self._start_timeout.reset()
                self._participant.reset()
                self._rejoin.reset()
                self._set_advice("")
            await asyncio.sleep(1.0 if has_quorum else 0.05)

    async def _reconcile_forever(self) -> None:
        while True:
            try:
                await self._reconcile()
            except (EtcdError, LomaraError) as error:
                logger.debug("retrying", extra={"error": str(error)})
            await asyncio.sleep(0.5 if self._member.is_voter and self._member.is_running else 0.1)

    async def _reconcile(self) -> None:
        if self._member.is_voter and self._member.is_running:
            if await self._repair.remove_corrupt_member():
                logger.warning("replacing the member, whose database is corrupt")
                async with self._member.lock:
                    await self._member.stop()
            return
        if not self._member.is_running:
            self._repair.reset_scrub()
        others = [node for node in self._get_coordinators() if node.name != self._config.name]
        endpoints = [get_client_url(self._config, node) for node in others]
        endpoint = await self._etcd.find_quorum(endpoints, QUORUM_CHECK_SECONDS)
        if endpoint is None:
            self._rejoin.restart_catch_up_timer()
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
        async with self._member.lock:
            self._participant.end_attempt()
            self._log = None
            self._member.collect_exit()
            membership = await read_membership(self._etcd, endpoint, self._config.cluster)
            await self._rejoin.advance(membership)

    async def _restore_quorum(self) -> None:
        nodes = self._get_coordinators()
        statuses = await self._supervisors.get_statuses(nodes)
        node_lists = [status.node_list for status in statuses.values() if status.node_list]
        self._node_list = max([self._node_list, *node_lists], key=lambda item: item.version)
        await self._announce_list(nodes, statuses)
        await self._read_log(nodes, statuses)
        if nodes != self._get_coordinators() or not self._needs_cold_start(nodes, statuses):
            self._blocked_time = time.monotonic()
            return
        stopped = sorted(name for name, status in statuses.items() if status.state == "stopped")
        wait_seconds = time.monotonic() - max(
            self._blocked_time, self._quorum_time, self._participant.prepare_time
        )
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

    async def _read_log(self, nodes: list[NodeSpec], statuses: dict[str, SupervisorStatus]) -> None:
        """Find a demotion in the log, without stopping etcd for a cold start that cannot work."""
        if not len(nodes) // 2 < len(statuses) < get_minimum_report_count(len(nodes)):
            self._log = None
            return
        async with self._member.lock:
            try:
                self._log = await asyncio.to_thread(self._member.read_log)
            except (OSError, ValueError):
                self._log = None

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
        required_count = len(nodes) if is_new else get_minimum_report_count(len(nodes))
        if len(statuses) < required_count and not has_demotion(statuses, len(nodes)):
            missing = [node.name for node in nodes if node.name not in statuses]
            self._set_advice(describe_missing_nodes(missing, statuses))
            return False
        running_count = sum(status.state == "running" for status in statuses.values())
        may_elect = running_count >= (len(nodes) + 1) // 2
        outage_seconds = time.monotonic() - self._quorum_time
        return not may_elect or outage_seconds >= self._participant.election_seconds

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
        member = self._member
        member.collect_exit()
        status = SupervisorStatus(
            "stopped",
            self._participant.is_prepared,
            self._advice or "",
            failure=member.failure,
            has_log=member.has_log,
            may_bootstrap=member.may_bootstrap,
            disk_error=self._participant.disk_error,
            history=member.history,
            spec=self._config.spec,
            node_list=create_node_list(self._config.cluster),
            has_seed=member.has_seed,
        )
        if not self._member.is_voter and time.monotonic() < self._announcement_expiry_time:
            status.announced_list = self._announced_list
        if member.is_running:
            status.state = "voter" if self._member.is_voter else "running"
        if status.state == "voter":
            status.absent_names = self._demotion.list_absent_names()
            status.demoted_name = self._demotion.demoted_name
        elif self._log:
            status.log_rank = self._log.rank
            status.demoted_name = find_demoted_name(self._log, self._get_coordinators())
        return create_json_response(status)

    async def _handle_announcement(self, request: web.Request) -> web.Response:
        self._announced_list = msgspec.json.decode(await request.read(), type=NodeList)
        self._announcement_expiry_time = time.monotonic() + ANNOUNCEMENT_LIFETIME_SECONDS
        return await self._handle_status(request)


async def run_supervisor(node_directory: Path) -> None:
    node_config = load_node_config(node_directory)
    binary = await asyncio.to_thread(find_node_etcd, node_config)
    await Supervisor(node_config, binary).run()


if __name__ == "__main__":
    raise_priority(ETCD_NICENESS)
    run_process("supervisor", lambda: run_supervisor(Path(sys.argv[1])))

"""Restores a quorum from stopped members: collects their disks' reports and starts a safe group."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable, Collection, Sequence

from lomara.config import ClusterConfig, NodeSpec
from lomara.consensus.groups import Group, list_safe_groups, select_history
from lomara.consensus.history import History
from lomara.consensus.peers import CopyLog, DiskReport, Prepare, Release, Start, SupervisorClient
from lomara.consensus.wal import LogRank
from lomara.protocol.errors import LomaraError
from lomara.runtime.backoff import Backoff

logger = logging.getLogger(__name__)

PREPARE_SECONDS = 5.0  # Added to the start timeout, for each request.
RECOVERY_START_SECONDS = 15.0
FORCED_START_SECONDS = 120.0
REJOIN_SECONDS = 30.0
POLL_INTERVAL_SECONDS = 0.1

# Returns a number above its argument and above every number that it has returned.
AllocateNumber = Callable[[int], int]


class ColdStart:
    def __init__(
        self,
        supervisors: SupervisorClient,
        nodes: Sequence[NodeSpec],
        reachable_names: Collection[str],
    ) -> None:
        self._supervisors = supervisors
        self._nodes = nodes
        self._reachable_nodes = {node.name: node for node in nodes if node.name in reachable_names}
        self._attempt_id = ""
        self.reports: dict[str, DiskReport] = {}  # Of the last attempt.

    async def restart(self, start_timeout: Backoff) -> bool:
        """Try each safe group. True if one has a quorum. Each timeout advances start_timeout."""
        failed_groups: set[frozenset[str]] = set()
        while True:
            timeout = PREPARE_SECONDS + start_timeout.seconds
            has_all_answers = await self._prepare_nodes(timeout, is_forced=False)
            groups = list_safe_groups(self.reports, self._nodes)
            group = next((x for x in groups if frozenset(x.names) not in failed_groups), None)
            if group is None:
                if not has_all_answers:
                    start_timeout.advance()
                await self._release_nodes()
                return False
            history = select_history(self.reports.values())
            ranks = self._get_ranks(history)
            logger.info("cold start", extra={"group": sorted(group.names), "disks": ranks})
            await self._start_group(group, history, timeout)
            if await self._wait_for_voter(group.names, start_timeout):
                return True
            failed_groups.add(frozenset(group.names))

    async def recover(
        self, allocate_number: AllocateNumber, cluster: ClusterConfig | None = None
    ) -> None:
        """Force a quorum among the reachable nodes. May lose writes. Raises `unavailable`.

        `cluster` replaces an earlier node list in the log of the first voter.
        """
        await self._prepare_nodes(FORCED_START_SECONDS, is_forced=True)
        if list_safe_groups(self.reports, self._nodes) and await self.restart(
            Backoff(RECOVERY_START_SECONDS, FORCED_START_SECONDS)
        ):
            return  # No write was lost, so the history continues.
        # Even a majority can lack a write, if one of its disks is old, and no disk shows that.
        await self._force_sole_voter(allocate_number, cluster)
        await self._wait_for_rejoins()

    async def _wait_for_rejoins(self) -> None:
        """Give the other survivors time to vote. `lomara cluster members` shows one that fails."""
        nodes = [self._reachable_nodes[name] for name in self.reports]
        deadline = time.monotonic() + REJOIN_SECONDS
        while time.monotonic() < deadline:
            statuses = await self._supervisors.get_statuses(nodes)
            if sum(status.state == "voter" for status in statuses.values()) == len(nodes):
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _force_sole_voter(
        self, allocate_number: AllocateNumber, cluster: ClusterConfig | None
    ) -> None:
        """Start a history on the node with the highest log, or else with a restore's seed."""
        await self._prepare_nodes(FORCED_START_SECONDS, is_forced=True)
        history = select_history(self.reports.values())
        ranks = self._get_ranks(history)
        statuses = await self._supervisors.get_statuses(self._reachable_nodes[x] for x in ranks)
        # An earlier release's restore wrote no history, so its seed may have been used.
        seeded_names = {x for x, item in statuses.items() if history.id and item.has_seed}
        if any(x.rank == LogRank() and not x.may_bootstrap for x in self.reports.values()):
            seeded_names.clear()  # That node may have lost the log that began with the seed.
        name = max(sorted(ranks), key=lambda name: (ranks[name], name in seeded_names))
        if ranks[name] == LogRank() and name not in seeded_names:
            await self._release_nodes()
            raise LomaraError(
                "not_found", f"no log on {sorted(self.reports)}; run `lomara restore`"
            )
        if ranks[name] == LogRank():
            logger.warning(
                "no log on %s, so the cluster starts from their restore. If it has run since, all "
                "that followed is lost: repeat the later revocations and site rules",
                sorted(self.reports),
            )
        new_history = History(allocate_number(history.last_number), history.generation + 1)
        others = [self._reachable_nodes[x] for x in ranks if x != name and ranks[x] != LogRank()]
        request = Start(
            self._attempt_id,
            new_history,
            as_sole_voter=True,
            cluster=cluster,
            other_survivors=others,
        )
        await self._supervisors.start([self._reachable_nodes[name]], request, FORCED_START_SECONDS)
        timeout = Backoff(FORCED_START_SECONDS, FORCED_START_SECONDS)
        if not await self._wait_for_voter([name], timeout):
            await self._release_nodes()
            raise LomaraError(
                "unavailable",
                f"etcd did not start on {name}; see its log, and stop it if its disk is lost",
            )

    def _get_ranks(self, history: History) -> dict[str, LogRank]:
        return {name: item.rank for name, item in self.reports.items() if item.belongs_to(history)}

    async def _prepare_nodes(self, timeout: float, is_forced: bool) -> bool:
        """Collect `reports`. Return whether every other node says that its disk is unreadable."""
        self._attempt_id = secrets.token_hex(8)
        nodes = self._reachable_nodes.values()
        # The attempt outlasts the slowest report and then the start.
        request = Prepare(self._attempt_id, 2 * timeout)
        self.reports = await self._supervisors.prepare(nodes, request, timeout)
        others = [node for node in nodes if node.name not in self.reports]
        statuses = await self._supervisors.get_statuses(others)
        errors = {name: status.disk_error for name, status in statuses.items() if status.disk_error}
        missing = [node.name for node in others if node.name not in errors]
        if is_forced and (missing or not self.reports):
            await self._release_nodes()
            raise LomaraError(
                "unavailable",
                f"{missing} have a quorum, are busy or did not answer; stop any that is lost"
                if missing
                else f"no reachable coordinator can read its disk: {errors}",
            )
        return not missing

    async def _release_nodes(self) -> None:
        await self._supervisors.release(self._reachable_nodes.values(), Release(self._attempt_id))

    async def _start_group(self, group: Group, history: History, timeout: float) -> None:
        if group.copies and not await self._copy_logs(group, history, timeout):
            return
        # Members that bootstrap simultaneously wait a second for each other's answer.
        for name in group.names:
            request = Start(self._attempt_id, history)
            if not await self._supervisors.start([self._reachable_nodes[name]], request, timeout):
                return

    async def _copy_logs(self, group: Group, history: History, timeout: float) -> bool:
        """Return whether every copy succeeded. Their source must not start before."""
        source = self._reachable_nodes[group.source_name]
        rank = self.reports[group.source_name].rank
        current_term = max(max(x.term, x.current_term) for x in self._get_ranks(history).values())
        copies = [
            self._supervisors.copy_log(
                self._reachable_nodes[name],
                CopyLog(self._attempt_id, source, rank, member_id, current_term, history),
                timeout,
            )
            for name, member_id in group.copies
        ]
        return all(await asyncio.gather(*copies))

    async def _wait_for_voter(self, names: Collection[str], timeout: Backoff) -> bool:
        nodes = [self._reachable_nodes[name] for name in names]
        deadline = time.monotonic() + timeout.seconds
        while time.monotonic() < deadline:
            statuses = (await self._supervisors.get_statuses(nodes)).values()
            if any(status.state == "voter" for status in statuses):
                return True
            if stopped := [status for status in statuses if status.state == "stopped"]:
                if any(status.failure for status in stopped):
                    return False
                break  # The attempt may have expired before its start.
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        timeout.advance()
        return False

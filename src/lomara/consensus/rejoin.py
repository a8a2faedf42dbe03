"""Returns a coordinator to a quorum of the others: it discards its disk and joins as a learner."""

import asyncio
import logging
import time

from lomara.config import NodeConfig
from lomara.consensus.advice import describe_start_failure
from lomara.consensus.client import EtcdClient
from lomara.consensus.endpoints import get_client_url
from lomara.consensus.history import History
from lomara.consensus.member import QUORUM_CHECK_SECONDS, LocalMember
from lomara.consensus.membership import Membership, read_membership
from lomara.consensus.peers import SupervisorClient
from lomara.consensus.repair import MemberRepair
from lomara.consensus.versions import EtcdVersion
from lomara.protocol.errors import LomaraError
from lomara.runtime.backoff import Backoff

logger = logging.getLogger(__name__)

# How long a member may run outside a quorum that its node can reach before it rejoins. The
# timeout doubles each time, so a large database is transferred in the end.
INITIAL_CATCH_UP_SECONDS = 15.0
MAX_TIMEOUT_SECONDS = 120.0
# Between rejoins that fail, as on a full disk. It doubles likewise.
INITIAL_REJOIN_DELAY_SECONDS = 0.25
MAX_REJOIN_DELAY_SECONDS = 15.0
# How long a node waits for another's membership change before it cancels it: while the other's
# etcd does not run, and while it does. The second timeout doubles likewise.
STOPPED_HOLDER_SECONDS = 5.0
INITIAL_RUNNING_HOLDER_SECONDS = 20.0


class Rejoin:
    def __init__(
        self,
        config: NodeConfig,
        member: LocalMember,
        etcd: EtcdClient,
        supervisors: SupervisorClient,
        repair: MemberRepair,
    ) -> None:
        self._config = config
        self._member = member
        self._etcd = etcd
        self._supervisors = supervisors
        self._repair = repair
        self._lag_start_time: float | None = None
        self._catch_up_timeout = Backoff(INITIAL_CATCH_UP_SECONDS, MAX_TIMEOUT_SECONDS)
        self._rejoin_delay = Backoff(INITIAL_REJOIN_DELAY_SECONDS, MAX_REJOIN_DELAY_SECONDS)
        self._next_rejoin_time = 0.0
        self._lock_holder: str | None = None  # Whose membership change this node waits for.
        self._lock_wait_start_time = 0.0
        self._running_holder_timeout = Backoff(INITIAL_RUNNING_HOLDER_SECONDS, MAX_TIMEOUT_SECONDS)

    def reset(self) -> None:
        """Call when the member votes."""
        self.restart_catch_up_timer()
        self._catch_up_timeout.reset()
        self._rejoin_delay.reset()
        self._lock_holder = None
        self._running_holder_timeout.reset()

    def restart_catch_up_timer(self) -> None:
        """Call while no quorum exists, since the member then cannot catch up."""
        self._lag_start_time = None

    async def advance(self, membership: Membership) -> None:
        """Take the next step. The caller holds the member's lock."""
        if self._member.is_running:
            await self._catch_up(membership)
        elif time.monotonic() >= self._next_rejoin_time:
            await self._replace_member(membership)

    async def _replace_member(self, membership: Membership) -> None:
        node = self._config.spec
        if node not in membership.cluster.coordinators:
            raise LomaraError("conflict", f"{node.name} was removed or replaced; stop this node")
        await self._check_cluster_version(membership.endpoint)
        history = await self._read_history(membership)
        self._member.is_voter = False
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
        # If the disk has failed, this learner still lets the others restart without the node.
        listing = await membership.add_learner(node)
        await asyncio.to_thread(self._member.begin_rejoin)
        self._member.write_history(history)
        await self._member.start_as_learner(listing)
        self._lag_start_time = None
        logger.info("rejoining as a learner")

    async def _read_history(self, membership: Membership) -> History:
        """Ask the supervisor at membership.endpoint, and the others only if it does not answer."""
        nodes = membership.cluster.coordinators
        nearest = [n for n in nodes if get_client_url(self._config, n) == membership.endpoint]
        for candidates in (nearest, nodes):
            statuses = (await self._supervisors.get_statuses(candidates)).values()
            if histories := [status.history for status in statuses if status.state == "voter"]:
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
            if not await self._member.check_quorum(self._etcd):
                logger.warning("stopping a member that does not catch up")
                self._catch_up_timeout.advance()
                await self._member.stop()
        elif learner := membership.find_learner(self._config.spec):
            await membership.promote(learner)

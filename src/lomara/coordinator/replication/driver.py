"""Drives one replica: follow the log, take over from a silent leader, and lead."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from lomara.config import ClusterConfig, NodeConfig
from lomara.consensus.checksums import LogCorrupt
from lomara.consensus.log import LeadershipLost, LogCompacted, LogTail, ReplicatedLog
from lomara.coordinator.replication.known_leader import KnownLeader
from lomara.coordinator.replication.leader_probe import (
    CoordinatorCheck,
    LeaderProbe,
    probe_coordinator,
)
from lomara.coordinator.replication.snapshots import SnapshotWriter
from lomara.coordinator.replication.standby import FollowerReport, StandbySelector
from lomara.coordinator.replication.takeover import TakeoverTimeout, get_successor_delay
from lomara.coordinator.replication.term import Term
from lomara.coordinator.replication.upgrade import Upgrade
from lomara.core.commands import Command, RecordResignation
from lomara.core.state import create_initial_state
from lomara.leadership.controller import Controller
from lomara.leadership.formats import LaterFormatError, decode_batch, is_earlier_format
from lomara.protocol.errors import LomaraError

# Real seconds.
POLL_INTERVAL_SECONDS = 0.08
# After a read that showed progress. Each read costs the cluster about 7 ms of CPU.
PROGRESS_POLL_INTERVAL_SECONDS = 0.2
HEAD_POLL_INTERVAL_SECONDS = 0.5  # Of a follower without a replica.
# A node catches up on one large cell at a time, unless a cell's log has stood still for this long.
URGENT_LOAD_SECONDS = 0.9
# A failover is in progress when a quorum answers but the log has stood still for
# stalled_log_seconds, and for this many takeover timeouts afterwards, in which the workers link to
# the new leader.
FAILOVER_TIMEOUT_COUNT = 2
# The delay of a coordinator that has resigned, if the leader has failed instead of resigning.
# It may be the only possible successor.
RESIGNED_FAILOVER_DELAY_SECONDS = 2 * PROGRESS_POLL_INTERVAL_SECONDS
# A coordinator of a draining node lets the others take over first.
DRAINING_TAKEOVER_DELAY_SECONDS = 3 * PROGRESS_POLL_INTERVAL_SECONDS
# A worker without a leader asks every coordinator more often than this.
LINK_REQUEST_SECONDS = 2.0
MAX_RESIGNATION_DELAY_SECONDS = 20.0  # While no follower has a replica.
CORRUPTION_RETRY_SECONDS = 0.5

Result = TypeVar("Result")
logger = logging.getLogger(__name__)


class _ReplayNotNeeded(Exception):
    """Another follower has become the standby."""


class Driver:
    def __init__(
        self,
        config: NodeConfig,
        log: ReplicatedLog,
        on_state_discarded: Callable[[], None] = lambda: None,
        check_coordinator: CoordinatorCheck | None = None,
        lock_load: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext,
    ) -> None:
        """on_state_discarded is called before each load. Only a collection frees the old state.

        Entering lock_load() raises LomaraError while another cell's follower on this node has it.
        """
        self._lock_load, self._load_lock = lock_load, contextlib.ExitStack()
        self._on_state_discarded = on_state_discarded
        self._config = config
        self._log = log
        self._snapshots = SnapshotWriter(config, log)
        self._takeover = TakeoverTimeout(config.timing)
        check_coordinator = check_coordinator or partial(probe_coordinator, config)
        self._probe = LeaderProbe(check_coordinator)
        self.standby = StandbySelector(config, check_coordinator)
        self._index = 0  # Of the last applied batch.
        # Since the head was last reached: where the log had a gap, and whether it was corrupt.
        self._gap_index: int | None = None
        self._has_read_corrupt_log = False
        self._term: Term | None = None
        self._failover_end_time = -math.inf
        self._resignation_epoch = -math.inf
        self._resignation_timer: asyncio.TimerHandle | None = None
        self._logged_resignation_epoch: int | None = None  # Of any coordinator.
        self._link_request_times: dict[str, float] = {}  # By node.
        self._gateway_request_times: dict[str, float] = {}  # Of all, by site.
        self.controller = self._create_controller()
        self._leader = KnownLeader(log)
        # Whether the state is committed, and has reached the log's head since it was loaded.
        self.is_current_follower = False
        self.is_lagging = True  # Its last read ended before the log's head.
        self.is_passive = False  # It has an empty state, and reads only the log's head.
        self.upgrade = Upgrade(config)

    def _create_controller(self) -> Controller:
        """Every replica starts from the same state. The first leader logs the copy count."""
        state = create_initial_state(self._config.cluster.time_scale, self._config.cell)
        return Controller(state, timing=self._config.timing)

    @property
    def leader(self) -> str | None:
        """None while there is no quorum."""
        term = self._term
        return None if term and term.is_active and not term.is_serving else self._leader.name

    @property
    def has_confirmed_leader(self) -> bool:
        """False also while etcd is only slow: the replica and the log may then stand still."""
        return self.leader is not None and not self._leader.has_failed_read

    @property
    def is_leader(self) -> bool:
        return self._term is not None and self._term.is_serving

    @property
    def has_current_replica(self) -> bool:
        return self.is_leader or self.is_current_follower

    @property
    def has_term(self) -> bool:
        """Whether it leads, or has yet to log its resignation."""
        return self._term is not None

    @property
    def is_failover_in_progress(self) -> bool:
        return asyncio.get_running_loop().time() < self._failover_end_time

    def create_follower_report(self) -> FollowerReport | None:
        return None if self.has_term else self.standby.create_report(self.is_current_follower)

    def get_term(self) -> Term:
        if self._term is None or not self._term.is_serving:
            raise LomaraError("no_quorum", f"no quorum: {self._config.name} does not lead")
        return self._term

    async def read_node_list(self) -> ClusterConfig:
        """Return the committed list, which cluster.toml follows with a delay."""
        return await self._log.read_node_list() or self._config.cluster

    def record_link_request(self, node: str) -> None:
        self._link_request_times[node] = time.monotonic()

    def list_unlinked_nodes(self) -> list[str]:
        """Return the nodes whose workers reach this coordinator, and have no link to a leader."""
        return _list_recent_keys(self._link_request_times)

    def record_gateway_request(self, site: str) -> None:
        self._gateway_request_times[site] = time.monotonic()

    def list_requesting_sites(self) -> list[str]:
        """Return the sites with a gateway that is asking this coordinator for a link."""
        return _list_recent_keys(self._gateway_request_times)

    def resign(self, reason: str) -> None:
        """A large cell's leader first waits for a follower to load its state."""
        if self._term is not None and self._resignation_timer is None:
            deadline = asyncio.get_running_loop().time() + MAX_RESIGNATION_DELAY_SECONDS
            self._resign_by(deadline, reason)

    def _resign_by(self, deadline: float, reason: str) -> None:
        loop = asyncio.get_running_loop()
        if self.standby.is_successor_loading and loop.time() < deadline:
            self._resignation_timer = loop.call_later(
                HEAD_POLL_INTERVAL_SECONDS, self._resign_by, deadline, reason
            )
        elif self._term is not None:
            self._resignation_epoch = self.controller.state.epoch
            self.standby.has_resigned = True
            self._term.resign(reason)

    def is_known_small(self) -> bool:
        """Whether a current replica shows that every follower of this cell replays."""
        if self.is_leader:
            self._record_replica()
        return self.has_current_replica and not self.standby.is_enabled

    async def execute(self, *commands: Command) -> None:
        """Commit the commands in one batch, up to the first one that is refused."""
        term = self.get_term()
        try:
            for command in commands:
                term.submit(partial(Controller.apply, command=command))
        finally:
            # A refusal also reveals the state, so it too waits for the commit.
            await term.wait_for_commit()

    async def read(self, function: Callable[[Controller], Result]) -> Result:
        """Return function(controller) once the state that it saw is committed.

        The commit also proves that this node still led, so the read is linearizable. The result
        must not share mutable objects with the state.
        """
        term = self.get_term()
        try:
            return function(self.controller)
        finally:
            await term.wait_for_commit(is_urgent=False)

    async def run(self) -> None:
        while True:
            try:
                if self.standby.is_enabled or self.standby.has_reports:
                    await self._watch_head()
                await self._load()
                epoch, clock_origin = await self._follow()
            except _ReplayNotNeeded:
                continue
            except LogCompacted as error:
                if self._gap_index == self._index:  # No snapshot covers the missing batch.
                    await self._avoid_corrupt_member(error)
                self._gap_index = self._index
                continue
            except LogCorrupt as error:
                await self._avoid_corrupt_member(error)
                continue
            finally:
                self.is_current_follower, self.is_lagging = False, True
                self._load_lock.close()
                self._leader.cancel_check()
            self._record_head(epoch, self._config.name)
            logger.info("leading", extra={"epoch": epoch, "index": self._index})
            self._term = Term(
                self._config, self._log, self.controller, self._snapshots, clock_origin
            )
            self._log.on_quorum_lost = self._term.record_quorum_loss
            self._leader.set_name(self._config.name)
            self._failover_end_time = -math.inf
            try:
                await self._term.run(epoch, self._index)
            except LeadershipLost as error:
                logger.warning("leadership lost: %s", error)
            if self._resignation_timer:
                self._resignation_timer.cancel()
            self._leader.set_name(None)
            self._term = self._resignation_timer = None
            self._log.on_quorum_lost = lambda: None  # The term refers to the discarded state.

    def _must_replay(self) -> bool:
        return self.standby.must_replay(self.is_current_follower, asyncio.get_running_loop().time())

    async def _watch_head(self) -> None:
        """Discard the replica, and return once this follower needs one and may load it."""
        logger.info("following without a replica")
        self.controller = self._create_controller()
        self._on_state_discarded()
        self.is_passive = self.standby.is_enabled = True
        get_time, timing = asyncio.get_running_loop().time, self._config.timing
        position, progress_time = (-1, -1), get_time()
        while True:
            read_time = get_time()
            try:
                head = await self._log.read_head()
            except LogCorrupt:
                raise
            except LomaraError:
                self._leader.record_failed_read()
                progress_time, self._failover_end_time = get_time(), -math.inf
            else:
                has_leader = head.leader not in ("", self._config.name)
                self._leader.set_name(head.leader if has_leader else None)
                self._record_head(head.epoch, head.leader)
                if position != (head.epoch, head.index):
                    position, progress_time = (head.epoch, head.index), get_time()
                elif read_time > progress_time + timing.max_failover_seconds:
                    self.standby.force_replay(read_time)  # The standby does not take over.
                else:
                    timeout = self._takeover.get_seconds(time.monotonic())
                    self._failover_end_time = read_time + FAILOVER_TIMEOUT_COUNT * timeout
                is_urgent = read_time > progress_time + URGENT_LOAD_SECONDS
                if self._must_replay() and (self._try_lock_load() or is_urgent):
                    break
            await asyncio.sleep(HEAD_POLL_INTERVAL_SECONDS)
        self.is_passive = False
        logger.info("becoming the standby")

    def _try_lock_load(self) -> bool:
        try:
            self._load_lock.enter_context(self._lock_load())
        except LomaraError:
            return False
        except OSError as error:  # NFS locks no directory.
            logger.warning("loading without the node's lock: %s", error)
        return True

    def _record_head(self, epoch: int, leader: str) -> None:
        self.standby.leader = leader
        self.standby.has_resigned = self._get_resignation_delay_seconds(epoch) > 0

    def _record_replica(self) -> None:
        state = self.controller.state
        self.standby.record_state(len(state.boxes), state.draining_nodes)

    async def _avoid_corrupt_member(self, error: Exception) -> None:
        self._leader.set_name(None)
        self.is_current_follower, self._has_read_corrupt_log = False, True
        self._log.avoid_corrupt_member(str(error))
        await asyncio.sleep(CORRUPTION_RETRY_SECONDS)

    async def _load(self) -> None:
        while True:
            try:
                snapshot, self._index = await self._log.load()
            except LogCorrupt:
                raise
            except LomaraError:
                self._leader.record_failed_read()
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            else:
                self.controller = self._create_controller()
                self.upgrade.discard_log()
                self._on_state_discarded()
                if snapshot:
                    try:
                        if is_earlier_format(snapshot):
                            self.upgrade.load_snapshot(snapshot)
                        else:
                            self.controller = Controller.load(snapshot, self._config.timing)
                    except LaterFormatError:
                        raise
                    except LomaraError as error:
                        raise LogCorrupt(f"snapshot {self._index}: {error}") from error
                return

    async def _follow(self) -> tuple[int, float]:
        """Apply the log until this node acquires an epoch.

        Return that epoch, and the monotonic time at which the last batch was seen.
        """
        get_time, timing = asyncio.get_running_loop().time, self._config.timing
        position, revision = (-1, -1), -1
        progress_time = renewal_time = quorum_time = get_time()
        while True:
            if not self._must_replay():
                raise _ReplayNotNeeded
            read_time, delay_seconds = get_time(), POLL_INTERVAL_SECONDS
            try:
                tail = await self._log.read(self._index)
                has_leader = tail.leader not in ("", self._config.name)
                is_usable = has_leader and not self.upgrade.is_pending
                self._leader.set_name(tail.leader if is_usable else None)
                if position != (tail.epoch, tail.head_index):
                    position, progress_time = (tail.epoch, tail.head_index), get_time()
                    self._probe.record_progress()
                if revision != tail.head_revision:
                    revision, renewal_time = tail.head_revision, get_time()
                    self._probe.record_progress()
                silence_start_time = max(progress_time, renewal_time)
                if get_time() - read_time > timing.usual_batch_seconds:
                    self._probe.record_slow_read()
                await self._apply_tail(tail)
                self.is_lagging = self._index < tail.head_index
                if self.is_lagging:
                    continue
                self._load_lock.close()
                if self._has_read_corrupt_log:
                    self._log.request_member_repair()
                self._gap_index, self._has_read_corrupt_log = None, False
                self.is_current_follower = 0 < tail.epoch == self.controller.state.epoch
                self._record_replica()
                self._record_head(tail.epoch, tail.leader)
                timeout = self._takeover.get_seconds(time.monotonic())
                if read_time > progress_time + timing.stalled_log_seconds:
                    self._failover_end_time = read_time + FAILOVER_TIMEOUT_COUNT * timeout
                has_resigned = tail.epoch == self._logged_resignation_epoch
                is_silent = get_time() > silence_start_time + timing.stalled_log_seconds
                if has_leader and is_silent and not has_resigned:
                    await self._probe.probe_leader(tail.leader)
                timeout = self._takeover.get_seconds(time.monotonic(), self._probe.is_leader_gone)
                grace_end_time = self._probe.get_grace_end_time(silence_start_time, timing)
                silence_end_time = max(silence_start_time + timeout, grace_end_time)
                silence_end_time = progress_time if has_resigned else silence_end_time
                takeover_time = max(silence_end_time, quorum_time + timing.quorum_recovery_seconds)
                takeover_time += self._get_resignation_delay_seconds(tail.epoch)
                takeover_time += self._get_successor_delay_seconds(tail.leader)
                if self._config.name in self.controller.state.draining_nodes:
                    takeover_time += DRAINING_TAKEOVER_DELAY_SECONDS
                if progress_time >= read_time and not has_resigned:
                    delay_seconds = PROGRESS_POLL_INTERVAL_SECONDS
                elif read_time <= takeover_time:
                    delay_seconds = min(delay_seconds, takeover_time - get_time())
                elif await self._take_over(tail, read_time - takeover_time):
                    return tail.epoch + 1, progress_time
            except (LogCompacted, LogCorrupt, LaterFormatError):
                raise
            except LomaraError:
                self._leader.record_failed_read()
                quorum_time, self._failover_end_time = get_time(), -math.inf
                self._probe.record_slow_read(has_failed=True)
            await asyncio.sleep(delay_seconds)

    async def _take_over(self, tail: LogTail, overdue_seconds: float) -> bool:
        if not self.upgrade.is_pending:
            return await self._log.acquire(tail.epoch, tail.head_index)
        if not await self.upgrade.may_take_over(overdue_seconds):
            return False
        # A leader that converted a large state within its epoch would be deposed meanwhile.
        controller = self.upgrade.create_controller()
        if not await self._log.acquire(tail.epoch, tail.head_index):
            return False
        self.controller = controller
        self.upgrade.discard_log()
        return True

    def _get_successor_delay_seconds(self, last_leader: str) -> float:
        """Spread the leaders of several cells over the machines."""
        config, cluster = self._config, self._config.cluster
        if cluster.cell_count == 1:
            return 0.0
        names = [node.name for node in cluster.coordinators]
        return get_successor_delay(names, config.cell, config.name, last_leader)

    def _get_resignation_delay_seconds(self, epoch: int) -> float:
        """Order the successors of `epoch`, so that repeated resignations try every coordinator."""
        election_count, timing = epoch - self._resignation_epoch, self._config.timing
        if election_count == 0:  # Every live follower may have a delay too.
            return 2 * timing.resigned_takeover_delay_seconds
        if 0 < election_count < len(self._config.cluster.coordinators) - 1:
            if epoch == self._logged_resignation_epoch:
                return timing.resigned_takeover_delay_seconds
            return RESIGNED_FAILOVER_DELAY_SECONDS
        return 0.0

    def _apply_batch(self, batch: bytes) -> None:
        try:
            if is_earlier_format(batch) and (self.upgrade.is_pending or self._index == 0):
                self._leader.set_name(None)
                self.upgrade.replay_batch(batch)
                return
            commands = decode_batch(batch)
        except LaterFormatError:
            raise
        except LomaraError as error:
            raise LogCorrupt(f"batch {self._index + 1}: {error}") from error
        if self.upgrade.is_pending:
            self.controller = self.upgrade.create_controller()
            self.upgrade.discard_log()
        state = self.controller.state
        previous_time = state.time
        try:
            self.controller.replay(commands)
        except LomaraError as error:
            raise RuntimeError(f"cannot replay batch {self._index + 1}: {error}") from error
        if commands == [RecordResignation()]:
            self._logged_resignation_epoch = state.epoch
        interval_seconds = state.clock.to_real_seconds(state.time - previous_time)
        self._takeover.box_count = len(state.boxes)
        self._takeover.record_interval(interval_seconds, time.monotonic())

    async def _apply_tail(self, tail: LogTail) -> None:
        for batch in tail.batches:
            self._apply_batch(batch)
            self._index += 1
            await asyncio.sleep(0)
        is_at_head = tail.batches and self._index == tail.head_index and not self.upgrade.is_pending
        if not is_at_head:
            return
        is_standby = self.standby.is_enabled and not self.standby.has_predecessor(is_current=True)
        if snapshot := self._snapshots.encode_if_due(self.controller, is_standby=is_standby):
            self._snapshots.start_saving(self._index, snapshot)


def _list_recent_keys(request_times: dict[str, float]) -> list[str]:
    min_time = time.monotonic() - LINK_REQUEST_SECONDS
    return [key for key, request_time in request_times.items() if request_time >= min_time]

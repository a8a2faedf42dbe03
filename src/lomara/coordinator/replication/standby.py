"""Selects the standby: the one follower that replays a large cell's log. See journal/standby.md.

Each follower decides for itself, from the others' reports. A wrong decision costs only time, since
a takeover needs a replica at the log's head.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Mapping

import msgspec

from lomara.config import NodeConfig
from lomara.coordinator.replication.leader_probe import CoordinatorCheck
from lomara.coordinator.replication.takeover import list_preferred_leaders
from lomara.protocol.cells import ROOT_CELL

# In a smaller cell, a further replica costs under a tenth of a core.
MIN_BOX_COUNT = 5000
# A listening follower's report outlasts this many polls, because it answers nothing during a load.
MAX_MISSED_POLL_COUNT = 6
# Real seconds.
POLL_INTERVAL_SECONDS = 1.0
# Only a replica can tell whether a gateway that keeps asking for a leader is entitled to one.
GATEWAY_TIMEOUT_SECONDS = 10.0
MAX_GATEWAY_REQUEST_INTERVAL_SECONDS = 2.0
FORCED_REPLAY_SECONDS = 60.0


class FollowerReport(msgspec.Struct, frozen=True):
    # Whether it is draining, whether it has resigned, and its index in list_preferred_leaders.
    # The least takes over first.
    rank: tuple[bool, bool, int]
    is_current: bool
    draining_nodes: tuple[str, ...] = ()

    @property
    def is_ranked_by_resignation(self) -> bool:
        """Only further elections restore such a follower's rank, so it may never load."""
        is_draining, has_resigned, _ = self.rank
        return has_resigned and not is_draining


# By coordinator, without those that are silent or have no quorum. None: it is no candidate.
FollowerReports = Mapping[str, FollowerReport | None]


class StandbySelector:
    def __init__(self, config: NodeConfig, check_coordinator: CoordinatorCheck) -> None:
        self._config = config
        self._check_coordinator = check_coordinator
        self._reports: dict[str, tuple[FollowerReport, int]] = {}  # With the missed polls.
        self._gateway_times: dict[str, tuple[float, float]] = {}  # First and last, by site.
        self._forced_end_time = -math.inf
        self._draining_nodes: tuple[str, ...] = ()
        self.leader = ""  # In the log's head. A busy new one may still have a follower's report.
        self.has_resigned = False
        self.is_enabled = False  # The cell is large. The root's followers all serve the API.

    def record_state(self, box_count: int, draining_nodes: Iterable[str]) -> None:
        """Call with a current replica."""
        self.is_enabled = self._config.cell != ROOT_CELL and box_count >= MIN_BOX_COUNT
        self._draining_nodes = tuple(draining_nodes)

    def create_report(self, is_current: bool) -> FollowerReport | None:
        if not self.is_enabled:
            return None
        return FollowerReport(self._get_rank(), is_current, self._draining_nodes)

    def _get_rank(self) -> tuple[bool, bool, int]:
        config = self._config
        names = list_preferred_leaders([x.name for x in config.cluster.coordinators], config.cell)
        index = names.index(config.name) if config.name in names else len(names)
        return config.name in self._draining_nodes, self.has_resigned, index

    async def record_reports(self, reports: FollowerReports) -> None:
        current_reports = {name: x for name, x in reports.items() if x and x.is_current}
        if current_reports and self._config.name not in current_reports:
            # A passive follower has no other way to learn that its drain has ended.
            self._draining_nodes = next(iter(current_reports.values())).draining_nodes
        kept_reports = {
            name: (report, count + 1)
            for name, (report, count) in self._reports.items()
            if name not in reports
            and count < MAX_MISSED_POLL_COUNT
            and (await self._check_coordinator(name)).is_listening
        }
        self._reports = kept_reports | {
            name: (report, 0)
            for name, report in reports.items()
            if report and name != self._config.name
        }

    @property
    def has_reports(self) -> bool:
        """Whether another follower has found the cell large."""
        return bool(self._reports)

    @property
    def is_successor_loading(self) -> bool:
        reports = self._list_reports()
        return bool(reports) and not any(report.is_current for report in reports)

    def _list_reports(self) -> list[FollowerReport]:
        return [report for name, (report, _) in self._reports.items() if name != self.leader]

    def has_predecessor(self, is_current: bool) -> bool:
        """Whether another follower is the standby. A current one waits until that one is too."""
        return any(
            report.rank < self._get_rank() and (report.is_current or not is_current)
            for report in self._list_reports()
        )

    def must_replay(self, is_current: bool, now: float) -> bool:
        return now < self._forced_end_time or not self.has_predecessor(is_current)

    def force_replay(self, now: float) -> None:
        self._forced_end_time = now + FORCED_REPLAY_SECONDS

    def record_gateway_request(self, site: str, now: float) -> None:
        """Call for each request that this follower refuses while the log has a live leader."""
        first_time, last_time = self._gateway_times.get(site, (now, now))
        if now > last_time + MAX_GATEWAY_REQUEST_INTERVAL_SECONDS:
            first_time = now
        self._gateway_times[site] = (first_time, now)
        if now > first_time + GATEWAY_TIMEOUT_SECONDS:
            self.force_replay(now)


async def poll_followers(
    selector: StandbySelector,
    is_known_small: Callable[[], bool],
    collect_reports: Callable[[], Awaitable[FollowerReports]],
) -> None:
    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if is_known_small():
            await selector.record_reports({})
        elif reports := await collect_reports():  # Without a quorum, the last ones stay valid.
            await selector.record_reports(reports)

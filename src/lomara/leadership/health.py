"""Taking work away from nodes that send heartbeats, but report that they are slow or failing."""

from collections import defaultdict
from collections.abc import Collection

from lomara.core.state import ClusterState, Worker
from lomara.leadership.round_trips import RoundTripMonitor
from lomara.protocol.health import WorkerHealth
from lomara.protocol.link import Report, SumStored, WorkerInfo

# Real seconds. A blob holds the horizon from this age, and for as long after it was last named,
# because a worker's reports can wait behind its heartbeats.
HORIZON_HOLD_SECONDS = 60.0
_DELAY_PROBLEM = "its round trip to the leader is long; check its network"


class HealthMonitor:
    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._unhealthy_workers: dict[str, WorkerHealth] = {}
        # By the size of a sum, until a healthy node stores one of that size.
        self._overdue_nodes: defaultdict[int, set[str]] = defaultdict(set)
        self._stopping_workers: set[str] = set()
        self._hold_end_times: dict[float, float] = {}  # By blob creation time.
        self.round_trips = RoundTripMonitor(state)
        self.excluded_nodes: dict[str, str] = {}  # With the reason.
        self.unsaved_list_nodes: set[str] = set()  # Their cluster.toml is outdated.

    def record_health(self, worker: WorkerInfo, health: WorkerHealth | None) -> None:
        if health and (health.failure or health.slowness):
            self._unhealthy_workers[worker.name] = health
        else:
            self._unhealthy_workers.pop(worker.name, None)
        if health and health.is_stopping:
            self._stopping_workers.add(worker.name)
        else:
            self._stopping_workers.discard(worker.name)
        if health and health.has_unsaved_node_list:
            self.unsaved_list_nodes.add(worker.node)
        else:
            self.unsaved_list_nodes.discard(worker.node)
        if health and not worker.site:
            for size in health.overdue_sum_sizes:
                self._overdue_nodes[size].add(worker.node)
        state, blob_time = self._state, health.oldest_blob_time if health else None
        if blob_time is None or worker.site:
            return
        if blob_time < state.get_time_after(-HORIZON_HOLD_SECONDS):
            self.hold_horizon(blob_time)

    def hold_horizon(self, blob_time: float) -> None:
        """Keep the blobs created since blob_time referenceable for HORIZON_HOLD_SECONDS."""
        self._hold_end_times[blob_time] = self._state.get_time_after(HORIZON_HOLD_SECONDS)

    def record_reports(self, reports: list[Report]) -> None:
        """A node that gets no sums cannot show that it has recovered, so any healthy node does."""
        if self._overdue_nodes:
            for report in reports:
                if isinstance(report, SumStored) and report.blob.size in self._overdue_nodes:
                    workers = self._state.list_node_workers()
                    nodes = {x.node for x in workers if x.name in self._unhealthy_workers}
                    if nodes.isdisjoint(
                        report.blob.nodes[:1]
                    ):  # The first node has sent the copies.
                        del self._overdue_nodes[report.blob.size]

    def get_max_blob_horizon(self) -> float | None:
        now = self._state.time
        self._hold_end_times = {key: x for key, x in self._hold_end_times.items() if x > now}
        # A blob's ID has its creation time in whole seconds.
        return min((time // 1 for time in self._hold_end_times), default=None)

    def select_workers(self, workers: dict[str, Worker]) -> dict[str, Worker]:
        """Update excluded_nodes, and return the other nodes' workers that are not stopping."""
        if self._stopping_workers:
            workers = {name: x for name, x in workers.items() if name not in self._stopping_workers}
        self.excluded_nodes = {}
        aggregators = {x.info.node for x in workers.values() if not x.info.site}
        delayed_nodes = self.round_trips.find_delayed_nodes(aggregators)
        if not delayed_nodes and self._unhealthy_workers.keys().isdisjoint(workers):
            return workers
        pools: defaultdict[str, list[WorkerInfo]] = defaultdict(list)
        for worker in workers.values():
            pools[worker.info.site].append(worker.info)
        for pool in pools.values():
            self.excluded_nodes |= self._choose_excluded_nodes(pool, delayed_nodes)
        return {name: x for name, x in workers.items() if x.info.node not in self.excluded_nodes}

    def list_excluded_aggregators(self) -> tuple[str, ...]:
        workers = self._state.list_node_workers() if self.excluded_nodes else ()
        return tuple(sorted(self.excluded_nodes.keys() & {worker.node for worker in workers}))

    def list_alternative_nodes(self, linked_nodes: Collection[str]) -> set[str]:
        """Return the aggregators that can take the updates of the excluded ones.

        A stopped node keeps its session for seconds, and may be why another cannot store a sum.
        """
        nodes = {worker.node for worker in self._state.list_node_workers() if worker.spool_bytes}
        nodes.intersection_update(linked_nodes)
        return nodes.difference(self.excluded_nodes, self._state.draining_nodes)

    def list_overdue_sizes(self, nodes: set[str]) -> tuple[int, ...]:
        """Return the sizes of the sums that were overdue on all of `nodes`."""
        return tuple(size for size, overdue in self._overdue_nodes.items() if nodes <= overdue)

    def describe_problem(self, node: str) -> str:
        reason = self.excluded_nodes.get(node)
        return f"it gets no work: {reason}" if reason else ""

    def _choose_excluded_nodes(
        self, pool: list[WorkerInfo], delayed_nodes: list[str]
    ) -> dict[str, str]:
        """A node's workers share its disk and its links. Some node must remain to take the work."""
        unhealthy = self._unhealthy_workers
        reports = [(x.node, unhealthy[x.name]) for x in pool if x.name in unhealthy]
        failing = {node: health.failure for node, health in reports if health.failure}
        slow_or_failing = {x.node: _DELAY_PROBLEM for x in pool if x.node in delayed_nodes}
        slow_or_failing |= {node: health.slowness for node, health in reports} | failing
        nodes = {worker.node for worker in pool}.difference(self._state.draining_nodes)
        # More slow nodes are a sign of overload, which excluding them would worsen. A node that
        # is slow without work is no such sign, provided that a healthy one can take the uploads.
        probed = set()
        if any(x.spool_bytes and x.node in nodes and x.node not in slow_or_failing for x in pool):
            probed = {node for node, health in reports if health.is_slow_without_work}
        max_count = min(max(1, self._state.copy_count - 1), len(nodes - probed) // 2)
        if len(slow_or_failing.keys() - probed) <= max_count:
            return slow_or_failing
        if delayed_nodes:  # They can still work, so they must not prevent another's exclusion.
            return self._choose_excluded_nodes(pool, [])
        site = pool[0].site
        may_bypass = site and self._state.gateway_sites.get(site, 1) == 1
        return failing if may_bypass or nodes - failing.keys() else {}

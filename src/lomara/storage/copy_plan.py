"""Choosing the workers that get the copies of one new blob, while copies finish, lag and fail."""

from collections.abc import Collection

from lomara.protocol.copies import CopyRule
from lomara.protocol.link import WorkerInfo


class CopyPlan:
    """It has no I/O. Both lists of workers are in the order of preference.

    The copies wait for every zone that still has a worker to try, except on excluded_nodes. They
    need two zones even after all attempts in the second have failed: only the leader knows whether
    that zone is down, or this node is cut off from it. See journal/zones.md.
    """

    def __init__(
        self,
        rule: CopyRule,
        workers: list[WorkerInfo],
        fallback_workers: list[WorkerInfo],
        excluded_nodes: Collection[str] = (),
    ) -> None:
        self.workers = workers  # The live ones. The caller replaces them when the leader does.
        self.holders: list[str] = []  # The nodes that have fsynced a copy.
        self.copy_count = rule.copy_count
        self._rule = rule
        self._fallback_workers = fallback_workers
        self._excluded_nodes = excluded_nodes
        self._running_nodes: list[str] = []
        self._failed_names: set[str] = set()  # Of workers.
        self._unwritable_nodes: set[str] = set()

    @property
    def is_complete(self) -> bool:
        return self._rule.count_missing_copies(self.holders, self._get_zone_count()) == 0

    @property
    def has_enough_nodes(self) -> bool:
        nodes = {worker.node for worker in self._list_usable_workers()}
        return len(nodes.union(self.holders, self._running_nodes)) >= self.copy_count

    @property
    def has_needed_copy(self) -> bool:
        """Whether the success of a running copy would leave fewer copies missing."""
        return bool(self._select_needed_nodes(self._running_nodes, self._get_zone_count()))

    def list_missing_zones(self) -> list[str]:
        rule = self._rule
        return sorted(rule.get_zones(self._find_live_nodes()) - rule.get_zones(self.holders))

    def start_copies(self, spare_count: int) -> list[WorkerInfo]:
        """Return the workers with which spare_count more copies run than are missing."""
        rule, running_nodes, zone_count = self._rule, self._running_nodes, self._get_zone_count()
        start_count = rule.count_missing_copies(self.holders, zone_count) + spare_count
        start_count -= len(self._select_needed_nodes(running_nodes, zone_count))
        idle_workers: dict[str, WorkerInfo] = {}  # The first of each node.
        for worker in self._list_usable_workers():
            if worker.node not in self.holders and worker.node not in running_nodes:
                idle_workers.setdefault(worker.node, worker)
        candidates = self._select_needed_nodes(list(idle_workers), zone_count)
        started: list[WorkerInfo] = []
        while candidates and len(started) < start_count:
            node = rule.select_targets(self.holders + running_nodes, candidates)[0]
            candidates.remove(node)
            running_nodes.append(node)
            started.append(idle_workers[node])
        return started

    def record_copy(self, worker: WorkerInfo) -> None:
        self._running_nodes.remove(worker.node)
        self.holders.append(worker.node)

    def record_failure(self, worker: WorkerInfo, *, is_unwritable: bool) -> None:
        """is_unwritable says that the node itself answered that its disk cannot take the copy."""
        self._running_nodes.remove(worker.node)
        self._failed_names.add(worker.name)
        if is_unwritable:
            self._unwritable_nodes.add(worker.node)

    def retry_unreachable_workers(self) -> None:
        self._failed_names -= {x.name for x in self.workers if x.node not in self._unwritable_nodes}

    def _list_usable_workers(self) -> list[WorkerInfo]:
        workers = [x for x in self.workers if x.name not in self._failed_names]
        if len({worker.node for worker in workers}) < self.copy_count:
            workers += [x for x in self._fallback_workers if x.name not in self._failed_names]
        return workers

    def _find_live_nodes(self) -> set[str]:
        return ({x.node for x in self.workers} - self._unwritable_nodes).union(self.holders)

    def _get_zone_count(self) -> int:
        """Return the number of zones that the copies must span, by what is known now."""
        if not self._rule.zones:
            return 1
        nodes = {worker.node for worker in self._list_usable_workers()}
        return max(
            self._rule.count_zones(nodes.difference(self._excluded_nodes).union(self.holders)),
            self._rule.count_required_zones(self._find_live_nodes()),
        )

    def _select_needed_nodes(self, nodes: list[str], zone_count: int) -> list[str]:
        """Return those of `nodes` on which a copy would leave fewer copies missing."""
        rule = self._rule
        zones = rule.get_zones(self.holders)
        if rule.copy_count - len(self.holders) > zone_count - len(zones):
            return list(nodes)
        return [node for node in nodes if rule.get_zone(node) not in zones]

"""Prometheus metrics: this process's own, and the cluster's as its replica knows them."""

import collections
from collections.abc import Iterator
from itertools import chain, islice
from typing import get_args

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.exposition import generate_latest
from prometheus_client.registry import Collector

from lomara.config import NodeConfig
from lomara.consensus.peers import read_advice
from lomara.coordinator.api.calls import skip_deleted_tasks
from lomara.coordinator.api.operations.cluster import summarize_cluster
from lomara.coordinator.api.site_metrics import (
    collect_gateway_metrics,
    collect_site_metrics,
    collect_version_metrics,
)
from lomara.coordinator.cells.status import add_cell_statuses, describe_cell
from lomara.coordinator.cells.task_counts import TaskLoads, get_total_load
from lomara.coordinator.replication.driver import Driver
from lomara.coordinator.zones import assess_zones
from lomara.core.state import ClusterState, Task
from lomara.core.tasks.storage_quotas import add_reserved_bytes
from lomara.leadership.controller import Controller
from lomara.protocol import api
from lomara.protocol.cell_api import CellStatus
from lomara.protocol.gateway_api import GatewayStatus
from lomara.security.expiry import read_expiry_time
from lomara.security.identity import Identity

_LATENCY_BUCKETS = (0.005, 0.025, 0.1, 0.25, 1.0, 5.0, 30.0)
TASKS_PER_STEP = 25
_HEADER_LINE_COUNT = 2  # HELP and TYPE.


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"lomara_{name}", description, value=value)


def _create_gauges(name: str, description: str, label: str, values: dict[str, float]) -> Metric:
    family = GaugeMetricFamily(f"lomara_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family


class _FamilyCollector(Collector):
    def __init__(self, family: Metric) -> None:
        self._family = family

    def collect(self) -> list[Metric]:
        return [self._family]


class ApiMetrics(Collector):
    def __init__(self, driver: Driver, node: NodeConfig) -> None:
        self._driver = driver
        self._node = node
        self._expiry_time = read_expiry_time(node.credentials.certificate_path)
        self._authority_expiry_time = read_expiry_time(node.credentials.authority_path)
        # These are set before each collection, which cannot await them.
        self.voters: set[str] = set()
        self.cell_statuses: list[api.ClusterStatus] = []
        self.cell_loads: list[TaskLoads] = []
        self.sites: list[api.SiteStatus] = []
        self.gateways: list[GatewayStatus] = []
        self.registry = CollectorRegistry()
        self.registry.register(self)
        ProcessCollector(registry=self.registry)
        self._request_counts = Counter(
            "lomara_api_requests", "API requests.", ["route", "status"], registry=self.registry
        )
        self._request_seconds = Histogram(
            "lomara_api_request_seconds",
            "API latency, in real seconds.",
            ["route"],
            buckets=_LATENCY_BUCKETS,
            registry=self.registry,
        )
        self._user_expiry_times = Gauge(
            "lomara_user_certificate_expiry_timestamp_seconds",
            "When the certificate expires that a user last presented to this coordinator.",
            ["role", "name"],
            registry=self.registry,
        )

    def record_user(self, identity: Identity, expiry_time: float) -> None:
        self._user_expiry_times.labels(identity.role, identity.name).set(expiry_time)

    def record_request(self, route_name: str, status: int, seconds: float) -> None:
        self._request_counts.labels(route_name, status).inc()
        self._request_seconds.labels(route_name).observe(seconds)

    def write_text(self, parts: list[bytes]) -> Iterator[None]:
        """Append the exposition to `parts` in steps, of which the first reads the attributes."""
        driver, cell_loads = self._driver, self.cell_loads
        parts.append(generate_latest(self.registry))
        if driver.leader is None or not self._has_every_cell():
            return
        controller, is_leader = driver.controller, driver.is_leader
        reserved_bytes = collections.Counter[str]()
        yield from add_reserved_bytes(reserved_bytes, controller.state)
        for family in _collect_storage_metrics(controller.state, reserved_bytes):
            parts.append(generate_latest(_FamilyCollector(family)))
        tasks = skip_deleted_tasks(controller.state, controller.state.tasks.values())
        texts: dict[str, list[bytes]] = {}  # By family, whose lines must be adjacent.
        while (group := list(islice(tasks, TASKS_PER_STEP))) or not texts:
            for family in _collect_task_metrics(controller, group, cell_loads, is_leader=is_leader):
                text = generate_latest(_FamilyCollector(family))
                if family.name in texts:
                    text = text.split(b"\n", _HEADER_LINE_COUNT)[-1]
                texts.setdefault(family.name, []).append(text)
            yield
        parts += chain.from_iterable(texts.values())

    def _has_every_cell(self) -> bool:
        """A counter without one cell's part would seem to have been reset."""
        count = min(len(self.cell_statuses), len(self.cell_loads))
        return count >= self._node.cluster.cell_count - 1

    def collect(self) -> Iterator[Metric]:
        driver = self._driver
        yield _create_gauge("is_leader", "1 if this coordinator leads.", driver.is_leader)
        yield _create_gauge("has_quorum", "1 if it knows a leader.", driver.leader is not None)
        has_advice = bool(read_advice(self._node))
        yield _create_gauge("needs_operator", "1 if its etcd supervisor has advice.", has_advice)
        yield _create_gauge(
            "certificate_expiry_timestamp_seconds",
            "When the node's certificate expires.",
            self._expiry_time,
        )
        yield _create_gauge(
            "authority_certificate_expiry_timestamp_seconds",
            "When the cluster's certificate authorities expire.",
            self._authority_expiry_time,
        )
        yield CounterMetricFamily(
            "lomara_scheduler_failures",
            "Exceptions after which the scheduler had to be rebuilt.",
            value=driver.controller.scheduler_guard.failure_count,
        )
        # A replica without a quorum would contradict the others with stale values.
        if driver.leader is not None:
            yield from self._collect_state_metrics()

    def _collect_state_metrics(self) -> Iterator[Metric]:
        driver, cluster = self._driver, self._node.cluster
        status = summarize_cluster(driver.controller, self._node, is_leader=driver.is_leader)
        if cluster.cell_count > 1:
            add_cell_statuses(status, self.cell_statuses, cluster)
        yield from _collect_cell_metrics(status.cells or [describe_cell(driver.controller, status)])
        if not self._has_every_cell():
            return
        yield from _collect_cluster_metrics(status)
        yield from _collect_node_metrics(status, self._node)
        yield from collect_site_metrics(self.sites)
        yield from collect_gateway_metrics(self.gateways)
        yield from collect_version_metrics(status)
        if driver.is_leader:
            yield from _collect_credit_metrics(status)
            yield _create_gauges(
                "zone_can_be_lost",
                "1 if the cluster would continue without this zone, and lose nothing.",
                "zone",
                {x.name: x.can_be_lost for x in assess_zones(status.zones, cluster, self.voters)},
            )


def _collect_storage_metrics(
    state: ClusterState, reserved_bytes: dict[str, int]
) -> Iterator[Metric]:
    for name, description, values in (
        ("reserved", "What a tenant's tasks can come to keep.", reserved_bytes),
        ("quota", "The limit on its reserved bytes.", state.storage_quotas),
    ):
        yield _create_gauges(f"tenant_{name}_bytes", description, "tenant", dict(values))


def _collect_cell_metrics(cells: list[CellStatus]) -> Iterator[Metric]:
    for name, description, attribute in (
        ("cell_is_linked", "1 if the cell has a leader with a link to the root's.", "is_linked"),
        ("cell_epoch", "Increases at each change of the cell's leader.", "epoch"),
        ("cell_online_boxes", "Connected boxes.", "online_box_count"),
        ("cell_running_leases", "Running leases.", "lease_count"),
    ):
        values = {str(cell.number): getattr(cell, attribute) for cell in cells}
        yield _create_gauges(name, description, "cell", values)


def _collect_cluster_metrics(status: api.ClusterStatus) -> Iterator[Metric]:
    for name, description, value in (
        ("epoch", "Increases at each leader change.", status.epoch),
        ("boxes", "Known boxes.", status.box_count),
        ("online_boxes", "Connected boxes.", status.online_box_count),
        ("running_leases", "Running leases.", status.lease_count),
        ("blobs", "Referenced blobs.", status.blob_count),
        ("under_replicated_blobs", "Blobs under f+1 copies.", status.under_replicated_blob_count),
        ("unspread_blobs", "Blobs with f+1 copies in too few zones.", status.unspread_blob_count),
    ):
        yield _create_gauge(name, description, value)


def _collect_node_metrics(status: api.ClusterStatus, config: NodeConfig) -> Iterator[Metric]:
    nodes, workers, cluster = status.nodes, status.workers, config.cluster
    worker_counts = {x.name: len(x.worker_indexes) * cluster.cell_count for x in cluster.nodes}
    yield _create_gauges(
        "node_missing_workers",
        "Configured aggregator workers that are not live.",
        "node",
        {node.name: worker_counts[node.name] - node.worker_count for node in nodes},
    )
    yield _create_gauges(
        "aggregator_certificate_expiry_timestamp_seconds",
        "When the certificate of a node with a live worker expires.",
        "node",
        {node.name: time for node in nodes if (time := node.certificate_expiry_wall_time)},
    )
    yield _create_gauges(
        "node_blob_bytes", "Stored bytes.", "node", {node.name: node.blob_bytes for node in nodes}
    )
    for name, description, attribute in (
        ("worker_boxes", "Connected boxes.", "box_count"),
        ("worker_reserved_bytes", "Spool reserved for unfinished uploads.", "reserved_bytes"),
        ("worker_spool_bytes", "Usable spool; 0 while the disk is full.", "spool_bytes"),
    ):
        values = {worker.name: getattr(worker, attribute) for worker in workers}
        yield _create_gauges(name, description, "worker", values)


def _collect_credit_metrics(status: api.ClusterStatus) -> Iterator[Metric]:
    yield _create_gauges(
        "server_limit",
        "1 while this resource of the servers limits the fleet.",
        "resource",
        {resource: resource == status.server_limit for resource in get_args(api.ServerResource)},
    )
    workers = [worker for worker in status.workers if worker.aggregation_count is not None]
    for attribute, description in (
        ("load", "The fraction of the lease and byte credits that is consumed."),
        ("leases_per_second", "Lease credits."),
        ("bytes_per_second", "Byte credits."),
        ("queue_seconds", "Real seconds for which new transfers and sums wait."),
    ):
        values = {worker.name: getattr(worker, attribute) for worker in workers}
        yield _create_gauges(f"worker_{attribute}", description, "worker", values)


_TASK_GAUGES = {
    "running": "1 while the task has pending work.",
    "version": "The latest version.",
    "version_age_seconds": "Cluster seconds since the latest version was published.",
    "round_seconds": "The declared round duration.",
    "publish_lag_seconds": "Cluster seconds from the latest round's due time to its publication.",
    "running_slots": "Slots held.",
    "entitled_slots": "Slots owed.",
    "window_share": "Device time over entitlement, in the sliding window.",
}


def _collect_task_metrics(
    controller: Controller, tasks: list[Task], cell_loads: list[TaskLoads], *, is_leader: bool
) -> Iterator[Metric]:
    labels = ["task", "tenant"]
    gauges = {
        name: GaugeMetricFamily(f"lomara_task_{name}", description, labels=labels)
        for name, description in _TASK_GAUGES.items()
    }
    updates = CounterMetricFamily("lomara_task_updates", "Acknowledged updates.", labels=labels)
    errors = CounterMetricFamily(
        "lomara_task_errors", "Failed leases and rejected updates.", labels=[*labels, "type"]
    )
    for task in tasks:
        load = get_total_load(controller, task, cell_loads, has_reasons=False)
        latest, share = task.versions[-1], load.share
        label_values = [task.spec.name, task.spec.tenant]
        values = {
            "running": task.status == "running",
            "version": latest.number,
            "version_age_seconds": controller.state.time - latest.publish_time,
            "round_seconds": task.spec.round_seconds,
            "publish_lag_seconds": latest.publish_time - latest.due_time,
            "running_slots": share.running_slot_count,
            # Only the leader computes entitlements.
            "entitled_slots": share.entitled_slot_count if is_leader else None,
            "window_share": share.window_share if is_leader else None,
        }
        for gauge_name, value in values.items():
            if value is not None:
                gauges[gauge_name].add_metric(label_values, value)
        updates.add_metric(label_values, load.acknowledged_count)
        for error_type, count in load.error_counts.items():
            errors.add_metric([*label_values, error_type], count)
    yield from (*gauges.values(), updates, errors)

"""Runs the benchmark on a new local cluster, and checks and measures it."""

import asyncio
import contextlib
import ssl
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from lomara.aggregator.statistics import WorkerStatistics, fetch_statistics
from lomara.client import Client
from lomara.config import NodeSettings
from lomara.deployment.local import LocalCluster
from lomara.leadership.routing import assign_reducers
from lomara.protocol.api import TaskDetail, VersionInfo
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.runtime.children import ChildProcess, create_module_command, start_child
from lomara.runtime.process import count_usable_cores
from lomara.simulation.bench.shards import MAX_BOXES_PER_SHARD
from lomara.simulation.bench.usage import UsageMonitor
from lomara.simulation.ingest.model import IngestModel
from lomara.simulation.ingest.shard import (
    TASK_NAME,
    UNTHROTTLED_MBPS,
    AcknowledgedUpdate,
    ShardOptions,
    ShardResult,
)
from lomara.verification.report import Percentiles, ServerUsage, compute_percentiles

# Real seconds.
WARM_UP_SECONDS = 3.0
ROUND_TIMEOUT_SECONDS = 600.0
_POLL_SECONDS = 0.1
_AGGREGATION_POLL_SECONDS = 0.01
_SHARD_EXIT_TIMEOUT_SECONDS = 30.0
_RETAINED_VERSION_COUNT = 2


class IngestOptions(Struct, kw_only=True):
    update_mb: float
    box_count: int
    seconds: float
    insecure: bool = False
    group_commit: bool = True
    link_mbps: float | None = None  # Of each box, both ways. None: unthrottled.
    coordinator_count: int = 3
    aggregator_count: int | None = None
    worker_count: int = 2  # Per aggregator node.
    shard_count: int | None = None  # None: half of the cores.
    memory_budget_mb: int = NodeSettings().memory_budget_mb
    kill: Literal["leader", "aggregator"] | None = None  # Killed from halfway on.
    # Rounds are synchronous, so a kill during an aggregation meets no update in flight.
    kill_phase: Literal["aggregation", "upload"] = "aggregation"


class IngestReport(Struct, kw_only=True):
    """The measurement starts and ends at a published version, after a warm-up."""

    format_version: int = 1
    options: IngestOptions
    is_broken: bool
    violations: list[str]
    core_count: int  # Shared by the servers and the boxes.
    openssl_version: str  # Of the servers and the boxes, which use this interpreter.
    duration_seconds: float
    version_count: int
    recomputed_version_count: int  # Every version, the warm-up's too.
    failed_lease_count: int
    updates_per_second: float
    ingest_mb_per_second: float
    cpu_seconds_per_gb: float
    peak_rss_mb: float
    publish_lag_seconds: Percentiles | None
    # Real seconds from the due time of the round that `kill` hit until its version was read.
    kill_lag_seconds: float | None
    ack_latency_seconds: Percentiles | None
    # Over the whole run, from the workers that are alive at its end.
    updates_per_sum: float
    subtotal_count: int  # Above 0 when several workers added a round's sums.
    durable_bytes_ratio: float  # Bytes fsynced, models included, over bytes acknowledged.
    spool_bytes_ratio: float  # Bytes written to spool files, over bytes acknowledged.


class _VersionWatcher:
    def __init__(self, client: Client, shards: list[ChildProcess]) -> None:
        self.versions: list[VersionInfo] = []  # versions[n] is version n.
        self._client = client
        self._shards = shards

    def refresh_versions(self) -> None:
        self.versions += self._client.list_versions(TASK_NAME, len(self.versions) - 1)

    def poll_until(self, end_time: float) -> None:
        while True:
            time.sleep(_POLL_SECONDS)
            if any(shard.poll() is not None for shard in self._shards):
                raise LomaraError("unavailable", "a process of simulated boxes exited")
            self.refresh_versions()
            if time.monotonic() >= end_time:
                return

    def wait_for_next_version(self) -> VersionInfo:
        version_count, end_time = len(self.versions), time.monotonic() + ROUND_TIMEOUT_SECONDS
        while len(self.versions) == version_count:
            if time.monotonic() > end_time:
                raise LomaraError("unavailable", f"no version in {ROUND_TIMEOUT_SECONDS:g} s")
            self.poll_until(0.0)
        return self.versions[-1]


def run_ingest(options: IngestOptions) -> IngestReport:
    settings = NodeSettings(memory_budget_mb=options.memory_budget_mb)
    with (
        tempfile.TemporaryDirectory(prefix="lomara-ingest-") as directory,
        LocalCluster.create(
            Path(directory),
            options.coordinator_count,
            options.aggregator_count,
            options.worker_count,
            insecure=options.insecure,
            group_commit=options.group_commit,
            with_fleet=True,
            settings=settings,
        ) as cluster,
    ):
        return measure_ingest(cluster, options)


def measure_ingest(cluster: LocalCluster, options: IngestOptions) -> IngestReport:
    model = IngestModel(options.update_mb)
    with cluster.create_client() as client, _start_shards(cluster, options) as shards:
        client.submit_task(_create_task_spec(options), model.create_initial_model())
        watcher = _VersionWatcher(client, shards)
        watcher.refresh_versions()
        watcher.wait_for_next_version()
        watcher.poll_until(time.monotonic() + WARM_UP_SECONDS)
        first = watcher.wait_for_next_version()
        with UsageMonitor(cluster.list_processes) as monitor:
            start_time = time.monotonic()
            kill_lag_seconds = None
            if options.kill is not None:
                watcher.poll_until(start_time + options.seconds / 2)
                kill_lag_seconds = _kill_node(cluster, client, options)
            watcher.poll_until(start_time + options.seconds)
            last = watcher.wait_for_next_version()
            duration_seconds = time.monotonic() - start_time

        results = _stop_shards(shards)
        watcher.refresh_versions()
        final_model = client.pull_model(TASK_NAME)
        watcher.refresh_versions()
        versions = watcher.versions[: final_model.version + 1]
        prefixes = results[0].model_prefixes
        prefixes[final_model.version] = bytes(final_model.content[: model.prefix_size])
        addresses = [worker.control_address for worker in client.get_status().workers]
        statistics = asyncio.run(fetch_statistics(addresses, client.profile))
    updates = [update for result in results for update in result.updates]
    violations = list(_check_versions(model, versions, prefixes, updates))
    return _create_report(
        options,
        measured=versions[first.number + 1 : last.number + 1],
        # Cluster time stops without a leader, but is more exact than polling.
        duration_seconds=duration_seconds
        if options.kill
        else last.publish_time - first.publish_time,
        latencies=[
            item.latency_seconds
            for item in updates
            if first.number <= item.base_version < last.number
        ],
        kill_lag_seconds=kill_lag_seconds,
        usage=monitor.get_usage(),
        statistics=list(statistics.values()),
        violations=violations,
        recomputed_version_count=len(versions) - 1,
        failed_lease_count=sum(result.failure_count for result in results),
    )


def _kill_node(cluster: LocalCluster, client: Client, options: IngestOptions) -> float:
    """Kill the leader's node or the reducer's. Return an upper bound of the time to a version."""
    status = client.get_status()
    latest = client.get_version(TASK_NAME)
    nodes = {worker.name: worker.node for worker in status.workers}
    reducer = assign_reducers({latest.job: latest.size}, nodes)[latest.job]
    assert status.leader is not None
    is_aggregating = options.kill_phase == "aggregation"
    # No read shows the aggregation of a round that one commit publishes, so a version ends a wait.
    before, start_time = _poll_task(
        client,
        lambda x: x.open_round.merging != is_aggregating or x.latest.number > latest.number,
        time.monotonic(),
    )
    hit, start_time = _poll_task(
        client,
        lambda x: x.open_round.merging == is_aggregating or x.latest.number > before.latest.number,
        start_time,
    )
    cluster.kill_nodes([status.leader if options.kill == "leader" else nodes[reducer]])
    _poll_task(client, lambda task: task.latest.number > hit.latest.number, start_time)
    return time.monotonic() - start_time


def _poll_task(
    client: Client, is_reached: Callable[[TaskDetail], bool], start_time: float
) -> tuple[TaskDetail, float]:
    """Return the first state that passes, and when the request before it began, or start_time."""
    previous_time = start_time
    while (request_time := time.monotonic()) < start_time + ROUND_TIMEOUT_SECONDS:
        if is_reached(task := client.get_task(TASK_NAME)):
            return task, previous_time
        previous_time = request_time
        time.sleep(_AGGREGATION_POLL_SECONDS)
    raise LomaraError(
        "unavailable", f"no aggregation started or ended in {ROUND_TIMEOUT_SECONDS:g} s"
    )


def _create_task_spec(options: IngestOptions) -> TaskSpec:
    return TaskSpec(
        name=TASK_NAME,
        tenant=TASK_NAME,
        dataset=TASK_NAME,
        trainer=TASK_NAME,
        train_seconds=0.0,
        round_seconds=ROUND_TIMEOUT_SECONDS,
        min_updates=options.box_count,
        target_updates=options.box_count,
        max_staleness=0,
        uplink_mbps=options.link_mbps or UNTHROTTLED_MBPS,
        retain_versions=_RETAINED_VERSION_COUNT,
    )


@contextlib.contextmanager
def _start_shards(cluster: LocalCluster, options: IngestOptions) -> Iterator[list[ChildProcess]]:
    shard_count = options.shard_count or max(
        min(count_usable_cores() // 2, 8), -(-options.box_count // MAX_BOXES_PER_SHARD)
    )
    shards: list[ChildProcess] = []
    with contextlib.ExitStack() as stack:
        for index in range(min(shard_count, options.box_count)):
            shard_options = ShardOptions(
                str(cluster.directory.fleet_directory),
                options.update_mb,
                options.link_mbps or UNTHROTTLED_MBPS,
                list(range(index, options.box_count, shard_count)),
            )
            argument = msgspec.json.encode(shard_options).decode()
            shard = start_child(
                create_module_command("lomara.simulation.ingest.shard", argument),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                start_new_session=True,
            )
            shards.append(stack.enter_context(shard))
            stack.callback(shard.kill)
        yield shards


def _stop_shards(shards: list[ChildProcess]) -> list[ShardResult]:
    for shard in shards:
        assert shard.stdin is not None
        shard.stdin.write(b"\n")
        shard.stdin.flush()
    outputs = [shard.communicate(timeout=_SHARD_EXIT_TIMEOUT_SECONDS)[0] for shard in shards]
    return [msgspec.msgpack.decode(output, type=ShardResult) for output in outputs]


def _check_versions(
    model: IngestModel,
    versions: list[VersionInfo],
    prefixes: dict[int, bytes],
    updates: list[AcknowledgedUpdate],
) -> Iterator[str]:
    """Rounds are synchronous, so a version is the mean of the receipts for its predecessor."""
    by_base_version = defaultdict(list)
    for update in updates:
        by_base_version[update.base_version].append((update.lease, float(update.sample_count)))
    for number, version in enumerate(versions[1:], 1):
        leases = by_base_version[number - 1]
        if version.number != number:
            yield f"version {version.number} follows version {number - 1}"
        elif version.update_count != len(leases):
            yield f"version {number} has {version.update_count} updates for {len(leases)} receipts"
        elif number - 1 not in prefixes or number not in prefixes:
            yield f"version {number} or its predecessor never reached box 0"
        elif difference := model.check_version(
            prefixes[number - 1], prefixes[number], version.digest, leases
        ):
            yield f"version {number}: {difference}"


def _create_report(
    options: IngestOptions,
    *,
    measured: list[VersionInfo],
    duration_seconds: float,
    latencies: list[float],
    kill_lag_seconds: float | None,
    usage: ServerUsage,
    statistics: list[WorkerStatistics],
    violations: list[str],
    recomputed_version_count: int,
    failed_lease_count: int,
) -> IngestReport:
    update_count = sum(version.update_count for version in measured)
    published_mb = update_count * measured[0].size / 1e6
    acknowledged_bytes = max(1, sum(item.acknowledged_bytes for item in statistics))
    return IngestReport(
        options=options,
        is_broken=bool(violations),
        violations=violations,
        core_count=count_usable_cores(),
        openssl_version=ssl.OPENSSL_VERSION,
        duration_seconds=duration_seconds,
        version_count=len(measured),
        recomputed_version_count=recomputed_version_count,
        failed_lease_count=failed_lease_count,
        updates_per_second=update_count / duration_seconds,
        ingest_mb_per_second=published_mb / duration_seconds,
        cpu_seconds_per_gb=usage.cpu_seconds * 1e3 / published_mb,
        peak_rss_mb=usage.peak_rss_mb,
        publish_lag_seconds=compute_percentiles([v.publish_time - v.due_time for v in measured]),
        kill_lag_seconds=kill_lag_seconds,
        ack_latency_seconds=compute_percentiles(latencies),
        updates_per_sum=sum(item.acknowledged_count for item in statistics)
        / max(1, sum(item.sum_count for item in statistics)),
        subtotal_count=sum(item.subtotal_count for item in statistics),
        durable_bytes_ratio=sum(item.durable_bytes for item in statistics) / acknowledged_bytes,
        spool_bytes_ratio=sum(item.spool_written_bytes for item in statistics) / acknowledged_bytes,
    )

"""Operations on the cluster as a whole."""

from collections import Counter
from operator import attrgetter

from lomara.config import (
    UNSAVED_CLUSTER_PROBLEM,
    NodeConfig,
    NodeSpec,
    describe_aggregator_shortage,
)
from lomara.coordinator.api.access import get_role
from lomara.coordinator.api.calls import Action, Call, Change, Query
from lomara.coordinator.cells.status import describe_cell
from lomara.coordinator.dashboard.recent_shares import ShareSample, create_sample
from lomara.coordinator.replication.isolation import find_failing_nodes
from lomara.coordinator.zones import summarize_zones
from lomara.core.commands import SetDraining
from lomara.core.leases.lifecycle import count_running_leases
from lomara.core.state import ClusterState, Worker
from lomara.core.tasks.recovery import needs_recovery
from lomara.leadership.controller import Controller
from lomara.leadership.credits import UNLIMITED_CREDITS, Account
from lomara.leadership.repair import estimate_redundancy
from lomara.protocol import api
from lomara.protocol.errors import LomaraError
from lomara.protocol.versions import UNKNOWN_VERSION

_LIMIT_ADVICE: dict[api.ServerResource, str] = {
    "spool": "the spool is fully reserved. Free or add disk space for spool_directory, raise "
    "spool_budget_mb in node.toml if it is set, or add a node with `lomara cluster add`.",
    "leases": "the workers serve all the leases per second that they can. Add workers, or add a "
    "node with `lomara cluster add`.",
    "bytes": "the workers move all the bytes per second that they can. Use a smaller `encoding`, "
    "or add a node with `lomara cluster add`.",
    "aggregations": "rounds wait for a worker to aggregate them. Add workers, or add a node "
    "with `lomara cluster add`.",
}


def summarize_cluster(
    controller: Controller, node: NodeConfig, *, is_leader: bool
) -> api.ClusterStatus:
    """Describe the state. The caller adds the coordinators' roles, advice and zones' verdicts."""
    state, server_limit = controller.state, controller.get_server_limit()
    blob_counts: Counter[str] = Counter()
    blob_bytes: Counter[str] = Counter()
    draining_nodes = set(state.draining_nodes)
    for group in state.blob_index.list_groups():
        blob_counts.update(dict.fromkeys(group.nodes, len(group.blobs)))
        blob_bytes.update(dict.fromkeys(group.nodes, group.byte_count))
    redundancy = controller.measure_redundancy() if is_leader else estimate_redundancy(state)
    worker_counts = Counter(info.node for info in state.list_node_workers())
    advice = _list_storage_advice(
        state, len(worker_counts.keys() - draining_nodes), redundancy.unavailable_count
    )
    if missing_count := (cluster := node.cluster).missing_aggregator_count:
        shortage = describe_aggregator_shortage(len(cluster.coordinators), cluster.copy_count)
        advice.append(f"{shortage}. Add {missing_count} with `lomara cluster add`.")
    if server_limit:
        advice.append(f"The servers limit the fleet: {_LIMIT_ADVICE[server_limit]}")
    expiry_times = {w.info.node: w.info.certificate_expiry_time for w in state.workers.values()}
    storage_nodes = redundancy.confirmed_nodes - draining_nodes - find_failing_nodes(controller)
    disk_problems = _find_disk_problems(controller)
    storage_nodes -= disk_problems.keys()
    status = api.ClusterStatus(
        node=node.name,
        leader=state.leader,
        epoch=state.epoch,
        cluster_time=state.time,
        time_scale=state.time_scale,
        copy_count=state.copy_count,
        nodes=[
            api.NodeStatus(
                name=spec.name,
                role="unreachable" if spec.is_coordinator else "aggregator",
                zone=(state.zones if is_leader else cluster.node_zones).get(spec.name),
                draining=spec.name in draining_nodes,
                worker_count=worker_counts[spec.name],
                blob_count=blob_counts[spec.name],
                blob_bytes=blob_bytes[spec.name],
                last_copy_count=(
                    redundancy.get_last_copy_count(spec.name) if spec.is_aggregator else 0
                ),
                former_copy_count=redundancy.get_former_copy_count(spec.name),
                is_storing=spec.name in storage_nodes if spec.is_aggregator else None,
                upload_count=(
                    _count_uploads(controller, spec.name) if spec.name in draining_nodes else None
                ),
                certificate_expiry_wall_time=expiry_times.get(spec.name),
                problem=_describe_missing_workers(spec, worker_counts[spec.name])
                or controller.inventories.describe_problem(spec.name)
                or controller.health.describe_problem(spec.name)
                or disk_problems.get(spec.name)
                or (
                    UNSAVED_CLUSTER_PROBLEM
                    if spec.name in controller.health.unsaved_list_nodes
                    else ""
                ),
            )
            for spec in node.cluster.nodes
        ],
        workers=[
            _describe_worker(worker, controller.credits.accounts[name])
            for name, worker in sorted(state.workers.items())
            if not worker.info.site
        ],
        box_count=len(state.boxes),
        online_box_count=sum(len(worker.boxes) for worker in state.workers.values()),
        task_count=len(state.tasks),
        lease_count=count_running_leases(state),
        blob_count=len(state.blobs),
        under_replicated_blob_count=redundancy.under_replicated_count,
        unavailable_blob_count=redundancy.unavailable_count,
        unspread_blob_count=redundancy.unspread_count,
        zones=summarize_zones(
            cluster, storage_nodes, redundancy.confined_counts if is_leader else None
        ),
        advice=advice,
        server_limit=server_limit,
        wall_time=state.find_wall_time(),
    )
    _add_versions(status, state)
    if cluster.cell_count > 1:
        status.cells = [describe_cell(controller, status)]
    return status


def _find_disk_problems(controller: Controller) -> dict[str, str]:
    """Return why a node takes no copies, by its name."""
    accounts = controller.credits.accounts
    return {
        info.node: health.disk_problem
        for info in controller.state.list_node_workers()
        if (health := accounts[info.name].credits.health) and health.disk_problem
    }


def _add_versions(status: api.ClusterStatus, state: ClusterState) -> None:
    status.cluster_version = state.cluster_version
    box_counts = Counter(map(attrgetter("version"), state.boxes.values()))
    status.box_version_counts = {key or UNKNOWN_VERSION: count for key, count in box_counts.items()}
    infos = [worker.info for worker in state.workers.values()]
    gateway_versions = {info.node: info.version or UNKNOWN_VERSION for info in infos if info.site}
    status.gateway_version_counts = dict(Counter(gateway_versions.values()))
    nodes = {node.name: node for node in status.nodes}
    for info in infos:
        if node := nodes.get(info.node):
            node.add_process_version(info.version, info.max_cluster_version)


def _count_uploads(controller: Controller, node_name: str) -> int | None:
    """Return None until each of the draining node's workers has reported its count."""
    total = 0
    for info in controller.state.list_node_workers():
        if info.node == node_name:
            health = controller.credits.accounts[info.name].credits.health
            if health is None or health.upload_count is None:
                return None
            total += health.upload_count
    return total


def _describe_missing_workers(spec: NodeSpec, live_count: int) -> str:
    expected_count = len(spec.worker_indexes)
    if live_count >= expected_count:
        return ""
    if live_count == 0 and not spec.is_coordinator:
        return "down"
    return f"{expected_count - live_count} of its {expected_count} workers are down"


def _describe_worker(worker: Worker, account: Account) -> api.WorkerStatus:
    info, credits = worker.info, account.credits
    status = api.WorkerStatus(
        name=info.name,
        node=info.node,
        control_address=info.control_address,
        box_count=len(worker.boxes),
        reserved_bytes=worker.reserved_bytes,
        spool_bytes=info.spool_bytes,
    )
    if credits is not UNLIMITED_CREDITS:
        status.leases_per_second = credits.leases_per_second
        status.bytes_per_second = credits.bytes_per_second
        status.aggregation_count = credits.aggregation_count
        status.load, status.queue_seconds = max(0.0, account.load), credits.queue_seconds
    return status


def _list_storage_advice(
    state: ClusterState, storage_node_count: int, lost_count: int
) -> list[str]:
    advice = []
    if storage_node_count < state.copy_count:
        advice.append(
            f"Updates need {state.copy_count} aggregator nodes that are live and not draining, but "
            f"there are {storage_node_count}. Start the stopped ones with `lomara node`."
        )
    if lost_count:
        advice.append(
            f"{lost_count} blobs have no known copy that a live node can read. Start each node "
            "whose disk may hold one with `lomara node`. If none does, run "
            "`lomara task recover` for each task that references one."
        )
    return advice


def get_status(call: Call) -> api.ClusterStatus:
    status = summarize_cluster(call.controller, call.node, is_leader=True)
    if get_role(call.envelope.identity) in ("operator", "member"):
        status.advice += call.controller.inventories.describe_unlogged_versions(call.list_tasks())
        if call.state.unreadable_blob_ids:
            names = [x.spec.name for x in call.list_tasks() if needs_recovery(call.state, x)]
            if names:
                status.advice.append(f"These tasks reference unreadable blobs: {', '.join(names)}.")
    return status


def sample_shares(call: Call) -> ShareSample:
    return create_sample(call)


def confirm_access(call: Call) -> api.Empty:
    """Like every query, succeed only if the leader has a quorum and the caller is not revoked."""
    return api.Empty()


def expire_inventories(call: Call) -> api.Empty:
    """In another cell, once it has committed the drain of a node."""
    call.controller.inventories.expire_inventories()
    return api.Empty()


def drain_node(call: Call) -> Change:
    name, draining = call.parameters["node"], call.decode_body(api.DrainRequest).draining
    if draining:
        call.node.cluster.get_node(name)
        aggregators = {node.name for node in call.node.cluster.aggregators}
        remaining_count = len(aggregators - {name, *call.state.draining_nodes})
        if remaining_count < call.state.copy_count:
            raise LomaraError(
                "conflict",
                f"draining {name!r} would leave {remaining_count} aggregator nodes, but each "
                f"update needs {call.state.copy_count}; add a node first",
            )
        call.controller.inventories.expire_inventories()
    return Change([SetDraining(name, draining)], name, f"{draining=}")


QUERIES: tuple[Query, ...] = (get_status, sample_shares, confirm_access)
ACTIONS: tuple[Action, ...] = (drain_node,)

"""The operator's changes to the nodes of a running cluster.

They talk to etcd and the supervisors directly, with a node certificate from the cluster directory,
so they also work while no coordinator leads.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import secrets
import ssl
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import msgspec
from cryptography import x509

from lomara.client import Client
from lomara.config import (
    CLUSTER_FILE_NAME,
    DEFAULT_BASE_PORT,
    NODE_FILE_NAME,
    SUPERVISOR_PORT,
    ClusterConfig,
    NodeSettings,
    NodeSpec,
    check_zones,
    describe_aggregator_shortage,
    get_copy_count,
)
from lomara.consensus.client import EtcdClient, EtcdError
from lomara.consensus.cold_start import ColdStart
from lomara.consensus.endpoints import get_advertised_client_url
from lomara.consensus.keys import AUDIT_PREFIX, CLUSTER_KEY
from lomara.consensus.membership import Membership, read_membership
from lomara.consensus.peers import NodeList, SupervisorClient, SupervisorStatus, create_node_list
from lomara.consensus.scrub import find_intact_endpoint
from lomara.consensus.serials import read_node_serials, store_node_serial
from lomara.core.state import AuditEntry
from lomara.deployment.initialize import ClusterDirectory, create_node_spec
from lomara.deployment.maintenance import UPLOAD_TIMEOUT_SECONDS, wait_for_uploads
from lomara.deployment.ports import PortAllocator
from lomara.deployment.serial_blocks import list_block_serials
from lomara.deployment.staged_data import cancel_bootstrap
from lomara.protocol.addresses import is_loopback
from lomara.protocol.errors import LomaraError
from lomara.protocol.validation import convert_table
from lomara.runtime.toml import load_toml, save_toml
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity, format_serial
from lomara.security.profile import load_profile

# A check that is sent during an election is never answered, so it is repeated.
QUORUM_CHECK_SECONDS = 1.0
QUORUM_CHECK_COUNT = 8
RECOVERY_ATTEMPT_COUNT = 3
# For which a recovery asks the absent coordinators, by how many of them have answered.
MINORITY_PROBE_SECONDS = 15.0
MAJORITY_PROBE_SECONDS = 3.0
PROBE_INTERVAL_SECONDS = 0.25
# A coordinator that restarts holds the membership lock until it votes again.
REMOVAL_RETRY_SECONDS = 30.0
# A node that restarts, or an inventory that is late, can make a last copy available in this time.
LAST_COPY_TIMEOUT_SECONDS = 30.0
# Every drain, also a repeated one, first waits for a new inventory of each node.
MIN_DRAIN_TIMEOUT_SECONDS = 5.0
AUDIT_TIMEOUT_SECONDS = 3.0
SERIAL_TIMEOUT_SECONDS = 3.0
AUDIT_ACTOR = "operator:cluster-directory"  # These commands use no user's certificate.
# Drains nodes. The directory's own operator profile may be revoked or expired.
DRAIN_IDENTITY = Identity("operator", "node-change")
MIN_COORDINATOR_COUNT = 3
CERTIFICATE_LIFETIME = timedelta(days=1)


def drain_node(
    client: Client,
    name: str,
    timeout: float,
    *,
    is_removal: bool = False,
    accept_data_loss: bool = False,
) -> int:
    """Return the node's former_copy_count once every readable blob has its copies on other nodes.

    Without accept_data_loss, the node must also not hold the last copy of any other blob.
    Its former copies count only if is_removal: a drained node can still return with another disk.
    """
    client.admin.drain_node(name)
    start_time, timeout = time.monotonic(), max(timeout, MIN_DRAIN_TIMEOUT_SECONDS)
    while True:
        status = client.get_status()
        elapsed_seconds = time.monotonic() - start_time
        pending_count = status.under_replicated_blob_count - status.unavailable_blob_count
        pending_count += status.unspread_blob_count
        nodes = [node for node in status.nodes if node.name == name]
        last_copy_count = sum(node.last_copy_count for node in nodes)
        former_copy_count = sum(node.former_copy_count for node in nodes)
        if is_removal:
            last_copy_count += former_copy_count
        if status.leader and any(not node.draining for node in nodes):
            raise LomaraError("conflict", f"the drain of {name} was undone before it ended")
        if pending_count or status.pending_change or not status.has_all_leaders:
            if elapsed_seconds > timeout:
                problems = [f"{x.name}: {x.problem}." for x in status.nodes if x.problem]
                problems += [f"{status.pending_change}."] if status.pending_change else []
                raise LomaraError(
                    "unavailable",
                    f"{pending_count} blobs lack copies after {timeout:g} s; "
                    f"{name} keeps draining. {' '.join(problems + status.advice)}",
                )
        elif accept_data_loss or not last_copy_count:
            return former_copy_count
        elif elapsed_seconds > min(timeout, LAST_COPY_TIMEOUT_SECONDS):
            raise LomaraError(
                "conflict",
                f"{name} may hold the last copy of {last_copy_count} blobs that no live node can "
                "read, and keeps draining. Start it, or mount or repair its disk. If they are "
                f"lost, run `lomara cluster remove {name} --accept-data-loss`",
            )
        time.sleep(0.2)


class ClusterOperator:
    """Every change is one commit of the node list. After an error, repeating a change is safe."""

    def __init__(
        self, directory: ClusterDirectory, etcd: EtcdClient, supervisors: SupervisorClient
    ) -> None:
        self._directory = directory
        self._etcd = etcd
        self._supervisors = supervisors
        self.certificate_errors = supervisors.certificate_errors
        self._audit_key = AUDIT_PREFIX

    async def get_member_statuses(self) -> dict[str, SupervisorStatus | None]:
        node_list, statuses = await self._find_coordinators()
        for status in statuses.values():
            status.node_list = status.announced_list = None
        return {node.name: statuses.get(node.name) for node in node_list.coordinators}

    async def find_latest_cluster(self) -> ClusterConfig:
        """Needs no quorum. If no coordinator answers, return the directory's own list."""
        node_list, _ = await self._find_coordinators()
        return node_list.cluster or self._directory.load_config()

    async def _find_coordinators(self) -> tuple[NodeList, dict[str, SupervisorStatus]]:
        """Return the latest node list and its supervisors' statuses. The directory's may be older.

        Of two lists with one version, as an earlier release's change of ports leaves them, the one
        with more answers wins.
        """
        pending = [create_node_list(self._directory.load_config())]
        results: list[tuple[NodeList, dict[str, SupervisorStatus]]] = []
        while pending:
            node_list = pending.pop()
            if all(
                node_list.version > x.version
                or (node_list.version == x.version and node_list.coordinators != x.coordinators)
                for x, _ in results
            ):
                statuses = await self._supervisors.get_statuses(node_list.coordinators)
                results.append((node_list, statuses))
                for status in statuses.values():
                    pending += filter(None, (status.node_list, status.announced_list))
        return max(results, key=lambda result: (result[0].version, len(result[1])))

    async def add_node(
        self,
        node: NodeSpec,
        host: str | None = None,
        base_port: int | None = None,
        listen_host: str | None = None,
        zone: str | None = None,
    ) -> Path:
        """Admit node, and return its directory. A coordinator joins etcd when it starts."""
        nodes = self._directory.load_config().nodes
        if host is None and not all(is_loopback(other.host) for other in nodes):
            raise LomaraError(
                "invalid", f"pass --host with the DNS name or IP address of {node.name}'s machine"
            )
        membership = await self._read_membership()
        cluster = membership.cluster
        if any(other.name == node.name for other in cluster.nodes):
            raise LomaraError(
                "conflict",
                f"{node.name} exists; `lomara cluster replace {node.name}` creates its directory",
            )
        joining_names = membership.list_joining_coordinators()
        if node.is_coordinator and joining_names:
            raise LomaraError(
                "conflict", f"coordinators join one at a time, and {joining_names} are not voters"
            )
        if base_port is None and is_loopback(host or node.host):
            with contextlib.closing(PortAllocator()) as ports:
                base_port = ports.allocate_range(node.port_count * cluster.cell_count)
        node = _change_node(node, host, base_port or DEFAULT_BASE_PORT)
        return await self._admit_node(membership, node, listen_host, zone)

    @contextlib.contextmanager
    def _open_client(self, cluster: ClusterConfig) -> Iterator[Client]:
        with tempfile.TemporaryDirectory() as path:
            self._directory.create_profile(Path(path), DRAIN_IDENTITY)
            with Client(path, coordinators=cluster.coordinator_addresses) as client:
                yield client

    async def replace_node(
        self,
        name: str,
        host: str | None = None,
        base_port: int | None = None,
        listen_host: str | None = None,
        worker_count: int | None = None,
        zone: str | None = None,
    ) -> Path:
        """Return a directory for the node's successor, which removes the old member as it joins."""
        membership = await self._read_membership(excluded_name=name)
        node = _change_node(membership.cluster.get_node(name), host, base_port, worker_count)
        if node.is_coordinator and node not in membership.cluster.nodes:
            await self._check_quorum_without(membership, name)
        return await self._admit_node(membership, node, listen_host, zone)

    async def relabel_nodes(self, labels: Mapping[str, str] | None) -> ClusterConfig:
        """Set the zones in `labels`, by node name, without a restart. None removes all zones."""
        membership = await self._read_membership()
        cluster = membership.cluster
        zones = {} if labels is None else {**cluster.node_zones, **labels}
        check_zones(zones, [node.name for node in cluster.nodes])
        if zones == cluster.node_zones:
            self._save_cluster(cluster)
            return cluster
        cluster = _raise_version(msgspec.structs.replace(cluster, zones=zones or msgspec.UNSET))
        await self._commit_change(membership, cluster, "relabel_nodes")
        await self._wait_for_audit()
        return cluster

    async def raise_cell_count(self, cell_count: int) -> ClusterConfig:
        """Every node then starts the servers of the new cells, on the ports after its own."""
        membership = await self._read_membership()
        cluster = membership.cluster
        if cell_count < cluster.cell_count:
            raise LomaraError(
                "conflict", f"the cluster has {cluster.cell_count} cells, and none can be removed"
            )
        if cell_count == cluster.cell_count:
            self._save_cluster(cluster)
            return cluster
        for first, second in itertools.combinations(cluster.nodes, 2):
            if _have_common_port(first, second, cell_count):
                raise LomaraError(
                    "conflict",
                    f"with {cell_count} cells, {first.name} would share ports with {second.name}; "
                    "first move one with `lomara cluster replace NODE --base-port PORT`",
                )
        table = msgspec.to_builtins(_raise_version(cluster)) | {"cells": cell_count}
        cluster = convert_table(table, ClusterConfig, "the new node list")
        await self._commit_change(membership, cluster, "add_cells")
        await self._wait_for_audit()
        return cluster

    async def _check_quorum_without(self, membership: Membership, name: str) -> None:
        """A node exits when its entry changes, and its member stays a voter until it rejoins."""
        others = [node for node in membership.cluster.coordinators if node.name != name]
        for _ in range(QUORUM_CHECK_COUNT):
            live_names = await self._list_live_voters(others)
            if len(live_names) > membership.voter_count // 2:
                return
            await asyncio.sleep(0.3)
        missing_names = [node.name for node in others if node.name not in live_names]
        raise LomaraError(
            "conflict",
            f"{name} is running, and replacing it would leave {len(live_names)} of "
            f"{membership.voter_count} voters, which is no quorum. First start or replace "
            f"{', '.join(missing_names)}",
        )

    async def _list_live_voters(self, nodes: Sequence[NodeSpec]) -> list[str]:
        """Omit a node that runs with another entry than that in `nodes`: it is about to exit."""
        checks = [self._etcd.check_quorum(x, QUORUM_CHECK_SECONDS) for x in _list_endpoints(nodes)]
        voters = list(itertools.compress(nodes, await asyncio.gather(*checks)))
        statuses: dict[str, SupervisorStatus] = {}
        for _ in range(QUORUM_CHECK_COUNT):  # A busy supervisor can miss a timeout.
            statuses |= await self._supervisors.get_statuses(
                node for node in voters if node.name not in statuses
            )
        return [x.name for x in voters if x.name in statuses and statuses[x.name].spec == x]

    async def remove_node(
        self, name: str, drain_timeout: float, *, accept_data_loss: bool = False
    ) -> None:
        node = self._directory.load_config().get_node(name)
        cluster = (await self._read_membership(excluded_name=name)).cluster
        # The directory's entry may be outdated, but an interrupted removal leaves no other.
        node = next((item for item in cluster.nodes if item.name == name), node)
        await self._plan_removal(node)
        if node.is_aggregator:
            with self._open_client(cluster) as client:
                # After an interrupted removal the cluster no longer knows the node.
                if any(item.name == name for item in client.get_status().nodes):
                    await asyncio.to_thread(
                        drain_node,
                        client,
                        name,
                        drain_timeout,
                        is_removal=True,
                        accept_data_loss=accept_data_loss,
                    )
                    upload_timeout = min(drain_timeout, UPLOAD_TIMEOUT_SECONDS)
                    await asyncio.to_thread(wait_for_uploads, client, name, upload_timeout)
        await _retry_commit(partial(self._commit_removal, node))
        await self._wait_for_audit()

    async def recover_quorum(self) -> list[str]:
        """Force a quorum among the reachable coordinators, and return the others' names."""
        node_list, statuses = await self._find_survivors()
        nodes = node_list.coordinators
        if not statuses:
            raise LomaraError("unavailable", "no coordinator answers; start the surviving nodes")
        if any(status.state == "voter" for status in statuses.values()):
            raise LomaraError("conflict", "the cluster has a quorum and needs no recovery")
        cold_start = ColdStart(self._supervisors, nodes, statuses)
        for attempt_count in itertools.count(1):
            try:
                await cold_start.recover(self._directory.allocate_history_number, node_list.cluster)
                break
            except LomaraError as error:
                # A supervisor's own attempt at a cold start can supersede this one.
                if error.code != "unavailable" or attempt_count == RECOVERY_ATTEMPT_COUNT:
                    raise
        file_lists = [status.node_list for status in statuses.values() if status.node_list]
        await _retry_commit(partial(self._commit_lost_list, node_list, file_lists))
        return [node.name for node in nodes if node.name not in cold_start.reports]

    async def _find_survivors(self) -> tuple[NodeList, dict[str, SupervisorStatus]]:
        """Like _find_coordinators, but a busy or starting one may have the latest log."""
        start_time = time.monotonic()
        node_list, statuses = await self._find_coordinators()
        while len(statuses) < len(node_list.coordinators):
            has_majority = 2 * len(statuses) > len(node_list.coordinators)
            timeout = MAJORITY_PROBE_SECONDS if has_majority else MINORITY_PROBE_SECONDS
            has_voter = any(status.state == "voter" for status in statuses.values())
            if has_voter or time.monotonic() > start_time + timeout:
                break
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            latest_list, answers = await self._find_coordinators()
            if latest_list.coordinators == node_list.coordinators:
                answers = statuses = statuses | answers
            if latest_list.version > node_list.version:
                node_list, statuses = latest_list, answers
        return node_list, statuses

    async def _commit_lost_list(self, latest: NodeList, file_lists: list[NodeList]) -> None:
        """Commit `latest` if the recovered log lacks it, as a majority's does with an old disk.

        file_lists are the survivors' own, which apply while the log has no list.
        """
        membership = await self._read_membership()
        if not membership.stored_cluster:
            versions = [item.version for item in file_lists]
        elif latest.cluster and latest.cluster.revoked_node_serials:
            versions = [create_node_list(membership.cluster).version]
        else:
            return  # `latest` may precede a removal by the first release, which revoked nothing.
        if latest.cluster and any(version < latest.version for version in versions):
            await membership.commit([membership.put_value(CLUSTER_KEY, latest.cluster)])

    async def _commit_removal(self, node: NodeSpec) -> None:
        membership, cluster = await self._plan_removal(node)
        await self._commit_change(membership, cluster, "remove_node", node)

    async def _commit_change(
        self,
        membership: Membership,
        cluster: ClusterConfig,
        action: str,
        node: NodeSpec | None = None,
    ) -> None:
        entry = AuditEntry(
            wall_time=datetime.now(UTC).isoformat(timespec="milliseconds"),
            actor=AUDIT_ACTOR,
            action=action,
            target=node.name if node else "cluster",
            detail=_describe_change(cluster, action, node),
            request_id=secrets.token_hex(16),
        )
        self._audit_key = AUDIT_PREFIX + entry.request_id.encode()
        values = {CLUSTER_KEY: cluster, self._audit_key: entry}
        operations = [membership.put_value(key, value) for key, value in values.items()]
        if action == "remove_node" and node and node.is_coordinator:
            await membership.remove_member(node, operations)
        else:
            await membership.commit(operations)
        self._save_cluster(cluster)

    async def _wait_for_audit(self) -> None:
        """Without a leader, the last change's entry stays in etcd for the next one."""
        with contextlib.suppress(TimeoutError, LomaraError):
            async with asyncio.timeout(AUDIT_TIMEOUT_SECONDS):
                while True:
                    await asyncio.sleep(0.1)
                    if not await self._etcd.get(self._audit_key, AUDIT_TIMEOUT_SECONDS):
                        return

    async def _plan_removal(self, node: NodeSpec) -> tuple[Membership, ClusterConfig]:
        membership = await self._read_membership(excluded_name=node.name)
        nodes = [other for other in membership.cluster.nodes if other.name != node.name]
        if node.is_coordinator:
            remaining = [other for other in nodes if other.is_coordinator]
            voter_count = len(await self._list_live_voters(remaining))
            if len(remaining) < MIN_COORDINATOR_COUNT or voter_count <= len(remaining) // 2:
                raise LomaraError(
                    "conflict",
                    f"removing {node.name} would leave {len(remaining)} coordinators with "
                    f"{voter_count} live voters; expected at least {MIN_COORDINATOR_COUNT} with a "
                    f"live majority. Add one first, or run `lomara cluster replace {node.name}`",
                )
        cluster = _change_nodes(membership.cluster, nodes)
        is_listed = len(nodes) < len(membership.cluster.nodes)
        return membership, await self._revoke_node(cluster, node.name, is_listed=is_listed)

    async def _revoke_node(
        self, cluster: ClusterConfig, name: str, *, is_listed: bool = True
    ) -> ClusterConfig:
        serials = set(cluster.revoked_node_serials or ())
        stored_serials = await read_node_serials(self._etcd, name)
        for serial in (*self._directory.list_node_serials(name), *stored_serials):
            serials.update(list_block_serials(serial))
        if is_listed and serials == set(cluster.revoked_node_serials or ()):
            return _raise_version(cluster)
        return msgspec.structs.replace(cluster, revoked_node_serials=tuple(sorted(serials)))

    async def _admit_node(
        self, membership: Membership, node: NodeSpec, listen_host: str | None, zone: str | None
    ) -> Path:
        labels = _choose_label(membership.cluster, node.name, zone)
        settings = self._choose_settings(node, membership.cluster, listen_host)
        nodes = {other.name: other for other in membership.cluster.nodes} | {node.name: node}
        for other in nodes.values():
            if other.name != node.name and _have_common_port(
                node, other, membership.cluster.cell_count
            ):
                raise LomaraError("conflict", f"{node.name} would share ports with {other.name}")
        cluster = _change_nodes(membership.cluster, list(nodes.values()), labels)
        if any(old.name == node.name and old.host != node.host for old in membership.cluster.nodes):
            cluster = await self._revoke_node(cluster, node.name)
        elif labels or _needs_serial(membership, node):
            cluster = _raise_version(cluster)
        action = "add_node" if len(nodes) > len(membership.cluster.nodes) else "replace_node"
        if action == "add_node":
            # A removed node of this name was drained. After the commit, `add` cannot be repeated.
            with self._open_client(membership.cluster) as client:
                await asyncio.to_thread(client.admin.drain_node, node.name, draining=False)
        await self._commit_change(membership, cluster, action, node)
        node_directory = self._directory.create_node_directory(node.name, settings)
        cancel_bootstrap(node_directory)
        await self.store_serials([Credentials(node_directory).load_identity()])
        await self._wait_for_audit()
        return node_directory

    async def store_serials(self, identities: Sequence[Identity]) -> None:
        """Let a removal from another copy of the directory revoke these nodes' certificates.

        Without a quorum, each node stores its serial when it starts.
        """
        with contextlib.suppress(LomaraError, OSError):
            for identity in identities:
                await store_node_serial(
                    self._etcd, identity.name, identity.serial, SERIAL_TIMEOUT_SECONDS
                )

    def _choose_settings(
        self, node: NodeSpec, cluster: ClusterConfig, listen_host: str | None
    ) -> NodeSettings:
        """Start from the operator's copy of the node's own settings, or else of another node's."""
        paths = [
            self._directory.get_node_directory(item.name) / NODE_FILE_NAME
            for item in (node, *cluster.nodes)
        ]
        settings = next((load_toml(p, NodeSettings) for p in paths if p.exists()), NodeSettings())
        table = msgspec.to_builtins(settings) | {"listen_host": listen_host or settings.listen_host}
        settings = convert_table(table, NodeSettings, f"the settings of {node.name}")
        if is_loopback(settings.listen_host) and not is_loopback(node.host):
            raise LomaraError(
                "invalid", f"host {node.host} is unreachable with --listen {settings.listen_host}"
            )
        return settings

    async def _read_membership(self, excluded_name: str = "") -> Membership:
        cluster = self._directory.load_config()
        nodes = cluster.coordinators
        for attempt_index in range(QUORUM_CHECK_COUNT):
            if attempt_index == 1:  # The directory may list none of the other live coordinators.
                nodes = (await self._find_coordinators())[0].coordinators
            endpoints = _list_endpoints([n for n in nodes if n.name != excluded_name])
            if endpoint := await self._etcd.find_quorum(endpoints, QUORUM_CHECK_SECONDS):
                endpoint = await find_intact_endpoint(self._etcd, [endpoint, *endpoints], cluster)
                membership = await read_membership(self._etcd, endpoint, cluster)
                if membership.stored_cluster:
                    return membership
                if initial_cluster := await self._fetch_initial_cluster(cluster):
                    return dataclasses.replace(membership, cluster=initial_cluster)
            await asyncio.sleep(0.3)
        if not endpoints:
            raise LomaraError(
                "conflict",
                f"{excluded_name} is the only known coordinator, and replacing or removing it "
                "needs a quorum of others. First add coordinators with `lomara cluster add`, or "
                "restore a backup into a new cluster",
            )
        raise LomaraError("no_quorum", "no quorum; see `lomara cluster members`")

    async def _fetch_initial_cluster(self, own: ClusterConfig) -> ClusterConfig | None:
        """Return the node list since `init` or the last restore. None: no supervisor answers."""
        statuses = await self._supervisors.get_statuses(own.coordinators)
        node_lists = [status.node_list for status in statuses.values() if status.node_list]
        latest = max([*node_lists, create_node_list(own)], key=lambda item: item.version)
        return (latest.cluster or own) if statuses else None

    def _save_cluster(self, cluster: ClusterConfig) -> None:
        save_toml(self._directory.path / CLUSTER_FILE_NAME, cluster)
        for directory in (self._directory.operator_directory, self._directory.fleet_directory):
            if directory.exists():
                profile = load_profile(directory)
                dataclasses.replace(profile, coordinators=cluster.coordinator_addresses).save()


@contextlib.asynccontextmanager
async def connect_operator(directory: ClusterDirectory) -> AsyncIterator[ClusterOperator]:
    nodes = directory.load_config().coordinators
    ssl_context = _create_node_context(directory)
    supervisors = SupervisorClient(lambda node: node.get_peer_address(SUPERVISOR_PORT), ssl_context)
    try:
        async with EtcdClient(lambda: _list_endpoints(nodes), ssl_context) as etcd:
            yield ClusterOperator(directory, etcd, supervisors)
    except EtcdError as error:
        raise LomaraError(
            "unavailable", f"the change may be incomplete; repeat the command ({error})"
        ) from error
    finally:
        await supervisors.close()


async def _retry_commit(commit: Callable[[], Awaitable[None]]) -> None:
    deadline = time.monotonic() + REMOVAL_RETRY_SECONDS
    while True:
        try:
            return await commit()
        except (EtcdError, LomaraError):
            if time.monotonic() > deadline:
                raise
        await asyncio.sleep(0.3)


def _create_node_context(directory: ClusterDirectory) -> ssl.SSLContext:
    with tempfile.TemporaryDirectory() as path:
        credentials = Credentials(Path(path))
        directory.issue_credentials(credentials, Identity("node", "operator"), CERTIFICATE_LIFETIME)
        return credentials.create_client_context()


def _list_endpoints(nodes: Sequence[NodeSpec]) -> list[str]:
    return [get_advertised_client_url(node) for node in nodes]


def _change_node(
    node: NodeSpec, host: str | None, base_port: int | None, worker_count: int | None = None
) -> NodeSpec:
    table = msgspec.to_builtins(node) | {"worker_count": worker_count or node.worker_count}
    if host is not None:
        table |= {"host": host, "peer_host": None}
    if base_port is not None:
        table |= {"base_port": base_port, "peer_base_port": None}
    return create_node_spec(table)


def _have_common_port(first: NodeSpec, second: NodeSpec, cell_count: int) -> bool:
    return (
        first.host == second.host
        and first.base_port < second.base_port + second.port_count * cell_count
        and second.base_port < first.base_port + first.port_count * cell_count
    )


def _describe_change(cluster: ClusterConfig, action: str, node: NodeSpec | None) -> str:
    """Return the audit entry's detail for a change of the cells, of `node`, or of the zones."""
    zones = cluster.node_zones
    if action == "add_cells":
        return f"cell_count={cluster.cell_count}"
    if node is None:
        return " ".join(f"{name}={zone}" for name, zone in zones.items())
    detail = (
        f"address={node.get_public_address(0)} roles={','.join(node.roles)} "
        f"worker_count={len(node.worker_indexes)}"
    )
    return f"{detail} zone={zones[node.name]}" if node.name in zones else detail


def _choose_label(cluster: ClusterConfig, name: str, zone: str | None) -> dict[str, str]:
    """Return the new zone of a node that is added or replaced, by its name, if it has one."""
    zones = cluster.node_zones
    if zones and zone is None and name not in zones:
        raise LomaraError(
            "invalid",
            f"pass --zone with the zone of {name}; the other nodes are in "
            f"{', '.join(sorted(set(zones.values())))}",
        )
    if zone is not None and not zones:
        raise LomaraError(
            "invalid",
            f"--zone {zone} needs a cluster with zones; first give every node one with "
            "`lomara cluster relabel NODE=ZONE ...`",
        )
    return {} if zone is None or zone == zones.get(name) else {name: zone}


def _change_nodes(
    cluster: ClusterConfig, nodes: Sequence[NodeSpec], labels: dict[str, str] | None = None
) -> ClusterConfig:
    """An even number of coordinators is a step between two sizes, and keeps the copy count."""
    table = msgspec.to_builtins(cluster) | {"nodes": msgspec.to_builtins(nodes)}
    if cluster.node_zones:
        zones = cluster.node_zones | (labels or {})
        table["zones"] = {node.name: zones[node.name] for node in nodes}
        check_zones(table["zones"], [node.name for node in nodes])
    coordinator_count = sum(node.is_coordinator for node in nodes)
    if coordinator_count % 2 and coordinator_count != len(cluster.coordinators):
        table["copy_count"] = get_copy_count(coordinator_count)
    changed = convert_table(table, ClusterConfig, "the new node list")
    if changed.missing_aggregator_count > cluster.missing_aggregator_count:
        raise LomaraError(
            "conflict",
            f"{describe_aggregator_shortage(coordinator_count, changed.copy_count)}, but this "
            f"change would leave {len(changed.aggregators)}. First add an aggregator with "
            "`lomara cluster add`, or replace a lost one with `lomara cluster replace`",
        )
    return changed


def _needs_serial(membership: Membership, node: NodeSpec) -> bool:
    """Whether a recovery would otherwise prefer the list from before the admission of node."""
    cluster = membership.cluster
    if any(old.name == node.name for old in cluster.nodes):
        return node not in cluster.nodes
    # An addition raises the version, but only a list with a serial replaces a stored one.
    return bool(membership.stored_cluster) and not cluster.revoked_node_serials


def _raise_version(cluster: ClusterConfig) -> ClusterConfig:
    """Revoke an unused serial, which the version counts."""
    serials = (*(cluster.revoked_node_serials or ()), format_serial(x509.random_serial_number()))
    return msgspec.structs.replace(cluster, revoked_node_serials=tuple(sorted(serials)))

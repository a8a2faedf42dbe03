"""The configuration in a node directory.

A node directory holds cluster.toml (the same on every node), node.toml, the node's credentials
and the ticket secret. It contains no absolute path, so it can be copied to another machine.

A node runs its coordinator and its workers once for each cell. They share its name, its credentials
and its etcd member, and each cell has its own ports and subdirectories.
"""

import contextlib
import os
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from lomara.protocol.addresses import LOOPBACK_HOST, format_address, get_local_host, is_loopback
from lomara.protocol.api import Authorities
from lomara.protocol.cells import MAX_CELL_COUNT, ROOT_CELL
from lomara.protocol.errors import LomaraError
from lomara.protocol.timing import DEFAULT_TIMING, TimingConfig
from lomara.protocol.validation import convert_table
from lomara.protocol.values import Name, PositiveFloat, PositiveInt
from lomara.runtime.paths import expand_path
from lomara.runtime.toml import load_toml
from lomara.security.certificates import list_certificate_hosts, load_certificate
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity
from lomara.security.trust import describe_authorities

DEFAULT_BASE_PORT = 7400
CLUSTER_FILE_NAME = "cluster.toml"
# Set by a node process: a file in memory that has the node list until cluster.toml does.
UNSAVED_CLUSTER_VARIABLE = "_LOMARA_UNSAVED_CLUSTER"
UNSAVED_CLUSTER_PROBLEM = f"its {CLUSTER_FILE_NAME} is outdated and cannot be saved; see its log"
NODE_FILE_NAME = "node.toml"
NODES_DIRECTORY_NAME = "nodes"  # In a cluster directory.
# In a node directory: the default data_directory, and the only one that init and restore fill.
DATA_DIRECTORY_NAME = "data"
# Of the subdirectory that each cell but the root has in the data and spool directories.
CELL_DIRECTORY_PREFIX = "cell-"
TICKET_SECRET_FILE_NAME = "ticket.secret"
ALTERNATE_SECRET_FILE_NAME = "alternate-ticket.secret"  # Absent or empty outside a rotation.
# In the data directory of a new cluster's coordinators: the only permission to bootstrap etcd.
BOOTSTRAP_FILE_NAME = "bootstrap"
# Every generated node.toml of format 1 has this spool_budget_mb, which no operator chose.
_FORMAT_1_SPOOL_BUDGET_MB = 20_000

# Offsets from the first port of a cell. The cells' ranges are consecutive from the base port.
COORDINATOR_PORT = 0
ETCD_CLIENT_PORT = 1
ETCD_PEER_PORT = 2
SUPERVISOR_PORT = 3
_FIRST_WORKER_PORT = 10
_ROOT_ONLY_PORTS = (ETCD_CLIENT_PORT, ETCD_PEER_PORT, SUPERVISOR_PORT)

NodeRole = Literal["coordinator", "aggregator"]
Host = Annotated[
    str,
    Meta(
        pattern=r"^([A-Za-z0-9][A-Za-z0-9.-]{0,252}|([0-9A-Fa-f]{0,4}:){2}[0-9A-Fa-f.:]{0,40})\Z",
        description="a DNS name or an IP address, without a scheme, brackets or a port",
    ),
]
Port = Annotated[int, Meta(ge=1, le=65535)]


def get_control_offset(worker_index: int) -> int:
    return _FIRST_WORKER_PORT + 2 * worker_index


def get_bulk_offset(worker_index: int) -> int:
    return get_control_offset(worker_index) + 1


def get_port_count(worker_count: int) -> int:
    """Return the length of one cell's port range on a node with worker_count workers."""
    return get_control_offset(worker_count)


def get_cell_directory(directory: Path, cell: int) -> Path:
    """Return the cell's part of a data directory or a spool directory."""
    return directory if cell == ROOT_CELL else directory / f"{CELL_DIRECTORY_PREFIX}{cell}"


def get_process_name(server: str, cell: int) -> str:
    """Return the `process` of a server's log lines."""
    return server if cell == ROOT_CELL else f"{CELL_DIRECTORY_PREFIX}{cell}/{server}"


def get_copy_count(coordinator_count: int) -> int:
    """Return f+1, for 2f+1 coordinators."""
    return coordinator_count // 2 + 1


def get_min_aggregator_count(coordinator_count: int, copy_count: int | None = None) -> int:
    """Return how many aggregators leave copy_count of them, by default f+1, with f nodes down."""
    return (copy_count or get_copy_count(coordinator_count)) + (coordinator_count - 1) // 2


def describe_aggregator_shortage(coordinator_count: int, copy_count: int | None = None) -> str:
    return (
        f"{coordinator_count} coordinators need "
        f"{get_min_aggregator_count(coordinator_count, copy_count)} aggregator nodes to keep "
        f"storing updates with {(coordinator_count - 1) // 2} down"
    )


def check_aggregator_count(coordinator_count: int, aggregator_count: int | None) -> None:
    """Check the options of a new cluster. None is the default, which suffices."""
    if aggregator_count and aggregator_count < get_min_aggregator_count(coordinator_count):
        shortage = describe_aggregator_shortage(coordinator_count)
        raise LomaraError("invalid", f"{shortage}, got --aggregators {aggregator_count}")


def check_zones(zones: Mapping[str, str], node_names: Sequence[str]) -> None:
    """Check an operator's zones, by node name, for a cluster of node_names."""
    if problem := _describe_zone_problem(zones, node_names):
        raise LomaraError("invalid", f"expected {problem}")
    convert_table(zones, dict[str, Name], "zones")


def _describe_zone_problem(zones: Mapping[str, str], node_names: Sequence[str]) -> str:
    """Return what was expected instead of `zones`, or an empty string if they are valid."""
    if unknown_names := [name for name in zones if name not in node_names]:
        return f"zones only for the cluster's nodes, but it has none named {unknown_names[0]!r}"
    if zones and (missing_names := [name for name in node_names if name not in zones]):
        return f"a zone for every node or for none, but got none for {', '.join(missing_names)}"
    spellings: dict[str, str] = {}
    for zone in zones.values():
        # A misspelt zone would count as a second one, and take both copies of a blob.
        if (other := spellings.setdefault(zone.lower(), zone)) != zone:
            return f"one spelling of each zone, got {other!r} and {zone!r}"
    return ""


class NodeSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What every node knows about one node."""

    name: Name
    roles: Annotated[tuple[NodeRole, ...], Meta(min_length=1)] = ("coordinator", "aggregator")
    # In each cell. Ignored without the aggregator role.
    worker_count: Annotated[int, Meta(ge=1, le=256)] = 1
    host: Host = LOOPBACK_HOST  # With base_port, where boxes and users reach the node.
    base_port: Port = DEFAULT_BASE_PORT
    peer_host: Host | None = None  # Where other nodes reach it. None: host.
    peer_base_port: Port | None = None  # None: base_port.

    def __post_init__(self) -> None:
        self.check_ports(cell_count=1)

    def check_ports(self, cell_count: int) -> None:
        last_port = max(self.base_port, self.peer_base_port or 0) + self.port_count * cell_count - 1
        if last_port > 65535:
            raise ValueError(f"Expected ports up to 65535, but {self.name!r} needs {last_port}")

    @property
    def is_coordinator(self) -> bool:
        return "coordinator" in self.roles

    @property
    def is_aggregator(self) -> bool:
        return "aggregator" in self.roles

    @property
    def worker_indexes(self) -> range:
        return range(self.worker_count if self.is_aggregator else 0)

    @property
    def port_count(self) -> int:
        """Of each cell."""
        return get_port_count(len(self.worker_indexes))

    def get_port(self, base_port: int, offset: int, cell: int) -> int:
        return base_port + offset + (0 if offset in _ROOT_ONLY_PORTS else self.port_count * cell)

    def get_public_address(self, offset: int, cell: int = ROOT_CELL) -> str:
        return format_address(self.host, self.get_port(self.base_port, offset, cell))

    def get_peer_address(self, offset: int, cell: int = ROOT_CELL) -> str:
        port = self.get_port(self.peer_base_port or self.base_port, offset, cell)
        return format_address(self.peer_host or self.host, port)


class ClusterConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """cluster.toml."""

    format_version: Literal[1]
    cluster_id: Name
    copy_count: PositiveInt  # f+1, for 2f+1 coordinators.
    time_scale: PositiveFloat = 1.0
    # Drops TLS, and with it authentication, on worker ports. It is off because any local process
    # can then act as any box; turn it on only to compare ingest with a system that has no TLS.
    # Every address must be loopback. See journal/certificates.md.
    insecure: bool = False
    # Replicate one sum of several updates. False replicates each update, which is slower.
    group_commit: bool = True
    # Of the certificates of removed nodes. An earlier release refuses the key, so it may be absent.
    revoked_node_serials: tuple[str, ...] | UnsetType = UNSET
    # By node name. It is no part of NodeSpec, whose change stops the node.
    zones: dict[Name, Name] | UnsetType = UNSET
    # The number of logs, with the root's. Absent: 1.
    cells: Annotated[int, Meta(ge=1, le=MAX_CELL_COUNT)] | UnsetType = UNSET
    nodes: tuple[NodeSpec, ...]

    def __post_init__(self) -> None:
        names = [node.name for node in self.nodes]
        if len(set(names)) != len(names):
            raise ValueError(f"Expected distinct node names, got {names}")
        if not self.coordinators:
            raise ValueError("Expected at least one node with the role 'coordinator'")
        if len(self.aggregators) < self.copy_count:
            raise ValueError(
                f"Expected at least copy_count={self.copy_count} nodes with the role "
                f"'aggregator', got {len(self.aggregators)}"
            )
        if self.insecure:
            for node in self.nodes:
                for host in (node.host, node.peer_host or node.host):
                    if not is_loopback(host):
                        raise ValueError(
                            f"Expected loopback hosts with insecure=true, got {host!r}"
                        )
        if problem := _describe_zone_problem(self.node_zones, names):
            raise ValueError(f"Expected {problem}")
        for node in self.nodes:
            node.check_ports(self.cell_count)

    @property
    def cell_count(self) -> int:
        return self.cells or 1

    @property
    def node_zones(self) -> dict[str, str]:
        """The zone of every node, or an empty dictionary."""
        return self.zones or {}

    @property
    def coordinators(self) -> list[NodeSpec]:
        return [node for node in self.nodes if node.is_coordinator]

    @property
    def aggregators(self) -> list[NodeSpec]:
        return [node for node in self.nodes if node.is_aggregator]

    @property
    def missing_aggregator_count(self) -> int:
        """A cluster that lacks aggregators is valid, but stops while f of them are down."""
        min_count = get_min_aggregator_count(len(self.coordinators), self.copy_count)
        return max(0, min_count - len(self.aggregators))

    @property
    def coordinator_addresses(self) -> tuple[str, ...]:
        """The public HTTPS addresses."""
        return tuple(node.get_public_address(COORDINATOR_PORT) for node in self.coordinators)

    def describe_roles(self, node: NodeSpec) -> str:
        zone = self.node_zones.get(node.name)
        return ", ".join(node.roles) + (f" in zone {zone}" if zone else "")

    def check_certificate(self, identity: Identity) -> None:
        if identity.serial in (self.revoked_node_serials or ()):
            raise LomaraError("forbidden", f"node {identity.name!r} was removed from the cluster")

    def get_node(self, name: str) -> NodeSpec:
        for node in self.nodes:
            if node.name == name:
                return node
        raise LomaraError("not_found", f"{CLUSTER_FILE_NAME} has no node named {name!r}")


class NodeSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """node.toml. Relative paths start at the node directory."""

    format_version: Literal[1, 2] = 2
    name: Name = "node"
    listen_host: Host = LOOPBACK_HOST
    listen_base_port: Port | None = None  # None: the node's public base_port.
    # One more port, usually 443, through which gateways reach the coordinator and every worker.
    shared_port: Port | None = None
    data_directory: str = DATA_DIRECTORY_NAME  # etcd's files and the blobs.
    spool_directory: str = "spool"  # Unacknowledged uploads; may be lost.
    # For the node, divided among its workers. None: a share of the disk's free space.
    spool_budget_mb: PositiveInt | None = None
    memory_budget_mb: PositiveInt = 2_000  # For each worker.
    etcd_binary: str | None = None  # None: the one on PATH, or else a pinned download.
    # For the node's certificate, such as a load balancer's. An earlier release refuses the key.
    certificate_names: tuple[Host, ...] | UnsetType = UNSET


class ClusterFile:
    """cluster.toml, which the node process rewrites when nodes are added or removed."""

    _RELOAD_INTERVAL_SECONDS = 0.5
    _SAVE_TIMEOUT_SECONDS = 3.0

    def __init__(self, directory: Path) -> None:
        self._path = directory / CLUSTER_FILE_NAME
        self._config = load_toml(self._select_path(), ClusterConfig)
        self._version: tuple[Path, int] | None = None
        self._check_time = self._load_time = time.monotonic()

    @property
    def is_unsaved(self) -> bool:
        """Whether the current list has been only in memory for longer than a save takes."""
        self.get_config()
        is_in_memory = self._version is not None and self._version[0] != self._path
        return is_in_memory and time.monotonic() > self._load_time + self._SAVE_TIMEOUT_SECONDS

    def get_config(self) -> ClusterConfig:
        if time.monotonic() - self._check_time > self._RELOAD_INTERVAL_SECONDS:
            self._check_time = time.monotonic()
            # A running node keeps its configuration if the file becomes unreadable.
            with contextlib.suppress(OSError, LomaraError):
                path = self._select_path()
                version = (path, path.stat().st_mtime_ns)
                if version != self._version:
                    self._config = load_toml(path, ClusterConfig)
                    self._version, self._load_time = version, time.monotonic()
        return self._config

    def _select_path(self) -> Path:
        with contextlib.suppress(KeyError, OSError):
            if (path := Path(os.environ[UNSAVED_CLUSTER_VARIABLE])).stat().st_size:
                return path
        return self._path


@dataclass(frozen=True)
class NodeConfig:
    """Everything that the processes of one node need to start, as those of `cell` see it."""

    directory: Path
    settings: NodeSettings
    cluster_file: ClusterFile
    spec: NodeSpec
    ticket_secret: bytes = field(repr=False)
    cell: int = ROOT_CELL
    alternate_ticket_secret: bytes = field(default=b"", repr=False)
    timing: TimingConfig = DEFAULT_TIMING

    @cached_property
    def authorities(self) -> Authorities | None:
        """What a coordinator tells its clients."""
        return describe_authorities(self.credentials)

    @property
    def cluster(self) -> ClusterConfig:
        """The current configuration. Its node list changes while the node runs."""
        return self.cluster_file.get_config()

    @property
    def name(self) -> str:
        return self.spec.name

    @property
    def credentials(self) -> Credentials:
        return Credentials(self.directory)

    @property
    def data_directory(self) -> Path:
        return expand_path(self.settings.data_directory, self.directory)

    @property
    def spool_directory(self) -> Path:
        directory = expand_path(self.settings.spool_directory, self.directory)
        return get_cell_directory(directory, self.cell)

    @property
    def cache_directory(self) -> Path:
        """Of the models that the workers of every cell have fetched from other nodes."""
        return expand_path(self.settings.spool_directory, self.directory) / "cache"

    @property
    def total_worker_count(self) -> int:
        """The number of workers that share the node's disks."""
        return self.spec.worker_count * self.cluster.cell_count

    @property
    def worker_spool_bytes(self) -> int | None:
        """None if the budget follows the disk."""
        budget_mb = self.settings.spool_budget_mb
        is_generated = (self.settings.format_version, budget_mb) == (1, _FORMAT_1_SPOOL_BUDGET_MB)
        if budget_mb is None or is_generated:
            return None
        return budget_mb * 1_000_000 // self.total_worker_count

    @property
    def worker_memory_bytes(self) -> int:
        return self.settings.memory_budget_mb * 1_000_000

    @property
    def listen_host(self) -> str:
        return self.settings.listen_host

    @property
    def listen_ports(self) -> list[int]:
        base_port = self._listen_base_port
        ports = [*range(base_port, base_port + self.spec.port_count * self.cluster.cell_count)]
        return [*ports, self.settings.shared_port] if self.settings.shared_port else ports

    def get_shared_address(self, node: NodeSpec) -> str:
        """Return the shared port of `node` if it is that of this node, which may have none."""
        port = self.settings.shared_port
        return format_address(node.host, port) if port else ""

    @property
    def _listen_base_port(self) -> int:
        return self.settings.listen_base_port or self.spec.base_port

    def select_cell(self, cell: int) -> "NodeConfig":
        """Return the configuration of this node's processes in another cell."""
        return replace(self, cell=cell)

    def get_listen_port(self, offset: int) -> int:
        return self.spec.get_port(self._listen_base_port, offset, self.cell)

    def get_local_address(self, offset: int) -> str:
        """Return the address at which this node reaches its own processes."""
        return format_address(self._local_host, self.get_listen_port(offset))

    @cached_property
    def _local_host(self) -> str:
        """TLS accepts only a host in the certificate, which lacks a listen_host set later."""
        host = get_local_host(self.listen_host)
        if host in (LOOPBACK_HOST, "::1"):
            return host
        hosts = list_certificate_hosts(load_certificate(self.credentials.certificate_path))
        is_certified = host.lower() in map(str.lower, hosts)
        return host if is_certified else self.spec.peer_host or self.spec.host

    def get_address(self, node: NodeSpec, offset: int) -> str:
        """Return the address at which this node reaches a port of `node` in the same cell."""
        if node.name == self.name:
            return self.get_local_address(offset)
        return node.get_peer_address(offset, self.cell)


def load_cluster_config(directory: Path) -> ClusterConfig:
    """Load cluster.toml from a cluster directory or a node directory."""
    return load_toml(directory / CLUSTER_FILE_NAME, ClusterConfig)


def load_node_config(directory: Path, cell: int = ROOT_CELL) -> NodeConfig:
    directory = directory.resolve()
    if (directory / NODES_DIRECTORY_NAME).is_dir() and not (directory / NODE_FILE_NAME).exists():
        raise LomaraError(
            "invalid",
            f"{directory} is a cluster directory; expected one node's directory, which is "
            f"{NODES_DIRECTORY_NAME}/NAME in it",
        )
    settings = load_toml(directory / NODE_FILE_NAME, NodeSettings)
    cluster_file = ClusterFile(directory)
    cluster = cluster_file.get_config()
    if cluster.insecure and not is_loopback(settings.listen_host):
        raise LomaraError(
            "invalid",
            f"{directory / NODE_FILE_NAME}: expected a loopback listen_host with insecure=true, "
            f"got {settings.listen_host!r}",
        )
    secret_path = directory / TICKET_SECRET_FILE_NAME
    try:
        ticket_secret = secret_path.read_bytes()
        secret_path = directory / ALTERNATE_SECRET_FILE_NAME
        alternate_secret = secret_path.read_bytes() if secret_path.exists() else b""
    except OSError as error:
        raise LomaraError("invalid", f"{secret_path}: {error.strerror}") from error
    spec = cluster.get_node(settings.name)
    return NodeConfig(
        directory, settings, cluster_file, spec, ticket_secret, cell, alternate_secret
    )

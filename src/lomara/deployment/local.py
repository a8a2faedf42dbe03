"""A whole cluster on this machine, for `lomara up`, benchmarks and tests."""

import tempfile
import time
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, Self

import msgspec

from lomara.client import Client
from lomara.config import COORDINATOR_PORT, ClusterConfig, NodeConfig, NodeSpec, load_node_config
from lomara.consensus.advice import START_FAILURE_PREFIX
from lomara.consensus.binary import find_node_etcd
from lomara.consensus.peers import get_advice_path, read_advice
from lomara.deployment.groups import ProcessGroups
from lomara.deployment.initialize import ClusterDirectory, create_cluster, plan_nodes
from lomara.deployment.node import find_node_pid
from lomara.deployment.ports import PortAllocator
from lomara.protocol.api import ClusterStatus
from lomara.protocol.errors import LomaraError
from lomara.runtime.children import create_module_command, get_group_options
from lomara.security.identity import Identity

NODE_MODULE = "lomara.deployment.node"
READY_TIMEOUT_SECONDS = 90.0
# Reads the status if the directory's operator profile is revoked or expired.
STATUS_IDENTITY = Identity("monitor", "cluster-directory")


class LocalCluster(ProcessGroups):
    """Each node is one process group. As a context manager, starts the nodes and kills them.

    The nodes also end when this process ends, however it does, unless they are detached.
    """

    def __init__(
        self,
        directory: ClusterDirectory,
        ports: PortAllocator | None = None,
        aggregator_cores: Collection[int] = (),
    ) -> None:
        super().__init__()
        self.directory = directory
        self.ports = ports or PortAllocator()
        self.aggregator_cores = aggregator_cores

    @classmethod
    def create(
        cls,
        path: Path,
        coordinator_count: int = 3,
        aggregator_count: int | None = None,
        worker_count: int = 1,
        *,
        zones: Sequence[str] = (),
        cell_count: int = 1,
        separate_peer_ports: bool = False,
        separate_aggregators: bool = False,
        proxy_aggregators: bool = False,
        aggregator_cores: Collection[int] = (),
        **options: Any,
    ) -> Self:
        """Create a cluster on free ports. `options` go to create_cluster.

        With separate_peer_ports, nodes reach each other only through a PartitionProxy. With
        separate_aggregators, no node has both roles, and the aggregators are reached directly
        unless proxy_aggregators is set, because a proxy cannot carry the connections of many
        workers. Every node with the aggregator role runs only on aggregator_cores, if any.
        """
        ports = PortAllocator()
        nodes = [
            msgspec.structs.replace(
                node,
                base_port=ports.allocate_range(node.port_count * cell_count),
                peer_base_port=ports.allocate_range(node.port_count * cell_count)
                if separate_peer_ports
                and (node.is_coordinator or proxy_aggregators or not separate_aggregators)
                else None,
            )
            for node in plan_nodes(
                coordinator_count,
                aggregator_count,
                worker_count,
                separate_coordinators=separate_aggregators,
                zones=zones,
            )
        ]
        directory = create_cluster(path, nodes, zones=zones, cell_count=cell_count, **options)
        return cls(directory, ports, aggregator_cores)

    def __enter__(self) -> Self:
        try:
            self.start()
            self.wait_until_ready(is_starting=True)
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def config(self) -> ClusterConfig:
        return self.directory.load_config()

    @property
    def node_names(self) -> list[str]:
        return [node.name for node in self.config.nodes]

    def create_client(self, retry_seconds: float = 30.0) -> Client:
        """Return a client with the operator's profile."""
        return Client(self.directory.operator_directory, retry_seconds=retry_seconds)

    def get_status(self, name: str | None = None) -> ClusterStatus:
        """Ask the named coordinator, or else the first that answers, once."""
        nodes = [node for node in self.config.coordinators if name in (None, node.name)]
        addresses = [node.get_public_address(COORDINATOR_PORT) for node in nodes]
        try:
            return _fetch_status(self.directory.operator_directory, addresses)
        except LomaraError as error:
            if error.code != "unauthenticated":
                raise
        with tempfile.TemporaryDirectory() as path:
            self.directory.create_profile(Path(path), STATUS_IDENTITY)
            return _fetch_status(Path(path), addresses)

    def get_node_directory(self, name: str) -> Path:
        return self.directory.get_node_directory(name)

    def get_node_pid(self, name: str) -> int | None:
        if name in self._children:
            return super().get_node_pid(name)
        return find_node_pid(self.directory.get_node_directory(name))

    def start(self, *, detach: bool = False) -> None:
        """Start the nodes that are not running, without waiting for them."""
        _check_distinct_ports([self._load_node_config(name) for name in self.node_names])
        find_node_etcd(self._load_node_config(self.config.coordinators[0].name))
        for name in self.node_names:
            if self.get_node_pid(name) is None:
                self.start_node(name, detach=detach)

    def start_node(self, name: str, *, detach: bool = False, module: str = NODE_MODULE) -> None:
        """`module` may name one of the node's servers, to run only that."""
        command = create_module_command(module, str(self.directory.get_node_directory(name)))
        is_aggregator = self.aggregator_cores and self.config.get_node(name).is_aggregator
        options = get_group_options(self.aggregator_cores if is_aggregator else ())
        get_advice_path(self._load_node_config(name)).unlink(missing_ok=True)
        self._start_group(name, command, options, detach=detach)

    def wait_until_ready(
        self, timeout: float = READY_TIMEOUT_SECONDS, *, is_starting: bool = False
    ) -> ClusterStatus:
        """Wait for a leader, and for every coordinator and worker of the running nodes.

        With is_starting, an etcd that keeps exiting is an error, not a fault that will pass.
        """
        deadline = time.monotonic() + timeout
        while True:
            self._check_children()
            for name in self._children:
                advice = read_advice(self._load_node_config(name)) if is_starting else ""
                if advice.startswith(START_FAILURE_PREFIX):
                    raise LomaraError("unavailable", advice)
            nodes = [node for node in self.config.nodes if self.get_node_pid(node.name)]
            try:
                status = self.get_status()
                problem = _describe_unready_nodes(status, nodes, self.config.cell_count)
            except LomaraError as error:
                problem = error.message
            if not problem:
                return status
            if time.monotonic() > deadline:
                raise LomaraError(
                    "unavailable",
                    f"the cluster is not ready after {timeout:g} s: {problem}; "
                    f"see {self.get_log_path('*')}",
                )
            time.sleep(0.1)

    def close(self) -> None:
        """Kill the nodes that this object started, and release the ports."""
        self.kill_nodes(list(self._children))
        self.ports.close()

    def _load_node_config(self, name: str) -> NodeConfig:
        return load_node_config(self.directory.get_node_directory(name))


def _fetch_status(profile_directory: Path, addresses: Sequence[str]) -> ClusterStatus:
    with Client(profile_directory, coordinators=addresses, retry_seconds=0) as client:
        return client.get_status()


def _check_distinct_ports(configs: Sequence[NodeConfig]) -> None:
    """Refuse a cluster that is for several machines before a start changes its directories."""
    names: dict[tuple[str, int], str] = {}
    for config in configs:
        for port in config.listen_ports:
            if (name := names.setdefault((config.listen_host, port), config.name)) != config.name:
                raise LomaraError(
                    "conflict",
                    f"{name} and {config.name} both listen on {config.listen_host} port {port}, so "
                    f"they need separate machines. Copy each directory in {config.directory.parent}"
                    " to its machine and run `lomara node DIRECTORY` there",
                )


def _describe_unready_nodes(
    status: ClusterStatus, nodes: Sequence[NodeSpec], cell_count: int
) -> str:
    if status.leader is None:
        return "; ".join(status.advice) or "no leader"
    if unlinked_cells := [cell.number for cell in status.cells if not cell.is_linked]:
        return f"waiting for the cells {unlinked_cells}"
    ready_worker_counts = {
        node.name: node.worker_count
        for node in status.nodes
        if node.role not in ("no_quorum", "unreachable")
    }
    names = [
        node.name
        for node in nodes
        if ready_worker_counts.get(node.name) != len(node.worker_indexes) * cell_count
    ]
    return f"waiting for {', '.join(names)}" if names else ""

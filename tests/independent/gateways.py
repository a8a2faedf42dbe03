"""Sites with several gateways each, started as docs/gateways.md says."""

import contextlib
import json
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from independent.api_client import ApiClient
from independent.record import Record
from lomara.deployment.groups import ProcessGroups
from lomara.deployment.local import LocalCluster
from lomara.simulation.faults.injector import FaultInjector
from lomara.simulation.faults.proxy import PartitionProxy


@dataclass
class SitePlan:
    box_count: int
    gateway_count: int = 2
    min_sum_size: int = 1
    memory_budget_mb: int = 2000
    link_bytes_per_second: float | None = None  # From each gateway to the cluster.


def _write_policy(directory: Path, plan: SitePlan, cluster: LocalCluster, proxy_port: int) -> None:
    if plan.link_bytes_per_second:
        relay = {
            "listen_port": cluster.ports.allocate_range(1),
            "proxy_port": proxy_port,
            "bytes_per_second": plan.link_bytes_per_second,
        }
        (directory / "slow-link.json").write_text(json.dumps(relay))  # host_faults/ reads it.
        proxy_port = relay["listen_port"]
    (directory / "policy.toml").write_text(
        f'state_directory = "."\nhost = "127.0.0.1"\n'
        f"base_port = {cluster.ports.allocate_range(2)}\n"
        f'proxy = "127.0.0.1:{proxy_port}"\nmin_sum_size = {plan.min_sum_size}\n'
        f"memory_budget_mb = {plan.memory_budget_mb}\n"
    )


class Gateways(ProcessGroups):
    """Their names are SITE/NAME."""

    def __init__(self, cluster: LocalCluster, plans: dict[str, SitePlan], proxy_port: int) -> None:
        super().__init__()
        self._directory = cluster.directory.path / "gateways"
        self._tokens: dict[str, str] = {}
        with cluster.create_client() as client:
            for site, plan in plans.items():
                for index in range(plan.gateway_count):
                    name = f"{site}/{site}-gateway-{index}"
                    self._tokens[name] = client.admin.create_site_token(site).token
                    self.get_node_directory(name).mkdir(parents=True)
                    _write_policy(self.get_node_directory(name), plan, cluster, proxy_port)

    @property
    def node_names(self) -> list[str]:
        return list(self._tokens)

    def get_node_directory(self, name: str) -> Path:
        return self._directory / name

    def start_node(self, name: str) -> None:
        policy_path = self.get_node_directory(name) / "policy.toml"
        command = [sys.executable, "-m", "lomara", "gateway", str(policy_path)]
        command += ["--name", name.partition("/")[2], "--token", self._tokens[name]]
        self._start_group(name, command, {"start_new_session": True})


@contextlib.contextmanager
def run_cluster_with_gateways(
    directory: Path, plans: dict[str, SitePlan], **options: object
) -> Iterator[FaultInjector]:
    cluster = LocalCluster.create(directory, separate_peer_ports=True, with_fleet=True, **options)
    proxy_port, config = cluster.ports.allocate_range(1), cluster.config
    with PartitionProxy(config.nodes, proxy_port, config.cell_count) as proxy, cluster:
        gateways = Gateways(cluster, plans, proxy_port)
        try:
            for name in gateways.node_names:
                gateways.start_node(name)
            yield FaultInjector(cluster, proxy, gateways)
        finally:
            gateways.kill_nodes(gateways.node_names)


async def select_busiest_gateways(api: ApiClient) -> tuple[str, ...]:
    """Return one gateway of each site."""
    gateways = (await api.get_json("/v1/gateways"))["gateways"]
    gateways.sort(key=lambda gateway: (gateway["reserved_bytes"], gateway["box_count"]))
    return tuple({item["site"]: f"{item['site']}/{item['name']}" for item in gateways}.values())


def load_received_sums(injector: FaultInjector, record: Record) -> list[frozenset[str]]:
    """Read what host_faults/received_sums.py wrote."""
    path = injector.cluster.directory.path / "nodes" / "received-sums.jsonl"
    lease_ids = {lease.grant["ticket"]: lease_id for lease_id, lease in record.leases.items()}
    lines = path.read_text().splitlines() if path.exists() else []
    return [frozenset(lease_ids[ticket] for ticket in json.loads(line)) for line in lines]

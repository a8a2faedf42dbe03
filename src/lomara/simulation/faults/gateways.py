"""The gateways of a local cluster's sites, each started as a hospital would start it."""

import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from lomara.deployment.groups import ProcessGroups
from lomara.deployment.local import READY_TIMEOUT_SECONDS, LocalCluster
from lomara.gateway.policy import GatewayPolicy
from lomara.protocol.addresses import LOOPBACK_HOST, format_address
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateway_api import GatewayStatus
from lomara.runtime.children import create_module_command, get_group_options
from lomara.runtime.toml import save_toml
from lomara.simulation.population import get_gateway_name, get_gateway_node

_POLICY_FILE_NAME = "policy.toml"


@dataclass(frozen=True)
class GatewayPlan:
    worker_counts: Mapping[str, int]  # By site, for those that have a gateway.
    hold_seconds: float
    partitionable: bool = False  # Each reaches the cluster through the partition proxy.


class LocalGateways(ProcessGroups):
    """As a context manager, starts the gateways of a running cluster and kills them."""

    def __init__(self, cluster: LocalCluster, plan: GatewayPlan, proxy_port: int | None) -> None:
        super().__init__()
        self._cluster = cluster
        self._plan = plan
        self._proxy = proxy_port and format_address(LOOPBACK_HOST, proxy_port)
        self._sites = {get_gateway_node(site): site for site in plan.worker_counts}  # By node.
        self._tokens: dict[str, str] = {}  # By node.

    def __enter__(self) -> Self:
        try:
            with self._cluster.create_client() as client:
                for name, site in self._sites.items():
                    self._tokens[name] = client.admin.create_site_token(site).token
                    self._write_policy(name)
                    self.start_node(name)
            self.wait_until_ready()
        except BaseException:
            self.kill_nodes(self.node_names)
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.kill_nodes(self.node_names)

    @property
    def node_names(self) -> list[str]:
        return list(self._sites)

    def get_node_directory(self, name: str) -> Path:
        return self._cluster.directory.path / "gateways" / self._sites[name]

    def start_node(self, name: str) -> None:
        policy_path = self.get_node_directory(name) / _POLICY_FILE_NAME
        command = create_module_command("lomara", "gateway", str(policy_path))
        command += ["--name", get_gateway_name(self._sites[name]), "--token", self._tokens[name]]
        self._start_group(name, command, get_group_options(self._cluster.aggregator_cores))

    def wait_until_ready(self, timeout: float = READY_TIMEOUT_SECONDS) -> list[GatewayStatus]:
        """Wait until the leader knows every worker of the running gateways."""
        deadline = time.monotonic() + timeout
        with self._cluster.create_client(timeout) as client:
            while True:
                self._check_children()
                statuses = client.list_gateways()
                counts = {status.site: status.worker_count for status in statuses}
                unready = [
                    name
                    for name, site in self._sites.items()
                    if self.get_node_pid(name)
                    and counts.get(site) != self._plan.worker_counts[site]
                ]
                if not unready:
                    return statuses
                if time.monotonic() > deadline:
                    raise LomaraError(
                        "unavailable",
                        f"{', '.join(unready)} not ready after {timeout:g} s; "
                        f"see {self.get_log_path(unready[0])}",
                    )
                time.sleep(0.2)

    def _write_policy(self, name: str) -> None:
        worker_count = self._plan.worker_counts[self._sites[name]]
        policy = GatewayPolicy(
            state_directory=".",
            host=LOOPBACK_HOST,
            base_port=self._cluster.ports.allocate_range(2 * worker_count),
            worker_count=worker_count,
            proxy=self._proxy or None,
            hold_seconds=self._plan.hold_seconds,
        )
        self.get_node_directory(name).mkdir(parents=True)
        save_toml(self.get_node_directory(name) / _POLICY_FILE_NAME, policy)

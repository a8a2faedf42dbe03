"""A gateway's policy file, and the layout of its state directory."""

import socket
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct

from lomara.config import Host, Port
from lomara.protocol.addresses import check_host, parse_address
from lomara.protocol.errors import LomaraError
from lomara.protocol.gateways import MAX_GATEWAY_WORKER_COUNT, MAX_HOLD_SECONDS
from lomara.protocol.values import NonNegativeInt, PositiveInt
from lomara.runtime.paths import expand_key_path
from lomara.runtime.toml import load_toml
from lomara.security.credentials import Credentials
from lomara.transport.proxies import parse_proxy

DEFAULT_STATE_DIRECTORY = "lomara-gateway"
DEFAULT_HOLD_SECONDS = 150.0  # journal/gateways.md compares hold times.


class GatewayPolicy(Struct, kw_only=True, forbid_unknown_fields=True):
    """Relative paths start at the file's directory."""

    format_version: Literal[1] = 1
    state_directory: str = DEFAULT_STATE_DIRECTORY
    # Where the site's boxes reach this machine. None: the address that it dials out from.
    host: Host | None = None
    listen_host: Host | None = None  # None: host.
    base_port: Port = 7500  # Each worker listens on two consecutive ports.
    worker_count: Annotated[int, Meta(ge=1, le=MAX_GATEWAY_WORKER_COUNT)] = 1
    proxy: str | None = None  # An HTTP CONNECT proxy for every connection to the cluster.
    min_sum_size: Annotated[int, Meta(ge=1, le=64)] = 1  # Distinct boxes in each sum that leaves.
    hold_seconds: Annotated[float, Meta(ge=0, le=MAX_HOLD_SECONDS)] = DEFAULT_HOLD_SECONDS
    spool_budget_mb: PositiveInt | None = None  # None: a share of the disk's free space.
    memory_budget_mb: PositiveInt = 2_000  # For each worker.
    cache_mb: NonNegativeInt = 20_000  # Of the files that no lease needs, kept for later leases.

    def __post_init__(self) -> None:
        if self.host in ("0.0.0.0", "::"):
            raise ValueError(
                f"Expected a `host` that boxes can connect to, got {self.host!r}; "
                "to bind every interface, set `listen_host`"
            )
        if self.host:
            check_host(self.host)
        if self.ports[-1] > 65535:
            raise ValueError(f"Expected ports up to 65535, but the workers need {self.ports[-1]}")

    @property
    def ports(self) -> range:
        """Each worker's control port, followed by its bulk port."""
        return range(self.base_port, self.base_port + 2 * self.worker_count)


@dataclass(frozen=True)
class GatewayDirectory:
    path: Path

    @property
    def credentials(self) -> Credentials:
        return Credentials(self.path / "identity")

    @property
    def effective_policy_path(self) -> Path:
        """The policy that the running workers use, with every default resolved."""
        return self.path / "effective-policy.toml"

    @property
    def model_directory(self) -> Path:
        return self.path / "models"

    @property
    def sum_ledger_path(self) -> Path:
        return self.path / "sums" / "ledger.sqlite"

    def get_held_directory(self, worker_index: int) -> Path:
        return self.path / "held" / f"worker-{worker_index}"

    def get_spool_directory(self, worker_index: int) -> Path:
        return self.path / "spool" / f"worker-{worker_index}"

    def get_egress_log_path(self, process_name: str) -> Path:
        return self.path / f"egress-{process_name}.jsonl"


def load_gateway_policy(path: Path | None) -> GatewayPolicy:
    """Without a file, every key has its default."""
    if path is None:
        return GatewayPolicy(state_directory=str(Path.cwd() / DEFAULT_STATE_DIRECTORY))
    policy = load_toml(path, GatewayPolicy)
    policy.state_directory = expand_key_path(path, "state_directory", policy.state_directory)
    if policy.proxy is not None:
        parse_proxy(policy.proxy, f"{path}: key `proxy`")
    return policy


def find_source_host(policy: GatewayPolicy, coordinator_addresses: Sequence[str]) -> str:
    """Return this machine's address on the first route to the cluster. Nothing is sent."""
    targets: list[tuple[str | None, int | None]]
    if policy.proxy is None:
        targets = list(map(parse_address, coordinator_addresses))
    else:
        url = parse_proxy(policy.proxy, "proxy").url
        targets = [(url.raw_host, url.port)]
    problems = []
    for host, port in targets:
        try:
            family, kind, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                return str(probe.getsockname()[0])
        except OSError as error:
            problems.append(f"{host} ({error})")
    raise LomaraError(
        "unavailable",
        f"no route to {' or '.join(problems)}; check the network and the policy's `proxy`, "
        "or set `host` to start before the network does",
    )

"""Creation of a cluster directory: authorities, node directories and the first profiles."""

import secrets
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from lomara.config import (
    ALTERNATE_SECRET_FILE_NAME,
    BOOTSTRAP_FILE_NAME,
    CLUSTER_FILE_NAME,
    DEFAULT_BASE_PORT,
    NODE_FILE_NAME,
    NODES_DIRECTORY_NAME,
    TICKET_SECRET_FILE_NAME,
    ClusterConfig,
    NodeRole,
    NodeSettings,
    NodeSpec,
    check_zones,
    get_copy_count,
    get_min_aggregator_count,
    get_port_count,
    load_cluster_config,
)
from lomara.deployment.serial_blocks import choose_next_serial
from lomara.protocol.addresses import LOOPBACK_HOST, check_host, is_loopback
from lomara.protocol.copies import CopyRule
from lomara.protocol.errors import LomaraError
from lomara.protocol.validation import convert_table
from lomara.runtime.files import write_file_atomically
from lomara.runtime.paths import expand_path
from lomara.runtime.toml import save_toml
from lomara.security.certificates import (
    NODE_LIFETIME,
    USER_LIFETIME,
    Authority,
    PrivateKey,
    create_private_key,
    encode_certificates,
    load_certificate,
    load_certificates,
    load_private_key,
    save_private_key,
)
from lomara.security.credentials import Credentials
from lomara.security.identity import (
    CLIENT_AUTHORITY_NAME,
    FLEET,
    NODE_AUTHORITY_NAME,
    OPERATOR,
    Identity,
    format_serial,
)
from lomara.security.profile import Profile

_DEFAULT_SETTINGS = NodeSettings()


@dataclass(frozen=True)
class ClusterDirectory:
    """The operator's copy of a cluster's identity. Only it holds the node CA's key."""

    path: Path

    @property
    def operator_directory(self) -> Path:
        return self.path / "operator"

    @property
    def fleet_directory(self) -> Path:
        return self.path / "fleet"

    @property
    def authority_directory(self) -> Path:
        return self.path / "authority"

    @property
    def node_authority_path(self) -> Path:
        return self.authority_directory / "node-ca.crt"

    @property
    def client_authority_path(self) -> Path:
        return self.authority_directory / "client-ca.crt"

    @property
    def succession_path(self) -> Path:
        return self.authority_directory / "succession.crt"

    def load_succession(self) -> list[x509.Certificate]:
        """Return each later node CA's key as its predecessor has signed it, the newest first."""
        return load_certificates(self.succession_path) if self.succession_path.exists() else []

    def get_node_directory(self, name: str) -> Path:
        return self.path / NODES_DIRECTORY_NAME / name

    def load_config(self) -> ClusterConfig:
        if not (self.path / CLUSTER_FILE_NAME).exists():
            raise LomaraError(
                "not_found",
                f"{self.path} has no {CLUSTER_FILE_NAME}; name the directory that `lomara init` or "
                "`lomara up` created with --directory or LOMARA_DIRECTORY",
            )
        return load_cluster_config(self.path)

    def allocate_history_number(self, highest_known: int = 0) -> int:
        """Return a number above highest_known and above those of earlier restores and recoveries.

        The stored number covers a clock that was set back, and the clock covers an outdated copy
        of this directory.
        """
        path = self.authority_directory / "history-number"
        try:
            last_number = int(path.read_text()) if path.exists() else 0
        except ValueError as error:
            raise LomaraError("invalid", f"{path}: {error}; delete that file") from error
        number = max(last_number + 1, highest_known + 1, int(time.time()))
        write_file_atomically(path, b"%d" % number)
        return number

    def load_authority(self, identity: Identity) -> Authority:
        """Return the authority that signs the identity's role."""
        is_node = identity.role == "node"
        return Authority.load(self.node_authority_path if is_node else self.client_authority_path)

    def list_node_serials(self, name: str) -> list[str]:
        """Return the serial numbers of every certificate that the node has had."""
        path = self._get_serials_path(name)
        if path.exists():
            return path.read_text().split()
        path = Credentials(self.get_node_directory(name)).certificate_path  # Of an earlier release.
        return [format_serial(load_certificate(path).serial_number)] if path.exists() else []

    def _get_serials_path(self, name: str) -> Path:
        return self.authority_directory / f"{name}.serials"

    def sign_public_key(
        self,
        identity: Identity,
        public_key: ec.EllipticCurvePublicKey,
        lifetime: timedelta,
        hosts: Collection[str] = (),
    ) -> str:
        """Return the content of an identity.crt. identity.serial is the key's last one, if any."""
        authority, serial = self.load_authority(identity), None
        if identity.role == "node" and identity.serial:
            serial = choose_next_serial(identity.serial, self.list_node_serials(identity.name))
        chain = [authority.issue_certificate(identity, public_key, lifetime, hosts, serial)]
        if identity.role == "node":
            # Without an explicit chain, OpenSSL builds and verifies one in every handshake.
            chain += self.load_succession() or [authority.certificate]
        if hosts:
            serials = [
                *self.list_node_serials(identity.name),
                format_serial(chain[0].serial_number),
            ]
            write_file_atomically(
                self._get_serials_path(identity.name), "\n".join(serials).encode()
            )
        return encode_certificates(chain)

    def issue_credentials(
        self,
        credentials: Credentials,
        identity: Identity,
        lifetime: timedelta,
        hosts: Collection[str] = (),
        key: PrivateKey | None = None,
    ) -> None:
        """Save `key`, by default a new one, and its certificate."""
        key = key or create_private_key()
        chain_pem = self.sign_public_key(identity, key.public_key(), lifetime, hosts)
        credentials.save(self.node_authority_path.read_text(), chain_pem, key)

    def create_node_directory(self, name: str, settings: NodeSettings = _DEFAULT_SETTINGS) -> Path:
        """Write or rewrite the configuration and credentials of a node in cluster.toml."""
        cluster = self.load_config()
        node = cluster.get_node(name)
        if (
            is_loopback(settings.listen_host)
            and is_loopback(node.host)
            and node.host != "localhost"
        ):
            # A listener on 127.0.0.1 does not receive connections to 127.0.0.2.
            settings = msgspec.structs.replace(settings, listen_host=node.host)
        directory = self.get_node_directory(name)
        self.issue_node_credentials(
            node, settings, _find_unrevoked_key(Credentials(directory), cluster)
        )
        save_toml(directory / CLUSTER_FILE_NAME, cluster)
        save_toml(directory / NODE_FILE_NAME, msgspec.structs.replace(settings, name=name))
        return directory

    def issue_node_credentials(
        self, node: NodeSpec, settings: NodeSettings, key: PrivateKey | None
    ) -> None:
        """`key` is the node's present one, or None for a new one."""
        name, credentials = node.name, Credentials(self.get_node_directory(node.name))
        hosts = {node.host, node.peer_host or node.host, "localhost", LOOPBACK_HOST, "::1"}
        hosts |= {settings.listen_host} - {"0.0.0.0", "::"}
        hosts.update(settings.certificate_names or ())
        identity = Identity("node", name, serial=credentials.load_identity().serial if key else "")
        self.issue_credentials(credentials, identity, NODE_LIFETIME, hosts, key)
        content = self.client_authority_path.read_bytes()
        write_file_atomically(credentials.client_authority_path, content)
        key_path = credentials.client_authority_path.with_suffix(".key")
        if node.is_coordinator:
            save_private_key(key_path, Authority.load(self.client_authority_path).key)
        else:  # A removed coordinator of this name had the key.
            key_path.unlink(missing_ok=True)
        for file_name in (TICKET_SECRET_FILE_NAME, ALTERNATE_SECRET_FILE_NAME):
            if (path := self.authority_directory / file_name).exists():
                write_file_atomically(credentials.directory / file_name, path.read_bytes(), 0o600)

    def create_profile(self, directory: Path, identity: Identity) -> Profile:
        """Issue a client profile without a running cluster."""
        cluster = self.load_config()
        profile = Profile(Credentials(directory), cluster.coordinator_addresses, cluster.insecure)
        self.issue_credentials(profile.credentials, identity, USER_LIFETIME)
        profile.save()
        return profile


def _find_unrevoked_key(credentials: Credentials, cluster: ClusterConfig) -> PrivateKey | None:
    """The node's machine may keep this key, which later certificates must then match."""
    if not (credentials.key_path.exists() and credentials.certificate_path.exists()):
        return None
    if credentials.load_identity().serial in (cluster.revoked_node_serials or ()):
        return None
    return load_private_key(credentials.key_path)


def plan_nodes(
    coordinator_count: int = 3,
    aggregator_count: int | None = None,
    worker_count: int = 1,
    base_port: int = DEFAULT_BASE_PORT,
    hosts: Sequence[str] = (),
    separate_coordinators: bool = False,
    zones: Sequence[str] = (),
    cell_count: int = 1,
) -> list[NodeSpec]:
    """Name the nodes node0, node1, ... and give the first ones both roles.

    With `hosts`, node i is at hosts[i] and base_port. Without, the nodes take consecutive port
    ranges on loopback. aggregator_count defaults to one per host or zone, or one per coordinator.
    With separate_coordinators, the aggregators follow the coordinators, and no node has both roles.
    Otherwise, if node i is in zones[i], the coordinators are spread evenly over the zones.
    """
    first_aggregator = coordinator_count if separate_coordinators else 0
    if aggregator_count is None:
        listed_count = len(hosts or zones)
        aggregator_count = listed_count - first_aggregator if listed_count else coordinator_count
        aggregator_count = max(aggregator_count, get_min_aggregator_count(coordinator_count))
    indexes: dict[NodeRole, Sequence[int]] = {
        "coordinator": range(coordinator_count),
        "aggregator": range(first_aggregator, first_aggregator + aggregator_count),
    }
    node_count = max(coordinator_count, first_aggregator + aggregator_count)
    for noun, values in (("host", hosts), ("zone", zones)):
        if values and len(values) != node_count:
            raise LomaraError(
                "invalid",
                f"expected {node_count} {noun}s, for {coordinator_count} coordinators and "
                f"{aggregator_count} aggregators, got {list(values)}; pass --{noun} once for each "
                "node",
            )
    if zones and not separate_coordinators:
        # A quorum outlasts a zone under the same rule as the copies of a blob.
        zones_by_index = {str(index): zone for index, zone in enumerate(zones)}
        chosen = CopyRule(coordinator_count, zones_by_index).choose_nodes(list(zones_by_index))
        indexes["coordinator"] = list(map(int, chosen))
    all_hosts = list(hosts) or [LOOPBACK_HOST] * node_count
    port_count = get_port_count(worker_count) * cell_count
    nodes = []
    for index, host in enumerate(all_hosts):
        table = {
            "name": f"node{index}",
            "roles": [role for role in indexes if index in indexes[role]],
            "worker_count": worker_count,
            "host": host,
            "base_port": base_port + all_hosts[:index].count(host) * port_count,
        }
        nodes.append(create_node_spec(table))
    return nodes


def create_node_spec(table: dict[str, Any]) -> NodeSpec:
    """Check an operator's input. NodeSpec itself accepts every host that a release has stored."""
    node = convert_table(table, NodeSpec, table["name"])
    try:
        check_host(node.host)
    except ValueError as error:
        raise LomaraError("invalid", f"{node.name}: {error}") from error
    return node


def create_cluster(
    path: Path,
    nodes: Sequence[NodeSpec],
    *,
    zones: Sequence[str] = (),
    cell_count: int = 1,
    time_scale: float = 1.0,
    insecure: bool = False,
    group_commit: bool = True,
    with_fleet: bool = False,
    settings: NodeSettings = _DEFAULT_SETTINGS,
) -> ClusterDirectory:
    """Create a cluster in an empty or new directory. Every node gets a copy of `settings`.

    `zones` is empty, or has the zone of each of `nodes`.
    with_fleet adds a profile that can act as simulated boxes of any site.
    """
    coordinator_count = sum(node.is_coordinator for node in nodes)
    if coordinator_count % 2 == 0:
        raise LomaraError(
            "invalid", f"expected an odd number of coordinators, got {coordinator_count}"
        )
    table = {
        "format_version": 1,
        "cluster_id": secrets.token_hex(8),
        "copy_count": get_copy_count(coordinator_count),
        "time_scale": time_scale,
        "insecure": insecure,
        "group_commit": group_commit,
        "nodes": msgspec.to_builtins(nodes),
    }
    if cell_count != 1:
        table["cells"] = cell_count
    if zones:
        node_zones = dict(zip((node.name for node in nodes), zones, strict=True))
        check_zones(node_zones, list(node_zones))
        table["zones"] = node_zones
    cluster = convert_table(table, ClusterConfig, "cluster configuration")
    settings = convert_table(msgspec.to_builtins(settings), NodeSettings, "node settings")
    if path.exists() and any(path.iterdir()):
        raise LomaraError("conflict", f"{path} is not empty; expected a new cluster directory")

    directory = ClusterDirectory(path.resolve())
    directory.authority_directory.mkdir(mode=0o700, parents=True)
    Authority.create(NODE_AUTHORITY_NAME, cluster.cluster_id).save(directory.node_authority_path)
    Authority.create(CLIENT_AUTHORITY_NAME, cluster.cluster_id).save(
        directory.client_authority_path
    )
    write_file_atomically(
        directory.authority_directory / TICKET_SECRET_FILE_NAME, secrets.token_bytes(32), mode=0o600
    )
    save_toml(directory.path / CLUSTER_FILE_NAME, cluster)
    for node in nodes:
        node_directory = directory.create_node_directory(node.name, settings)
        if node.is_coordinator:
            data_directory = expand_path(settings.data_directory, node_directory)
            data_directory.mkdir(parents=True)
            write_file_atomically(data_directory / BOOTSTRAP_FILE_NAME, b"")
    directory.create_profile(directory.operator_directory, OPERATOR)
    if with_fleet:
        directory.create_profile(directory.fleet_directory, FLEET)
    return directory

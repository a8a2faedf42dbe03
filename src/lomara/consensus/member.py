"""The local etcd process and its data directory."""

import fcntl
import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from lomara.consensus.endpoints import get_client_url, get_peer_url
from lomara.consensus.wal import LogRank, read_log_rank
from lomara.deployment.config import (
    BOOTSTRAP_FILE_NAME,
    ETCD_CLIENT_PORT,
    ETCD_PEER_PORT,
    NodeConfig,
)
from lomara.protocol.addresses import format_address
from lomara.protocol.files import sync_directory, write_file_atomically
from lomara.runtime.children import ChildProcess, start_child, stop_children

QUOTA_BYTES = 8 * 2**30
# The client port during a forced recovery, which no coordinator may see half done.
RECOVERY_PORT = 4

# etcd reads each option from ETCD_<NAME>, and only warns of those that its release lacks.
_TUNING = {
    "HEARTBEAT_INTERVAL": "40",
    "ELECTION_TIMEOUT": "400",
    "PRE_VOTE": "true",
    "AUTO_COMPACTION_MODE": "periodic",
    "AUTO_COMPACTION_RETENTION": "20s",
    "QUOTA_BACKEND_BYTES": str(QUOTA_BYTES),
    "SNAPSHOT_COUNT": "5000",
    "MAX_WALS": "2",
    "MAX_SNAPSHOTS": "2",
    # The membership lock replaces this check, which delays a rejoin while any member is down.
    "STRICT_RECONFIG_CHECK": "false",
    # A node's certificate names its own address, which a NAT or a proxy hides from its peers.
    "EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
    "LOGGER": "zap",
    "LOG_LEVEL": "error",
}


class LocalMember:
    def __init__(self, node_config: NodeConfig, executable: Path) -> None:
        self._node_config = node_config
        self._executable = executable
        self._directory = node_config.data_directory / "etcd"
        self._bootstrap_path = node_config.data_directory / BOOTSTRAP_FILE_NAME
        self._generation_path = self._directory / "generation"
        self._process: ChildProcess | None = None
        self.client_url = get_client_url(node_config, node_config.spec)
        node_config.data_directory.mkdir(parents=True, exist_ok=True)
        # etcd inherits this lock, so it is free only when the previous supervisor's etcd is dead.
        self._lock_descriptor = os.open(node_config.data_directory, os.O_RDONLY)
        fcntl.flock(self._lock_descriptor, fcntl.LOCK_EX)

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def may_bootstrap(self) -> bool:
        return self._bootstrap_path.exists()

    def end_bootstrap(self) -> None:
        if self.may_bootstrap:
            self._bootstrap_path.unlink()
            sync_directory(self._bootstrap_path.parent)

    def read_rank(self) -> LogRank:
        assert not self.is_running
        return read_log_rank(self._directory)

    def read_generation(self) -> int:
        """Return the number of forced recoveries that precede this disk's log."""
        return int(self._generation_path.read_text()) if self._generation_path.exists() else 0

    def write_generation(self, generation: int) -> None:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        write_file_atomically(self._generation_path, b"%d" % generation)

    def delete_data(self) -> None:
        """Leave an empty disk. The rename ensures that a crash leaves no partial log."""
        assert not self.is_running
        self.end_bootstrap()
        deleted_directory = self._directory.with_suffix(".deleted")
        shutil.rmtree(deleted_directory, ignore_errors=True)
        if self._directory.exists():
            self._directory.rename(deleted_directory)
            shutil.rmtree(deleted_directory)

    def start_from_disk(self) -> None:
        """Resume the log on disk, or bootstrap. Only a cold start may decide that this is safe."""
        nodes = self._node_config.cluster.coordinators
        peer_urls = {node.name: get_peer_url(node) for node in nodes}
        self._start(peer_urls, INITIAL_CLUSTER_STATE="new" if self.may_bootstrap else "existing")

    def start_as_learner(self, peer_urls: Mapping[str, str]) -> None:
        self._start(peer_urls, INITIAL_CLUSTER_STATE="existing")

    def start_as_sole_voter(self) -> str:
        """Remove every other member from the log on disk. Returns a private client URL."""
        self._start(
            {self._node_config.name: get_peer_url(self._node_config.spec)},
            FORCE_NEW_CLUSTER="true",
            LISTEN_CLIENT_URLS=self._get_listen_url(RECOVERY_PORT),
        )
        return f"https://{self._node_config.get_local_address(RECOVERY_PORT)}"

    async def stop(self, timeout: float = 0) -> None:
        """Within timeout seconds etcd can hand over its leadership; then it is killed."""
        if self._process is not None:
            await stop_children([self._process], timeout)

    def _start(self, peer_urls: Mapping[str, str], **overrides: str) -> None:
        assert not self.is_running
        config = self._node_config
        options = _TUNING | {
            "NAME": config.name,
            "DATA_DIR": str(self._directory),
            "LISTEN_CLIENT_URLS": self._get_listen_url(ETCD_CLIENT_PORT),
            "LISTEN_PEER_URLS": self._get_listen_url(ETCD_PEER_PORT),
            "ADVERTISE_CLIENT_URLS": f"https://{config.spec.get_peer_address(ETCD_CLIENT_PORT)}",
            "INITIAL_ADVERTISE_PEER_URLS": get_peer_url(config.spec),
            "INITIAL_CLUSTER": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "INITIAL_CLUSTER_TOKEN": config.cluster.cluster_id,
        }
        for prefix in ("", "PEER_"):
            options[f"{prefix}CERT_FILE"] = str(config.credentials.certificate_path)
            options[f"{prefix}KEY_FILE"] = str(config.credentials.key_path)
            options[f"{prefix}TRUSTED_CA_FILE"] = str(config.credentials.authority_path)
            options[f"{prefix}CLIENT_CERT_AUTH"] = "true"
        # Nothing is inherited: an ETCD_* or proxy variable would change the member's behavior.
        environment = {f"ETCD_{name}": value for name, value in (options | overrides).items()}
        environment["GOMAXPROCS"] = str(min(4, os.cpu_count() or 1))
        self._process = start_child(
            [str(self._executable)], env=environment, pass_fds=[self._lock_descriptor]
        )

    def _get_listen_url(self, offset: int) -> str:
        config = self._node_config
        return f"https://{format_address(config.listen_host, config.get_listen_port(offset))}"

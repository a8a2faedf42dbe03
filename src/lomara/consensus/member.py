"""The local etcd process and its data directory."""

import asyncio
import contextlib
import fcntl
import logging
import os
import shutil
import socket
import subprocess
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp

from lomara.config import (
    BOOTSTRAP_FILE_NAME,
    ETCD_CLIENT_PORT,
    ETCD_PEER_PORT,
    NodeConfig,
)
from lomara.consensus.binary import EtcdBinary
from lomara.consensus.client import EtcdClient
from lomara.consensus.connections import ConnectionPool
from lomara.consensus.endpoints import get_advertised_client_url, get_client_url, get_peer_url
from lomara.consensus.history import ETCD_DIRECTORY_NAME, History, read_history, write_history
from lomara.consensus.log import SEED_FILE_NAME
from lomara.consensus.messages import MemberList
from lomara.consensus.output import EtcdOutput
from lomara.consensus.revocations import RevocationList
from lomara.consensus.wal import LogSummary, create_empty_log, list_segments, read_log_summary
from lomara.protocol.addresses import format_address
from lomara.runtime.children import ChildProcess, start_child, stop_children
from lomara.runtime.files import sync_directory, write_file_atomically

logger = logging.getLogger(__name__)

QUOTA_BYTES = 8 * 2**30
# Offsets for a forced recovery, which no coordinator may see half done.
PRIVATE_CLIENT_PORT = 4
PRIVATE_PEER_PORT = 5
# Marks the result of a forced recovery until its member has voted.
_UNFINISHED_RECOVERY_FILE_NAME = "unfinished-recovery"
PEER_REQUEST_SECONDS = 1.0
QUORUM_CHECK_SECONDS = 1.0
RESOLUTION_TIMEOUT_SECONDS = 1.0
# After each message, the Go runtime's monitor thread polls every 20 microseconds, which takes a
# quarter of a member's CPU time. The slack stretches those sleeps. It is 5% of a Raft heartbeat.
TIMER_SLACK_SECONDS = 0.002

_GO_ENVIRONMENT = {
    "GOMAXPROCS": "2",  # More threads only spin between its few requests.
    "GODEBUG": "madvdontneed=1",  # Before Go 1.16, freed pages otherwise stay resident.
}
_TUNING = {
    "heartbeat-interval": "40",
    "election-timeout": "400",
    "pre-vote": "true",
    # For when no snapshot can be saved, as after a space alarm. Each snapshot also compacts.
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "20s",
    "quota-backend-bytes": str(QUOTA_BYTES),
    "snapshot-count": "5000",
    "max-snapshots": "2",
    "max-wals": "2",
    # A node's certificate names its own address, which a NAT or a proxy hides from its peers.
    "experimental-peer-skip-client-san-verification": "true",
    # The membership lock replaces this check, which delays a rejoin while any member is down.
    "strict-reconfig-check": "false",
    "logger": "zap",
    "log-level": "info",  # For the elections. EtcdOutput drops most records.
}


async def _is_resolvable(url: str) -> bool:
    try:
        async with asyncio.timeout(RESOLUTION_TIMEOUT_SECONDS):
            await asyncio.get_running_loop().getaddrinfo(urlsplit(url).hostname, None)
    except (OSError, UnicodeError) as error:
        logger.warning("the host of the etcd member at %s does not resolve: %r", url, error)
        return False
    return True


class LocalMember:
    def __init__(self, node_config: NodeConfig, binary: EtcdBinary) -> None:
        self._node_config = node_config
        self.binary = binary
        self.lock = asyncio.Lock()  # Held to start or stop etcd or to change its disk.
        self.is_voter = False  # It passed the supervisor's last check_quorum.
        self.revocation_list = RevocationList(node_config)
        self.directory = node_config.data_directory / ETCD_DIRECTORY_NAME
        self._bootstrap_path = node_config.data_directory / BOOTSTRAP_FILE_NAME
        self._rejoin_path = self.directory.with_suffix(".rejoining")
        self.seed_path = node_config.data_directory / SEED_FILE_NAME
        self.recovered_directory = self.directory.with_suffix(".recovered")
        self._copied_directory = self.directory.with_suffix(".copied")
        self._previous_directory = self.directory.with_suffix(".before-recovery")
        self.history = self._stored_history = History()  # They differ until finish_recovery.
        self._cached_log: tuple[object, LogSummary] | None = None
        self._process: ChildProcess | None = None
        self._output: EtcdOutput | None = None
        # The last error exit, and the number of those since etcd last voted or had to be stopped.
        self.failure = ""
        self.failure_count = 0
        self.client_url = get_client_url(node_config, node_config.spec)
        node_config.data_directory.mkdir(parents=True, exist_ok=True)
        # etcd inherits this lock, so it is free only when the previous supervisor's etcd is dead.
        self._lock_descriptor = os.open(node_config.data_directory, os.O_RDONLY)
        fcntl.flock(self._lock_descriptor, fcntl.LOCK_EX)

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def has_log(self) -> bool:
        return os.path.exists(self.directory / "member" / "wal")

    @property
    def has_seed(self) -> bool:
        return os.path.exists(self.seed_path)

    async def check_quorum(self, client: EtcdClient, timeout: float = QUORUM_CHECK_SECONDS) -> bool:
        return self.is_running and await client.check_quorum(self.client_url, timeout)

    def collect_exit(self) -> None:
        """Update `failure` if etcd has exited by itself. A removed member exits with status 0."""
        if self._process is None or self._output is None or self.is_running:
            return
        status, self._process = self._process.returncode, None
        if status > 0:
            cause = self._output.get_exit_cause()
            self.record_failure(f"{self.binary} exited with status {status}: {cause}")
        elif status < 0:
            self.record_failure(f"{self.binary} was ended by signal {-status}")

    def record_failure(self, failure: str) -> None:
        self.failure = failure
        self.failure_count += 1

    def clear_failure(self) -> None:
        self.failure, self.failure_count = "", 0

    @property
    def may_bootstrap(self) -> bool:
        return self._bootstrap_path.exists()

    def end_bootstrap(self) -> None:
        if self.may_bootstrap:
            self._bootstrap_path.unlink()
            sync_directory(self._bootstrap_path.parent)

    def read_disk(self) -> LogSummary:
        """Also update `history`. Raises OSError or ValueError if the disk is unreadable."""
        assert not self.is_running
        self.undo_unfinished_recovery()
        self._finish_copy()
        self.history = self._stored_history = read_history(self.directory)
        return self.read_log()

    def read_log(self) -> LogSummary:
        """Unlike read_disk, change nothing, so etcd may run. Raises OSError or ValueError."""
        # With the cache, a disk that is slower than every timeout is in time for a later attempt.
        stats = [path.stat() for path in list_segments(self.directory)]
        cache_key = [(stat.st_ino, stat.st_size, stat.st_ctime_ns) for stat in stats]
        if self._cached_log is None or self._cached_log[0] != cache_key:
            self._cached_log = cache_key, read_log_summary(self.directory)
        return self._cached_log[1]

    def write_history(self, history: History) -> None:
        write_history(self.directory, history)
        self.history = self._stored_history = history

    @property
    def is_rejoining(self) -> bool:
        return self._rejoin_path.exists()

    def begin_rejoin(self) -> None:
        """Delete the data, and mark the disk, so that no cold start takes it for a damaged one."""
        assert not self.is_running
        self._rejoin_path.touch()  # An empty file needs no block of a full disk.
        sync_directory(self._rejoin_path.parent)
        shutil.rmtree(self._copied_directory, ignore_errors=True)
        self._delete_directory()

    def end_rejoin(self) -> None:
        with contextlib.suppress(OSError):  # It is absent, or the next call tries again.
            self._rejoin_path.unlink()

    def install_copy(self, directory: Path) -> None:
        """Replace the data with the synced `directory`. read_disk finishes this after a crash."""
        assert not self.is_running
        directory.rename(self._copied_directory)
        sync_directory(self.directory.parent)
        self._finish_copy()
        self.history = self._stored_history = read_history(self.directory)

    def _finish_copy(self) -> None:
        if self._copied_directory.exists():
            self._delete_directory()
            self._copied_directory.rename(self.directory)
            sync_directory(self.directory.parent)

    def _delete_directory(self) -> None:
        """The rename ensures that a crash leaves no partial log."""
        self.end_bootstrap()
        deleted_directory = self.directory.with_suffix(".deleted")
        shutil.rmtree(deleted_directory, ignore_errors=True)
        if self.directory.exists():
            self.directory.rename(deleted_directory)
            shutil.rmtree(deleted_directory)

    def replace_data(self, history: History) -> None:
        """Adopt recovered_directory. The old data stays beside it, for the operator."""
        assert not self.is_running
        write_history(self.recovered_directory, history)
        shutil.rmtree(self._previous_directory, ignore_errors=True)
        write_file_atomically(self.recovered_directory / _UNFINISHED_RECOVERY_FILE_NAME, b"")
        self.directory.rename(self._previous_directory)
        self.recovered_directory.rename(self.directory)
        sync_directory(self.directory.parent)
        self.history = self._stored_history = history

    def finish_recovery(self) -> None:
        """Make a recovery final. Until the member has voted, it must not outrank another disk."""
        if self.history != self._stored_history:
            with contextlib.suppress(OSError):  # On a full disk, the next call tries again.
                self.write_history(self.history)
        if (path := self.directory / _UNFINISHED_RECOVERY_FILE_NAME).exists():
            path.unlink()
            sync_directory(self.directory)

    def undo_unfinished_recovery(self) -> None:
        """Reverse the renames of replace_data, after a crash at any step of it or of this."""
        assert not self.is_running
        if not self._previous_directory.exists():
            return
        if (self.directory / _UNFINISHED_RECOVERY_FILE_NAME).exists():
            self.directory.rename(self.recovered_directory)
        marker_path = self.recovered_directory / _UNFINISHED_RECOVERY_FILE_NAME
        if marker_path.exists() and not self.directory.exists():
            self._previous_directory.rename(self.directory)
            sync_directory(self.directory.parent)
            shutil.rmtree(self.recovered_directory)

    def start_from_disk(self) -> None:
        """Resume the log on disk, or bootstrap. Only a cold start may decide that this is safe."""
        nodes = self._node_config.cluster.coordinators
        peer_urls = {node.name: get_peer_url(node) for node in nodes}
        self._start(peer_urls, initial_cluster_state="new" if self.may_bootstrap else "existing")

    async def start_as_learner(self, listing: MemberList) -> None:
        """Start on an empty disk, among the members in `listing`.

        etcd finds its IDs by resolving the peer URLs, also a lost member's. It fails on that name,
        or from 3.4.22 on retries it for 30 s. Given a log that has the IDs, it skips that, and
        answers the leader at the URL in the leader's requests.
        """
        peer_urls = {member.id: member.peer_urls[0] for member in listing.members}
        cluster_id = listing.header.cluster_id
        own_url = get_peer_url(self._node_config.spec)
        own_id = next((key for key, url in peer_urls.items() if url == own_url), None)
        if own_id and not all(await asyncio.gather(*map(_is_resolvable, peer_urls.values()))):
            await asyncio.to_thread(create_empty_log, self.directory, own_id, cluster_id)
        urls_by_name = {f"id-{key}": url for key, url in peer_urls.items() if key != own_id}
        urls_by_name[self._node_config.name] = own_url
        self._start(urls_by_name, initial_cluster_state="existing")

    @contextlib.asynccontextmanager
    async def run_privately(self, directory: Path, **overrides: str) -> AsyncIterator[str]:
        """Run a one-member cluster on ports that no other process uses. Yields its client URL."""
        self._start(
            {self._node_config.name: get_peer_url(self._node_config.spec)},
            data_dir=str(directory),
            listen_client_urls=self._get_listen_url(PRIVATE_CLIENT_PORT),
            listen_peer_urls=self._get_listen_url(PRIVATE_PEER_PORT),
            **overrides,
        )
        try:
            yield f"https://{self._node_config.get_local_address(PRIVATE_CLIENT_PORT)}"
        finally:
            await self.stop(timeout=5.0)

    async def wait_until_serving(self, timeout: float) -> None:
        """Wait until etcd answers its peers, or for timeout seconds."""
        url = f"https://{self._node_config.get_local_address(ETCD_PEER_PORT)}"
        connections = ConnectionPool(self._node_config.credentials.create_client_context())
        with contextlib.suppress(TimeoutError):
            async with contextlib.aclosing(connections), asyncio.timeout(timeout):
                while True:
                    with contextlib.suppress(aiohttp.ClientError, OSError):
                        status, _ = await connections.send_request(
                            url, "version", None, PEER_REQUEST_SECONDS
                        )
                        if status == 200:
                            return
                    await asyncio.sleep(0.02)

    async def stop(self, timeout: float = 0) -> None:
        """Within timeout seconds etcd can hand over its leadership; then it is killed."""
        self.collect_exit()
        if self.is_running and self._process is not None:
            self._output = None  # This exit is no failure.
            self.clear_failure()
            await stop_children([self._process], timeout)

    def _start(self, peer_urls: Mapping[str, str], **overrides: str) -> None:
        assert not self.is_running
        self.collect_exit()
        config = self._node_config
        self._cached_log = None
        # The token determines etcd's IDs, so members of different histories refuse each other.
        token_suffix = f"-{self.history.id}" if self.history.id else ""
        options = _TUNING | {
            "name": config.name,
            "data-dir": str(self.directory),
            "listen-client-urls": self._get_listen_url(ETCD_CLIENT_PORT),
            "listen-peer-urls": self._get_listen_url(ETCD_PEER_PORT),
            "advertise-client-urls": get_advertised_client_url(config.spec),
            "initial-advertise-peer-urls": get_peer_url(config.spec),
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "initial-cluster-token": config.cluster.cluster_id + token_suffix,
        }
        self.revocation_list.update_entries()
        options["client-crl-file"] = options["peer-crl-file"] = self.revocation_list.path
        for prefix in ("", "peer-"):
            options[f"{prefix}cert-file"] = str(config.credentials.certificate_path)
            options[f"{prefix}key-file"] = str(config.credentials.key_path)
            options[f"{prefix}trusted-ca-file"] = str(config.credentials.authority_path)
            options[f"{prefix}client-cert-auth"] = "true"
        options |= {name.replace("_", "-"): value for name, value in overrides.items()}
        self._process = start_child(
            [str(self.binary.path), *(f"--{name}={value}" for name, value in options.items())],
            # Nothing is inherited: an ETCD_* or proxy variable would change etcd's behavior.
            env=_GO_ENVIRONMENT,
            timer_slack_seconds=TIMER_SLACK_SECONDS,
            pass_fds=[self._lock_descriptor, self.revocation_list.descriptor],
            stderr=subprocess.PIPE,
        )
        assert self._process.stderr is not None
        self._output = EtcdOutput(self._process.stderr)

    def _get_listen_url(self, offset: int) -> str:
        """etcd binds only IP addresses. A name means IPv4, as for the node's other servers."""
        host = self._node_config.listen_host
        address = host if ":" in host else socket.gethostbyname(host)
        return f"https://{format_address(address, self._node_config.get_listen_port(offset))}"

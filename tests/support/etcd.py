"""A cluster whose nodes run only the supervisor and etcd."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

import msgspec

from lomara.config import NODE_FILE_NAME, SUPERVISOR_PORT, NodeConfig, load_node_config
from lomara.consensus.binary import find_etcd
from lomara.consensus.client import EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.log import LeadershipLost, ReplicatedLog
from lomara.consensus.membership import Membership, read_membership
from lomara.consensus.peers import SupervisorClient, SupervisorStatus
from lomara.deployment.local import LocalCluster
from lomara.protocol.errors import LomaraError
from lomara.runtime.toml import save_toml
from lomara.testing.waiting import wait_until_async


def write_etcd_wrapper(path: Path, script: str) -> Path:
    """Write an executable that has etcd's version and otherwise runs `script`, with $etcd set."""
    path.write_text(
        f"#!/bin/sh\netcd='{find_etcd().path}'\n"
        f'[ "$1" = --version ] && exec "$etcd" --version\n{script}\n'
    )
    path.chmod(0o755)
    return path


async def wait_until(
    condition: Callable[[], Coroutine[Any, Any, object]], timeout: float = 90
) -> None:
    await wait_until_async(condition, timeout, interval=0.1)


async def read_batches(log: ReplicatedLog, after_index: int = 0) -> list[bytes]:
    batches: list[bytes] = []
    while page := (await log.read(after_index + len(batches))).batches:
        batches += page
    return batches


async def acquire_log(log: ReplicatedLog) -> tuple[int, int]:
    """Take over, through any election. Returns the epoch and the head index."""
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(LomaraError):
                _, snapshot_index = await log.load()
                tail = await log.read(snapshot_index)
                if await log.acquire(tail.epoch, tail.head_index):
                    return tail.epoch + 1, tail.head_index


class EtcdCluster:
    def __init__(self, local: LocalCluster) -> None:
        self.local = local
        self.names = local.node_names

    def get_directory(self, name: str) -> Path:
        return self.local.directory.get_node_directory(name)

    def get_config(self, name: str) -> NodeConfig:
        return load_node_config(self.get_directory(name))

    @contextlib.asynccontextmanager
    async def open_log(self, name: str) -> AsyncIterator[ReplicatedLog]:
        log = ReplicatedLog(self.get_config(name))
        try:
            yield log
        finally:
            await log.close()

    async def commit(self, name: str, batch: bytes) -> None:
        """Append batch exactly once."""
        async with self.open_log(name) as log:
            while True:
                epoch, index = await acquire_log(log)
                if batch in await read_batches(log):
                    return
                with contextlib.suppress(LeadershipLost):
                    return await log.append(epoch, index + 1, batch)

    async def read(self, name: str) -> list[bytes]:
        async with self.open_log(name) as log:
            await acquire_log(log)
            return await read_batches(log)

    async def read_membership(self, name: str) -> Membership:
        """Read through the named node, and retry through any election."""
        config = self.get_config(name)
        endpoint = get_client_url(config, config.spec)
        async with asyncio.timeout(60), create_etcd_client(config) as client:
            while True:
                with contextlib.suppress(EtcdError):
                    return await read_membership(client, endpoint, config.cluster)
                await asyncio.sleep(0.1)

    async def wait_for_cluster_version(self, expected_version: str) -> None:
        config = self.get_config(self.names[0])
        async with create_etcd_client(config) as client:

            async def has_version() -> bool:
                versions = await client.get_versions(get_client_url(config, config.spec), 30)
                return versions.cluster == expected_version

            await wait_until(has_version)

    def set_binary(self, name: str, executable: Path | None) -> None:
        binary = str(executable) if executable else None
        settings = msgspec.structs.replace(self.get_config(name).settings, etcd_binary=binary)
        save_toml(self.get_directory(name) / NODE_FILE_NAME, settings)

    def start(self, *names: str) -> None:
        for name in names:
            self.local.start_node(name, module="lomara.consensus.supervisor")

    def kill(self, *names: str) -> None:
        self.local.kill_nodes(names)

    async def get_statuses(self) -> dict[str, SupervisorStatus]:
        context = self.get_config(self.names[0]).credentials.create_client_context()
        client = SupervisorClient(lambda node: node.get_public_address(SUPERVISOR_PORT), context)
        try:
            return await client.get_statuses(self.local.config.nodes)
        finally:
            await client.close()

    async def are_voters(self, *names: str) -> bool:
        statuses = await self.get_statuses()
        return all(name in statuses and statuses[name].state == "voter" for name in names)

    async def wait_for_voters(self, *names: str) -> None:
        await wait_until(lambda: self.are_voters(*names))

    async def wait_for_advice(self, name: str, text: str) -> None:
        async def has_advice() -> bool:
            statuses = await self.get_statuses()
            return name in statuses and text in statuses[name].advice

        await wait_until(has_advice)


@contextlib.contextmanager
def run_etcd_cluster(path: Path, node_count: int, **options: Any) -> Iterator[EtcdCluster]:
    find_etcd()
    with contextlib.closing(
        LocalCluster.create(path, node_count, aggregator_count=min(3, node_count), **options)
    ) as local:
        cluster = EtcdCluster(local)
        cluster.start(*cluster.names)
        asyncio.run(cluster.wait_for_voters(*cluster.names))
        yield cluster

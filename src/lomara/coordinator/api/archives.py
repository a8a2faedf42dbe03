"""Stores the records of old versions as blobs, and loads them for the API. Only the leader does."""

import asyncio
import logging
from collections.abc import Collection
from typing import Literal

import msgspec

from lomara.config import NodeConfig
from lomara.coordinator.api.operations.versions import MAX_LISTED_VERSION_COUNT, describe_version
from lomara.coordinator.replication.driver import Driver
from lomara.core.blobs import get_blob
from lomara.core.commands import ArchiveVersions
from lomara.core.state import Task
from lomara.core.tasks.archives import select_archive_records
from lomara.protocol.api import VersionInfo
from lomara.protocol.errors import LomaraError
from lomara.protocol.placement import select_storage_workers
from lomara.protocol.tensors import compute_digest
from lomara.storage.peers import BlobPeers, create_blob

ARCHIVE_INTERVAL_SECONDS = 2.0  # Real seconds.
MAX_CACHED_RECORD_COUNT = MAX_LISTED_VERSION_COUNT
MAX_CONCURRENT_LOAD_COUNT = 16

logger = logging.getLogger(__name__)


class _ArchiveContent(msgspec.Struct):
    format_version: Literal[1]
    versions: list[VersionInfo]


class VersionArchiver:
    def __init__(self, driver: Driver, node: NodeConfig) -> None:
        self._driver = driver
        self._peers = BlobPeers(node)
        self._load_slots = asyncio.Semaphore(MAX_CONCURRENT_LOAD_COUNT)
        self.records: dict[str, list[VersionInfo]] = {}  # By blob ID, the last loaded ones last.

    def close(self) -> None:
        self._peers.close()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(ARCHIVE_INTERVAL_SECONDS)
            if not self._driver.is_leader:
                self.records.clear()
                continue
            try:
                for task in list(self._driver.controller.state.tasks.values()):
                    await self._archive_records(task)
            except LomaraError as error:  # The records stay in the state until the next attempt.
                logger.warning("cannot archive version records: %s", error)

    async def _archive_records(self, task: Task) -> None:
        term, controller = self._driver.get_term(), self._driver.controller
        state, name = controller.state, task.spec.name
        if state.tasks.get(name) is not task or not (records := select_archive_records(task)):
            return
        versions = [describe_version(task, version) for version in records]
        content = msgspec.msgpack.encode(_ArchiveContent(1, versions))
        workers, fallback_workers = select_storage_workers(
            state.list_node_workers(), state.draining_nodes, state.copy_count
        )
        blob = await self._peers.store(
            create_blob(state.time, compute_digest(content), len(content)),
            memoryview(content),
            workers,
            state.copy_count,
            name,
            fallback_workers=fallback_workers,
            zones=state.zones,
            excluded_nodes=controller.health.list_excluded_aggregators(),
        )
        # In another term, the state that `content` describes may never have been committed.
        command = ArchiveVersions(name, task.id, [version.number for version in records], blob)
        term.submit(lambda leader: leader.apply(command))

    async def load_archives(self, blob_ids: Collection[str]) -> None:
        """On return, `records` has each of them that the state still references."""
        loaded = dict(zip(blob_ids, await asyncio.gather(*map(self._load, blob_ids)), strict=True))
        record_count = sum(map(len, (self.records | loaded).values()))
        for blob_id in [key for key in self.records if key not in loaded]:
            if record_count > MAX_CACHED_RECORD_COUNT:
                record_count -= len(self.records.pop(blob_id))
        self.records.update((blob_id, records) for blob_id, records in loaded.items() if records)

    async def _load(self, blob_id: str) -> list[VersionInfo]:
        if blob_id in self.records:
            return self.records[blob_id]
        async with self._load_slots:
            state = self._driver.controller.state
            if blob_id not in state.blobs:
                return []
            blob = get_blob(state, blob_id)
            content = bytearray(blob.size)
            workers = [info for info in state.list_node_workers() if info.node in blob.nodes]
            try:
                await self._peers.fetch(
                    blob, memoryview(content), workers, blob_id, asks_own_node=True
                )
            except LomaraError as error:
                message = f"cannot read the records of earlier versions: {error.message}"
                raise LomaraError("unavailable", message) from error
        return msgspec.msgpack.decode(content, type=_ArchiveContent).versions

"""The snapshot for a backup.

Encoding a large state blocks the event loop for long enough to depose a leader, so a follower
encodes it whenever one answers. With several cells, the client replays their logs instead.
"""

import asyncio
import contextlib

import aiohttp
import msgspec
from aiohttp import web

from lomara.config import NodeConfig
from lomara.consensus.cuts import CUT_PREFIX, read_cut
from lomara.coordinator.api.forwarding import POLL_INTERVAL_SECONDS, LeaderForwarder
from lomara.coordinator.api.operations.blobs import BackupStart
from lomara.coordinator.api.requests import create_envelope
from lomara.coordinator.replication.driver import Driver
from lomara.leadership.controller import Controller
from lomara.protocol.errors import LomaraError
from lomara.protocol.routes import CREATE_SNAPSHOT
from lomara.security.identity import Identity

REPLICA_PATH = "/v1/internal/replica"
# Real seconds.
CATCH_UP_TIMEOUT_SECONDS = 10.0
ENCODING_TIMEOUT_SECONDS = 20.0


class SnapshotExporter:
    def __init__(self, driver: Driver, node: NodeConfig, forwarder: LeaderForwarder) -> None:
        self._driver = driver
        self._node = node
        self._forwarder = forwarder

    async def create_snapshot(self, request: web.Request, identity: Identity | None) -> bytes:
        envelope = await create_envelope(request, CREATE_SNAPSHOT, identity)
        encoded_start = await self._forwarder.call_leader(envelope)
        if (cell_count := msgspec.json.decode(encoded_start, type=BackupStart).cell_count) > 1:
            return CUT_PREFIX + msgspec.msgpack.encode(await read_cut(self._node, cell_count))
        if not self._driver.is_leader:
            return await self._save_after(encoded_start)
        for follower in self._node.cluster.coordinators:
            if follower.name != self._node.name:
                with contextlib.suppress(aiohttp.ClientError, OSError, LomaraError):
                    return await self._forwarder.post_to_coordinator(
                        follower.name, REPLICA_PATH, encoded_start, ENCODING_TIMEOUT_SECONDS
                    )
            # Meanwhile, a download of another backup may have limited the hold to older blobs.
            self._driver.controller.deletions.record_snapshot_request()
        return await self._driver.read(Controller.save)

    async def save_replica(self, request: web.Request, identity: Identity | None) -> bytes:
        return await self._save_after(await request.read())

    async def _save_after(self, encoded_start: bytes) -> bytes:
        """Encode this follower's state once it has everything that preceded the backup."""
        start = msgspec.json.decode(encoded_start, type=BackupStart)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CATCH_UP_TIMEOUT_SECONDS):
                # Only a replica that follows another node holds nothing but committed state.
                while self._forwarder.get_leader() != self._node.name:
                    if self._driver.controller.state.time > start.cluster_time:
                        return self._driver.controller.save()
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise LomaraError("unavailable", f"{self._node.name} is not an up-to-date follower")

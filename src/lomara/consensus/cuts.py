"""Every cell's log as of one revision of etcd.

A leader sends only what it has committed, so no log of such a cut has a message that another has
yet to send.
"""

import contextlib

import msgspec

from lomara.config import NodeConfig
from lomara.consensus.client import EtcdClient
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.keys import Head, list_log_keys
from lomara.consensus.log import READ_TIMEOUT_SECONDS, LogCompacted, ReplicatedLog, decode_head
from lomara.consensus.messages import get_key
from lomara.protocol.errors import LomaraError

CUT_PREFIX = b"\xffCells1"  # Of an encoded LogCut. A snapshot begins with its format version.


class LogContent(msgspec.Struct):
    snapshot: bytes | None
    batches: list[bytes]  # Those after the snapshot.


class LogCut(msgspec.Struct):
    time_scale: float
    logs: list[LogContent]  # By cell.


async def read_heads(client: EtcdClient, cell_count: int) -> list[Head]:
    """Return every log's head, at one revision."""
    reads = [get_key(keys.head) for keys in list_log_keys(cell_count)]
    result = await client.read(reads, READ_TIMEOUT_SECONDS)
    return [decode_head(result.get_value(index)) for index in range(cell_count)]


async def read_cut(config: NodeConfig, cell_count: int) -> LogCut:
    async with contextlib.AsyncExitStack() as stack:
        logs = [ReplicatedLog(config.select_cell(cell)) for cell in range(cell_count)]
        for log in logs:
            stack.push_async_callback(log.close)
        snapshots = [await log.load() for log in logs]
        client = await stack.enter_async_context(create_etcd_client(config))
        heads, contents = await read_heads(client, cell_count), []
        for log, (snapshot, index), head in zip(logs, snapshots, heads, strict=True):
            contents.append(LogContent(snapshot, await _read_batches(log, index, head.index)))
    return LogCut(config.cluster.time_scale, contents)


async def _read_batches(log: ReplicatedLog, after_index: int, last_index: int) -> list[bytes]:
    batches: list[bytes] = []
    try:
        while after_index + len(batches) < last_index:
            batches += (await log.read(after_index + len(batches))).batches
    except LogCompacted as error:
        raise LomaraError("unavailable", f"a log was trimmed while it was read: {error}") from error
    return batches[: last_index - after_index]

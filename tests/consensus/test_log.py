"""The replicated log on a real etcd member."""

import asyncio
import itertools
import random
from collections.abc import AsyncIterator, Iterator
from typing import Any

import msgspec
import pytest
from support.etcd import EtcdCluster, acquire_log, read_batches, run_etcd_cluster, wait_until

from lomara.consensus import maintenance, snapshots
from lomara.consensus.client import EtcdClient, EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.keys import PREFIX, ROOT_KEYS
from lomara.consensus.log import (
    CHUNK_BYTES,
    CHUNKS_PER_READ,
    CHUNKS_PER_WRITE,
    SEED_FILE_NAME,
    LeadershipLost,
    LogCompacted,
    ReplicatedLog,
)
from lomara.consensus.messages import Empty, MemberStatus, delete_range, get_range


@pytest.fixture(scope="module")
def etcd(tmp_path_factory: pytest.TempPathFactory) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as cluster:
        yield cluster


@pytest.fixture
async def log(etcd: EtcdCluster) -> AsyncIterator[ReplicatedLog]:
    async with create_etcd_client(etcd.get_config("node0")) as client:
        await client.write([], [delete_range(PREFIX, PREFIX + b"\xff")], timeout=30)
    async with etcd.open_log("node0") as empty_log:
        yield empty_log


@pytest.fixture
async def other_log(etcd: EtcdCluster) -> AsyncIterator[ReplicatedLog]:
    async with etcd.open_log("node0") as second_log:
        yield second_log


async def test_batches_of_any_size_are_read_back(log: ReplicatedLog) -> None:
    assert await log.load() == (None, 0)
    assert await log.read(0) == (0, "", 0, [])
    assert await log.acquire(0, 0)
    sizes = [0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, CHUNKS_PER_WRITE * CHUNK_BYTES]
    sizes += [(CHUNKS_PER_READ + 1) * CHUNK_BYTES] + [10] * (CHUNKS_PER_READ + 5)
    expected = [random.Random(index).randbytes(size) for index, size in enumerate(sizes)]
    for index, batch in enumerate(expected, start=1):
        await log.append(1, index, batch)

    assert await read_batches(log) == expected
    assert await log.read(len(expected)) == (1, "node0", len(expected), [])


async def test_only_one_candidate_acquires_an_epoch(
    log: ReplicatedLog, other_log: ReplicatedLog
) -> None:
    assert sorted(await asyncio.gather(log.acquire(0, 0), other_log.acquire(0, 0))) == [False, True]


async def test_candidate_that_missed_a_batch_cannot_acquire(
    log: ReplicatedLog, other_log: ReplicatedLog
) -> None:
    assert await log.acquire(0, 0)
    await log.append(1, 1, b"first")
    assert not await other_log.acquire(1, 0)


async def test_deposed_leader_cannot_append(log: ReplicatedLog, other_log: ReplicatedLog) -> None:
    assert await log.acquire(0, 0)
    assert await other_log.acquire(1, 0)
    await other_log.append(2, 1, b"new leader")
    with pytest.raises(LeadershipLost):
        await log.append(1, 1, b"old leader")
    assert await read_batches(log) == [b"new leader"]


async def test_lost_replies_do_not_repeat_a_write(
    log: ReplicatedLog, monkeypatch: pytest.MonkeyPatch
) -> None:
    call = EtcdClient.call
    answered_requests = []

    async def lose_first_reply(*arguments: Any) -> Any:
        reply = await call(*arguments)
        request = arguments[3]
        if "compare" in request and request not in answered_requests:
            answered_requests.append(request)
            raise EtcdError("the reply was lost")
        return reply

    monkeypatch.setattr(EtcdClient, "call", lose_first_reply)
    assert await log.acquire(0, 0)
    await log.append(1, 1, b"first")
    await log.append(1, 2, b"second")
    assert len(answered_requests) == 3
    assert await log.read(0) == (1, "node0", 2, [b"first", b"second"])


async def test_chunks_of_an_interrupted_append_are_ignored(
    log: ReplicatedLog, other_log: ReplicatedLog, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert await log.acquire(0, 0)
    write = EtcdClient.write

    async def depose_after_write(*arguments: Any, **options: Any) -> Any:
        monkeypatch.undo()
        result = await write(*arguments, **options)
        assert await other_log.acquire(1, 0)
        return result

    monkeypatch.setattr(EtcdClient, "write", depose_after_write)
    with pytest.raises(LeadershipLost):
        await log.append(1, 1, bytes(2 * CHUNKS_PER_WRITE * CHUNK_BYTES))
    assert await read_batches(log) == []
    await other_log.append(2, 1, b"short")
    await other_log.append(2, 2, b"next")
    assert await read_batches(log) == [b"short", b"next"]


async def test_snapshot_replaces_older_snapshots_and_batches(
    etcd: EtcdCluster, log: ReplicatedLog, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(snapshots, "RETAINED_BATCH_COUNT", 2)
    epoch, _ = await acquire_log(log)
    for index in range(1, 11):
        await log.append(epoch, index, b"%d" % index)
    state = random.Random(0).randbytes(3 * snapshots.SNAPSHOT_CHUNK_BYTES)
    await asyncio.gather(log.save_snapshot(5, b"older"), log.save_snapshot(8, state))
    await log.save_snapshot(7, b"late")

    assert await log.load() == (state, 8)
    assert await read_batches(log, 5) == [b"6", b"7", b"8", b"9", b"10"]
    with pytest.raises(LogCompacted):
        await log.read(4)

    await log.save_snapshot(10, b"latest")
    async with create_etcd_client(etcd.get_config("node0")) as client:
        chunks = get_range(ROOT_KEYS.get_chunk_key(0), ROOT_KEYS.get_chunk_key(11), limit=0)
        assert len((await client.read([chunks], timeout=30)).get_values(0)) == 1


async def test_snapshot_compacts_the_history_of_etcd(etcd: EtcdCluster, log: ReplicatedLog) -> None:
    config = etcd.get_config("node0")
    async with create_etcd_client(config) as client:
        await log.save_snapshot(1, b"first")
        request = {
            "key": ROOT_KEYS.snapshot,
            "revision": (await client.read([], 30)).header.revision,
        }
        await log.save_snapshot(2, b"second")

        with pytest.raises(EtcdError, match="has been compacted"):
            await client.call(get_client_url(config, config.spec), "kv/range", request, Empty, 30)
        await client.compact_history(30)  # A duplicate request succeeds.


async def test_seed_begins_only_an_empty_log(etcd: EtcdCluster, log: ReplicatedLog) -> None:
    seed_path = etcd.get_config("node0").data_directory / SEED_FILE_NAME
    for snapshot in (b"restored", b"ignored"):
        seed_path.write_bytes(msgspec.msgpack.encode(snapshots.Seed(1, 40, snapshot)))
        assert await log.load() == (b"restored", 1)
    assert await acquire_log(log) == (41, 1)


@pytest.mark.slow
async def test_defragmentation_returns_the_space_of_a_replaced_snapshot(
    etcd: EtcdCluster, log: ReplicatedLog, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(maintenance, "DEFRAGMENTATION_BYTES", 0)
    await log.save_snapshot(1, random.Random(0).randbytes(4_000_000))
    await log.save_snapshot(2, b"small")
    config = etcd.get_config("node0")
    url = get_client_url(config, config.spec)
    async with create_etcd_client(config) as client:

        async def is_database_small() -> bool:
            await log.save_snapshot(next(indexes), b"small")  # A write releases the free pages.
            await maintenance.reclaim_space(client, url)
            status = await client.call(url, "maintenance/status", {}, MemberStatus, 30)
            return status.db_size < 1_000_000

        indexes = itertools.count(3)
        await wait_until(is_database_small)
    assert (await log.load())[0] == b"small"

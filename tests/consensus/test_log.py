"""The replicated log on a real etcd member."""

import asyncio
import itertools
import random
import time
from collections.abc import AsyncIterator, Iterator
from typing import Any

import msgspec
import pytest
from support.etcd import EtcdCluster, acquire_log, read_batches, run_etcd_cluster, wait_until

from lomara.consensus import log as log_module
from lomara.consensus import maintenance, renewal, snapshots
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
from lomara.protocol.timing import DEFAULT_TIMING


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
    assert (await log.read(0))[:4] == (0, "", 0, [])
    assert await log.acquire(0, 0)
    sizes = [0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, CHUNKS_PER_WRITE * CHUNK_BYTES]
    sizes += [(CHUNKS_PER_READ + 1) * CHUNK_BYTES] + [10] * (CHUNKS_PER_READ + 5)
    expected = [random.Random(index).randbytes(size) for index, size in enumerate(sizes)]
    for index, batch in enumerate(expected, start=1):
        await log.append(1, index, batch)

    assert await read_batches(log) == expected
    assert (await log.read(len(expected)))[:4] == (1, "node0", len(expected), [])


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
    assert (await log.read(0))[:4] == (1, "node0", 2, [b"first", b"second"])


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


async def test_each_part_of_a_large_append_shows_progress(
    log: ReplicatedLog, other_log: ReplicatedLog, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert await log.acquire(0, 0)
    write, tails = EtcdClient.write, [await other_log.read(0)]

    async def read_after_write(*arguments: Any, **options: Any) -> Any:
        result = await write(*arguments, **options)
        tails.append(await other_log.read(0))
        return result

    monkeypatch.setattr(EtcdClient, "write", read_after_write)
    await log.append(1, 1, bytes(3 * CHUNKS_PER_WRITE * CHUNK_BYTES))

    assert [tail.head_index for tail in tails] == [0, 0, 0, 1]
    assert len({tail.head_revision for tail in tails}) == 4


@pytest.mark.parametrize("is_deposed", [False, True])
async def test_slow_append_outlasts_its_timeout_unless_the_epoch_is_over(
    log: ReplicatedLog, other_log: ReplicatedLog, monkeypatch: pytest.MonkeyPatch, is_deposed: bool
) -> None:
    assert await log.acquire(0, 0)
    assert not is_deposed or await other_log.acquire(1, 0)
    monkeypatch.setattr(log_module, "WRITE_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(log_module, "SLOW_APPEND_TIMEOUT_SECONDS", 1000.0)
    call, may_commit = EtcdClient.call, asyncio.Event()

    async def hold_proposals(client: Any, endpoint: str, method: str, *arguments: Any) -> Any:
        request, response_type, _ = arguments
        if "success" in request:
            await may_commit.wait()
        reply = await call(client, endpoint, method, request, response_type, 30)
        if "success" not in request and reply.succeeded:
            may_commit.set()
        return reply

    monkeypatch.setattr(EtcdClient, "call", hold_proposals)
    if is_deposed:
        with pytest.raises(LeadershipLost, match="no quorum"):
            await log.append(1, 1, b"slow")
    else:
        monkeypatch.setattr("lomara.consensus.client.SLOWNESS_CHECK_SECONDS", 30.0)
        await log.append(1, 1, b"slow")
    monkeypatch.undo()
    assert await read_batches(other_log) == [b"slow"][is_deposed:]


@pytest.mark.parametrize("state", ["busy", "busy_before_commit", "blocked", "hung", "deposed"])
async def test_only_a_working_leader_renews_its_head(
    etcd: EtcdCluster,
    log: ReplicatedLog,
    other_log: ReplicatedLog,
    monkeypatch: pytest.MonkeyPatch,
    state: str,
) -> None:
    assert await log.acquire(0, 0)
    if state == "busy_before_commit":
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(EtcdClient, "write", lambda *_, **__: 1 / 0)
            await log.append(1, 1, b"batch")
    else:
        await log.append(1, 1, b"batch")
    assert state != "deposed" or await other_log.acquire(1, 1)
    monkeypatch.setattr(renewal, "MAX_RENEWED_SECONDS", 0.0 if state == "hung" else 1000.0)
    rewrite_head, attempts = renewal._rewrite_head, []
    monkeypatch.setattr(renewal, "_rewrite_head", lambda *x: attempts.append(rewrite_head(*x)))
    context = etcd.get_config("node0").credentials.create_client_context()
    before = await other_log.read(0)

    end_time = time.monotonic() + (0.6 if state in ("blocked", "hung") else 60)
    with renewal.renew_while_busy(lambda: log.last_append, context, DEFAULT_TIMING):
        while not attempts and time.monotonic() < end_time:
            time.sleep(0.6) if state == "blocked" else sum(range(1000))

    after = await other_log.read(0)
    assert after[:4] == before[:4]
    assert (after.head_revision > before.head_revision) == state.startswith("busy")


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

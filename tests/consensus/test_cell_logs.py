"""The logs of several cells on one etcd quorum."""

import asyncio
import contextlib
import mmap
import re

import msgspec
import pytest
from support.etcd import acquire_log, read_batches, run_etcd_cluster, wait_until

from lomara.consensus import snapshots
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.keys import PREFIX
from lomara.consensus.log import (
    RECOVERY_EPOCH_INCREMENT,
    SEED_FILE_NAME,
    LogCompacted,
    ReplicatedLog,
)
from lomara.consensus.messages import delete_range
from lomara.consensus.scrub import compare_members
from lomara.consensus.snapshots import Seed
from lomara.deployment.membership import connect_operator
from lomara.leadership.formats import encode_batch
from lomara.protocol.errors import LomaraError

CELLS = (0, 1, 10)  # The key of cell 1 is a prefix of that of cell 10.


@contextlib.asynccontextmanager
async def open_logs(etcd, name="node0"):
    logs = {cell: ReplicatedLog(etcd.get_config(name).select_cell(cell)) for cell in CELLS}
    try:
        yield logs
    finally:
        for log in logs.values():
            await log.close()


@pytest.fixture(scope="module")
def single_member(tmp_path_factory):
    with run_etcd_cluster(tmp_path_factory.mktemp("etcd"), 1, cell_count=11) as cluster:
        yield cluster


@pytest.fixture
async def logs(single_member):
    async with create_etcd_client(single_member.get_config("node0")) as client:
        await client.write([], [delete_range(PREFIX, PREFIX + b"\xff")], timeout=30)
    async with open_logs(single_member) as empty_logs:
        yield empty_logs


@pytest.fixture
def three_members(tmp_path):
    with run_etcd_cluster(tmp_path / "cluster", 3, cell_count=11) as cluster:
        yield cluster


def create_batch(cell, index=1):
    return encode_batch([]) + b"batch %d of cell %d." % (index, cell)


async def append_batches(logs, count):
    for cell, log in logs.items():
        epoch, _ = await acquire_log(log)
        for index in range(1, count + 1):
            await log.append(epoch, index, create_batch(cell, index))


async def test_takeover_of_one_log_leaves_the_others_leaders(single_member, logs):
    await append_batches(logs, 1)
    async with open_logs(single_member) as successors:
        await acquire_log(successors[1])

    for cell in (0, 10):
        await logs[cell].append(1, 2, create_batch(cell, 2))
    assert [(await log.read(0)).epoch for log in logs.values()] == [1, 2, 1]
    assert await read_batches(logs[1]) == [create_batch(1)]


@pytest.mark.parametrize("cell", CELLS)
async def test_snapshot_trims_only_its_own_log(logs, cell, monkeypatch):
    monkeypatch.setattr(snapshots, "RETAINED_BATCH_COUNT", 0)
    await append_batches(logs, 3)
    for other, log in logs.items():
        await log.save_snapshot(1, b"%d" % other)
    await logs[cell].save_snapshot(3, b"latest")

    with pytest.raises(LogCompacted):
        await logs[cell].read(1)
    for other in set(CELLS) - {cell}:
        assert await logs[other].load() == (b"%d" % other, 1)
        assert await read_batches(logs[other], 1) == [create_batch(other, x) for x in (2, 3)]


async def test_cell_waits_for_the_root_to_install_the_seed(single_member, logs):
    seed = Seed(1, 7, b"root", [b"first"])
    path = single_member.get_config("node0").data_directory / SEED_FILE_NAME
    path.write_bytes(msgspec.msgpack.encode(seed))
    with pytest.raises(LomaraError, match="the root has not installed"):
        await logs[1].load()

    assert [await log.load() for log in logs.values()] == [(b"root", 1), (b"first", 1), (None, 0)]
    assert (await logs[1].read(1)).epoch == 7


@pytest.mark.slow
async def test_scrub_finds_a_corrupt_batch_of_a_cell(three_members):
    async with open_logs(three_members) as logs:
        await append_batches(logs, 1)
    three_members.kill("node2")  # Without it, the member is not replaced.
    config = three_members.get_config("node0")
    urls = [get_client_url(config, node) for node in config.cluster.coordinators]

    async def is_corruption_found():
        path = config.data_directory / "etcd/member/snap/db"
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            for match in re.finditer(re.escape(create_batch(10)), bytes(content)):
                content[match.end() - 1] ^= 1
        async with create_etcd_client(config) as client:
            result = await compare_members(client, urls, config.cluster, include_log=True)
        return result == (urls[1:2], urls[:1])

    await wait_until(is_corruption_found, timeout=30)


@pytest.mark.slow
async def test_forced_recovery_begins_a_history_in_every_log(three_members):
    async with open_logs(three_members) as logs:
        await append_batches({cell: logs[cell] for cell in (0, 1)}, 1)
    await asyncio.sleep(1)
    three_members.kill("node1", "node2")

    async def has_lost_quorum():
        return not await three_members.are_voters("node0")

    await wait_until(has_lost_quorum)
    async with connect_operator(three_members.local.directory) as operator:
        await operator.recover_quorum()

    async with open_logs(three_members) as logs:
        positions = [await acquire_log(log) for log in logs.values()]
        assert all(epoch > RECOVERY_EPOCH_INCREMENT for epoch, _ in positions)
        batches = [await read_batches(log) for log in logs.values()]
    assert batches == [[create_batch(0)], [create_batch(1)], []]


@pytest.mark.parametrize("history_number", [0, 1_800_000_000])
async def test_log_of_an_added_cell_begins_in_the_history_of_the_root(
    single_member, logs, history_number
):
    first_epoch = history_number * RECOVERY_EPOCH_INCREMENT
    async with create_etcd_client(single_member.get_config("node0")) as client:
        await snapshots.install_seed(client, Seed(1, first_epoch + 7, b"root"))
    assert await logs[1].load() == (None, 0)
    assert await acquire_log(logs[1]) == (first_epoch + 1, 0)
    await logs[1].load()
    assert (await logs[1].read(0)).epoch == first_epoch + 1

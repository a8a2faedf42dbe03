"""A coordinator whose etcd member has a flipped bit in its database."""

import asyncio
import zlib

import pytest
from support.etcd import acquire_log, run_etcd_cluster, wait_until

from lomara.consensus.keys import HEAD_KEY
from lomara.consensus.log import LeadershipLost
from lomara.coordinator.replication.driver import Driver
from lomara.core.commands import EnrolBox
from lomara.core.state import ClusterState
from lomara.leadership.formats import encode_batch, encode_snapshot

pytestmark = pytest.mark.slow

SNAPSHOT = encode_snapshot(ClusterState(copy_count=1, enrolled_boxes={"first": "north"}), b"")
BATCH = encode_batch([EnrolBox("second", "south")])
# The stored bytes, and the offset in them of the byte to change.
TARGETS = {
    "batch": (BATCH, BATCH.index(b"south")),
    "chunk_header": (b"\1\0\0\0" + BATCH, 1),
    "snapshot": (zlib.compress(SNAPSHOT, 1), 40),
    "head_index": (b'"index":3,"token"', 8),
    "head_key": (HEAD_KEY, len(HEAD_KEY) - 1),
}


@pytest.fixture
def etcd(tmp_path):
    with run_etcd_cluster(tmp_path / "cluster", 3) as cluster:
        yield cluster


async def write_log(log):
    batches = [encode_batch([]), encode_batch([]), BATCH]
    while True:
        epoch, head_index = await acquire_log(log)
        try:
            for index, batch in enumerate(batches[head_index:], head_index + 1):
                await log.append(epoch, index, batch)
        except LeadershipLost:
            continue
        return await log.save_snapshot(1, SNAPSHOT)


async def get_voter_id(etcd, name):
    members = (await etcd.read_membership("node1")).members
    return next((x.id for x in members if x.name == name and not x.is_learner), None)


@pytest.mark.parametrize("target", TARGETS)
async def test_coordinator_uses_an_intact_copy_and_its_member_is_replaced(etcd, target):
    stored_bytes, offset = TARGETS[target]
    corrupt_bytes = bytearray(stored_bytes)
    corrupt_bytes[offset] ^= 1
    config = etcd.get_config("node0")
    database_path = config.data_directory / "etcd/member/snap/db"
    async with etcd.open_log("node0") as log:
        await write_log(log)
    corrupt_member_id = await get_voter_id(etcd, "node0")
    await etcd.read_membership("node0")  # It follows the compaction, which commits the database.
    etcd.kill(*etcd.names)
    content = database_path.read_bytes()
    assert stored_bytes in content
    database_path.write_bytes(content.replace(stored_bytes, corrupt_bytes))
    etcd.start(*etcd.names)
    await etcd.wait_for_voters(*etcd.names)

    async with etcd.open_log("node0") as log, asyncio.TaskGroup() as tasks:
        driver = Driver(config, log)
        task = tasks.create_task(driver.run())

        async def is_leader():
            return driver.is_leader

        async def is_member_replaced():
            return await get_voter_id(etcd, "node0") not in (None, corrupt_member_id)

        await wait_until(is_leader)
        assert driver.controller.state.enrolled_boxes == {"first": "north", "second": "south"}
        await wait_until(is_member_replaced)
        task.cancel()
    if target != "head_index":  # An earlier revision of the head has that index.
        assert corrupt_bytes not in database_path.read_bytes()

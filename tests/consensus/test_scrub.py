"""Corruption in a running etcd member's database that no coordinator reads."""

import asyncio
import contextlib
import mmap
import re
import zlib
from unittest import mock

import msgspec
import pytest
from support.etcd import acquire_log, run_etcd_cluster, wait_until, write_etcd_wrapper

from lomara.consensus.checksum_migration import add_missing_checksums
from lomara.consensus.checksums import (
    LogCorrupt,
    extract_payload,
    has_valid_checksum,
    put_with_checksum,
)
from lomara.consensus.client import NO_OPERATION, EtcdError
from lomara.consensus.endpoints import create_etcd_client, get_client_url
from lomara.consensus.keys import (
    AUDIT_PREFIX,
    CLUSTER_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    MEMBERSHIP_LOCK_KEY,
    get_serial_key,
)
from lomara.consensus.messages import Empty, KeyValue, TransactionResult, get_range, put_key
from lomara.consensus.repair import MemberRepair
from lomara.consensus.scrub import compare_members
from lomara.coordinator.node_audit import move_entries
from lomara.core.commands import EnrolBox
from lomara.core.state import AuditEntry
from lomara.deployment.node_list import confirm_node_list
from lomara.leadership.formats import encode_batch
from lomara.protocol.errors import LomaraError

pytestmark = pytest.mark.slow

BATCH = encode_batch([EnrolBox("first", "north")])
FORMAT_2_BATCH = b"\2" + msgspec.msgpack.encode([EnrolBox("second", "south")])
LATER_BATCH = b"\2" + msgspec.msgpack.encode([EnrolBox("third", "western")])
SNAPSHOT = bytes(range(100))
# Stored bytes, whose last one is changed.
TARGETS = {
    "batch": BATCH,
    "format_2_batch": FORMAT_2_BATCH[: FORMAT_2_BATCH.index(b"outh")],
    "later_format_2_batch": LATER_BATCH[: LATER_BATCH.index(b"tern")],
    "snapshot": zlib.compress(SNAPSHOT, 1)[:50],
    "node_list": b'"copy_count":2',
    "node_list_key": CLUSTER_KEY,
    "audit_entry": b'"target":"node7',
    "audit_key": AUDIT_PREFIX + b"request",
}


@pytest.fixture
def etcd(tmp_path):
    with run_etcd_cluster(tmp_path / "cluster", 3) as cluster:
        asyncio.run(write_records(cluster))
        yield cluster


async def retry_request(send_request):
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(EtcdError, LomaraError):
                return await send_request()
            await asyncio.sleep(0.1)


async def write_records(etcd):
    config = etcd.get_config("node0")
    for batch in (encode_batch([]), BATCH, FORMAT_2_BATCH):
        await retry_request(lambda batch=batch: etcd.commit("node0", batch))
    async with create_etcd_client(config) as client, etcd.open_log("node0") as log:
        operation = put_with_checksum(CLUSTER_KEY, msgspec.json.encode(config.cluster))
        await client.write([], [operation], timeout=60)
        await acquire_log(log)
        await retry_request(lambda: log.save_snapshot(1, SNAPSHOT))


def get_url(etcd, name):
    return get_client_url(config := etcd.get_config(name), config.spec)


def flip_last_bit(data):
    return data[:-1] + bytes([data[-1] ^ 1])


async def call_member(etcd, name, method, request, response_type):
    async with create_etcd_client(etcd.get_config(name)) as client:
        return await client.call(get_url(etcd, name), method, request, response_type, 5)


async def is_corrupt(etcd, name, target):
    values = await read_all_values(etcd, name)
    return any(flip_last_bit(TARGETS[target]) in x.key + x.value for x in values)


async def corrupt_first_member(etcd, target):
    """etcd maps its database, so it sees the change. It may not have written the record yet."""
    path = etcd.get_config("node0").data_directory / "etcd/member/snap/db"

    async def try_corruption():
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            for match in re.finditer(re.escape(TARGETS[target]), bytes(content)):
                content[match.end() - 1] ^= 1
        return await is_corrupt(etcd, "node0", target)

    await wait_until(try_corruption)


async def wait_for_repair(etcd, name, target):
    async def is_repaired():
        return not await is_corrupt(etcd, name, target)

    await wait_until(is_repaired)


async def transfer_leadership_to_first_member(etcd):
    members = (await etcd.read_membership("node0")).members
    request = {"targetID": next(member.id for member in members if member.name == "node0")}
    with contextlib.suppress(EtcdError):  # node0 may already lead.
        await call_member(etcd, "node1", "maintenance/transfer-leadership", request, Empty)


@pytest.mark.parametrize("target", ["node_list", "node_list_key"])
async def test_member_with_a_corrupt_node_list_is_replaced(etcd, target):
    await corrupt_first_member(etcd, target)

    await wait_for_repair(etcd, "node0", target)


async def store_audit_entry(etcd):
    entry = AuditEntry("", "operator", "remove_node", "node7", request_id="request")
    operation = put_with_checksum(TARGETS["audit_key"], msgspec.json.encode(entry))
    async with create_etcd_client(etcd.get_config("node0")) as client:
        await client.write([], [operation], timeout=60)


@pytest.mark.parametrize("target", ["audit_entry", "audit_key"])
async def test_member_with_a_corrupt_audit_entry_is_replaced(etcd, target):
    await store_audit_entry(etcd)
    await corrupt_first_member(etcd, target)

    await wait_for_repair(etcd, "node0", target)


async def test_audit_entry_needs_a_second_copy(etcd):
    etcd.kill("node2")  # Without it, the member is not replaced.
    driver = mock.Mock(execute=mock.AsyncMock())
    driver.controller.state.audit_log = []

    async def is_refused():
        await store_audit_entry(etcd)
        await corrupt_first_member(etcd, "audit_entry")
        async with create_etcd_client(etcd.get_config("node0")) as client:

            async def read_from_database(operations, timeout):
                """etcd answers a read-only transaction from an intact buffer of recent writes."""
                return await client.write([], [*operations, NO_OPERATION], timeout=timeout)

            client.read = read_from_database
            try:
                await move_entries(driver, client)
            except LomaraError as error:
                return "no member confirms" in error.message
        assert all(call.args[0].entry.target == "node7" for call in driver.execute.mock_calls)

    await wait_until(is_refused)


@pytest.mark.parametrize("target", ["batch", "snapshot"])
async def test_intact_member_leads_before_a_rejoin(etcd, target):
    config = etcd.get_config("node2")
    etcd.kill("node2")
    await transfer_leadership_to_first_member(etcd)
    await corrupt_first_member(etcd, target)

    async def is_intact_member_leader():
        async with create_etcd_client(config) as client:
            membership = await etcd.read_membership("node0")
            await MemberRepair(client, config).ensure_intact_leader(membership)
        status = await call_member(etcd, "node1", "maintenance/status", {}, dict)
        return status.get("leader") == status["header"]["member_id"]

    await wait_until(lambda: retry_request(is_intact_member_leader))


@pytest.mark.parametrize("target", ["batch", "later_format_2_batch"])
async def test_rejoined_node_does_not_keep_the_corruption_of_a_leader(etcd, tmp_path, target):
    # After a Raft snapshot and a restart, a leader sends its database instead of its log.
    wrapper = write_etcd_wrapper(tmp_path / "etcd", 'exec "$etcd" "$@" --snapshot-count=1')
    for name in etcd.names:
        etcd.set_binary(name, wrapper)
    for _ in range(2):
        etcd.kill(*etcd.names)
        etcd.start(*etcd.names)
        await etcd.wait_for_voters(*etcd.names)
    await retry_request(lambda: etcd.commit("node2", LATER_BATCH))
    assert not await is_corrupt(etcd, "node2", target)
    etcd.kill("node2")
    await transfer_leadership_to_first_member(etcd)
    await corrupt_first_member(etcd, target)

    etcd.start("node2")
    await etcd.wait_for_voters("node2")

    await wait_for_repair(etcd, "node2", target)


async def test_node_does_not_adopt_a_list_that_only_one_member_has(etcd):
    config = etcd.get_config("node0")
    corrupt_list = msgspec.structs.replace(config.cluster, copy_count=3)
    stored = KeyValue(CLUSTER_KEY, msgspec.json.encode(corrupt_list))
    etcd.kill("node2")  # Without it, the member is not replaced.
    await corrupt_first_member(etcd, "node_list")

    async with create_etcd_client(config) as client:
        with pytest.raises(LomaraError, match="no quorum"):
            await confirm_node_list(client, config, stored)


async def test_batch_without_a_checksum_needs_a_second_copy(etcd):
    await corrupt_first_member(etcd, "format_2_batch")

    async with etcd.open_log("node0") as log:

        async def read_tail():
            try:
                return await log.read(2)
            except LogCorrupt as error:
                log.avoid_corrupt_member(error.message)
                raise

        assert (await retry_request(read_tail)).batches == [FORMAT_2_BATCH]


async def test_one_of_two_members_finds_its_corrupt_batch_and_stops_leading(etcd):
    config = etcd.get_config("node0")
    etcd.kill("node2")
    await transfer_leadership_to_first_member(etcd)
    await corrupt_first_member(etcd, "format_2_batch")

    async def is_intact_member_leader():
        async with create_etcd_client(config) as client:
            repair = MemberRepair(client, config)
            await repair.scrub_member()
            assert not await repair.remove_corrupt_member()  # The quorum needs it.
        status = await call_member(etcd, "node1", "maintenance/status", {}, dict)
        return status.get("leader") == status["header"]["member_id"]

    await wait_until(lambda: retry_request(is_intact_member_leader))


@pytest.mark.parametrize("target", [name for name in TARGETS if name != "later_format_2_batch"])
async def test_corrupt_one_of_two_members_is_identified_without_a_third_copy(etcd, target):
    config, urls = etcd.get_config("node0"), [get_url(etcd, name) for name in etcd.names]
    outdated_list = msgspec.structs.replace(config.cluster, group_commit=False)
    await store_audit_entry(etcd)
    etcd.kill("node2")
    await corrupt_first_member(etcd, target)

    async with create_etcd_client(config) as client:
        result = await compare_members(client, urls, outdated_list, include_log=True)

    assert result.corrupt_endpoints == urls[:1]


async def store_plain_values(etcd):
    """Store what an earlier release did, and return the payloads that a migration keeps."""
    config = etcd.get_config("node0")
    payloads = {
        CLUSTER_KEY: msgspec.json.encode(config.cluster),
        GENERATION_KEY: b"0",
        MEMBERSHIP_LOCK_KEY: b'{"node":"","retired_ids":[]}',
        get_serial_key("node0", "abc"): b"abc",
    }
    head = b'{"epoch":50,"leader":"node1","index":3,"token":""}'
    operations = [put_key(key, value) for key, value in (payloads | {HEAD_KEY: head}).items()]
    async with create_etcd_client(config) as client:
        await client.write([], operations, timeout=60)
    return payloads


async def read_all_values(etcd, name):
    request = {"success": [get_range(b"/", b"0", 1000), NO_OPERATION]}
    result = await retry_request(
        lambda: call_member(etcd, name, "kv/txn", request, TransactionResult)
    )
    return result.get_values(0)


async def test_migration_adds_checksums_to_the_confirmed_values(etcd):
    payloads = await store_plain_values(etcd)
    await corrupt_first_member(etcd, "node_list")

    async with etcd.open_log("node0") as log, etcd.open_log("node1") as follower:
        await retry_request(follower.load)
        await acquire_log(log)
        assert (await retry_request(lambda: follower.read(2))).batches == [FORMAT_2_BATCH]
    async with create_etcd_client(etcd.get_config("node0")) as client:
        await retry_request(lambda: add_missing_checksums(client))

    for name in etcd.names:
        values = await read_all_values(etcd, name)
        assert all(map(has_valid_checksum, values))
        assert {x.key: extract_payload(x) for x in values if x.key in payloads} == payloads


async def test_earlier_release_can_read_the_lock_until_the_first_takeover(etcd):
    await store_plain_values(etcd)

    etcd.kill("node2")
    etcd.start("node2")
    await etcd.wait_for_voters("node2")

    stored_lock = (await etcd.read_membership("node0")).stored_lock
    assert msgspec.json.decode(stored_lock.value)["node"] == "node2"

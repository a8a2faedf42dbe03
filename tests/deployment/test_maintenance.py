"""`lomara cluster wait`, and what a drain and a clean stop wait for."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace
from support.commands import run_lomara
from support.held_boxes import UPDATE, HeldHost, start_box, submit_task
from support.scripted_worker import wait_until

from lomara.config import get_bulk_offset
from lomara.deployment.maintenance import list_stop_blockers
from lomara.protocol.api import ClusterStatus, NodeStatus
from lomara.protocol.box import Receipt
from lomara.protocol.values import BYTES_PER_MEGABIT

DOWN = {"role": "unreachable", "problem": "down", "is_voter": False, "is_storing": False}


def create_status(node_count, first_node=None, **fields):
    nodes = [
        NodeStatus(f"node{index}", "follower", False, 1, 0, 0, is_voter=True, is_storing=True)
        for index in range(node_count)
    ]
    nodes[0] = replace(nodes[0], **first_node or {})
    status = ClusterStatus("", "node1", 1, 0, 1, node_count // 2 + 1, nodes, [], *[0] * 6, [])
    return replace(status, **fields)


@pytest.mark.parametrize(
    ("status", "expected_blocker"),
    [
        (create_status(3), None),
        (create_status(1), None),
        (create_status(5, DOWN | {"draining": True}), None),
        (create_status(3, leader=None), "no leader"),
        (create_status(5, DOWN), "node0: down"),
        (create_status(3, {"is_voter": False}), "node0 does not vote"),
        (create_status(3, {"role": "no_quorum"}), "node0 does not vote"),
        (create_status(3, {"is_storing": False}), "node0 has not listed"),
        (create_status(3, DOWN | {"draining": True}), "2 coordinators vote"),
        (create_status(3, {"draining": True, "is_storing": False}), "2 aggregators"),
        (create_status(3, under_replicated_blob_count=4), "4 blobs have fewer than 2"),
        (create_status(3, unspread_blob_count=1), "another zone"),
    ],
)
def test_blockers_of_a_stop(status, expected_blocker):
    blockers = list_stop_blockers(status)

    assert expected_blocker in blockers[0] if expected_blocker else blockers == []


async def run_command(cluster, *arguments):
    profile = ("--profile", cluster.directory.operator_directory)
    return await asyncio.to_thread(run_lomara, "cluster", *arguments, *profile)


@pytest.mark.slow
async def test_rolling_restart_loses_no_lease(start_cluster):
    cluster = start_cluster().cluster
    hosts = {seconds: HeldHost() for seconds in (2, 10, 25, 40)}  # By the upload's duration.
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        submit_task(client, min_updates=len(hosts), target_updates=len(hosts), max_versions=1)
        for index, (seconds, host) in enumerate(hosts.items()):
            uplink_mbps = len(UPDATE) / BYTES_PER_MEGABIT / seconds
            await start_box(stack, cluster, f"sim-{index}", uplink_mbps, host, f"node{index % 3}")
        await wait_until(lambda: all(host.is_training for host in hosts.values()))
        for host in hosts.values():
            host.may_upload.set()

        for name in cluster.node_names:
            was_leader = client.get_status().leader == name
            await asyncio.to_thread(cluster.stop_nodes, [name])
            assert ("is stopping" in cluster.get_log_path(name).read_text()) >= was_leader
            refusal = await run_command(cluster, "wait", "--timeout", "0")
            assert (refusal.returncode, name in refusal.stderr) == (1, True)
            cluster.start_node(name)
            assert (await run_command(cluster, "wait", "--timeout", "120")).returncode == 0

        await wait_until(lambda: client.get_task("task").latest.number, timeout=120)
        leases = {update.lease for update in client.get_manifest("task", 1).updates}
    assert leases == {host.grants[0].lease for host in hosts.values()}


@pytest.mark.slow
async def test_drain_waits_for_an_upload_within_its_bound(start_cluster):
    cluster, host = start_cluster().cluster, HeldHost()
    host.may_upload.set()
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        submit_task(client, min_updates=2)
        box = await start_box(stack, cluster, "sim-0", len(UPDATE) / BYTES_PER_MEGABIT / 40, host)
        await wait_until(lambda: box.uplink.pacers)
        addresses = {x.get_public_address(get_bulk_offset(0)): x.name for x in cluster.config.nodes}
        name = addresses[host.grants[0].bulk_address]

        bounded = await run_command(cluster, "drain", name, "--upload-timeout", "0")
        assert "still has 1 uploads" in bounded.stderr
        complete = await run_command(cluster, "drain", name)

        assert (complete.returncode, complete.stderr) == (0, "")
        assert client.list_pending_leases("task").leases == [host.grants[0].lease]
        await wait_until(lambda: host.answers)
    assert host.answers[0] == Receipt(host.grants[0].lease)


@pytest.mark.slow
async def test_drain_hands_the_leadership_over(start_cluster):
    injector = start_cluster()
    (name,) = await injector.select_nodes("leader")

    assert (await run_command(injector.cluster, "drain", name)).returncode == 0

    assert injector.cluster.get_status().leader not in (name, None)

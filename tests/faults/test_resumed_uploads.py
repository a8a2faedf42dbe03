"""An upload continues where it was after its worker has restarted."""

import asyncio
import contextlib
import itertools
import time

import numpy as np
import pytest
from support.held_boxes import HeldHost, start_box, submit_task
from support.scripted_worker import wait_until

from lomara.agent.pacing import Pacer
from lomara.config import get_bulk_offset
from lomara.deployment.maintenance import wait_until_safe
from lomara.protocol.box import EXTENSION_FEATURE, Receipt
from lomara.protocol.tensors import serialize_tensors
from lomara.protocol.values import BYTES_PER_MEGABIT
from lomara.simulation.faults.gateways import GatewayPlan
from lomara.storage.checkpoints import INDEX_FILE_NAME, read_index
from lomara.storage.upload_log import LOG_FILE_NAME, UploadLog

pytestmark = pytest.mark.slow

WEIGHT = np.random.default_rng(0).standard_normal(200_000, np.float32)
UPDATE = serialize_tensors({"weight": WEIGHT})
MODEL = serialize_tensors({"weight": np.zeros_like(WEIGHT)})
UPLOAD_SECONDS = 30


@pytest.fixture
def resumed_offsets(monkeypatch):
    offsets, set_offset = [], Pacer.set_offset

    def record_offset(pacer, offset):
        offsets.append(offset)
        set_offset(pacer, offset)

    monkeypatch.setattr(Pacer, "set_offset", record_offset)
    return offsets


def get_mbps(upload_seconds):
    return len(UPDATE) / BYTES_PER_MEGABIT / upload_seconds


def list_checkpoints(node_directory):
    paths = node_directory.glob(f"spool/*/{INDEX_FILE_NAME}")
    return [(path.parent, item) for path in paths for item in read_index(path.parent)]


def count_saved_bytes(node_directory):
    return sum(item.segments[-1].end_offset for _, item in list_checkpoints(node_directory))


def find_upload_node(cluster, host):
    address = host.grants[0].bulk_address
    nodes = cluster.config.nodes
    return next(x.name for x in nodes if x.get_public_address(get_bulk_offset(0)) == address)


async def start_two_boxes(stack, cluster, host):
    """Return a client, and the box of `host`. Its update waits for a box that keeps training."""
    client, other_host = stack.enter_context(cluster.create_client()), HeldHost()
    box = await start_box(stack, cluster, "sim-0", 1000.0, host, "node0")
    await start_box(stack, cluster, "sim-1", 1000.0, other_host, "node0")
    await wait_until(lambda: client.get_status().online_box_count == 2)
    submit_task(client, MODEL, min_updates=2, train_seconds=100)
    await wait_until(lambda: host.is_training and other_host.is_training)
    assert host.grants[0].bulk_address == other_host.grants[0].bulk_address
    return client, box


async def assert_update_is_published(client, host, expected=WEIGHT):
    await wait_until(lambda: host.answers or set(host.outcomes) - {"uploaded"}, timeout=120)
    assert host.answers[:1] == [Receipt(host.grants[0].lease)]
    await wait_until(lambda: client.get_task("task").latest.number == 1, timeout=120)
    published = client.pull_model("task", 1).to_numpy()["weight"]
    np.testing.assert_allclose(published, expected, rtol=3e-7)  # A mean of three has a rounding.


@pytest.mark.parametrize("fault", ["kill", "stop", "power_loss", "gateway"])
async def test_upload_resumes_at_the_offset_that_survived(start_cluster, resumed_offsets, fault):
    plan = GatewayPlan({"site": 1}, hold_seconds=1) if fault == "gateway" else None
    injector, host = start_cluster(gateway_plan=plan), HeldHost(UPDATE)
    host.may_upload.set()
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(injector.cluster.create_client())
        box = await start_box(stack, injector.cluster, "sim-0", get_mbps(UPLOAD_SECONDS), host)
        await box.connected.wait()
        await wait_until(lambda: not plan or client.list_gateways()[0].box_count)
        submit_task(client, MODEL, min_updates=1, target_updates=1, max_versions=1)
        await wait_until(lambda: host.grants)
        node = injector.gateways.node_names[0] if plan else find_upload_node(injector.cluster, host)
        groups = injector.get_groups(node)
        directory = groups.get_node_directory(node)
        await wait_until(lambda: count_saved_bytes(directory) > 0.7 * len(UPDATE), timeout=90)

        await asyncio.to_thread(groups.stop_nodes if fault == "stop" else groups.kill_nodes, [node])
        min_offset = max_offset = count_saved_bytes(directory)
        if fault == "power_loss":
            [(spool_directory, checkpoint)] = list_checkpoints(directory)
            max_offset = int(0.65 * len(UPDATE))
            min_offset = max(x.end_offset for x in checkpoint.segments if x.end_offset < max_offset)
            with (spool_directory / str(checkpoint.file_number)).open("r+b") as file:
                file.seek(max_offset)
                file.write(bytes(4096))
        groups.start_node(node)

        await assert_update_is_published(client, host)
        assert min_offset <= resumed_offsets[-1] <= max_offset
        await wait_until(lambda: not list_checkpoints(directory))


@pytest.mark.parametrize("fault", ["kill", "stop"])
async def test_small_upload_resumes_from_the_log(start_cluster, resumed_offsets, fault):
    weight = WEIGHT[:25_000]
    update, model = (serialize_tensors({"weight": x}) for x in (weight, np.zeros_like(weight)))
    injector, host = start_cluster(), HeldHost(update)
    host.may_upload.set()

    def count_logged_bytes():
        logs = [UploadLog(x.parent, None) for x in directory.glob(f"spool/*/{LOG_FILE_NAME}")]
        return sum(len(x.content) for log in logs for x in log.read_uploads().values())

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(injector.cluster.create_client())
        mbps = len(update) / BYTES_PER_MEGABIT / UPLOAD_SECONDS
        box = await start_box(stack, injector.cluster, "sim-0", mbps, host)
        await box.connected.wait()
        submit_task(client, model, min_updates=1, target_updates=1, max_versions=1)
        await wait_until(lambda: host.grants)
        node = find_upload_node(injector.cluster, host)
        groups = injector.get_groups(node)
        directory = groups.get_node_directory(node)
        await wait_until(lambda: count_logged_bytes() > 0.7 * len(update), timeout=90)

        await asyncio.to_thread(groups.stop_nodes if fault == "stop" else groups.kill_nodes, [node])
        expected_offset = count_logged_bytes()
        groups.start_node(node)

        await assert_update_is_published(client, host, weight)
        assert resumed_offsets[-1] == expected_offset
        await wait_until(lambda: not list(directory.glob(f"spool/*/{LOG_FILE_NAME}")))


async def test_complete_upload_is_not_sent_again_after_a_restart(start_cluster, resumed_offsets):
    """The worker holds the update for a sum with another, which is still training."""
    injector, host = start_cluster(), HeldHost(UPDATE)
    cluster = injector.cluster
    async with contextlib.AsyncExitStack() as stack:
        _, box = await start_two_boxes(stack, cluster, host)
        directory = cluster.get_node_directory(node := find_upload_node(injector.cluster, host))
        box.uplink.mbps = get_mbps(10)
        host.may_upload.set()
        await wait_until(lambda: count_saved_bytes(directory) == len(UPDATE))
        box.uplink.mbps = get_mbps(600)
        assert host.outcomes == ["uploaded"] and not host.answers

        await injector.start_fault("kill", [node])
        injector.end_fault("kill", [node])

        await wait_until(lambda: host.answers, timeout=90)
    assert host.answers[0] == Receipt(host.grants[0].lease)
    assert resumed_offsets[-1] == len(UPDATE)


async def test_lease_outlasts_its_deadline_by_the_time_that_its_worker_lost(start_cluster):
    injector, host = start_cluster(), HeldHost(UPDATE)
    cluster, loop = injector.cluster, asyncio.get_running_loop()
    host.may_upload.set()
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        features = (EXTENSION_FEATURE,)
        box = await start_box(stack, cluster, "sim-0", get_mbps(20), host, features=features)
        await box.connected.wait()
        submit_task(client, MODEL, min_updates=1, round_seconds=27, max_staleness=0)
        await wait_until(lambda: host.is_training)
        deadline = loop.time() + host.grants[0].timeout_seconds
        await wait_until(lambda: box.uplink.pacers[0].moved_bytes > 0.75 * len(UPDATE))

        await injector.start_fault("wipe", [find_upload_node(injector.cluster, host)])

        await wait_until(lambda: host.outcomes, timeout=60)
        assert loop.time() > deadline + 5
        await assert_update_is_published(client, host)


async def test_resumed_upload_gets_further_checkpoints(start_cluster):
    injector, host = start_cluster(), HeldHost(UPDATE)
    cluster = injector.cluster
    host.may_upload.set()
    async with contextlib.AsyncExitStack() as stack:
        box = await start_box(stack, cluster, "sim-0", get_mbps(UPLOAD_SECONDS), host)
        submit_task(stack.enter_context(cluster.create_client()), MODEL, min_updates=1)
        await wait_until(lambda: host.grants)
        node = find_upload_node(cluster, host)
        directory = cluster.get_node_directory(node)
        await wait_until(lambda: count_saved_bytes(directory) > 0.4 * len(UPDATE), timeout=90)
        box.uplink.mbps /= 4  # So that no other worker gets more of it during the restart.

        await asyncio.to_thread(cluster.kill_nodes, [node])
        restored_bytes = count_saved_bytes(directory)
        cluster.start_node(node)

        await wait_until(lambda: count_saved_bytes(directory) > restored_bytes, timeout=120)
        assert count_saved_bytes(directory) < len(UPDATE)


async def test_deadline_stands_still_with_the_clusters_time(start_cluster):
    """Otherwise the box ends a suspended lease before the scheduler resumes it."""
    injector, host, outage_seconds = start_cluster(), HeldHost(UPDATE), 8
    cluster = injector.cluster
    async with contextlib.AsyncExitStack() as stack:
        submit_task(stack.enter_context(cluster.create_client()), MODEL, min_updates=1)
        box = await start_box(stack, cluster, "sim-0", 1000.0, host, features=(EXTENSION_FEATURE,))
        await wait_until(lambda: host.is_training)
        (lease,) = box._leases.values()
        deadline, start_time = lease._deadline, time.monotonic()

        await injector.start_fault("kill", cluster.node_names)
        await asyncio.sleep(outage_seconds)
        injector.end_fault("kill", cluster.node_names)
        await wait_until(box.connected.is_set, timeout=90)

        assert outage_seconds - 2 < lease._deadline - deadline < time.monotonic() - start_time + 2


async def test_clean_stop_commits_the_updates_that_wait_for_a_sum(start_cluster, resumed_offsets):
    injector, host = start_cluster(), HeldHost(UPDATE)
    cluster = injector.cluster
    async with contextlib.AsyncExitStack() as stack:
        client, box = await start_two_boxes(stack, cluster, host)
        box.uplink.mbps = get_mbps(2)
        host.may_upload.set()
        node = find_upload_node(injector.cluster, host)
        await wait_until(lambda: box.uplink.pacers and box.uplink.pacers[0].moved_bytes)

        await asyncio.to_thread(cluster.stop_nodes, [node])

        assert client.list_pending_leases("task").leases == [host.grants[0].lease]
        await wait_until(lambda: host.answers)
    assert (host.answers[0], resumed_offsets) == (Receipt(host.grants[0].lease), [])


async def test_long_uploads_outlast_repeated_faults_of_the_leaders_node(start_cluster):
    """Each upload needs most of its lease's time, and meets the faults of several nodes."""
    injector, hosts = start_cluster(), [HeldHost(UPDATE) for _ in range(3)]
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(injector.cluster.create_client())
        for index, host in enumerate(hosts):
            host.may_upload.set()
            arguments = (f"sim-{index}", get_mbps(40), host, f"node{index}", (EXTENSION_FEATURE,))
            await start_box(stack, injector.cluster, *arguments)
        await wait_until(lambda: client.get_status().online_box_count == len(hosts))
        submit_task(client, MODEL, min_updates=len(hosts), round_seconds=50, max_staleness=0)
        await wait_until(lambda: all(host.is_training for host in hosts))

        for action in itertools.cycle(("kill", "kill", "pause")):
            if all(host.outcomes for host in hosts):
                break
            nodes = await injector.select_nodes("leader")
            await injector.start_fault(action, nodes)
            await asyncio.sleep(2)
            injector.end_fault(action, nodes)
            await asyncio.to_thread(wait_until_safe, client, 90)
            await asyncio.sleep(2)

        for host in hosts:
            await assert_update_is_published(client, host)

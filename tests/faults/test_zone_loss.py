"""Real nodes lose a zone's processes and disks, or the links between their zones."""

import asyncio
import contextlib

import pytest
from support.held_boxes import HeldHost, start_box, submit_task
from support.scripted_worker import wait_until

from lomara.protocol.box import Receipt
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.workload import Scale
from lomara.verification.history import Ack, FaultStart, VersionPublished

pytestmark = pytest.mark.slow

TASK_COUNT = 8
WORKLOAD = """
name = "zones"
seed = 1
duration_seconds = 260
datasets = [{ name = "notes" }]
tenants = [{ name = "tenant" }]

[[fleet.classes]]
name = "standard"
box_count = 40
slot_count = 2
compute_units = 2
uplink_mbps = [5, 10]
downlink_mbps = [50, 50]
""" + "".join(
    f"""
[[tasks]]
name = "task{index}"
tenant = "tenant"
dataset = "notes"
model = "text"
compute_units = 1
min_updates = 2
update_mb = 0.05
train_seconds = 20
round_seconds = 50
"""
    for index in range(TASK_COUNT)
)


async def lose_leader_zone(injector, clock, record):
    await clock.sleep_until(90)
    status = await injector.wait_for_leader()
    (zone,) = (zone for zone in status.zones if status.leader in zone.nodes)
    await injector.start_fault("wipe", zone.nodes)
    record(FaultStart(clock.get_time(), "wipe", tuple(zone.nodes)))


def test_loss_of_a_zone_loses_no_update_and_stops_no_task(tmp_path):
    (path := tmp_path / "workload.toml").write_text(WORKLOAD)
    options = BenchOptions(aggregator_count=6, zones=tuple("aabbcc"), drive_faults=lose_leader_zone)

    report, events = run_workload(path, Scale(time_scale=8), options)

    (fault_time,) = (event.time for event in events if isinstance(event, FaultStart))
    versions = [event for event in events if isinstance(event, VersionPublished)]
    waiting_leases = {x.lease for x in events if isinstance(x, Ack) and x.time < fault_time}
    waiting_leases.difference_update(*(x.leases for x in versions if x.time < fault_time))
    assert len(waiting_leases) >= 30
    assert waiting_leases.difference(*(x.leases for x in versions)) == set()
    assert len({x.task for x in versions if x.due_time > fault_time}) == TASK_COUNT
    assert report.promises["exactly_once"].verdict == "kept"


async def test_receipt_rests_on_one_zone_only_while_the_other_is_down(start_cluster):
    injector = start_cluster(zones="aab")
    cluster, host = injector.cluster, HeldHost()

    def count_confined_blobs():
        return cluster.get_status().zones[0].confined_blob_count

    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(cluster.create_client())
        submit_task(client, min_updates=2)
        await injector.start_fault("wipe", ["node2"])
        await start_box(stack, cluster, "sim-0", 1000.0, host, "node0")
        host.may_upload.set()

        await wait_until(lambda: any(isinstance(x, Receipt) for x in host.answers))
        status = await asyncio.to_thread(client.get_status)
        assert {worker.node for worker in status.workers} == {"node0", "node1"}
        await wait_until(lambda: count_confined_blobs() == 2)

        injector.end_fault("wipe", ["node2"])
        await wait_until(lambda: count_confined_blobs() == 0)

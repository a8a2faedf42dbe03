"""A real cluster preempts the leases of a stopped task, and publishes all that it acknowledged."""

import asyncio

import pytest

from lomara.client import Client
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.workload import Scale
from lomara.verification.history import Ack, LeaseEnd, LeaseStart, TaskStop, VersionPublished

pytestmark = pytest.mark.slow

# The fast boxes have receipts by then, the slow ones still train, and the first round is open.
STOP_SECONDS = 150
WORKLOAD = """
name = "preemption"
seed = 5
duration_seconds = 300
datasets = [{ name = "notes" }]
tenants = [{ name = "emergency" }]

[fleet]
speed_sigma = 0.6

[[fleet.classes]]
name = "standard"
box_count = 60
slot_count = 1
compute_units = 1
uplink_mbps = [10, 20]
downlink_mbps = [50, 50]
max_suspended_leases = 0
""" + "".join(
    f"""
[[tasks]]
name = "{name}"
tenant = "emergency"
dataset = "notes"
model = "text"
update_mb = 0.01
compute_units = 1
min_updates = 1
start_seconds = {start_seconds}
train_seconds = {train_seconds}
round_seconds = {round_seconds}
"""
    for name, start_seconds, train_seconds, round_seconds in [
        ("stopped", 0, 250, 300),
        ("arriving", STOP_SECONDS + 10, 20, 20),
    ]
)


@pytest.mark.parametrize("stop_task", [Client.pause_task, Client.cancel_task])
def test_preemption_of_a_stopped_task_loses_no_acknowledged_update(tmp_path, stop_task):
    async def stop_first_task(injector, clock, record):
        await clock.sleep_until(STOP_SECONDS)
        record(TaskStop(clock.get_time(), "stopped"))
        with injector.cluster.create_client() as client:
            await asyncio.to_thread(stop_task, client, "stopped")

    path = tmp_path / "workload.toml"
    path.write_text(WORKLOAD)
    options = BenchOptions(directory=tmp_path, drive_faults=stop_first_task)

    report, events = run_workload(path, Scale(time_scale=20), options)

    assert not report.is_broken, report.promises
    assert report.promises["exactly_once"].verdict == "kept"
    starts = [event for event in events if isinstance(event, LeaseStart)]
    boxes = {start.lease: start.box for start in starts if start.tasks == ("stopped",)}
    ends = [event for event in events if isinstance(event, LeaseEnd) and event.lease in boxes]
    revocations = [end for end in ends if end.outcome == "revoked"]
    receipts = [event for event in events if isinstance(event, Ack) and event.lease in boxes]
    versions = [e for e in events if isinstance(e, VersionPublished) and e.task == "stopped"]
    assert revocations
    assert receipts[0].time < revocations[0].time < versions[0].time
    arriving_boxes = {start.box for start in starts if start.tasks == ("arriving",)}
    assert not arriving_boxes.isdisjoint(boxes[end.lease] for end in revocations)
    published_leases = [lease for version in versions for lease in version.leases]
    assert sorted(published_leases) == sorted(receipt.lease for receipt in receipts)
    assert all(version.sketch is not None for version in versions)

"""Suspension on real clusters: of a real agent's trainer, and of a fleet across a failover."""

import asyncio

import numpy as np
import psutil
import pytest
from support.agent_cluster import (
    client,  # noqa: F401
    create_token,
    wait_until,
)
from support.agents import run_agent
from support.policies import write_policy
from support.sites import has_exited

from lomara.client import TaskSpec
from lomara.simulation.bench.workload import BenchOptions, run_workload
from lomara.simulation.workload import Scale, WorkloadEvent
from lomara.testing.waiting import wait_until_async
from lomara.verification.history import Ack, FaultStart, LeaseEnd, LeaseResume, LeaseSuspend

pytestmark = pytest.mark.slow

ARRIVAL_SECONDS = 60
WORKLOAD = """
name = "suspension"
seed = 5
duration_seconds = 300
datasets = [{ name = "notes" }]
tenants = [{ name = "first" }, { name = "second" }, { name = "arriving" }]

[fleet]
speed_sigma = 0.2
borrow_uplink = true

[[fleet.classes]]
name = "standard"
box_count = 40
slot_count = 2
compute_units = 2
uplink_mbps = [0.1, 0.2]
downlink_mbps = [1, 1]
""" + "".join(
    f"""
[[tasks]]
name = "{name}"
tenant = "{name}"
dataset = "notes"
model = "text"
compute_units = 1
min_updates = 1
start_seconds = {start_seconds}
update_mb = {update_mb}
train_seconds = {train_seconds}
round_seconds = {round_seconds}
"""
    for name, start_seconds, update_mb, train_seconds, round_seconds in [
        ("first", 0, 1.5, 20, 300),
        ("second", 0, 0.1, 200, 300),
        ("arriving", ARRIVAL_SECONDS, 0.05, 30, 40),
    ]
)


async def kill_leader_during_suspension(injector, clock, record):
    """The first suspension is later if the fleet has idle slots when the third task arrives.

    That depends on the real time between the first two submissions. A lease of `second` trains
    for 200 s, so until then a box stops running it only to suspend it.
    """
    leased_boxes = set()
    with injector.cluster.create_client() as cluster_client:
        site = cluster_client.get_site("site-0")

        async def has_suspended_leases():
            boxes = await asyncio.to_thread(site.list_boxes)
            running_boxes = {box.name for box in boxes if "second" in box.running_tasks}
            leased_boxes.update(running_boxes)
            return clock.get_time() >= 90 and len(leased_boxes - running_boxes) >= 2

        await wait_until_async(has_suspended_leases, timeout=60, interval=0.05)
    kill = WorkloadEvent(clock.get_time(), "kill", "leader", duration_seconds=40)
    await injector.run_events([kill], clock, record)


def test_leases_suspended_before_a_failover_are_resumed_and_published(tmp_path):
    path = tmp_path / "workload.toml"
    path.write_text(WORKLOAD)
    options = BenchOptions(directory=tmp_path, drive_faults=kill_leader_during_suspension)

    report, events = run_workload(path, Scale(time_scale=20), options)

    def list_leases(event_type, start_time=0.0, end_time=np.inf):
        matches = (event for event in events if isinstance(event, event_type))
        return {event.lease for event in matches if start_time <= event.time < end_time}

    assert not report.is_broken, report.promises
    (fault,) = [event for event in events if isinstance(event, FaultStart)]
    suspended = list_leases(LeaseSuspend, end_time=fault.time)
    assert suspended & list_leases(LeaseResume, fault.time) & list_leases(Ack)
    assert any(len(event.upload_rates or ()) > 2 for event in events if isinstance(event, LeaseEnd))


def submit_task(client, name, seconds, **keys):  # noqa: F811
    keys |= {"dataset": "data", "trainer": "trainer", "min_updates": 1}
    spec = TaskSpec(name=name, tenant=name, train_seconds=seconds, round_seconds=seconds, **keys)
    return client.submit_task(spec, {"weight": np.zeros(4, np.float32)})


def test_real_trainer_makes_way_for_another_task_and_ends_when_cancelled(client, tmp_path):  # noqa: F811
    capacity = {"slot_count": 1, "compute_units": 1, "uplink_mbps": 900, "downlink_mbps": 900}
    policy = write_policy(tmp_path / "box", capacity=capacity)
    child_path = tmp_path / "box/lomara-agent/tasks/long/child"
    with run_agent(policy, create_token(client)):
        submit_task(client, "long", 500, config={"mode": "hang"})
        wait_until(lambda: child_path.exists() and child_path.read_text())
        child = psutil.Process(int(child_path.read_text()))

        assert client.get_task("long").share.outlook.limiting_setting == "dataset"
        outlook = submit_task(client, "short", 5, max_versions=1, target_updates=1).outlook
        assert (outlook.fleet_fraction, outlook.limiting_setting) == (0.5, "weight")
        wait_until(lambda: client.get_task("short").status == "finished")
        wait_until(lambda: child.status() != psutil.STATUS_STOPPED)
        assert not has_exited(child.pid)

        client.cancel_task("long")
        wait_until(lambda: has_exited(child.pid))
    assert "lease suspended" in policy.with_name("agent.log").read_text()

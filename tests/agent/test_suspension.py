"""Suspension of real trainers and transfers, against a scripted worker."""

import asyncio
import os
import subprocess
import sys
from functools import partial

import numpy as np
import psutil
import pytest
from deterministic.environment import VirtualLoop
from msgspec.structs import replace
from support import suspended_trainers
from support.echo_box import CAPACITY, EchoHost, EchoWork, expect_release
from support.policies import write_policy
from support.scripted_worker import wait_until
from support.sites import get_delta, has_exited, run_lease, run_site
from support.trainer_processes import ONE_SLOT, is_stopped, read_process_ids

from lomara.agent import pacing
from lomara.agent.box import Box
from lomara.agent.pacing import DeadlineUnreachableError, Link, Pacer
from lomara.protocol.box import Release, Revoke, SetSlices
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.tasks import Member
from lomara.protocol.tensors import serialize_tensors


@pytest.mark.slow
async def test_pytorch_result_is_unchanged_by_suspensions(worker, tmp_path):
    pytest.importorskip("torch")
    tensors = suspended_trainers.create_network().state_dict()
    worker.model = bytes(serialize_tensors({k: v.numpy() for k, v in tensors.items()}))
    policy = write_policy(tmp_path, "suspended_trainers:train_network", capacity=ONE_SLOT)
    directory = tmp_path / "lomara-agent/tasks/task"
    steps_path = directory / "steps"
    async with run_site(worker, policy):
        await worker.send_grant("box:1")
        await wait_until(lambda: steps_path.exists() and steps_path.stat().st_size)
        trainer = psutil.Process(int((directory / "pid").read_text()))
        process_ids = [trainer.pid, *(child.pid for child in trainer.children())]
        # The same training takes the only slot, and runs from start to end.
        await worker.send_grant("box:2", members=[Member("other")], slices={"box:1": 0.0})
        await wait_until(lambda: all(map(is_stopped, process_ids)))
        step_count = steps_path.stat().st_size
        await expect_release(worker, "box:2", "uploaded")
        assert steps_path.stat().st_size == step_count < suspended_trainers.STEP_COUNT

        for uplink_mbps in (100.0, 0.0, 200.0, 0.0, 300.0):
            await worker.send_message(SetSlices({"box:1": uplink_mbps}))
            await wait_until(lambda: is_stopped(trainer.pid) == (uplink_mbps == 0))  # noqa: B023
        await expect_release(worker, "box:1", "uploaded")

    assert len(process_ids) == 2
    assert np.abs(get_delta(worker, "box:1")["0.weight"]).max() > 0
    assert worker.uploads["box:1"][1] == worker.uploads["box:2"][1]


async def test_whole_process_tree_stops_continues_and_is_revoked(worker, tmp_path):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(2, np.float32)}))
    directory = tmp_path / "lomara-agent/tasks/task"
    async with run_site(worker, write_policy(tmp_path, "suspended_trainers")) as hello:
        await worker.send_grant("box:1")
        process_ids = await read_process_ids(directory)
        await worker.send_message(SetSlices({"box:1": 0.0}))
        await wait_until(lambda: all(map(is_stopped, process_ids)))
        worker.drop_control_connection()
        assert (await worker.welcome_box()).running == ["box:1"]
        await worker.send_message(SetSlices({"box:1": 5.0}))
        await wait_until(lambda: not any(map(is_stopped, process_ids)))
        await worker.send_message(SetSlices({"box:1": 0.0}))
        await worker.send_message(Revoke("box:1"))

        await expect_release(worker, "box:1", "revoked")
        await wait_until(lambda: all(map(has_exited, process_ids)))
    assert (hello.capacity.max_suspended_leases, hello.capacity.borrows_uplink) == (2, False)


async def test_process_of_a_lease_revoked_while_suspended_serves_the_next(worker, tmp_path):
    worker.model = bytes(serialize_tensors({"weight": np.zeros(2, np.float32)}))
    async with run_site(worker, write_policy(tmp_path)):
        await worker.send_grant("box:1")
        await worker.send_message(SetSlices({"box:1": 0.0}))
        await asyncio.sleep(0.1)
        await worker.send_message(Revoke("box:1"))
        await worker.receive_message(Release)

        assert (await run_lease(worker, "box:2")).outcome == "uploaded"


STOPPING_AGENT = """
import asyncio, pathlib, sys
from lomara.agent.site.policy import TrainerPolicy
from lomara.agent.site.processes import TrainerProcess
from lomara.agent.site.programs import Program
from lomara.agent.site.sources import SourceFiles

async def main():
    policy = TrainerPolicy(entry="trainers", directory=sys.argv[1])
    sources = SourceFiles(pathlib.Path(policy.directory), pathlib.Path(policy.python))
    process = TrainerProcess(Program("trainer", policy), 1, pathlib.Path(sys.argv[2]), sources)
    await process.wait_until_loaded()
    process.set_stopped(True)
    await asyncio.sleep(600)

asyncio.run(main())
"""


async def test_stopped_trainer_exits_when_its_agent_is_killed(tmp_path):
    arguments = [os.path.dirname(suspended_trainers.__file__), tmp_path / "trainer.log"]
    with subprocess.Popen([sys.executable, "-c", STOPPING_AGENT, *arguments]) as agent:
        try:
            list_children = partial(psutil.Process(agent.pid).children, recursive=True)
            await wait_until(lambda: any(is_stopped(child.pid) for child in list_children()))
            subreaper, trainer = list_children()
        finally:
            agent.kill()

    await wait_until(lambda: has_exited(trainer.pid) and has_exited(subreaper.pid))


@pytest.fixture
async def host(worker, monkeypatch):
    monkeypatch.setattr(EchoWork, "set_suspended", lambda *_: None, raising=False)
    echo_host, capacity = EchoHost(), replace(CAPACITY, max_suspended_leases=1)
    async with (
        worker.create_connector() as connector,
        worker.run_box(box := Box("box", "site", capacity, echo_host, connector)),
    ):
        echo_host.box = box
        yield echo_host


async def test_draining_box_releases_a_grant_that_has_suspended_its_lease(worker, host):
    await worker.send_grant("box:1")
    await host.wait_for_work()
    draining = asyncio.create_task(host.box.drain())

    await worker.send_grant("box:2", slot_count=2, slices={"box:1": 0.0})

    await expect_release(worker, "box:2", "revoked")
    draining.cancel()


@pytest.mark.slow
async def test_suspended_lease_uploads_nothing_and_expires(worker, host):
    await worker.send_grant("box:1", timeout_seconds=2.0)
    work = await host.wait_for_work()
    await worker.send_grant("box:2", slot_count=2, slices={"box:1": 0.0})
    await host.wait_for_work(1)
    work.may_finish.set()

    await expect_release(worker, "box:1", "expired")
    assert not worker.uploads


@pytest.mark.parametrize("slices", [{"box:2": 700.0}, {"box:1": 0.0, "box:2": 0.0}])
async def test_box_refuses_slices_beyond_its_uplink_or_its_room(worker, host, slices):
    for index in range(2):
        await worker.send_grant(f"box:{index + 1}")
        await host.wait_for_work(index)
    await worker.send_message(SetSlices(slices))

    for lease in slices:
        await expect_release(worker, lease, "revoked")


async def test_suspension_of_a_lost_grant_releases_it(worker, host):
    await worker.send_message(SetSlices({"box:1": 0.0, "box:2": 5.0}))
    await expect_release(worker, "box:1", "revoked")
    for lease in ("box:1", "box:2"):
        await worker.send_grant(lease)

    assert (await host.wait_for_work()).grant.lease == "box:2"


@pytest.fixture
def run_virtually(monkeypatch):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        monkeypatch.setattr(
            pacing, "time", type("Clock", (), {"monotonic": runner.get_loop().time})
        )
        yield runner.run


async def send_megabits(link, megabits, start_time=0.0, changes=(), deadline=1000, **options):
    """Send on a slice of 4 Mbps, and return the end time. `changes` has (time, slice) pairs."""
    loop, size = asyncio.get_running_loop(), megabits * 125_000
    await asyncio.sleep(start_time)
    pacer = Pacer(link, 4, size, deadline, REAL_TIME_CLOCK, max_mbps=10, **options)

    def set_slice(mbps):
        pacer.slice_mbps = mbps
        link.update_rates()

    for time, mbps in changes:
        loop.call_at(time, set_slice, mbps)
    with pacer:
        while pacer.moved_bytes < size:
            await pacer.acquire(size - pacer.moved_bytes)
    return loop.time()


def test_new_slice_applies_within_a_chunk(run_virtually):
    transfer = send_megabits(
        Link(10, 20), 100, changes=[(0.5, 0), (100, 1), (150, 8)], deadline=160
    )
    assert run_virtually(transfer) == pytest.approx(156, abs=0.01)


def test_suspended_transfer_ends_when_the_whole_uplink_would_not_suffice(run_virtually):
    async def get_end_time():
        with pytest.raises(DeadlineUnreachableError):
            await send_megabits(Link(10), 100, changes=[(5, 0)], deadline=50)
        return asyncio.get_running_loop().time()

    assert run_virtually(get_end_time()) == pytest.approx(42, abs=0.01)


@pytest.mark.parametrize(
    ("borrowable_mbps", "is_second_fixed", "expected_times"),
    [(0, False, [50, 15]), (10, False, [24, 13]), (10, True, [24, 15])],
)
def test_upload_borrows_idle_uplink_and_gives_it_back(
    run_virtually, borrowable_mbps, is_second_fixed, expected_times
):
    link = Link(10, 20)
    link.borrowable_mbps = borrowable_mbps

    async def send_both():
        second = send_megabits(link, 40, start_time=5, is_fixed=is_second_fixed)
        return await asyncio.gather(send_megabits(link, 200), second)

    assert run_virtually(send_both()) == pytest.approx(expected_times, abs=0.01)

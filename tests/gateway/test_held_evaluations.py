"""The evaluations that wait at a real gateway with min_sum_size."""

import asyncio
import os
import signal

import pytest
from gateway.test_held_updates import start_leases, wait_in_thread
from support.gateways import submit_task
from support.waiting import wait_until

from lomara.protocol.box import Evaluation, Grant, Release
from lomara.protocol.placement import rank_workers

pytestmark = pytest.mark.slow

# Stops the clocks of the worker's drain and of its parent's SIGKILL. test_draining.py has both.
CLOCK_INJECTOR = """
import logging, sys, types
from lomara.runtime import children

def stop_clock(record):
    if record.msg == "draining":
        sys.modules[record.name].time = children.time
    return True

children.time = types.SimpleNamespace(monotonic=lambda: 0.0)
logging.getLogger("lomara.aggregator.draining").addFilter(stop_clock)
"""


async def send_result(client, box, loss, outcome):
    task = box.grant.members[0].task
    running_count = client.get_task(task).running_count
    box.send(Evaluation(box.grant.lease, 10, {task: {"loss": loss}}))
    box.send(Release(box.grant.lease, outcome))
    if outcome == "evaluated":
        await wait_in_thread(lambda: client.get_task(task).running_count < running_count)


async def check_mean(client, task, expected_loss, expected_count):
    await wait_in_thread(lambda: client.get_version(task).evaluation_count)
    version = client.get_version(task)
    assert version.evaluation == {"loss": pytest.approx(expected_loss)}
    assert version.evaluation_count == expected_count


async def test_evaluations_count_although_training_fails(client, start_gateway, create_box):
    start_gateway("failing", min_sum_size=2)
    submit_task(client, "failing", evaluation_box_count=2, min_updates=2)
    for box, loss in zip(await start_leases(create_box, "failing", 2), (1, 2), strict=True):
        await send_result(client, box, loss, "failed")

    await check_mean(client, "failing", 1.5, 2)


async def test_restart_keeps_held_evaluations_and_those_of_running_leases(
    client, start_gateway, create_box
):
    gateway = start_gateway("kept", min_sum_size=3)
    submit_task(client, "kept", max_versions=0, evaluation_box_count=3)
    first, second, running = await start_leases(create_box, "kept", 3)
    await send_result(client, first, 1, "evaluated")
    await send_result(client, second, 2, "evaluated")

    gateway.process.terminate()
    await asyncio.to_thread(gateway.process.wait)
    await wait_in_thread(lambda: not gateway.get_status().worker_count)
    await asyncio.to_thread(gateway.start)
    await running.connect(running=(running.grant.lease,))
    await send_result(client, running, 6, "evaluated")

    await check_mean(client, "kept", 3, 3)
    assert not list(gateway.directory.glob("state/held/*/*"))


async def test_stop_keeps_the_evaluations_in_transit(
    client, start_gateway, create_box, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(CLOCK_INJECTOR)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    gateway = start_gateway("transit", min_sum_size=3)
    submit_task(client, "transit", max_versions=0, evaluation_box_count=3)
    *boxes, running = await start_leases(create_box, "transit", 3)

    # The event loop is blocked, so the boxes send without having seen the stop.
    gateway.process.terminate()
    wait_until(
        lambda: "draining" in gateway.read_log() or gateway.process.poll() is not None,
        interval=0.01,
    )
    for box, loss in zip(boxes, (1, 4), strict=True):
        box.send(Evaluation(box.grant.lease, 10, {"transit": {"loss": loss}}))
        box.send(Release(box.grant.lease, "evaluated"))
    await wait_in_thread(lambda: gateway.process.poll() is not None)
    await wait_in_thread(lambda: not gateway.get_status().worker_count)
    await asyncio.to_thread(gateway.start)
    for box in boxes:  # A worker without a leader does not wait for the release's commit.
        await box.connect(running=(box.grant.lease,))
        box.send(Release(box.grant.lease, "evaluated"))
    await running.connect(running=(running.grant.lease,))
    await send_result(client, running, 10, "evaluated")

    await check_mean(client, "transit", 5, 3)


async def test_evaluation_joins_its_pool_when_the_collecting_gateway_returns(
    client, start_gateway, create_box
):
    gateways = [start_gateway("pair", name, min_sum_size=3) for name in ("pair-a", "pair-b")]
    by_worker = {f"pair/{gateway.name}/0": gateway for gateway in gateways}
    collector, other = map(by_worker.get, rank_workers("pair", by_worker))
    submit_task(client, "pair", max_versions=0, evaluation_box_count=3)
    first, second, third = [await create_box("pair", index) for index in range(3)]
    for box, gateway in ((first, collector), (second, other), (third, other)):
        await box.connect(f"pair@{gateway.get_control_address()}")
        box.grant = await box.receive(Grant)
    await send_result(client, first, 1, "evaluated")

    collector.process.terminate()
    await asyncio.to_thread(collector.process.wait)
    await wait_in_thread(lambda: not collector.get_status().worker_count)
    await send_result(client, second, 4, "evaluated")
    await asyncio.to_thread(collector.start)
    await send_result(client, third, 10, "evaluated")

    await check_mean(client, "pair", 5, 3)


async def test_crash_keeps_the_held_evaluations(client, start_gateway, create_box):
    gateway = start_gateway("crash", min_sum_size=3)
    submit_task(client, "crash", max_versions=0, evaluation_box_count=3)
    first, second, running = await start_leases(create_box, "crash", 3)
    await send_result(client, first, 1, "evaluated")
    await send_result(client, second, 2, "evaluated")

    def count_saved_evaluations():
        paths = gateway.directory.glob("state/held/*/*.evaluations")
        return sum(path.read_bytes().count(b'"lease"') for path in paths)

    await wait_in_thread(lambda: count_saved_evaluations() == 2)
    gateway.kill()
    await wait_in_thread(lambda: not gateway.get_status().worker_count)
    await asyncio.to_thread(gateway.start)
    await running.connect(running=(running.grant.lease,))
    await send_result(client, running, 6, "evaluated")

    await check_mean(client, "crash", 3, 3)
    assert not list(gateway.directory.glob("state/held/*/*"))


async def test_mean_that_becomes_due_during_a_pause_is_reported_in_the_next_session(
    client, start_gateway, create_box
):
    gateway = start_gateway("paused", min_sum_size=2)
    absent = await create_box("paused", 2)
    await absent.connect()
    absent.control.socket.abort()  # The pool waits for this box.
    await wait_in_thread(lambda: not client.get_site("paused").list_boxes()[0].is_online)
    submit_task(client, "paused", evaluation_box_count=3, min_updates=2)
    for box, loss in zip(await start_leases(create_box, "paused", 2), (1, 2), strict=True):
        box.send(Evaluation(box.grant.lease, 10, {"paused": {"loss": loss}}))
        await box.upload(1)
    await wait_in_thread(lambda: not client.get_task("paused").running_count)

    os.killpg(gateway.process.pid, signal.SIGSTOP)
    client.update_task("paused", {"evaluation_box_count": 2})
    await wait_in_thread(lambda: not gateway.get_status().worker_count)
    os.killpg(gateway.process.pid, signal.SIGCONT)

    await check_mean(client, "paused", 1.5, 2)


async def test_pause_keeps_an_evaluation_without_min_sum_size(client, start_gateway, create_box):
    gateway = start_gateway("unpooled")
    submit_task(client, "unpooled", evaluation_box_count=1)
    (box,) = await start_leases(create_box, "unpooled", 1)

    os.killpg(gateway.process.pid, signal.SIGSTOP)
    await wait_in_thread(lambda: not gateway.get_status().worker_count)
    box.send(Evaluation(box.grant.lease, 10, {"unpooled": {"loss": 2}}))
    os.killpg(gateway.process.pid, signal.SIGCONT)

    await check_mean(client, "unpooled", 2, 1)

"""The evaluations that wait at real gateways with min_sum_size."""

import asyncio
import os
import signal

import pytest
from support.gateways import submit_task
from support.waiting import wait_until

from lomara.protocol.box import Evaluation, Grant, Release

pytestmark = pytest.mark.slow


def send_result(box, loss):
    box.send(Evaluation(box.grant.lease, 10, {box.grant.members[0].task: {"loss": loss}}))
    box.send(Release(box.grant.lease, "evaluated"))


async def stop_gateway(gateway):
    gateway.process.terminate()
    await asyncio.to_thread(gateway.process.wait)
    await asyncio.to_thread(wait_until, lambda: not gateway.get_status().worker_count)


async def check_mean(client, task, expected_loss, expected_count):
    await asyncio.to_thread(wait_until, lambda: client.get_version(task).evaluation_count)
    version = client.get_version(task)
    assert version.evaluation == {"loss": pytest.approx(expected_loss)}
    assert version.evaluation_count == expected_count


async def test_results_at_two_gateways_share_one_mean(client, start_gateway, create_box):
    gateways = [start_gateway("pair", name, min_sum_size=3) for name in ("pair-a", "pair-b")]
    submit_task(client, "pair", max_versions=0, evaluation_box_count=3)
    boxes = [await create_box("pair", index) for index in range(3)]
    for index, box in enumerate(boxes):
        await box.connect(f"pair@{gateways[index % 2].get_control_address()}")
    for box, loss in zip(boxes, (1, 4, 10), strict=True):
        box.grant = await box.receive(Grant)
        send_result(box, loss)

    await check_mean(client, "pair", 5, 3)


@pytest.mark.parametrize("fault", ["crash", "stop", "pause"])
async def test_held_result_is_leased_again_after_a_fault(client, start_gateway, create_box, fault):
    gateway = start_gateway(fault, min_sum_size=2)
    submit_task(client, fault, max_versions=0, evaluation_box_count=2)
    finished, running = boxes = [await create_box(fault, index) for index in range(2)]
    for box in boxes:
        await box.connect()
    for box in boxes:
        await box.start_lease()
    send_result(finished, 100)
    await asyncio.to_thread(wait_until, lambda: client.get_task(fault).running_count == 1)

    if fault == "crash":
        gateway.kill()
    elif fault == "stop":
        await stop_gateway(gateway)
    else:
        os.killpg(gateway.process.pid, signal.SIGSTOP)
    await asyncio.to_thread(wait_until, lambda: not gateway.get_status().worker_count)
    if fault != "pause":
        await asyncio.to_thread(gateway.start)
    else:
        os.killpg(gateway.process.pid, signal.SIGCONT)
        await asyncio.to_thread(wait_until, lambda: gateway.get_status().worker_count)
    await running.connect(running=(running.grant.lease,))
    send_result(running, 6)
    await finished.connect()
    await finished.start_lease()
    send_result(finished, 2)

    await check_mean(client, fault, 4, 2)
    assert not list(gateway.directory.glob("state/held/*/*"))


@pytest.mark.parametrize("stopped_index", [0, 1])
async def test_mean_is_complete_when_one_of_two_gateways_returns(
    client, start_gateway, create_box, stopped_index
):
    site = f"return{stopped_index}"
    gateways = [start_gateway(site, f"{site}-{name}", min_sum_size=3) for name in "ab"]
    stopped, other = gateways[stopped_index], gateways[1 - stopped_index]
    submit_task(client, site, max_versions=0, evaluation_box_count=3)
    first, second, third = boxes = [await create_box(site, index) for index in range(3)]
    for box, gateway in zip(boxes, (stopped, other, other), strict=True):
        await box.connect(f"{site}@{gateway.get_control_address()}")
    for box in boxes:
        box.grant = await box.receive(Grant)
    send_result(first, 100)
    await asyncio.to_thread(wait_until, lambda: client.get_task(site).running_count == 2)

    await stop_gateway(stopped)
    send_result(second, 4)
    await asyncio.to_thread(stopped.start)
    send_result(third, 10)
    await first.connect(f"{site}@{stopped.get_control_address()}")
    first.grant = await first.receive(Grant)
    send_result(first, 1)

    await check_mean(client, site, 5, 3)


async def evaluate_next_lease(box, loss):
    await box.start_lease()
    assert box.grant.evaluate
    send_result(box, loss)


@pytest.mark.parametrize("max_versions", [0, 1])
async def test_pause_loses_no_evaluation_without_min_sum_size(
    client, start_gateway, create_box, max_versions
):
    name = f"unpooled{max_versions}"
    gateway = start_gateway(name)
    submit_task(client, name, evaluation_box_count=1, max_versions=max_versions)
    box = await create_box(name, 0)
    await box.connect()
    await box.start_lease()
    if box.grant.train:
        await box.upload(1)
        await box.start_lease()
    assert box.grant.evaluate

    os.killpg(gateway.process.pid, signal.SIGSTOP)
    await asyncio.to_thread(wait_until, lambda: not gateway.get_status().worker_count)
    send_result(box, 2)
    os.killpg(gateway.process.pid, signal.SIGCONT)
    await asyncio.to_thread(wait_until, lambda: gateway.get_status().worker_count)
    await box.connect()
    # The Hello has ended the first lease, so its result is now either committed or lost.
    if not client.get_version(name).evaluation_count:
        await evaluate_next_lease(box, 2)

    await check_mean(client, name, 2, 1)


async def test_sum_does_not_wait_for_a_lease_that_its_box_has_replaced(
    client, start_gateway, create_box
):
    start_gateway("replaced", hold_seconds=600)
    submit_task(client, "replaced")
    box = await create_box("replaced", 0)
    await box.connect()
    await box.start_lease()

    await box.connect()  # As a restarted agent, which lists no lease.
    await box.start_lease()
    await box.upload(1)

    await asyncio.to_thread(wait_until, lambda: client.get_task("replaced").acknowledged_count)

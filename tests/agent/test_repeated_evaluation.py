"""Which evaluations a box repeats on its next control connection."""

import asyncio

import pytest
from agent.test_box import CAPACITY, EchoHost
from support.scripted_worker import wait_until

from lomara.agent.box import Box
from lomara.agent.lease import Lease
from lomara.protocol.box import Evaluation, Hello, Message, SiteGateways


@pytest.fixture
def upload_event(monkeypatch):
    """Every lease's upload waits for this event."""
    event, upload_update = asyncio.Event(), Lease._upload_update

    async def delay_upload(lease, update):
        await event.wait()
        await upload_update(lease, update)

    monkeypatch.setattr(Lease, "_upload_update", delay_upload)
    return event


@pytest.fixture
async def box(worker, upload_event):
    async with worker.create_connector() as connector:
        running_box = Box("box", "site", CAPACITY, EchoHost(), connector)
        async with worker.run_box(running_box):
            yield running_box


async def disconnect_after_evaluation(worker, box):
    await worker.send_grant("box:1", evaluate=True)
    (await box._host.wait_for_work()).may_finish.set()
    evaluation = await worker.receive_message(Evaluation)
    worker.drop_control_connection()
    await worker.receive_message(Hello)
    return evaluation


async def receive_evaluations(worker):
    """Return those that precede the refusal of a new grant."""
    await worker.send_grant("box:2", dataset="unknown")
    messages = []
    while (message := await worker.receive_message(Message)).lease != "box:2":
        messages.append(message)
    return [message for message in messages if isinstance(message, Evaluation)]


@pytest.mark.parametrize("is_ended_before_welcome", [False, True])
async def test_evaluation_is_repeated_before_the_release(
    worker, box, upload_event, is_ended_before_welcome
):
    evaluation = await disconnect_after_evaluation(worker, box)
    if is_ended_before_welcome:
        upload_event.set()
        await wait_until(lambda: not box._leases)
    await worker.send_welcome()
    upload_event.set()

    assert await worker.receive_message(Evaluation) == evaluation


@pytest.mark.parametrize("reason", ["revoked", "abandoned"])
async def test_stopped_lease_repeats_no_evaluation(worker, box, reason):
    await disconnect_after_evaluation(worker, box)
    box.abandon_leases(lambda grant: reason == "abandoned")
    await worker.send_welcome(("box:1",) if reason == "revoked" else ())

    assert await receive_evaluations(worker) == []


async def test_policy_change_covers_a_lease_that_ended_after_the_hello(worker, box):
    await disconnect_after_evaluation(worker, box)
    box._leases["box:1"].stop("expired")
    await wait_until(lambda: not box._leases)
    box.abandon_leases(lambda grant: True)
    await worker.send_welcome()

    assert await receive_evaluations(worker) == []


@pytest.mark.parametrize(("first_size", "second_size"), [(1, 2), (2, 1), (2, 2)])
async def test_min_sum_size_forbids_a_repetition(worker, box, first_size, second_size):
    selector = box._selector
    selector._is_address_allowed = lambda address: True  # The scripted worker is no gateway.
    selector.record_gateways(SiteGateways((), first_size), "site@gateway:1")
    box._context.requires_gateway = False
    await disconnect_after_evaluation(worker, box)
    box._connector.gateways.update("site", SiteGateways((), second_size), is_from_gateway=True)
    await worker.send_welcome()

    assert await receive_evaluations(worker) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.340: the Hello ends the lease")
async def test_lease_that_ends_without_a_connection_repeats_its_evaluation(
    worker, box, upload_event
):
    evaluation = await disconnect_after_evaluation(worker, box)
    upload_event.set()
    await wait_until(lambda: not box._leases)
    worker.drop_control_connection()
    await worker.welcome_box()

    assert await receive_evaluations(worker) == [evaluation]

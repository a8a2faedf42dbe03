"""Which evaluations a box repeats on its next control connection."""

import asyncio

import pytest
from agent.test_box import CAPACITY, EchoHost
from support.scripted_worker import wait_until

from lomara.agent.box import Box
from lomara.agent.evaluations import MAX_REPETITION_COUNT
from lomara.agent.lease import Lease
from lomara.protocol.box import Evaluation, EvaluationReceipt, Hello, Message, Release, SiteGateways
from lomara.protocol.evaluation_scopes import CLUSTER_SCOPE

NO_REPETITION = pytest.mark.xfail(strict=True, raises=AssertionError, reason="7.340")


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
async def box(worker, upload_event, monkeypatch):
    monkeypatch.setattr("lomara.agent.box._MAX_RETRY_SECONDS", 0.05)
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


@NO_REPETITION
async def test_lease_that_ends_without_a_connection_repeats_its_evaluation(
    worker, box, upload_event
):
    evaluation = await disconnect_after_evaluation(worker, box)
    upload_event.set()
    await wait_until(lambda: not box._leases)
    worker.drop_control_connection()
    await worker.welcome_box()

    assert await receive_evaluations(worker) == [evaluation]


async def reconnect_box(worker, scope):
    """Return the messages that precede the next Hello."""
    worker.evaluation_scope = scope
    worker.drop_control_connection()
    messages = []
    while not isinstance(message := await worker.receive_message(Message), Hello):
        messages.append(message)
    return messages


async def finish_lease(worker, box, scope):
    """Return the unacknowledged evaluation of a lease that has ended at a worker of `scope`."""
    await reconnect_box(worker, scope)
    await worker.send_welcome()
    await worker.send_grant("box:1", evaluate=True)
    (await box._host.wait_for_work()).may_finish.set()
    evaluation = await worker.receive_message(Evaluation)
    await worker.receive_message(Release)
    await box.wait_for_answers()
    return evaluation


@pytest.mark.parametrize(
    ("first_scope", "second_scope"),
    [
        (CLUSTER_SCOPE, CLUSTER_SCOPE),
        ("", CLUSTER_SCOPE),
        ("process", "process"),
        pytest.param("process", "other", marks=NO_REPETITION),
    ],
)
async def test_ended_lease_repeats_its_evaluation_until_a_welcome(
    worker, box, upload_event, first_scope, second_scope
):
    upload_event.set()
    evaluation = await finish_lease(worker, box, first_scope)

    for _ in range(2):
        assert await reconnect_box(worker, second_scope) == [evaluation]
    await worker.send_welcome()
    assert await receive_evaluations(worker) == []
    assert await reconnect_box(worker, second_scope) == []


@pytest.mark.parametrize(
    ("first_scope", "second_scope"),
    [("process", "other"), ("process", CLUSTER_SCOPE), ("process", ""), (CLUSTER_SCOPE, "process")],
)
async def test_running_lease_repeats_no_evaluation_in_another_scope(
    worker, box, first_scope, second_scope
):
    await reconnect_box(worker, first_scope)
    await worker.send_welcome()
    worker.evaluation_scope = second_scope
    await disconnect_after_evaluation(worker, box)
    await worker.send_welcome()

    assert await receive_evaluations(worker) == []


@pytest.mark.parametrize("reason", ["receipt", "policy", "min_sum_size", "refusals"])
async def test_ended_lease_stops_repeating_its_evaluation(worker, box, upload_event, reason):
    upload_event.set()
    evaluation = await finish_lease(worker, box, CLUSTER_SCOPE)
    if reason == "receipt":
        await worker.send_message(EvaluationReceipt(evaluation.lease))
        await receive_evaluations(worker)
    elif reason == "policy":
        box.abandon_leases(lambda grant: True)
    elif reason == "min_sum_size":
        box._selector._is_address_allowed = lambda address: True
        box._connector.gateways.update("site", SiteGateways((), 2), is_from_gateway=True)
        box.require_gateway(True)
    else:
        for _ in range(MAX_REPETITION_COUNT):
            assert await reconnect_box(worker, CLUSTER_SCOPE) == [evaluation]

    assert await reconnect_box(worker, CLUSTER_SCOPE) == []

"""What a box sees of real workers, message by message."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import numpy as np
import pytest
from support.scripted_box import LENGTH, ScriptedBox, _name_numbers, create_update, get_address

from lomara.config import get_bulk_offset
from lomara.deployment.local import LocalCluster
from lomara.protocol import box as control
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import serialize_tensors
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity
from lomara.transport import messages
from lomara.transport.pool import receive_reply


class Scenario:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.client = cluster.create_client()
        self.task = f"task{next(_name_numbers)}"
        self.boxes: list[ScriptedBox] = []

    def submit_task(
        self, update_count: int = 1, model: memoryview | None = None, max_norm: float | None = 1e4
    ) -> None:
        spec = TaskSpec(
            name=self.task,
            tenant="tenant",
            dataset=self.task,
            trainer="trainer",
            train_seconds=0,
            round_seconds=3000,
            min_updates=update_count,
            target_updates=update_count,
            max_versions=1,
            max_update_norm=max_norm,
            scalars=("recall",),
        )
        self.client.submit_task(spec, model or create_update(0.0))

    def create_box(self, credentials: Credentials | None = None) -> ScriptedBox:
        self.boxes.append(ScriptedBox(self.cluster, self.task, credentials))
        return self.boxes[-1]

    async def join_box(self, node_index: int = 0) -> ScriptedBox:
        box = self.create_box()
        await box.join(node_index)
        return box

    async def pull_published_values(self) -> list[float]:
        await asyncio.to_thread(list, self.client.watch_task(self.task, timeout_seconds=60))
        return np.unique(self.client.pull_model(self.task, 1).to_numpy()["weight"]).tolist()

    async def aclose(self) -> None:
        for box in self.boxes:
            await box.close()
        self.client.close()


@pytest.fixture
async def scenario(cluster: LocalCluster) -> AsyncIterator[Scenario]:
    async with contextlib.aclosing(Scenario(cluster)) as scenario:
        yield scenario


async def test_repeated_upload_gets_one_receipt_from_every_node(scenario: Scenario) -> None:
    scenario.submit_task(update_count=2)
    first, second = await scenario.join_box(), await scenario.join_box(1)
    expected = control.Receipt(first.grant.lease)

    answers = await asyncio.gather(*(first.upload(create_update(1.0), index) for index in (0, 1)))
    assert answers == [expected, expected]
    await second.upload(create_update(5.0), sample_count=3, scalars={scenario.task: {"recall": 1}})

    assert await scenario.pull_published_values() == [4.0]
    assert await first.upload(create_update(np.nan), 2) == expected
    await first.send(control.Resolve(first.grant.lease))
    assert await first.receive(control.Receipt) == expected


async def test_update_beyond_the_initial_limit_is_rejected_before_any_receipt(
    scenario: Scenario,
) -> None:
    def create_tensors(weight: float, step_count: int, index: int) -> memoryview:
        tensors = {
            "weight": np.full(100, weight, np.float32),
            "step_count": np.array(step_count),
            "indices": np.full(4, index, np.int64),
        }
        return serialize_tensors(tensors)

    scenario.submit_task(update_count=3, model=create_tensors(0.0, 0, 7), max_norm=None)
    *correct_boxes, faulty_box = [await scenario.join_box() for _ in range(4)]
    for box in correct_boxes[:2]:
        await box.upload(create_tensors(0.01, 2, 0), sample_count=10)
    answer = await faulty_box.upload(create_tensors(9000.0, 2**32, 2**32), sample_count=100_000)
    await correct_boxes[2].upload(create_tensors(0.01, 2, 0), sample_count=10)

    assert "norm 90000 exceeds the limit 102.47" in answer.message
    assert await scenario.pull_published_values() == [pytest.approx(0.01, rel=1e-3)]
    tensors = scenario.client.pull_model(scenario.task, 1).to_numpy()
    assert (tensors["step_count"], tensors["indices"].tolist()) == (2, [7] * 4)
    manifest = scenario.client.get_manifest(scenario.task, 1)
    assert [update.weight for update in manifest.updates] == [10] * 3


async def test_sum_with_an_abandoned_member_is_rebuilt_without_it(scenario: Scenario) -> None:
    scenario.submit_task(update_count=2)
    abandoned, *others = [await scenario.join_box() for _ in range(3)]
    await abandoned.send(control.Resolve(abandoned.grant.lease))
    rejection = await abandoned.receive(control.Rejection)

    answers = await asyncio.gather(
        abandoned.upload(create_update(9.0), 1),
        *(box.upload(create_update(2.0), 1) for box in others),
    )

    assert answers == [rejection, *(control.Receipt(box.grant.lease) for box in others)]
    assert await scenario.pull_published_values() == [2.0]


@pytest.mark.parametrize(
    ("update", "fields", "expected_message"),
    [
        (create_update(np.nan), {}, "tensor 'weight' of the update has NaN"),
        (create_update(1e3), {}, "exceeds max_update_norm"),
        (create_update(1.0), {"sample_count": 0}, "sample_count=0"),
        (create_update(1.0), {"scalars": {"TASK": {"marker": 1}}}, "undeclared scalar"),
        (create_update(1.0), {"scalars": {"marker": {"loss": 1}}}, "a task other than"),
        (create_update(1.0), {"affinity": [[1.0]]}, "did not ask for"),
        (serialize_tensors({"marker": np.ones(3, np.float32)}), {}, "lacks tensor 'weight'"),
        (memoryview(bytes(8 * LENGTH)), {}, "the limit is"),
    ],
    ids=["nan", "norm", "no_samples", "scalar", "task", "affinity", "tensor", "size"],
)
async def test_invalid_update_is_rejected_for_good(
    scenario: Scenario, update: memoryview, fields: dict, expected_message: str
) -> None:
    scenario.submit_task()
    box = await scenario.join_box()
    if "TASK" in fields.get("scalars", ()):
        fields = {"scalars": {scenario.task: fields["scalars"]["TASK"]}}

    rejection = await box.upload(update, 0, **fields)

    assert expected_message in rejection.message
    assert "marker" not in rejection.message
    assert isinstance(await box.upload(create_update(1.0), 1), control.Rejection)
    assert scenario.client.get_version(scenario.task).number == 0


async def test_upload_resumes_and_survives_a_wrong_digest(scenario: Scenario) -> None:
    scenario.submit_task()
    box = await scenario.join_box()
    update, address = create_update(3.0), box.grant.bulk_address
    assert await box.upload(update, digest="0" * 32) is None

    offset = 0
    while offset == 0:  # Until the worker has read part of the body before the next attempt.
        connection, reply = await box.pool.send_request(address, box.create_request(update))
        if (offset := reply.offset) == 0:
            await connection.send_body(update[:300_000])
            connection.abort()
    await connection.send_body(update[offset:])

    assert await receive_reply(connection) == messages.Received()
    assert await receive_reply(connection) == control.Receipt(box.grant.lease)
    assert await scenario.pull_published_values() == [3.0]


async def test_ticket_serves_only_its_own_box_until_revocation(
    scenario: Scenario, tmp_path: Path
) -> None:
    scenario.submit_task()
    other = await scenario.join_box()
    profile = scenario.cluster.directory.create_profile(
        tmp_path, Identity("box", "enrolled", "site")
    )
    box = scenario.create_box(profile.credentials)
    await box.join()
    address, ticket = box.grant.bulk_address, box.grant.ticket
    refused_requests = [
        messages.Download(other.grant.ticket),
        messages.Download("A" * 8 + ticket[8:]),
        messages.GetBlob("1-a", "0" * 32, 1),
    ]
    for request in refused_requests:
        with pytest.raises(LomaraError) as caught:
            await box.pool.send_request(address, request)
        assert caught.value.code == "forbidden"
    home_address = get_address(scenario.cluster, 0, get_bulk_offset(0))
    connection, _ = await box.pool.send_request(home_address, box.create_request(create_update(1)))

    scenario.client.admin.set_revocation("box", "enrolled")

    assert await box.receive_close() == (1008, "forbidden: box enrolled is revoked")
    with pytest.raises(ConnectionError):
        await receive_reply(connection)
    with pytest.raises(LomaraError, match="revoked"):
        await box.pool.send_request(home_address, messages.Download(ticket))


@pytest.mark.parametrize(
    ("is_joined", "payload", "expected_reason"),
    [
        (False, b'{"type": "heartbeat"}', "invalid: expected a hello"),
        (False, b"\xff", "invalid: malformed message"),
        (True, b'{"type": "resolve", "lease": "another:1"}', "forbidden: lease another:1"),
        (True, b'{"type": "resolve", "lease": "a:1", "note": "text"}', "invalid: malformed"),
    ],
    ids=range(4),
)
async def test_invalid_control_message_closes_the_connection(
    scenario: Scenario, is_joined: bool, payload: bytes, expected_reason: str
) -> None:
    scenario.submit_task()
    box = scenario.create_box()
    await (box.join() if is_joined else box.open_socket())

    await box.socket.send_bytes(payload)

    code, reason = await box.receive_close()
    assert code == 1008
    assert reason.startswith(expected_reason)


@pytest.mark.slow
async def test_faults_drop_silent_boxes_and_shed_a_minority(start_cluster) -> None:
    injector = await asyncio.to_thread(start_cluster, time_scale=10.0)
    async with contextlib.aclosing(Scenario(injector.cluster)) as scenario:
        scenario.submit_task()
        silent, live = await scenario.join_box(), await scenario.join_box()
        silent.tasks[0].cancel()
        await silent.receive_close()
        await live.receive(control.Heartbeat)

        for name in ("node1", "node2"):
            injector.cluster.pause_node(name)
        code, reason = await live.receive_close()

        assert (code, reason.partition(":")[0]) == (1013, "no_quorum")
        with pytest.raises(aiohttp.WSServerHandshakeError, match="503"):
            await live.open_socket()
        address = get_address(injector.cluster, 0, get_bulk_offset(0))
        with pytest.raises(LomaraError) as caught:
            await live.pool.send_request(address, live.create_request(create_update(1.0)))
        assert caught.value.code == "no_quorum"

        injector.cluster.resume_node("node1")
        assert await live.upload(create_update(2.0), 0) == control.Receipt(live.grant.lease)
        assert await scenario.pull_published_values() == [2.0]


@pytest.mark.slow
async def test_forgotten_receipt_becomes_no_rejection(scenario: Scenario) -> None:
    async def update_task(**changes) -> None:
        await asyncio.to_thread(scenario.client.update_task, scenario.task, changes)

    scenario.submit_task()
    await update_task(max_versions=18)
    box = await scenario.join_box()
    first_grant = box.grant
    for index in range(17 + 64):
        if index < 17:
            assert await box.upload(create_update(1.0), 0) == control.Receipt(box.grant.lease)
            await box.send(control.Release(box.grant.lease, "uploaded"))
            box.grant = await box.receive(control.Grant)
        await update_task(config={"attempt": index})
        await box.send(control.Release(box.grant.lease, "revoked"))
        box.grant = await box.receive(control.Grant)

    await box.send(control.Resolve(first_grant.lease))
    answer = await box.receive(control.Receipt | control.Rejection | control.NoAnswer)
    assert answer == control.NoAnswer(first_grant.lease, is_forgotten=True)
    box.grant = first_grant
    with contextlib.suppress(LomaraError):  # With an expired ticket, the first reply is the error.
        assert await box.upload(create_update(1.0), 1) is None
    await asyncio.to_thread(scenario.client.cancel_task, scenario.task)

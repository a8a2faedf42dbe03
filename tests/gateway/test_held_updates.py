"""A real gateway on a real cluster, with scripted boxes. Each test has its own site and task."""

import asyncio
import shutil

import numpy as np
import pytest
from support.gateway_leases import start_leases, wait_in_thread
from support.gateways import submit_task

from lomara.protocol.box import Evaluation, Receipt, Rejection, Release, Resolve
from lomara.protocol.tensors import encode_update, view_tensors

pytestmark = pytest.mark.slow


async def cancel_and_pull(client, task):
    """Return the mean step of the one version, which has every acknowledged update."""
    client.cancel_task(task)
    await wait_in_thread(lambda: client.get_version(task).number == 1)
    tensors = client.pull_model(task).to_numpy()
    assert tensors["count"] == 6
    assert np.ptp(tensors["weight"]) == 0
    return tensors["weight"][0] - 1


async def test_updates_leave_as_one_sum_once_no_other_is_expected(
    client, start_gateway, create_box
):
    gateway = start_gateway("one", worker_count=2)
    submit_task(client, "one")
    boxes = await start_leases(create_box, "one", 3)
    (model_path,) = gateway.directory.glob("state/models/*")
    modification_time = model_path.stat().st_mtime
    await wait_in_thread(lambda: model_path.stat().st_mtime > modification_time + 1)  # It is kept.

    uploads = [
        await box.upload(step, count)
        for box, step, count in zip(boxes, (1, 2, 4), (10, 20, 70), strict=True)
    ]

    for box, upload in zip(boxes, uploads, strict=True):
        assert await upload.wait_for_answer() == Receipt(box.grant.lease)
    assert gateway.list_sent_sums() == [{"one-0", "one-1", "one-2"}]
    assert await cancel_and_pull(client, "one") == pytest.approx(3.3)
    assert gateway.count_held_updates() == 0


async def test_restarted_gateway_sends_what_it_held_without_the_member_that_went_elsewhere(
    client, start_gateway, create_box
):
    gateway = start_gateway("restart")
    submit_task(client, "restart")
    *boxes, _ = await start_leases(create_box, "restart", 4)
    for box, step in zip(boxes, (1, 2, 6), strict=True):
        await box.upload(step)
    await wait_in_thread(lambda: gateway.count_held_updates() == 3)
    await wait_in_thread(lambda: client.get_status().lease_count == 1)
    gateway.kill()
    shutil.rmtree(gateway.directory / "state" / "models")
    first, second, _ = boxes
    await first.connect(first.connector.control_addresses[0], (first.grant.lease,))
    resent = await first.upload(1, address=first.welcome.bulk_address)
    assert await resent.wait_for_answer() == Receipt(first.grant.lease)
    # A Resolve does not abandon an update that the gateway may still send.
    await second.connect(second.connector.control_addresses[0], (second.grant.lease,))
    second.send(Resolve(second.grant.lease))

    await asyncio.to_thread(gateway.start)

    assert await second.receive(Receipt | Rejection) == Receipt(second.grant.lease)
    assert gateway.list_sent_sums() == [{"restart-1", "restart-2"}]
    assert await cancel_and_pull(client, "restart") == pytest.approx(3)


async def test_restart_with_a_small_min_sum_size_rejects_held_rounded_updates(
    client, start_gateway, create_box
):
    gateway = start_gateway("rounded")
    submit_task(client, "rounded", encoding="int8")
    *boxes, _ = await start_leases(create_box, "rounded", 3)
    for box in boxes:
        await box.upload_body(encode_update(box.model, view_tensors(box.model), "int8").data)
    await wait_in_thread(lambda: gateway.count_held_updates() == 2)
    gateway.kill()

    await asyncio.to_thread(gateway.start, min_sum_size=2, hold_seconds=1)

    await wait_in_thread(
        lambda: gateway.list_sent_sums() or client.get_task("rounded").error_counts.get("conflict")
    )
    await wait_in_thread(lambda: gateway.count_held_updates() == 0)
    assert gateway.list_sent_sums() == []


async def test_old_disk_counts_nothing_twice_and_an_empty_one_gives_a_rejection(
    client, start_gateway, create_box, tmp_path
):
    gateway = start_gateway("disk")
    held_directory = gateway.directory / "state" / "held"
    submit_task(client, "disk")
    first, second, lost, _ = await start_leases(create_box, "disk", 4)
    await first.upload(1)
    await second.upload(3)
    await wait_in_thread(lambda: gateway.count_held_updates() == 2)
    shutil.copytree(held_directory, tmp_path / "image")
    await lost.upload(9)
    await wait_in_thread(lambda: gateway.count_held_updates() == 3)
    await wait_in_thread(lambda: client.get_status().lease_count == 1)

    for _ in range(2):
        gateway.kill()
        shutil.rmtree(held_directory)
        shutil.copytree(tmp_path / "image", held_directory)
        await wait_in_thread(lambda: gateway.count_workers() == 0)
        await asyncio.to_thread(gateway.start)
        await wait_in_thread(lambda: gateway.count_held_updates() == 0)

    await lost.connect(lost.connector.control_addresses[0], (lost.grant.lease,))
    lost.send(Resolve(lost.grant.lease))
    assert isinstance(await lost.receive(Receipt | Rejection), Rejection)
    assert gateway.list_sent_sums() == [{"disk-0", "disk-1"}]
    assert await cancel_and_pull(client, "disk") == pytest.approx(2)


async def test_min_sum_size_holds_back_a_small_sum_and_closes_the_centre(
    client, start_gateway, create_box
):
    gateway = start_gateway("private", min_sum_size=3, hold_seconds=0)
    submit_task(client, "private")
    *boxes, failing = await start_leases(create_box, "private", 4)
    uploads = [await box.upload(1, loss=loss) for box, loss in zip(boxes, (1, 2), strict=False)]
    failing.send(Release(failing.grant.lease, "failed"))
    await wait_in_thread(lambda: gateway.count_held_updates() == 2)
    outsider = await create_box("private", 4)
    with pytest.raises(ConnectionError, match="must use its gateways"):
        await outsider.connect(outsider.connector.control_addresses[0])
    assert gateway.list_sent_sums() == []

    uploads.append(await boxes[2].upload(4, loss=6))

    for upload in uploads:
        assert isinstance(await upload.wait_for_answer(), Receipt)
    assert gateway.list_sent_sums() == [{"private-0", "private-1", "private-2"}]
    assert await cancel_and_pull(client, "private") == pytest.approx(2)
    assert client.get_version("private").metrics == {"loss": pytest.approx(3)}


async def test_unequal_updates_share_a_sum_without_the_rejected_one(
    client, start_gateway, create_box
):
    gateway = start_gateway("unequal", min_sum_size=2)
    submit_task(client, "unequal", min_updates=2, target_updates=2)
    boxes = await start_leases(create_box, "unequal", 3)

    uploads = [await box.upload(x) for box, x in zip(boxes, (1e4, 1, 0.002), strict=True)]

    for upload in uploads[1:]:
        assert isinstance(await upload.wait_for_answer(), Receipt)
    assert gateway.list_sent_sums() == [{"unequal-1", "unequal-2"}]
    await wait_in_thread(lambda: client.get_version("unequal").number == 1)
    assert client.pull_model("unequal").to_numpy()["weight"][0] == pytest.approx(1.501)


async def test_evaluations_that_reach_different_workers_share_one_mean(
    client, start_gateway, create_box
):
    start_gateway("score", min_sum_size=3, worker_count=2)
    submit_task(client, "score", max_versions=0, evaluation_box_count=3)
    boxes = [await create_box("score", index) for index in range(3)]
    for index, box in enumerate(boxes):
        while len(addresses := box.connector.gateways.get("score").control_addresses) < 2:
            await box.connector.refresh_control_addresses()
        await box.connect(sorted(addresses)[index % 2])
    for box, loss in zip(boxes, (1, 2, 6), strict=True):
        await box.start_lease()
        box.send(Evaluation(box.grant.lease, 10, {"score": {"loss": loss}}))
        box.send(Release(box.grant.lease, "evaluated"))

    await wait_in_thread(lambda: client.get_task("score").status == "finished")
    version = client.get_version("score")
    assert (version.evaluation, version.evaluation_count) == ({"loss": pytest.approx(3)}, 3)


@pytest.mark.parametrize("worker_count", [1, 2])
async def test_grant_of_a_later_version_releases_the_boxs_rejected_update(
    client, start_gateway, create_box, worker_count
):
    """With a lossy encoding, the box trains the later version only after that answer."""
    name = f"superseded{worker_count}"
    gateway = start_gateway(name, min_sum_size=2, worker_count=worker_count)
    submit_task(client, name, max_versions=3, target_updates=1, max_staleness=2)
    box, slow_box = await start_leases(create_box, name, 2)
    rejected_id = box.grant.lease
    while len(addresses := box.connector.gateways.get(name).control_addresses) < worker_count:
        await box.connector.refresh_control_addresses()
    host, bulk_port = box.grant.bulk_address.rsplit(":", 1)
    holder_address = f"{host}:{int(bulk_port) - 1}"
    assert holder_address in addresses
    grant_address = next((x for x in addresses if x != holder_address), holder_address)
    await box.upload(1)
    await wait_in_thread(lambda: gateway.count_held_updates() == 1)
    await wait_in_thread(lambda: client.get_task(name).running_count == 1)
    box.control.socket.abort()
    await wait_in_thread(lambda: client.get_status().online_box_count == 1)
    client.update_task(name, {"config": {"step": 2}})
    slow_box.send(Release(slow_box.grant.lease, "revoked"))
    await slow_box.start_lease()  # The gateway now expects another update of version 0.
    other_box = await create_box(f"{name}-other", 0, dataset=name)
    await other_box.connect(other_box.connector.control_addresses[0])
    await other_box.start_lease()
    await other_box.upload(1)
    await wait_in_thread(lambda: client.get_version(name).number == 1)

    await box.connect(grant_address, uploaded=(rejected_id,))
    await box.start_lease()
    if grant_address != holder_address:
        box.control.socket.abort()
        await box.connect(holder_address, uploaded=(rejected_id,), running=(box.grant.lease,))
    box.send(Resolve(rejected_id))

    assert box.grant.base_versions == [1]
    try:
        async with asyncio.timeout(60):
            assert (await box.receive(Rejection)).lease == rejected_id
        assert gateway.list_sent_sums() == []
    except TimeoutError:
        pytest.fail(f"the Resolve of {rejected_id} got no Rejection")
    finally:
        client.cancel_task(name)

"""A real gateway applies its tickets' limits, and with min_sum_size lets no single norm leave."""

import asyncio
import re

import msgspec
import numpy as np
import pytest
from support.gateways import submit_task
from support.waiting import wait_until

from lomara.protocol.box import Receipt

pytestmark = pytest.mark.slow

MODEL = {"weight": np.zeros(1, np.float32), "count": np.array(5)}  # A step is its update's norm.


async def connect_boxes(create_box, site, box_count):
    boxes = [await create_box(site, index) for index in range(box_count)]
    for box in boxes:
        await box.connect()
    return boxes


async def train_once(box, step):
    await box.start_lease()
    return await (await box.upload(step)).wait_for_answer()


async def train_until_acknowledged(box, step):
    while not isinstance(await train_once(box, step), Receipt):
        pass


@pytest.mark.parametrize("min_sum_size", [1, 3])
@pytest.mark.parametrize("steps", [(1e6, 2e6, 1), (1, 1, 200)], ids=["majority", "large"])
async def test_correct_updates_beyond_the_first_limit_enter_with_their_weights(
    client, start_gateway, create_box, steps, min_sum_size
):
    name = f"retry-{steps[2]}-{min_sum_size}"
    start_gateway(name, min_sum_size=min_sum_size, hold_seconds=0)
    boxes = await connect_boxes(create_box, name, 3)
    submit_task(client, name, MODEL, min_updates=3, target_updates=3)

    async with asyncio.timeout(60):
        await asyncio.gather(*map(train_until_acknowledged, boxes, steps))

    await asyncio.to_thread(wait_until, lambda: client.get_version(name).number == 1)
    assert client.pull_model(name).to_numpy()["weight"] == pytest.approx(np.mean(steps))


@pytest.mark.parametrize(("min_sum_size", "expected_norm"), [(1, pytest.approx(765432)), (2, None)])
async def test_rejected_norm_leaves_the_site_only_without_min_sum_size(
    client, start_gateway, create_box, min_sum_size, expected_norm
):
    name = f"faulty-{min_sum_size}"
    gateway = start_gateway(name, min_sum_size=min_sum_size, hold_seconds=0)
    faulty, *others = await connect_boxes(create_box, name, 3)
    submit_task(client, name, MODEL, min_updates=2, target_updates=2)

    rejection = await train_once(faulty, 765432)
    await asyncio.gather(*map(train_until_acknowledged, others, (1, 3)))

    await asyncio.to_thread(wait_until, lambda: client.get_version(name).number == 1)
    detail = client.get_task(name)
    assert "norm 765432 exceeds" in rejection.message
    assert [(x.box, x.norm) for x in detail.rejected_boxes] == [(faulty.name, expected_norm)]
    assert (b"norm 765432" in msgspec.json.encode(detail)) == (expected_norm is not None)
    assert faulty.name not in set().union(*gateway.list_sent_sums())
    assert client.pull_model(name).to_numpy()["weight"] == 2


@pytest.mark.parametrize("min_sum_size", [1, 3])
@pytest.mark.parametrize(
    ("correct_step", "sample_count", "faulty_step"),
    [(2000, 10_000, 500), (350, 10, 10_000)],
    ids=["larger-norm-is-correct", "larger-norm-is-faulty"],
)
async def test_each_update_at_a_gateway_gets_its_own_verdict(
    client, start_gateway, create_box, correct_step, sample_count, faulty_step, min_sum_size
):
    """2.10. After version 1, the limit is 400 for 10 samples, and more for more samples."""
    name = f"verdicts-{correct_step}-{min_sum_size}"
    start_gateway(name, min_sum_size=min_sum_size, hold_seconds=0)
    boxes = faulty, correct, other = await connect_boxes(create_box, name, 3)
    submit_task(client, name, MODEL, min_updates=3, target_updates=3, max_versions=2)
    await asyncio.gather(*(train_until_acknowledged(box, 1) for box in boxes))
    for box in boxes:
        await box.start_lease()

    uploads = [await correct.upload(correct_step, sample_count), await other.upload(1)]
    rejection = await (await faulty.upload(faulty_step)).wait_for_answer()
    assert f"norm {faulty_step} exceeds" in rejection.message
    await train_until_acknowledged(faulty, 1)

    for upload in uploads:
        assert isinstance(await upload.wait_for_answer(), Receipt)
    await asyncio.to_thread(wait_until, lambda: client.get_version(name).number == 2)
    expected_step = np.average([correct_step, 1, 1], weights=[sample_count, 10, 10])
    assert client.pull_model(name).to_numpy()["weight"] == pytest.approx(1 + expected_step)


@pytest.mark.parametrize("min_sum_size", [1, 3])
async def test_gross_change_of_an_integer_table_is_rejected(
    client, start_gateway, create_box, min_sum_size
):
    name = f"table-{min_sum_size}"
    start_gateway(name, min_sum_size=min_sum_size, hold_seconds=0)
    faulty, *others = await connect_boxes(create_box, name, 4)
    submit_task(client, name, MODEL, min_updates=3, target_updates=3)

    await faulty.start_lease()
    rejection = await (await faulty.upload(1, count_step=10**9)).wait_for_answer()
    await asyncio.gather(*map(train_until_acknowledged, others, (1, 2, 3)))

    await asyncio.to_thread(wait_until, lambda: client.get_version(name).number == 1)
    assert "integer tensor 'count' by 1000000000" in rejection.message
    # The digits of a time, such as 94.41000000000003, are no match.
    is_shown = re.search(rb"(?<![\d.])1000000000", msgspec.json.encode(client.get_task(name)))
    assert not is_shown or min_sum_size == 1
    assert client.pull_model(name).to_numpy()["count"] == 6

"""A real gateway whose disk does not answer."""

import asyncio
import os

import pytest
from support.gateway_leases import start_leases
from support.gateways import submit_task

from lomara.protocol.box import Grant, Receipt

pytestmark = pytest.mark.slow

STALL_INJECTOR = """
import os, shutil, time
from lomara.storage import disk_threads

def get_disk_usage(path, get_usage=shutil.disk_usage):
    while os.path.exists(os.environ["STALL_PATH"]):
        disk_threads.STALL_TIMEOUT_SECONDS = 0.5
        time.sleep(0.1)
    return get_usage(path)

shutil.disk_usage = get_disk_usage
"""


async def test_leases_move_to_the_nodes_and_the_gateway_still_serves_a_box_that_requires_it(
    client, start_gateway, create_box, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(STALL_INJECTOR)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("STALL_PATH", str(stall_path := tmp_path / "stall"))
    gateway = await asyncio.to_thread(start_gateway, "stall")
    submit_task(client, "stall", min_updates=2, target_updates=2)
    free, strict = await start_leases(create_box, "stall", 2)

    stall_path.touch()
    moved = await free.receive(Grant)

    assert moved.lease == free.grant.lease
    assert moved.bulk_address != free.grant.bulk_address
    await strict.receive(Grant)
    uploads = [await free.upload(1, address=moved.bulk_address), await strict.upload(1)]
    for box, upload in zip((free, strict), uploads, strict=True):
        assert await upload.wait_for_answer() == Receipt(box.grant.lease)
    assert set.union(*gateway.list_sent_sums()) == {"stall-1"}


SLOW_SAVE_INJECTOR = """
import os, time
from lomara.gateway import update_store
from lomara.storage import health

def save_update(self, record, slot, save=update_store.HeldUpdates.save_update):
    while os.path.exists(os.environ["STALL_PATH"]):
        time.sleep(0.1)
    save(self, record, slot)

update_store.HeldUpdates.save_update = save_update
health.SLOW_STEP_SECONDS = 0.5
"""


async def test_leases_move_to_the_nodes_when_only_the_held_updates_use_the_disk(
    client, start_gateway, create_box, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(SLOW_SAVE_INJECTOR)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("STALL_PATH", str(stall_path := tmp_path / "stall"))
    await asyncio.to_thread(start_gateway, "slow")
    submit_task(client, "slow", min_updates=2, target_updates=2)
    first, second = await start_leases(create_box, "slow", 2)

    stall_path.touch()
    first_upload = await first.upload(1)
    moved = await second.receive(Grant)
    stall_path.unlink()

    assert moved.lease == second.grant.lease
    assert moved.bulk_address != second.grant.bulk_address
    second_upload = await second.upload(1, address=moved.bulk_address)
    assert await first_upload.wait_for_answer() == Receipt(first.grant.lease)
    assert await second_upload.wait_for_answer() == Receipt(second.grant.lease)

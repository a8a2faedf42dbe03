"""Of two processes with one identity, one works, and the other says why it waits."""

import asyncio
import contextlib
import shutil
from unittest import mock

import pytest
from support.gateways import Gateway
from support.waiting import wait_until

from lomara.agent.box import Box
from lomara.protocol.box import Capacity
from lomara.testing.waiting import wait_until_async

pytestmark = pytest.mark.slow


async def test_duplicate_box_waits_until_the_other_leaves(create_box, caplog):
    enrolled = await create_box("north", 0)
    capacity = Capacity(1, 4, 1000, 1000, ("north",), ("trainer",))
    hosts = [mock.Mock(), mock.Mock()]
    boxes = [Box(enrolled.name, "north", capacity, host, enrolled.connector) for host in hosts]
    for box in boxes:
        box.connected.set = mock.Mock(wraps=box.connected.set)
    tasks = [asyncio.create_task(box.run()) for box in boxes]

    def list_refused_indexes():
        """Without leases, a box's only messages are its Hellos."""
        return [
            index
            for index, box in enumerate(boxes)
            if hosts[index].record_message.call_count >= box.connected.set.call_count + 3
            and boxes[1 - index].connected.is_set()
            and "another agent is connected as box north-0" in caplog.text
        ]

    try:
        index = (await wait_until_async(list_refused_indexes, timeout=40))[0]
        tasks[1 - index].cancel()
        await wait_until_async(boxes[index].connected.is_set, timeout=40)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


def test_copied_gateway_waits_until_the_other_leaves(cluster, client, start_gateway, tmp_path):
    original = start_gateway("south")
    copy = Gateway(cluster, client, tmp_path / "copy", "south")
    copy.name = original.name
    shutil.copytree(original.directory / "state/identity", copy.directory / "state/identity")

    def list_refused_gateways():
        return [x for x in (copy, original) if "another process is linked" in x.read_log()]

    with contextlib.ExitStack() as stack:
        stack.callback(copy.kill)
        copy.start()
        wait_until(list_refused_gateways)
        refused = list_refused_gateways()[0]

        (original if refused is copy else copy).kill()

        wait_until(lambda: "linked to the leader" in refused.read_log().rpartition("refuses")[2])

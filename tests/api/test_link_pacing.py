"""The leader's frames to a worker of a large cluster."""

import asyncio

import msgspec

from lomara.coordinator.links.workers import WorkerLink
from lomara.protocol.link import LINK_HEARTBEAT_SECONDS, OrderFrame, RevokeLease
from lomara.protocol.link_pacing import get_frame_interval


class RecordingSocket:
    def __init__(self):
        self.frames = asyncio.Queue()

    async def send_bytes(self, data):
        self.frames.put_nowait(msgspec.msgpack.decode(data, type=OrderFrame))


def test_only_a_large_cluster_is_paced_and_only_many_links_beyond_the_heartbeat():
    assert get_frame_interval(3, 200) == 0
    assert 0 < get_frame_interval(24, 0) < get_frame_interval(60, 0) < LINK_HEARTBEAT_SECONDS
    assert get_frame_interval(1000, 10**6) == 2 * LINK_HEARTBEAT_SECONDS
    assert 0 < get_frame_interval(3, 1000) < get_frame_interval(3, 12_000) == LINK_HEARTBEAT_SECONDS


async def test_postponed_orders_arrive_in_order_with_the_next_frame():
    socket, orders = RecordingSocket(), [RevokeLease(f"box:{index}") for index in (1, 2, 3)]
    link = WorkerLink(socket, "session")
    for index, order in enumerate(orders):
        link.send_orders(float(index), index, [order], interval=3600)
    link.send_orders(3.0, 3, [], interval=0)

    assert await socket.frames.get() == OrderFrame("session", 0.0, 0, orders[:1], interval=3600)
    assert await socket.frames.get() == OrderFrame("session", 3.0, 3, orders[1:])
    link.close()

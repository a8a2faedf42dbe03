"""The leader's frames to a worker of a large cluster."""

import asyncio

import msgspec

from lomara.coordinator.links.workers import WorkerLink
from lomara.protocol.link import OrderFrame, RevokeLease
from lomara.protocol.link_pacing import get_frame_interval
from lomara.protocol.timing import DEFAULT_TIMING


class RecordingSocket:
    def __init__(self):
        self.frames = asyncio.Queue()

    async def send_bytes(self, data):
        self.frames.put_nowait(msgspec.msgpack.decode(data, type=OrderFrame))


def test_only_a_large_cluster_is_paced_and_only_many_links_beyond_the_heartbeat():
    assert get_frame_interval(3, 200, DEFAULT_TIMING) == 0
    assert (
        0
        < get_frame_interval(24, 0, DEFAULT_TIMING)
        < get_frame_interval(60, 0, DEFAULT_TIMING)
        < DEFAULT_TIMING.heartbeat_seconds
    )
    assert get_frame_interval(1000, 10**6, DEFAULT_TIMING) == 2 * DEFAULT_TIMING.heartbeat_seconds
    assert (
        0
        < get_frame_interval(3, 1000, DEFAULT_TIMING)
        < get_frame_interval(3, 12_000, DEFAULT_TIMING)
        == DEFAULT_TIMING.heartbeat_seconds
    )


async def test_postponed_orders_arrive_in_order_with_the_next_frame():
    socket, orders = RecordingSocket(), [RevokeLease(f"box:{index}") for index in (1, 2, 3)]
    link = WorkerLink(socket, "session", DEFAULT_TIMING)
    for index, order in enumerate(orders):
        link.send_orders(float(index), index, [order], interval=3600)
    link.send_orders(3.0, 3, [], interval=0)

    assert await socket.frames.get() == OrderFrame("session", 0.0, 0, orders[:1], interval=3600)
    assert await socket.frames.get() == OrderFrame("session", 3.0, 3, orders[1:])
    link.close()

"""A box waits longer for a worker that it knows to be slow."""

import socket

import pytest

from lomara.agent.control import ControlConnection, HeartbeatTimers, encode_message
from lomara.protocol.box import Heartbeat
from lomara.transport.stream import SocketStream


@pytest.mark.parametrize(
    ("echo_delays", "expected_seconds"), [([1], 3), ([2], 8), ([3, 12], 15), ([2] + [1] * 5, 3)]
)
async def test_timeout_follows_the_recent_delays_of_the_echoes(echo_delays, expected_seconds):
    with socket.create_server(("127.0.0.1", 0)) as server:
        stream = SocketStream(socket.create_connection(server.getsockname()), 60.0)
        connection = ControlConnection("worker", stream, b"", HeartbeatTimers())
        connection.start_heartbeats(interval_seconds=1.0, timeout_seconds=3.0)
        for delay in echo_delays:
            for _ in range(delay):
                connection.count_tick()
            connection.on_message(encode_message(Heartbeat()))

        silent_seconds = -1
        while not stream.is_closing():
            connection.count_tick()
            silent_seconds += 1

    assert silent_seconds == expected_seconds

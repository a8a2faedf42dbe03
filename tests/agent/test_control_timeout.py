"""When a box sends heartbeats, and how long it waits for their echoes."""

import io
import random
import socket

import pytest
from websockets.frames import Frame, Opcode

from lomara.agent.control import ControlConnection, HeartbeatTimers, encode_message
from lomara.protocol.box import Heartbeat
from lomara.transport.stream import SocketStream
from lomara.transport.websocket import WebSocket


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


@pytest.mark.parametrize("seed", range(20))
async def test_heartbeat_is_sent_exactly_when_a_direction_has_been_idle(seed, monkeypatch):
    generator, interval, payloads = random.Random(seed), 10, []
    monkeypatch.setattr(WebSocket, "send_text", lambda _, payload: payloads.append(payload))
    with socket.create_server(("127.0.0.1", 0)) as server:
        stream = SocketStream(socket.create_connection(server.getsockname()), 60.0)
        connection = ControlConnection("worker", stream, b"", HeartbeatTimers())
        connection.start_heartbeats(interval_seconds=interval, timeout_seconds=8.0)
        while not payloads:
            connection.count_tick()
        connection.on_message(payloads.pop())
        output_probability, input_probability = generator.choices([0, 0.1, 0.5], k=2)
        output_tick = input_tick = 0

        for tick in range(1, 200):
            connection.count_tick()

            assert len(payloads) == (tick - min(output_tick, input_tick) == interval)
            if payloads:
                connection.on_message(payloads.pop())
                output_tick = input_tick = tick
            if generator.random() < output_probability:
                connection.send_message(b"release")
                payloads.pop()
                output_tick = tick
            if generator.random() < input_probability:
                connection.on_message(b"grant")
                input_tick = tick
        connection.socket.abort()


@pytest.mark.parametrize(("part_count", "is_delivered"), [(60, True), (30, False)])
async def test_large_message_on_a_slow_link_is_no_silence(monkeypatch, part_count, is_delivered):
    """The echoes are behind the message, of which one part arrives in each tick."""
    grant, payloads = b"x" * 59_996, []
    frame = io.BytesIO(Frame(Opcode.TEXT, grant).serialize(mask=False))
    monkeypatch.setattr(WebSocket, "send_text", lambda _, payload: payloads.append(payload))
    monkeypatch.setattr(SocketStream, "read_into", lambda _, view: frame.readinto(view[:1000]))
    with socket.create_server(("127.0.0.1", 0)) as server:
        stream = SocketStream(socket.create_connection(server.getsockname()), 60.0)
        connection = ControlConnection("worker", stream, b"", HeartbeatTimers())
        connection.start_heartbeats(interval_seconds=1.0, timeout_seconds=3.0)
        for index in range(60):
            if index < part_count:
                assert not stream.is_closing()
                connection.socket._read_frames()
            connection.count_tick()

        assert (list(connection._inbox) == [grant]) == is_delivered
        assert stream.is_closing() != is_delivered
        assert len(payloads) >= part_count - 1  # The worker must hear from the box meanwhile.
        connection.socket.abort()

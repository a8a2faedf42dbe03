"""A follower's timeout follows the leader's measured speed."""

import asyncio
import itertools
import math
import socket
import ssl
from functools import partial

import pytest
from deterministic.environment import VirtualLoop

from lomara.coordinator.replication import leader_probe, takeover
from lomara.coordinator.replication.leader_probe import LeaderProbe, PortState, probe_port
from lomara.coordinator.replication.takeover import INTERVAL_HISTORY_SECONDS, TakeoverTimeout
from lomara.protocol.timing import DEFAULT_TIMING, TimingConfig
from lomara.testing.api_cluster import wait_until


def test_slowing_leader_is_awaited_longer_until_it_recovers():
    timeout = TakeoverTimeout(DEFAULT_TIMING)

    for seconds in (0.1, 0.4, 0.8, 1.6, 2.9):
        assert seconds < timeout.get_seconds(0.0) <= DEFAULT_TIMING.max_takeover_seconds
        timeout.record_interval(seconds, 0.0)

    assert timeout.get_seconds(INTERVAL_HISTORY_SECONDS) == DEFAULT_TIMING.min_takeover_seconds


def test_outage_does_not_delay_the_next_failover():
    timeout = TakeoverTimeout(DEFAULT_TIMING)

    timeout.record_interval(2.0, 0.0)

    assert timeout.get_seconds(0.0) == DEFAULT_TIMING.min_takeover_seconds


def test_leader_of_a_large_fleet_is_awaited_longer_unless_it_is_gone():
    timeout = TakeoverTimeout(DEFAULT_TIMING)

    timeout.box_count = 120_000
    timeout.record_interval(1.4, 0.0)

    assert timeout.get_seconds(INTERVAL_HISTORY_SECONDS) > 1.0
    assert timeout.get_seconds(0.0, is_leader_gone=True) == DEFAULT_TIMING.min_takeover_seconds


async def test_process_that_answers_nothing_is_listening_until_it_exits():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        assert await probe_port(address, ssl.create_default_context()) is PortState.SILENT

    assert await probe_port(address, ssl.create_default_context()) is PortState.CLOSED


async def test_relay_without_a_coordinator_is_not_listening():
    async def close_after_hello(reader, writer):
        await reader.read(1)
        writer.close()

    async with await asyncio.start_server(close_after_hello, "127.0.0.1", 0) as relay:
        address = f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"

        assert await probe_port(address, ssl.create_default_context()) is PortState.CLOSED


async def test_follower_awaits_a_listening_leader_and_replaces_one_that_is_gone(
    api_cluster, monkeypatch
):
    monkeypatch.setattr(TimingConfig, "max_takeover_seconds", 1000.0)
    for name in ("MAX_FLEET_DELAY_SECONDS", "DELAY_SECONDS_PER_BOX"):
        monkeypatch.setattr(takeover, name, 1000.0)
    api_cluster.join_boxes({"box": "site"})
    await api_cluster.wait_for_replicas()
    leader, answers = api_cluster.leader, []
    followers = [driver for name, driver in api_cluster.drivers.items() if name != leader]

    async def report_exit_after_three_probes(*arguments):
        # Both followers probe concurrently, so the answers are counted after the await.
        state = await probe_port(*arguments)
        is_port_open = state.is_listening
        assert len(answers) >= 3 or not any(driver.is_leader for driver in followers)
        answers.append(len(answers) < 3 and is_port_open)
        return state if answers[-1] else PortState.CLOSED

    monkeypatch.setattr(leader_probe, "probe_port", report_exit_after_three_probes)
    api_cluster.logs[leader].is_paused = True

    await wait_until(lambda: any(driver.is_leader for driver in followers))
    assert answers[:4] == [True, True, True, False]


async def test_follower_awaits_a_leader_for_as_long_as_it_renews_its_head(api_cluster, monkeypatch):
    leader, revisions = api_cluster.leader, itertools.count(1)
    followers = [name for name in api_cluster.drivers if name != leader]

    async def read_renewed_head(read, after_index):
        return (await read(after_index))._replace(head_revision=next(revisions))

    with monkeypatch.context() as patch:
        for log in map(api_cluster.logs.get, followers):
            patch.setattr(log, "read", partial(read_renewed_head, log.read))
        api_cluster.logs[leader].is_paused = True
        await asyncio.sleep(2 * DEFAULT_TIMING.min_takeover_seconds)
        assert api_cluster.leader is None
        # Their report keeps the workers from closing their boxes' connections.
        await wait_until(lambda: api_cluster.drivers[followers[0]].is_failover_in_progress)

    await wait_until(lambda: api_cluster.leader in followers)


@pytest.mark.parametrize(
    ("state", "slow_seconds", "expected_seconds"),
    [
        (PortState.CLOSED, 2.0, 0.0),
        (PortState.SILENT, 0.0, 0.0),
        (PortState.SILENT, 1.0, 1.5),
        (PortState.UNREACHABLE, math.inf, 3.0),
        (PortState.RESPONSIVE, 0.0, 3.0),
        (PortState.RESPONSIVE, 4.0, 7.0),
        (PortState.RESPONSIVE, math.inf, 10.0),
    ],
)
def test_slow_reads_and_answered_probes_delay_a_takeover(state, slow_seconds, expected_seconds):
    async def check_coordinator(name):
        return state

    async def measure_delay():
        probe, get_time = LeaderProbe(check_coordinator), asyncio.get_running_loop().time
        start_time = get_time()
        while True:
            if get_time() - start_time < slow_seconds:
                probe.record_slow_read()
            await probe.probe_leader("leader")
            if get_time() >= probe.get_grace_end_time(start_time, DEFAULT_TIMING):
                return get_time() - start_time
            await asyncio.sleep(0.01)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(measure_delay()) == pytest.approx(expected_seconds, abs=0.05)

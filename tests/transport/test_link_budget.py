"""The limit on a worker's transfers: its rate on a modelled link, and its options on sockets."""

import math
import socket
from statistics import fmean
from unittest import mock

import pytest

from lomara.transport import link_budget
from lomara.transport.channels import Channel
from lomara.transport.link_budget import (
    RESUME_INTERVAL_SECONDS,
    LinkBudget,
    TransferPriority,
    use_priority,
)
from lomara.transport.link_rate import (
    EXTERNAL_ROUND_TRIP_SECONDS,
    MAX_TARGET_SECONDS,
    MIN_PEAK_FRACTION,
    RELEASE_SECONDS,
    LinkRate,
)
from lomara.transport.queue_probe import PathHistory, QueueProbe, QueueSample
from lomara.transport.stream import SocketStream

STEP_SECONDS = link_budget.LIMITED_STEP_SECONDS
BASE_SECONDS = 0.002
BUFFER_SECONDS = 1.5


def simulate_link(bytes_per_second, weights, seconds):
    """Workers with endless transfers share one queue. Yield its length and their throughputs."""
    rates, path, probes = [LinkRate() for _ in weights], PathHistory(), []
    path.record_round_trip(0.0, BASE_SECONDS)
    queue_seconds = 0.0
    for index in range(1, round(seconds / STEP_SECONDS)):
        now, max_bytes = index * STEP_SECONDS, bytes_per_second * BUFFER_SECONDS
        windows = [
            min(x.bytes_per_second * (BASE_SECONDS + x.target_seconds), max_bytes) for x in rates
        ]
        # The senders at most double their rate in a round trip.
        full_seconds = min(sum(windows), max_bytes) / bytes_per_second - BASE_SECONDS
        queue_seconds = max(0.0, min(full_seconds, queue_seconds + STEP_SECONDS))
        round_trip = BASE_SECONDS + queue_seconds
        throughputs = [x * min(1 / round_trip, bytes_per_second / sum(windows)) for x in windows]
        probes.append((now, round_trip))
        while probes and sum(probes[0]) <= now:
            path.record_round_trip(*probes.pop(0))
        for rate, weight, throughput in zip(rates, weights, throughputs, strict=True):
            rate.record_throughput(throughput * STEP_SECONDS, STEP_SECONDS)
            rate.update_rate(now, path.sample, weight, 2 * throughput >= rate.bytes_per_second)
        yield queue_seconds, throughputs


@pytest.mark.parametrize("bytes_per_second", [2e6, 250e6, 3e9])
def test_workers_fill_a_link_with_a_short_queue_in_the_order_of_priority(bytes_per_second):
    steps = list(simulate_link(bytes_per_second, list(TransferPriority), 14.0))

    assert max(queue_seconds for queue_seconds, _ in steps) < 0.4  # etcd's election timeout.
    steady = steps[len(steps) // 2 :]
    assert max(queue_seconds for queue_seconds, _ in steady) < MAX_TARGET_SECONDS
    publication, total, repair = (
        sum(item[index] for _, item in steady) / len(steady) / bytes_per_second
        for index in range(3)
    )
    assert publication + total + repair > 0.95
    assert publication > 0.8
    assert total >= repair > 0.005


def test_queue_of_another_program_does_not_stop_transfers():
    rate = LinkRate()
    rate.record_throughput(10**9, 10.0)
    for index in range(100):
        rate.record_throughput(0, STEP_SECONDS)
        rate.update_rate(index, QueueSample(0.5, BASE_SECONDS, index), 4, is_used=True)

    assert rate.bytes_per_second > 0.9 * MIN_PEAK_FRACTION * 10**8
    rate.raise_to_peak()
    assert rate.bytes_per_second > 0.9 * 10**8


def simulate_external_flow(end_time, has_leader=True, min_fraction=0.0):
    """Yield the time, the round trip and a worker's fraction of a link with a buffer of 0.5 s.

    Until end_time, another program keeps the buffer full, and takes at least half of the link.
    min_fraction is what the worker's least windows transfer.
    """
    link_bytes_per_second, budget, path, probes = 12.5e6, LinkBudget(), PathHistory(), []
    rate, round_trip = budget._rate, BASE_SECONDS
    path.record_round_trip(0.0, BASE_SECONDS)
    rate.record_throughput(10 * link_bytes_per_second, 10.0)
    for index in range(1, 2400):
        now = index * STEP_SECONDS
        window_seconds = rate.bytes_per_second / link_bytes_per_second
        window_seconds *= path.sample.base_seconds + rate.target_seconds
        window_seconds *= link_budget.DRAIN_FACTOR if budget.is_draining else 1.0
        full_seconds = 0.5 if now < end_time else min(0.5, window_seconds)
        round_trip = max(BASE_SECONDS, round_trip - STEP_SECONDS, full_seconds)
        fraction = max(min_fraction, min(0.5 if now < end_time else 1, window_seconds / round_trip))
        probes.append((now, round_trip))
        while probes and sum(probes[0]) <= now:
            path.record_round_trip(*probes.pop(0))
        budget.update_phase(now, STEP_SECONDS, has_leader)
        rate.record_throughput(fraction * link_bytes_per_second * STEP_SECONDS, STEP_SECONDS)
        rate.update_rate(now, path.sample, 4, is_used=not budget.is_draining)
        yield now, round_trip, fraction


def test_transfers_keep_a_part_of_a_link_that_another_program_fills():
    fractions = [fraction for _, _, fraction in simulate_external_flow(math.inf)]

    # The first seconds, in which the least round trip does not include the queue yet, and all.
    assert min(fmean(fractions[:300]), fmean(fractions)) > 0.35
    assert fmean(fractions[-round(RESUME_INTERVAL_SECONDS / STEP_SECONDS) :]) > 0.35


def test_queue_is_short_again_soon_after_the_other_program_ends():
    steps = [x for x in simulate_external_flow(30.0) if x[0] > 2 + RESUME_INTERVAL_SECONDS]

    assert max(round_trip for _, round_trip, _ in steps) < EXTERNAL_ROUND_TRIP_SECONDS
    assert fmean(fraction for _, _, fraction in steps) > 0.95


@pytest.mark.parametrize("options", [{"has_leader": False}, {"min_fraction": 0.8}])
def test_limit_stays_without_a_leader_or_while_the_own_transfers_fill_the_link(
    monkeypatch, options
):
    monkeypatch.setattr(LinkRate, "_remove_limit", remove_limit := mock.Mock())

    list(simulate_external_flow(math.inf, **options))

    remove_limit.assert_not_called()


def test_lasting_delay_and_a_single_late_probe_are_no_queue():
    path = PathHistory()
    for now, seconds in [(0.0, 0.001), (1.0, 0.5)]:
        path.record_round_trip(now, seconds)
        assert path.sample.queue_seconds == 0

    for now in range(2, 20):
        path.record_round_trip(now, 0.2)
        assert (path.sample.queue_seconds > 0) == (now <= 15)


def test_only_a_queue_toward_every_answering_node_is_the_own():
    probe = QueueProbe()
    probe.set_addresses(["queued:1", "idle:1"])
    for now, seconds in enumerate([0.001, 0.5, 0.5]):
        probe.paths["queued:1"].record_round_trip(now, seconds)
    probe.paths["idle:1"].record_round_trip(1.5, 0.001)

    assert probe.get_sample(2.5).queue_seconds == 0
    assert probe.get_sample(3.0).queue_seconds == pytest.approx(0.499)
    assert probe.get_sample(4.0) is None


@pytest.fixture
def create_stream():
    sockets = [socket.create_server(("127.0.0.1", 0))]

    def connect(host="127.0.0.2"):
        sockets.append(connected := socket.socket())
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
        connected.bind((host, 0))
        connected.connect(sockets[0].getsockname())
        return SocketStream(connected, 1.0)

    yield connect
    for item in sockets:
        item.close()


def get_pacing_rate(stream):
    return stream.get_extra_info("socket").getsockopt(
        socket.SOL_SOCKET, link_budget._SO_MAX_PACING_RATE
    )


def get_window(stream):
    return stream.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)


async def test_sockets_are_limited_by_priority_from_a_queue_until_the_release(create_stream):
    budget, streams = LinkBudget(), [create_stream() for _ in range(4)]
    version, total, repair, upload = streams
    local = create_stream("127.0.0.1")
    budget.set_peers(["peer.example:1", "127.0.0.1:1"])
    (path,) = budget._probe.paths.values()
    for stream, priority in zip(streams, TransferPriority, strict=False):
        with use_priority(priority):
            budget.track_transfer(stream, 10**6, is_outgoing=True).__enter__()
    budget.track_transfer(upload, 10**6, is_outgoing=False).__enter__()
    budget.track_transfer(Channel.__new__(Channel), 10**6, is_outgoing=True).__enter__()
    budget.track_transfer(local, 10**6, is_outgoing=True).__enter__()

    def run_steps(start_time, round_trip_seconds):
        for now in (start_time, start_time + 0.1):
            path.record_round_trip(now, round_trip_seconds)
            budget._rate.record_throughput(10**9, 10.0)
            budget.run_step(now + round_trip_seconds, 0.001)

    run_steps(0.0, 0.001)
    assert {get_pacing_rate(stream) for stream in streams} == {-1}

    run_steps(1.0, 0.101)
    assert get_pacing_rate(version) == pytest.approx(16 * get_pacing_rate(total), rel=0.01)
    assert get_pacing_rate(total) == pytest.approx(4 * get_pacing_rate(repair), rel=0.01)
    assert get_window(upload) == pytest.approx(10**8 * 0.061, rel=0.02)
    assert get_pacing_rate(local) == -1
    budget.is_draining = True
    run_steps(1.5, 0.001)
    assert get_window(upload) < 10**8 * 0.061 / 2

    run_steps(2.0 + RELEASE_SECONDS, 0.001)
    assert budget._rate.bytes_per_second == math.inf
    assert {get_pacing_rate(stream) for stream in streams} == {-1}
    assert get_window(upload) > 10**9

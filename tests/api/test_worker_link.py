"""A worker's link through a slow failover, and through the loss of the quorum."""

import asyncio
import time
from unittest import mock

import aiohttp
import pytest

from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.discovery import PROBE_TIMEOUT_SECONDS, create_link_settings
from lomara.aggregator.link import LeaderLink
from lomara.aggregator.report_queue import MAX_REPORTS_PER_FRAME
from lomara.config import load_node_config
from lomara.coordinator.links.acceptance import create_follower_response
from lomara.coordinator.replication import deferral_window, driver
from lomara.coordinator.replication.join_window import MAX_COUNT
from lomara.leadership.round_trips import RoundTripMonitor
from lomara.protocol.box import Evaluation
from lomara.protocol.link import (
    FAILOVER_HEADER,
    NO_LEADER_HEADER,
    BoxLeft,
    BoxSent,
    SpoolChanged,
    WorkerInfo,
)
from lomara.protocol.timing import DEFAULT_TIMING
from lomara.testing.api_cluster import AGGREGATORS, COORDINATORS, wait_until

pytestmark = pytest.mark.slow

REPORT_HEADERS = {FAILOVER_HEADER, NO_LEADER_HEADER}


class LinkedWorker:
    def __init__(self, config):
        info = WorkerInfo(f"{config.name}/1", config.name, "", "", "", 0)
        self.clock = ResponsiveClock()
        self.link = LeaderLink(create_link_settings(config), self.clock, self)
        self.get_info = lambda: info
        self.is_new_session_by_link = []

    def on_link_opened(self, is_new_session):
        self.is_new_session_by_link.append(is_new_session)

    def get_credits(self):
        return None

    def get_aggregating_round_ids(self):
        return ()

    def on_order(self, order):
        pass


@pytest.fixture
async def worker(api_cluster):
    worker = LinkedWorker(
        load_node_config(api_cluster.directory.get_node_directory(AGGREGATORS[0]))
    )
    tasks = [asyncio.create_task(worker.clock.run()), asyncio.create_task(worker.link.run())]
    await wait_until(lambda: worker.link.has_quorum)
    yield worker
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)


@pytest.fixture
def report_frames(worker, monkeypatch):
    """The frames from the node of `worker` that reach the leader's RoundTripMonitor."""
    frames, node = [], worker.get_info().node

    def record_frame(_, sender, frame):
        if sender == node:
            frames.append(frame)

    monkeypatch.setattr(RoundTripMonitor, "record_frame", record_frame)
    return frames


async def test_worker_echoes_the_time_of_the_leaders_last_frame(worker, report_frames, monkeypatch):
    order_times, process_frame = [], worker.link._process_frame

    def record_order_time(frame):
        order_times.append(frame.time)
        process_frame(frame)

    monkeypatch.setattr(worker.link, "_process_frame", record_order_time)

    await wait_until(
        lambda: len({x.order_time for x in report_frames}.intersection(order_times)) > 2
    )


async def test_worker_echoes_no_time_until_its_large_backlog_is_committed(worker, report_frames):
    for index in range(MAX_REPORTS_PER_FRAME):
        worker.link.send_report(BoxLeft(f"box{index}", index, 0.0))

    await wait_until(lambda: any(frame.reports for frame in report_frames))

    assert {frame.order_time for frame in report_frames if frame.reports} == {None}
    report_frames.clear()
    await wait_until(lambda: any(frame.order_time is not None for frame in report_frames))


async def test_report_overtakes_departures_beyond_the_leaders_window(worker, report_frames):
    for index in range(5 * MAX_COUNT):
        worker.link.send_report(BoxLeft(f"box{index}", index, 0.0))
    worker.link.send_report(expected := SpoolChanged(1))

    await wait_until(lambda: sum(len(x.reports) for x in report_frames) > 5 * MAX_COUNT)

    assert [x for frame in report_frames for x in frame.reports].index(expected) == 0
    assert max(len(frame.reports) for frame in report_frames) <= MAX_COUNT + 1


async def test_busy_leader_takes_few_evaluations_at_once_and_awaits_the_rest(
    api_cluster, worker, report_frames, monkeypatch
):
    """16.81. With these limits, any evaluation makes the leader busy."""
    limits = {"PERIOD_SECONDS": 0, "MAX_CPU_FRACTION": -1, "MIN_DEFERRED_FRACTION": -1}
    for name, value in limits.items():
        monkeypatch.setattr(deferral_window, name, value)
    expiry = api_cluster.drivers[api_cluster.leader].controller.expiry
    monkeypatch.setattr(expiry, "record_pause", mock.Mock())
    await wait_until(lambda: worker.link._deferred_window_bytes == deferral_window.MIN_WINDOW_BYTES)
    for index in range(5):
        arrays = {"scores": [0.5] * 100}
        worker.link.send_report(BoxSent(Evaluation(f"box{index}:1", 1, {}, arrays=arrays)))

    await wait_until(lambda: sum(len(x.reports) for x in report_frames) >= 5)

    assert max(len(frame.reports) for frame in report_frames) == 1
    assert expiry.record_pause.called


async def test_worker_keeps_its_quorum_through_a_slow_failover(api_cluster, worker, monkeypatch):
    """Without a quorum it would close its boxes' connections."""
    monkeypatch.setattr(
        driver.TakeoverTimeout, "get_seconds", lambda *_: DEFAULT_TIMING.no_quorum_seconds + 1
    )
    start_time = time.monotonic()
    api_cluster.logs[api_cluster.leader].is_paused = True

    await wait_until(lambda: len(worker.is_new_session_by_link) > 1 or not worker.link.has_quorum)

    assert worker.is_new_session_by_link == [True, False]
    assert time.monotonic() - start_time > DEFAULT_TIMING.no_quorum_seconds


async def test_worker_that_reaches_only_a_minority_gets_no_extension(api_cluster, worker):
    """The others may have a leader, whose workers its boxes can use."""
    settings = worker.link._settings
    addresses = settings.list_coordinators()
    worker.link._settings = settings._replace(
        list_coordinators=lambda: [addresses[0], *(f"{x}/absent" for x in addresses[1:])]
    )
    start_time = worker.clock.get_time()
    for name in COORDINATORS:
        api_cluster.logs[name].is_partitioned = True

    await wait_until(lambda: not worker.link.has_quorum)

    assert worker.clock.get_time() - start_time < DEFAULT_TIMING.no_quorum_seconds + 0.5


async def test_worker_keeps_its_boxes_for_a_bounded_time_while_no_coordinator_has_a_quorum(
    api_cluster, worker
):
    """All boxes would reconnect at once, and load the machines that have to regain the quorum."""
    start_time = worker.clock.get_time()
    for name in COORDINATORS:
        api_cluster.logs[name].is_partitioned = True

    await wait_until(lambda: not worker.link.has_quorum, timeout=60)

    seconds = worker.clock.get_time() - start_time - DEFAULT_TIMING.max_failover_seconds
    assert 0 < seconds < DEFAULT_TIMING.no_quorum_seconds + 0.5


async def test_followers_of_a_working_leader_report_no_failover(api_cluster):
    """A worker that is cut off from the leader alone must still give up its boxes."""
    drivers = api_cluster.drivers.values()
    await wait_until(
        lambda: (
            not any(create_follower_response(x).headers.keys() & REPORT_HEADERS for x in drivers)
        )
    )


async def test_gateway_links_although_each_connection_takes_long(api_cluster, monkeypatch):
    connect = aiohttp.TCPConnector._create_connection

    async def connect_slowly(*arguments):
        await asyncio.sleep(1.5 * PROBE_TIMEOUT_SECONDS)
        return await connect(*arguments)

    monkeypatch.setattr(aiohttp.TCPConnector, "_create_connection", connect_slowly)
    worker = LinkedWorker(
        load_node_config(api_cluster.directory.get_node_directory(AGGREGATORS[0]))
    )
    worker.get_info().site = "north"
    tasks = [asyncio.create_task(worker.clock.run()), asyncio.create_task(worker.link.run())]
    try:
        await wait_until(lambda: worker.is_new_session_by_link)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    assert worker.is_new_session_by_link[0]


async def test_gateway_keeps_its_boxes_for_as_long_as_a_majority_has_no_leader(worker):
    link, now = worker.link, worker.clock.get_time()
    worker.get_info().site = "north"
    link._clock = clock = mock.Mock()
    for seconds in range(int(10 * DEFAULT_TIMING.max_failover_seconds)):
        clock.get_time.return_value = now + seconds
        for address in link._settings.list_coordinators():
            link._record_refusal(address, {NO_LEADER_HEADER: "1"})
        assert link.has_quorum

    clock.get_time.return_value += DEFAULT_TIMING.no_quorum_seconds + 1
    assert not link.has_quorum

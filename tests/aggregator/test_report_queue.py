"""The sizes of a worker's frames, and which reports wait for which."""

import asyncio
import random
from unittest import mock

import msgspec
import pytest

from lomara.aggregator.discovery import LinkSettings
from lomara.aggregator.link import LeaderLink
from lomara.protocol import link
from lomara.protocol.box import Capacity, Evaluation, Hello, Release
from lomara.protocol.errors import LomaraError

VALUES = [index + 0.5 for index in range(4096)]
MAX_FRAME_BYTES = 256 * 1024
MAX_UNCOMMITTED_BYTES = 2**20


def create_evaluation(lease, values=VALUES):
    return link.BoxSent(Evaluation(lease, 1, {}, arrays={"scores": values}))


class RecordingLink(LeaderLink):
    """Its leader commits only in commit_frames."""

    has_quorum = True

    def __init__(self):
        listener = mock.Mock(get_credits=lambda: None)
        super().__init__(LinkSettings("node", None, None, list), mock.Mock(), listener)
        self.frames, self.sizes = [], []

    async def send_bytes(self, data):
        if (frame := msgspec.msgpack.decode(data, type=link.ReportFrame)).reports:
            self.frames.append(frame)
            self.sizes.append(len(data))

    async def send_available_frames(self):
        uncommitted, frame_count = list(self._uncommitted), len(self.frames)
        sender = asyncio.create_task(self._send_frames(self))
        await asyncio.sleep(0)
        sender.cancel()
        repeated = slice(frame_count, frame_count + len(uncommitted))
        del self.frames[repeated], self.sizes[repeated]

    async def commit_frames(self):
        """Return all reports, once none is left."""
        while self._backlog_count:
            await self.send_available_frames()
            self._record_commit(link.OrderFrame("session", 0.0, self.frames[-1].sequence, []))
        return [report for frame in self.frames for report in frame.reports]


async def test_evaluations_are_bounded_in_flight_and_delay_no_other_box():
    worker = RecordingLink()
    for index in range(100):
        worker.send_report(create_evaluation(f"box{index}:1"))
    await worker.send_available_frames()
    worker.send_report(release := link.BoxSent(Release("other:1", "uploaded")))
    await worker.send_available_frames()

    assert worker.frames[-1].reports == [release]
    assert sum(worker.sizes) < MAX_UNCOMMITTED_BYTES
    assert len(await worker.commit_frames()) == 101
    assert max(worker.sizes) < MAX_FRAME_BYTES


async def test_one_boxs_evaluations_do_not_delay_anothers():
    worker = RecordingLink()
    for _ in range(100):
        worker.send_report(create_evaluation("faulty:1"))
    worker.send_report(expected := create_evaluation("other:1"))

    assert (await worker.commit_frames()).index(expected) == 1


async def test_evaluation_delays_no_other_lease_of_its_box():
    worker = RecordingLink()
    worker._record_commit(link.OrderFrame("session", 0.0, 0, [], pause_seconds=1000.0))
    deferred = [create_evaluation("box:1"), link.BoxSent(Release("box:1", "evaluated"))]
    release = link.BoxSent(Release("box:2", "uploaded"))
    for report in (*deferred, release):
        worker.send_report(report)
    await worker.send_available_frames()

    assert [frame.reports for frame in worker.frames] == [[release]]
    assert await worker.commit_frames() == [release, *deferred]


@pytest.mark.parametrize("lease_count", [1, 3])
async def test_reports_of_each_lease_and_its_connections_keep_their_order(lease_count):
    generator, worker = random.Random(0), RecordingLink()
    capacity = Capacity(1, 4.0, 20.0, 50.0, ("data",), ("trainer",))
    boxes = [f"box{index}" for index in range(5)]
    sent = {(box, index): [] for box in boxes for index in range(lease_count)}
    for number in range(1, 400):
        box, index = generator.choice(list(sent))
        lease, uploaded = f"{box}:{index + 1}", [f"{box}:{10**9}"] * generator.choice([0, 1000])
        report = generator.choice(
            [
                create_evaluation(lease, [number + 0.5, *VALUES[1:]]),
                link.BoxSent(Release(lease, "evaluated", patch_count=number)),
                link.EvaluationHeld(lease),
                link.BoxLeft(box, number, 0.0),
                link.BoxJoined(number, Hello(1, box, "site", capacity, [], uploaded)),
            ]
        )
        is_connection = isinstance(report, link.BoxLeft | link.BoxJoined)
        for lease_index in range(lease_count) if is_connection else [index]:
            sent[box, lease_index].append(msgspec.msgpack.encode(report))
        worker.send_report(report)

    received = list(map(msgspec.msgpack.encode, await worker.commit_frames()))

    for expected in sent.values():
        assert list(filter(set(expected).__contains__, received)) == expected
    assert max(worker.sizes) < MAX_FRAME_BYTES


async def test_counts_are_sent_compactly_and_exactly():
    worker, report = RecordingLink(), create_evaluation("box:1", [3.0] * 4095 + [2.0**31])
    worker.send_report(report)

    assert await worker.commit_frames() == [report]
    assert worker.sizes[0] < 4200


async def test_other_values_than_counts_are_sent_exactly():
    worker = RecordingLink()
    reports = [
        create_evaluation(f"box{index}:1", values)
        for index, values in enumerate([[], [1.0, 0.5], [-3.0, 2.0**32], [1e30], [-7.0, 1e-300]])
    ]
    for report in reports:
        worker.send_report(report)

    assert await worker.commit_frames() == reports


async def test_box_with_too_many_unsent_bytes_is_refused_until_they_are_sent():
    worker = RecordingLink()
    for _ in range(128):  # One for each lease that a box can hold.
        worker.check_queue_space("box")
        worker.send_report(create_evaluation("box:1"))
    for _ in range(32):
        worker.send_report(create_evaluation("box:1"))

    with pytest.raises(LomaraError, match="this box's messages") as refusal:
        worker.check_queue_space("box")
    assert refusal.value.code == "overloaded"
    worker.check_queue_space("other")
    await worker.commit_frames()
    worker.check_queue_space("box")


async def test_leaders_pause_delays_only_deferred_reports():
    worker = RecordingLink()
    worker._record_commit(link.OrderFrame("session", 0.0, 0, [], pause_seconds=1000.0))
    worker.send_report(evaluation := create_evaluation("box:1"))
    worker.send_report(release := link.BoxSent(Release("other:1", "uploaded")))
    await worker.send_available_frames()
    assert [frame.reports for frame in worker.frames] == [[release]]

    assert await worker.commit_frames() == [release, evaluation]
    assert [frame.deferred_bytes // len(VALUES) for frame in worker.frames] == [0, 9]


async def test_evaluations_keep_to_the_leaders_window_with_their_releases():
    worker, reports = RecordingLink(), []
    for index in range(10):
        lease = f"box{index}:1"
        reports += [create_evaluation(lease), link.BoxSent(Release(lease, "evaluated"))]
    for report in reports:
        worker.send_report(report)
    for sequence in range(10):
        worker._record_commit(link.OrderFrame("", 0.0, sequence, [], deferred_window_bytes=64))
        await worker.send_available_frames()

        assert [frame.reports for frame in worker.frames[sequence:]] == [
            reports[2 * sequence : 2 * sequence + 2]
        ]


async def test_one_tenants_evaluations_do_not_delay_anothers():
    worker = RecordingLink()
    for index in range(100):
        worker.record_evaluation_grant(f"box{index}:1", "other" if index >= 98 else "busy")
        worker.send_report(create_evaluation(f"box{index}:1"))

    leases = [report.message.lease for report in await worker.commit_frames()]

    assert leases[:5] == ["box0:1", "box98:1", "box1:1", "box99:1", "box2:1"]
    assert len(leases) == 100


def create_join(box, connection):
    capacity = Capacity(2, 4.0, 10.0, 50.0, ("data",), ("trainer",))
    return link.BoxJoined(connection, Hello(1, box, "north", capacity, [], []))


async def test_joins_and_departures_keep_to_the_window_and_delay_no_other_box():
    worker = RecordingLink()
    worker._record_commit(link.OrderFrame("session", 0.0, 0, [], join_window=10))
    for index in range(500):
        worker.send_report(link.BoxLeft(f"box{index}", index, 0.0))
        worker.send_report(create_join(f"box{index}", 500 + index))
    for sequence in range(1, 100, 2):
        await worker.send_available_frames()
        worker.send_report(release := link.BoxSent(Release("other:1", "uploaded")))
        await worker.send_available_frames()

        assert [len(frame.reports) for frame in worker.frames[sequence - 1 :]] == [10, 1]
        assert worker.frames[-1].reports == [release]
        worker._record_commit(link.OrderFrame("session", 0.0, sequence + 1, [], join_window=10))


async def test_report_follows_the_waiting_join_of_its_box():
    worker = RecordingLink()
    worker._record_commit(link.OrderFrame("session", 0.0, 0, [], join_window=1))
    reports = [create_join("first", 1), create_join("box", 2)]
    reports += [link.BoxSent(Release("box:1", "uploaded")), link.BoxLeft("box", 2, 0.0)]
    for report in reports:
        worker.send_report(report)
    await worker.send_available_frames()

    assert [frame.reports for frame in worker.frames] == [reports[:1]]
    assert await worker.commit_frames() == reports


async def test_connections_that_end_before_their_joins_are_sent_leave_no_backlog():
    worker = RecordingLink()
    worker.send_report(expected := link.BoxLeft("box0", 0, 0.0))
    for connection in range(1, 1000):
        worker.send_report(create_join(box := f"box{connection % 10}", connection))
        worker.send_report(link.BoxLeft(box, connection, 0.0))

    assert worker._backlog_count == 1
    assert await worker.commit_frames() == [expected]

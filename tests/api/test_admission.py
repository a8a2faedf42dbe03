"""The order in which a saturated leader serves its links and requests."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from lomara.consensus.log import LeadershipLost
from lomara.coordinator.replication import admission
from lomara.coordinator.replication import term as term_module
from lomara.coordinator.replication.admission import Flow, Priority
from lomara.coordinator.replication.deferral_pacing import DeferralPacer
from lomara.coordinator.replication.term import BATCH_BYTES, BATCH_CPU_SECONDS, Term
from lomara.core.state import ClusterState
from lomara.leadership.controller import Controller
from lomara.protocol.errors import LomaraError

LINK_COUNT = 12
FRAMES_PER_LINK = 20
FRAMES_PER_BATCH = 4


class EndlessController(Controller):
    """Always has leases to grant. A step of them costs as much as a frame."""

    def plan_leases(self, should_stop):
        self.has_more_decisions = self.has_more_grants = True
        self.is_displacing = False
        self.served.append("step")


class SaturatedLeader:
    """Its CPU clock advances only with `served`."""

    def __init__(self, monkeypatch, controller_class=Controller):
        self.served = []
        self.batch_sizes = []
        self.is_deposed = False
        self.costs = {}  # By item of `served`, in frames. The default is 1.
        clock = SimpleNamespace(**vars(time) | {"thread_time": self._get_cpu_seconds})
        monkeypatch.setattr(term_module, "time", clock)
        cluster = SimpleNamespace(
            copy_count=1, node_zones={}, coordinators=["node0", "node1", "node2"]
        )
        config = SimpleNamespace(name="node0", cluster=cluster)
        controller = controller_class(ClusterState(1))
        controller.served = self.served
        snapshots = SimpleNamespace(encode_if_due=lambda controller, is_leader: None)
        self.term = Term(config, self, controller, snapshots, time.monotonic())

    def _get_cpu_seconds(self):
        cost = sum(self.costs.get(item, 1) for item in self.served)
        return cost * BATCH_CPU_SECONDS / (FRAMES_PER_BATCH - 0.5)

    async def append(self, epoch, index, batch):
        self.batch_sizes.append(len(self.served) - sum(self.batch_sizes))
        await asyncio.sleep(0)
        if self.is_deposed:
            raise LeadershipLost

    async def serve(self, name, frame_count, priority=Priority.REPORTS, byte_count=0):
        for _ in range(frame_count):
            await self.term.wait_for_capacity(Flow(priority, name), byte_count)
            self.term.submit(lambda _: self.served.append(name))

    def start_readers(self, tenant, count):
        return [
            asyncio.create_task(self.serve(tenant, 10**6, Priority.READS)) for _ in range(count)
        ]

    async def run_until_done(self, work, background=()):
        runner = asyncio.create_task(self.term.run(1, 0))
        try:
            return await work
        finally:
            for task in (runner, *background):
                task.cancel()

    def start_links(self):
        return [asyncio.create_task(self.serve(x, FRAMES_PER_LINK)) for x in range(LINK_COUNT)]


@pytest.mark.parametrize("priority", Priority)
async def test_request_waits_for_one_frame_of_each_link(monkeypatch, priority):
    leader = SaturatedLeader(monkeypatch)
    runner, links = asyncio.create_task(leader.term.run(1, 0)), leader.start_links()
    await asyncio.sleep(0)
    start_index = len(leader.served)
    await leader.serve("request", 1, priority)
    assert leader.served.index("request") - start_index <= LINK_COUNT
    await asyncio.gather(*links)
    runner.cancel()
    assert len(leader.served) == LINK_COUNT * FRAMES_PER_LINK + 1
    assert max(leader.batch_sizes) == FRAMES_PER_BATCH


async def test_backlog_of_frames_leaves_grants_about_half_of_the_time(monkeypatch):
    leader = SaturatedLeader(monkeypatch, EndlessController)
    runner = asyncio.create_task(leader.term.run(1, 0))
    await asyncio.gather(*leader.start_links())
    runner.cancel()
    assert 0.45 < leader.served.count("step") / len(leader.served) < 0.65


async def test_grants_yield_to_a_lasting_backlog_of_most_workers(monkeypatch):
    monkeypatch.setattr(term_module, "MAX_BACKLOG_SECONDS", 0.0)
    leader = SaturatedLeader(monkeypatch, EndlessController)

    async def serve_worker(name):
        for _ in range(FRAMES_PER_LINK):
            await leader.term.wait_for_worker_capacity(name, 0)
            leader.term.submit(lambda _: leader.served.append(name))

    await leader.run_until_done(asyncio.gather(*map(serve_worker, range(LINK_COUNT))))

    assert 0.1 < leader.served.count("step") / len(leader.served) < 0.4


async def test_end_of_term_releases_waiting_links(monkeypatch):
    leader = SaturatedLeader(monkeypatch)
    leader.is_deposed = True
    links = leader.start_links()
    with pytest.raises(LeadershipLost):
        await leader.term.run(1, 0)
    errors = await asyncio.gather(*links, return_exceptions=True)
    assert [(type(error), error.code) for error in errors] == [(LomaraError, "no_quorum")] * len(
        links
    )


@pytest.fixture
def unlimited_read_wait(monkeypatch):
    monkeypatch.setattr(admission, "MAX_READ_WAIT_SECONDS", 1e9)


async def test_readers_leave_a_link_most_of_the_time(monkeypatch, unlimited_read_wait):
    leader = SaturatedLeader(monkeypatch)
    await leader.run_until_done(leader.serve("link", 160), leader.start_readers("lab", 64))
    assert 10 <= leader.served.count("lab") <= 30


async def test_tenants_get_equal_time_whatever_their_concurrency(monkeypatch, unlimited_read_wait):
    leader = SaturatedLeader(monkeypatch)
    leader.costs["other"] = 0.1
    work = leader.serve("other", 200, Priority.READS)
    await leader.run_until_done(work, leader.start_readers("lab", 64))
    assert 15 <= leader.served.count("lab") <= 30


async def test_command_does_not_wait_for_its_tenants_reads(monkeypatch, unlimited_read_wait):
    leader = SaturatedLeader(monkeypatch)
    readers = leader.start_readers("lab", 64)
    await asyncio.sleep(0)
    start_count = len(leader.served)
    await leader.run_until_done(leader.serve("lab", 1, Priority.COMMANDS), readers)
    assert len(leader.served) - start_count <= 2


async def test_link_with_cheap_frames_is_not_limited_to_one_in_each_turn(monkeypatch):
    """A cell's leader sends a frame for each of its batches, so their queue would grow."""
    leader = SaturatedLeader(monkeypatch)
    leader.costs["cell"] = 0.01
    await leader.run_until_done(leader.serve("cell", 100), leader.start_links())
    assert len(leader.served) - 100 <= 2 * LINK_COUNT + FRAMES_PER_BATCH


async def test_batch_admits_a_bounded_number_of_bytes(monkeypatch):
    leader = SaturatedLeader(monkeypatch)
    leader.costs = dict.fromkeys(range(LINK_COUNT), 0)
    links = [leader.serve(x, 10, byte_count=BATCH_BYTES // 8) for x in range(LINK_COUNT)]
    await leader.run_until_done(asyncio.gather(*links))
    assert max(leader.batch_sizes) == 8


async def test_full_queue_refuses_only_its_own_flow(monkeypatch, unlimited_read_wait):
    monkeypatch.setattr(admission, "MAX_WAITER_COUNT", 10)
    leader = SaturatedLeader(monkeypatch)
    tenants = ["lab"] * (FRAMES_PER_BATCH + 12) + ["other"]
    reads = [leader.serve(tenant, 1, Priority.READS) for tenant in tenants]
    results = await leader.run_until_done(asyncio.gather(*reads, return_exceptions=True))
    assert [x and x.code for x in results[-4:]] == [None, "overloaded", "overloaded", None]


async def test_read_that_has_waited_too_long_is_refused_unless_it_has_started(monkeypatch):
    monkeypatch.setattr(admission, "MAX_READ_WAIT_SECONDS", 0.0)
    leader = SaturatedLeader(monkeypatch)
    await leader.serve("link", FRAMES_PER_BATCH)
    others = asyncio.gather(
        leader.serve("lab", 1, Priority.COMMANDS),
        leader.term.wait_for_capacity(Flow(Priority.READS, "lab"), is_started=True),
    )
    with pytest.raises(LomaraError, match="behind other reads of lab") as refusal:
        await leader.serve("lab", 1, Priority.READS)
    assert refusal.value.code == "overloaded"
    await leader.run_until_done(others)


async def test_reads_alone_fill_only_a_part_of_a_batch(monkeypatch, unlimited_read_wait):
    leader = SaturatedLeader(monkeypatch)

    async def read_once():
        await leader.term.wait_for_capacity(Flow(Priority.READS, "lab"))
        with leader.term.measure_read():
            leader.served.append("lab")

    await leader.run_until_done(asyncio.gather(*(read_once() for _ in range(20))))
    assert max(leader.batch_sizes) == 1


@pytest.mark.parametrize(
    ("append_seconds", "deferred_bytes", "expected_fraction"),
    [(0.1, BATCH_BYTES, 1.0), (0.3, BATCH_BYTES, 0.5), (1.0, BATCH_BYTES, 0.3), (1.0, 1000, 1.0)],
)
def test_deferred_reports_leave_a_narrow_link_idle(
    append_seconds, deferred_bytes, expected_fraction
):
    pacer, now = DeferralPacer(), 0.0
    for _ in range(100):
        pause_seconds = pacer.record_append(now, now + append_seconds, deferred_bytes, BATCH_BYTES)
        now += append_seconds + pause_seconds
    assert 100 * append_seconds / now == pytest.approx(expected_fraction, abs=0.01)


async def test_loss_of_the_quorum_releases_queued_requests_but_no_frames(monkeypatch):
    term = SaturatedLeader(monkeypatch).term
    await term.wait_for_capacity(Flow(Priority.REPORTS, "link"), term_module.BATCH_BYTES)
    frame, read = (
        asyncio.create_task(term.wait_for_capacity(Flow(priority, "flow")))
        for priority in (Priority.REPORTS, Priority.READS)
    )
    await asyncio.sleep(0)

    term.record_quorum_loss()

    await read
    with pytest.raises(LomaraError, match="no quorum"):
        await term.wait_for_commit()
    assert frame.cancel()


@pytest.mark.parametrize(("is_stalled", "expected"), [(True, "no_quorum"), (False, "overloaded")])
async def test_read_that_times_out_behind_a_stalled_append_names_the_quorum(
    monkeypatch, is_stalled, expected
):
    """16.56."""
    monkeypatch.setattr(admission, "MAX_READ_WAIT_SECONDS", 0.01)
    timeout_seconds = 0.0 if is_stalled else 3600.0
    monkeypatch.setattr(term_module, "WRITE_TIMEOUT_SECONDS", timeout_seconds, raising=False)
    leader, is_appending = SaturatedLeader(monkeypatch), asyncio.Event()

    async def append_forever(epoch, index, batch):
        is_appending.set()
        await asyncio.Event().wait()

    leader.append = append_forever
    runner = asyncio.create_task(leader.term.run(1, 0))
    await is_appending.wait()
    await leader.term.wait_for_capacity(Flow(Priority.REPORTS, "link"), BATCH_BYTES)

    with pytest.raises(LomaraError) as caught:
        await leader.term.wait_for_capacity(Flow(Priority.READS, "tenant"))

    runner.cancel()
    await asyncio.wait([runner])
    assert caught.value.code == expected

"""The order in which a saturated leader serves its links and requests."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from lomara.consensus.log import LeadershipLost
from lomara.coordinator.replication import term as term_module
from lomara.coordinator.replication.term import BATCH_CPU_SECONDS, Term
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
        return len(self.served) * BATCH_CPU_SECONDS / (FRAMES_PER_BATCH - 0.5)

    async def append(self, epoch, index, batch):
        self.batch_sizes.append(len(self.served) - sum(self.batch_sizes))
        await asyncio.sleep(0)
        if self.is_deposed:
            raise LeadershipLost

    async def serve(self, name, frame_count):
        for _ in range(frame_count):
            await self.term.wait_for_capacity()
            self.term.submit(lambda _: self.served.append(name))

    def start_links(self):
        return [asyncio.create_task(self.serve(x, FRAMES_PER_LINK)) for x in range(LINK_COUNT)]


async def test_request_waits_for_one_frame_of_each_link(monkeypatch):
    leader = SaturatedLeader(monkeypatch)
    runner, links = asyncio.create_task(leader.term.run(1, 0)), leader.start_links()
    await asyncio.sleep(0)
    start_index = len(leader.served)
    await leader.serve("request", 1)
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

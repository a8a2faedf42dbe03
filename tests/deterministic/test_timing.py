"""The coordinators detect failures by the TimingConfig that they are given."""

import asyncio

import pytest

from deterministic.cluster import Cluster, run_seed
from lomara.protocol.timing import TimingConfig
from lomara.testing.waiting import wait_until_async


class SlowHeartbeatCluster(Cluster):
    """Its only fault is a crash of the leader's node, which also ends a worker."""

    timing = TimingConfig(heartbeat_milliseconds=1000)

    async def run(self):
        async with self._tasks:
            self._start_servers()
            state, machines = self.auditor.state, self.machines
            await wait_until_async(lambda: len(state.workers) == len(machines), 60, 0.1)
            await asyncio.sleep(10)
            leader, get_time = self.store.leader, asyncio.get_running_loop().time
            self._cancel_tasks(leader)
            machines[leader].is_up, start_time = False, get_time()
            await wait_until_async(lambda: self.store.leader != leader, 60, 0.1)
            self.takeover_seconds = get_time() - start_time
            # A new leader's timeout starts with the last link that arrives.
            linked = self.drivers[self.store.leader].controller.sessions.linked_workers
            await wait_until_async(lambda: len(linked) == len(machines) - 1, 60, 0.1)
            start_time = get_time()
            await wait_until_async(lambda: f"{leader}/0" not in state.workers, 120, 0.1)
            self.session_seconds = get_time() - start_time
            for node in list(self.node_tasks):
                self._cancel_tasks(node)


@pytest.mark.parametrize("seed", range(3))
def test_takeover_and_end_of_a_session_follow_the_heartbeat(seed):
    cluster = run_seed(seed, cluster_class=SlowHeartbeatCluster)

    timing = cluster.timing
    # The last heartbeat precedes the crash, and a message is delayed by up to 1.5 s.
    assert cluster.takeover_seconds == pytest.approx(timing.min_takeover_seconds, rel=0.6)
    assert cluster.session_seconds == pytest.approx(timing.session_timeout_seconds, rel=0.2)

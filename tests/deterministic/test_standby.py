"""One follower replays a large cell's log, and the others take its role when it fails."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from deterministic.cluster import Cluster, run_seed
from deterministic.environment import Machine
from lomara.coordinator.replication import snapshots, standby
from lomara.core.commands import SetDraining
from lomara.protocol.errors import LomaraError
from lomara.runtime.files import lock_directory

SETTLING_SECONDS = 5  # Virtual, as is every time here.


@pytest.fixture(autouse=True)
def treat_log_as_large_cell(monkeypatch):
    monkeypatch.setattr(standby, "MIN_BOX_COUNT", 0)
    monkeypatch.setattr(standby, "ROOT_CELL", -1)


class StandbyCluster(Cluster):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.load_counts = Counter()  # By node.
        self.passive_names = set()  # Of the nodes that have ever been passive.

    def _start_node(self, machine):
        super()._start_node(machine)
        driver, collect_reports = self.drivers[machine.name], partial(self._collect, machine)
        load = driver._log.load

        async def count_load():
            self.load_counts[machine.name] += 1
            return await load()

        driver._log.load = count_load
        polls = standby.poll_followers(driver.standby, driver.is_known_small, collect_reports)
        self.start_task(polls, machine.name)

    async def _collect(self, source):
        await source.wait_until_resumed()
        self.passive_names |= {name for name, x in self.drivers.items() if x.is_passive}
        return {
            name: driver.create_follower_report()
            for name, driver in self.drivers.items()
            if driver.leader and source.is_connected() and self.machines[name].is_connected()
        }


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_promises_hold_through_faults_with_passive_followers(seed):
    assert run_seed(seed, seed % 2 == 1, StandbyCluster).passive_names


class ScenarioCluster(StandbyCluster):
    def __init__(self, scenario, node_count, *arguments):
        super().__init__(*arguments)
        self._scenario = scenario
        self.machines = {f"node{index}": Machine(f"node{index}") for index in range(node_count)}
        self.store.on_commit = lambda batch: None
        # No append times out, and no message takes long.
        self.generator.random = lambda: 0.5

    async def run(self):
        async with self._tasks:
            self._start_servers()
            await asyncio.sleep(SETTLING_SECONDS)
            await self._scenario(self)
            for node in list(self.node_tasks):
                self._cancel_tasks(node)

    def list_replaying_followers(self):
        return [
            name
            for name, x in self.drivers.items()
            if self.machines[name].is_up and not (x.is_leader or x.is_passive)
        ]

    def kill_nodes(self, *names):
        for name in names:
            self._cancel_tasks(name)
            self.machines[name].is_up = False

    async def wait_for_takeover(self, timeout):
        epoch = self.store.epoch
        async with asyncio.timeout(timeout):
            while self.store.epoch == epoch:
                await asyncio.sleep(0.01)


def run_scenario(scenario, node_count=5):
    run_seed(0, cluster_class=partial(ScenarioCluster, scenario, node_count))


@pytest.mark.parametrize("node_count", [3, 5])
def test_one_follower_replays_and_saves_every_snapshot(node_count, monkeypatch):
    monkeypatch.setattr(snapshots, "SNAPSHOT_INTERVAL_SECONDS", 2.0)

    async def scenario(cluster):
        snapshot_indexes = set()
        for _ in range(20):
            await asyncio.sleep(1)
            assert len(cluster.list_replaying_followers()) == 1
            snapshot_indexes.add(cluster.store.snapshot[1])
        assert len(snapshot_indexes) >= 10
        assert {x.leader for x in cluster.drivers.values()} == {cluster.store.leader}

    run_scenario(scenario, node_count)


def test_small_cell_is_replayed_by_every_follower(monkeypatch):
    monkeypatch.setattr(standby, "MIN_BOX_COUNT", 1)

    async def scenario(cluster):
        assert len(cluster.list_replaying_followers()) == 4

    run_scenario(scenario)


def test_standby_takes_over_without_a_load_and_one_follower_replaces_it():
    async def scenario(cluster):
        (name,) = cluster.list_replaying_followers()
        cluster.load_counts.clear()
        cluster.kill_nodes(cluster.store.leader)
        await cluster.wait_for_takeover(timeout=1.5)
        await asyncio.sleep(SETTLING_SECONDS)

        assert cluster.store.leader == name
        assert list(cluster.load_counts.elements()) == cluster.list_replaying_followers()
        assert cluster.load_counts.total() == 1

    run_scenario(scenario)


@pytest.mark.parametrize(("fault", "timeout"), [("kill", 4), ("pause", 12)])
def test_passive_follower_takes_over_from_a_lost_leader_and_standby(fault, timeout):
    async def scenario(cluster):
        names = [cluster.store.leader, *cluster.list_replaying_followers()]
        if fault == "kill":
            cluster.kill_nodes(*names)
        for name in names:
            cluster.machines[name].is_paused = fault == "pause"
        await asyncio.sleep(1.4)
        passive_drivers = [x for x in cluster.drivers.values() if x.is_passive]
        assert passive_drivers
        assert all(x.is_failover_in_progress for x in passive_drivers)  # Workers keep their boxes.
        await cluster.wait_for_takeover(timeout)

    run_scenario(scenario)


def test_passive_follower_takes_over_from_a_standby_that_only_answers():
    async def scenario(cluster):
        (name,) = cluster.list_replaying_followers()
        cluster.drivers[name]._log.read = lambda index: asyncio.Event().wait()
        cluster.kill_nodes(cluster.store.leader)
        await cluster.wait_for_takeover(timeout=25)

    run_scenario(scenario)


def test_lost_quorum_makes_no_passive_follower_load():
    async def scenario(cluster):
        names = {name for name, x in cluster.drivers.items() if x.is_passive}
        cluster.load_counts.clear()
        cluster.store.has_quorum = False
        await asyncio.sleep(30)
        assert not any(x.leader for x in cluster.drivers.values())
        assert names.isdisjoint(cluster.load_counts)

    run_scenario(scenario)


@pytest.mark.parametrize("node_count", [3, 5])
def test_repeated_resignations_try_every_coordinator(node_count):
    async def scenario(cluster):
        leaders = {cluster.store.leader}
        for _ in range(node_count - 1):
            cluster.drivers[cluster.store.leader].resign("it is isolated")
            await cluster.wait_for_takeover(timeout=1)
            leaders.add(cluster.store.leader)
            await asyncio.sleep(SETTLING_SECONDS)
        assert leaders == set(cluster.machines)

    run_scenario(scenario, node_count)


def test_rolling_restart_always_finds_a_standby():
    async def scenario(cluster):
        for name, machine in [*cluster.machines.items()] * 2:
            if name == cluster.store.leader:
                cluster.drivers[name].resign("its process is stopping")
                await cluster.wait_for_takeover(timeout=1)
            cluster.kill_nodes(name)
            await asyncio.sleep(2)
            cluster._start_node(machine)
            await asyncio.sleep(3)
            assert len(cluster.list_replaying_followers()) == 1

    run_scenario(scenario, node_count=3)


def test_follower_waits_for_another_cells_load_only_while_its_log_has_a_leader():
    def refuse_lock():
        raise LomaraError("conflict", "another follower is loading")

    async def scenario(cluster):
        for driver in cluster.drivers.values():
            driver._lock_load = refuse_lock
        cluster.kill_nodes(*cluster.list_replaying_followers())
        await asyncio.sleep(SETTLING_SECONDS)
        assert not cluster.list_replaying_followers()

        cluster.kill_nodes(cluster.store.leader)
        await cluster.wait_for_takeover(timeout=3)

    run_scenario(scenario)


def test_follower_replaces_a_new_leader_that_answers_no_poll():
    async def scenario(cluster):
        (name,) = cluster.list_replaying_followers()
        report = cluster.drivers[name].create_follower_report()
        cluster.drivers[name].create_follower_report = lambda: report  # Its last answer.
        cluster.kill_nodes(cluster.store.leader)
        await cluster.wait_for_takeover(timeout=1.5)
        await asyncio.sleep(2)
        assert len(cluster.list_replaying_followers()) == 1

    run_scenario(scenario)


@pytest.mark.parametrize(("load_seconds", "timeout"), [(8, 5), (100, 30)])
def test_resignation_waits_for_a_successor_to_load(load_seconds, timeout):
    async def load_slowly(load):
        await asyncio.sleep(load_seconds)
        return await load()

    async def scenario(cluster):
        (name,) = cluster.list_replaying_followers()
        for driver in cluster.drivers.values():
            driver._log.load = partial(load_slowly, driver._log.load)
        cluster.kill_nodes(name)
        await asyncio.sleep(3)
        leader = cluster.drivers[cluster.store.leader]
        leader.resign("it is isolated")
        await asyncio.sleep(5)
        assert leader.is_leader

        async with asyncio.timeout(timeout):
            while leader.is_leader:
                await asyncio.sleep(0.1)

    run_scenario(scenario)


def test_follower_releases_the_lock_at_the_head(tmp_path):
    async def scenario(cluster):
        for driver in cluster.drivers.values():
            driver._lock_load = partial(lock_directory, tmp_path, "follower")
        for _ in range(3):
            (name,) = cluster.list_replaying_followers()
            cluster.kill_nodes(name)
            await asyncio.sleep(SETTLING_SECONDS)
        assert cluster.list_replaying_followers()

    run_scenario(scenario)


def test_follower_replays_while_a_gateway_keeps_asking_it_for_a_leader():
    async def scenario(cluster):
        driver = next(x for x in cluster.drivers.values() if x.is_passive)
        for interval, is_passive in ((3, True), (1, False)):
            for _ in range(15):
                driver.standby.record_gateway_request("north", asyncio.get_running_loop().time())
                await asyncio.sleep(interval)
            assert driver.is_passive == is_passive

    run_scenario(scenario)


def test_passive_follower_becomes_the_standby_again_after_its_drain_is_undone():
    async def scenario(cluster):
        (name,) = cluster.list_replaying_followers()
        leader = cluster.drivers[cluster.store.leader]
        for is_draining in (True, False):
            await leader.execute(SetDraining(name, is_draining))
            await asyncio.sleep(SETTLING_SECONDS)
            (standby_name,) = cluster.list_replaying_followers()
            assert (standby_name == name) != is_draining

    run_scenario(scenario)

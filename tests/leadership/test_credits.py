"""Grants stay within the workers' credits, and a shortage is divided by weight."""

import math

import pytest
from msgspec.structs import replace
from support.leader import Leader

from lomara.core.commands import SubmitTask
from lomara.protocol import link
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.timing import DEFAULT_TIMING
from lomara.protocol.values import Blob
from lomara.simulation.virtual.servers import ServerCapacity
from lomara.simulation.virtual.simulator import Simulator
from lomara.simulation.workload import Scale, load_workload
from lomara.verification.report import create_report


def load_consortium():
    return replace(load_workload("consortium", Scale(fleet_scale=0.04)), duration_seconds=800)


def list_window_shares(report):
    windows = [task.worst_window for task in report.tasks.values()]
    return sorted(window.device_seconds / window.entitled_seconds for window in windows)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("servers", "resource"),
    [
        (ServerCapacity(leases_per_second=3), "leases"),
        (ServerCapacity(mbps=1000), "bytes"),
        (ServerCapacity(spool_gb=25), "spool"),
    ],
)
def test_short_resource_is_used_fully_and_divided_by_weight(servers, resource):
    simulator = Simulator(load_consortium(), servers=servers)
    simulator.run_until(500)
    controller = simulator.controller
    (worker,) = controller.state.workers.values()
    assert controller.get_server_limit() == resource
    assert f"short of credits for {resource}" in controller.explain_share("pneumonia").reason
    spool_fraction = worker.reserved_bytes / worker.info.spool_bytes
    assert 0.9 < max(spool_fraction, controller.credits.accounts[worker.info.name].load) < 1.1

    report = create_report(simulator.run(), include_bound=False)

    # The rates include the leases that end in the drain.
    assert report.updates_per_second <= 1.25 * (servers.leases_per_second or math.inf)
    assert 8 * report.ingest_mb_per_second <= 1.25 * (servers.mbps or math.inf)
    shares = list_window_shares(report)
    assert 0.8 * shares[len(shares) // 2] < shares[0] < 0.5


@pytest.mark.slow
def test_tenfold_overload_is_divided_equally():
    simulator = Simulator(load_consortium(), servers=ServerCapacity(leases_per_second=1))

    shares = list_window_shares(create_report(simulator.run(), include_bound=False))

    assert shares[0] >= 0.95 * shares[len(shares) // 2]


@pytest.mark.slow
def test_synchronous_tasks_keep_their_part_of_a_shortage():
    servers = ServerCapacity(leases_per_second=1)
    workload = replace(load_workload("hard-synchronous"), duration_seconds=1200)

    report = create_report(Simulator(workload, servers=servers).run(), include_bound=False)

    shares = sorted(task.worst_share for task in report.tasks.values())
    assert shares[0] > 0.7 * shares[-1]
    assert 0.9 < report.updates_per_second < 1.15


@pytest.mark.slow
def test_servers_that_can_carry_the_fleet_limit_nothing():
    servers = ServerCapacity(spool_gb=120, mbps=8000, leases_per_second=40)
    simulator = Simulator(load_consortium(), servers=servers)

    simulator.run_until(500)

    assert not simulator.limited_seconds


def count_leases(leader):
    return sum(len(box.leases) for box in leader.controller.state.boxes.values())


def create_fleet(box_count, credits=None):
    leader = Leader()
    leader.credits = credits
    for index in range(box_count):
        leader.join_box(f"box-{index}")
    leader.collect_orders(link.GrantLeases, 3)
    return leader


def test_limit_ends_within_seconds_of_a_rise_in_the_credits():
    leader = create_fleet(60, link.Credits(1.0, math.inf, 2))
    assert count_leases(leader) < 40

    leader.credits = link.Credits(100.0, math.inf, 2)
    leader.collect_orders(link.GrantLeases, 6)

    assert (count_leases(leader), leader.controller.get_server_limit()) == (60, None)


def test_grants_wait_until_the_workers_start_the_earlier_downloads():
    leader = create_fleet(200, link.Credits(10.0, math.inf, 2, download_count=0))
    first_count = count_leases(leader)
    assert first_count < 60

    leader.credits = replace(leader.credits, download_count=first_count)
    leader.collect_orders(link.GrantLeases, 1)

    assert count_leases(leader) > 1.5 * first_count


def test_burst_of_large_updates_is_granted_whole_so_that_it_shares_sums():
    # Each lease is 0.4 s of a worker's time, as one of 200 MB is.
    leader = create_fleet(60, link.Credits(math.inf, 5000.0, 2, download_count=0))

    assert (count_leases(leader), leader.controller.get_server_limit()) == (60, None)


def test_update_larger_than_every_spool_is_reported_and_limits_no_other_task():
    leader = create_fleet(0)
    spec = replace(leader.controller.state.tasks["task"].spec, name="huge")
    model = Blob("0-huge", "digest", 1000, ["a", "b"])
    leader.controller.apply(SubmitTask(spec, ModelInfo(10**7, 250, 1.0), model))
    for node in "abc":
        leader.report(node, link.SpoolChanged(10**6))
    for index in range(20):
        leader.join_box(f"box-{index}")

    leader.collect_orders(link.GrantLeases, 2)

    assert leader.controller.get_server_limit() == "spool"
    assert "no worker can take an update" in leader.controller.explain_share("huge").reason
    assert len(leader.controller.state.jobs["task"].leases) == 20


def test_leases_of_a_failed_worker_move_with_their_spool_and_credits():
    leader = create_fleet(0, link.Credits(100.0, math.inf, 2))
    leader.report("c", link.SpoolChanged(0))  # The boxes' home worker takes no lease.
    for index in range(5):
        leader.join_box(f"box-{index}")
    (grant,) = leader.collect_orders(link.GrantLeases, 3)
    (failed_worker,) = {lease.upload_worker for lease in grant.leases}
    (successor,) = {"a/0", "b/0"} - {failed_worker}

    del leader.sessions[failed_worker[0]]
    (repeated,) = leader.collect_orders(
        link.GrantLeases, DEFAULT_TIMING.session_timeout_seconds + 1
    )

    assert repeated.leases == [replace(item, upload_worker=successor) for item in grant.leases]
    state, accounts = leader.controller.state, leader.controller.credits.accounts
    assert state.workers[successor].reserved_bytes == 5 * state.jobs["task"].upload_bytes
    assert state.offline_reserved_bytes[failed_worker] == 0
    assert (len(accounts[successor].leases), len(accounts[failed_worker].leases)) == (5, 0)

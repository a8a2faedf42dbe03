"""Work leaves an unhealthy node or gateway only if something else can take it."""

from unittest import mock

import pytest
from support.health_reports import report_health
from support.leader import Leader

from lomara.core.state import ClusterState
from lomara.leadership.gateways import MAX_REJECTION_LENGTH, filter_frame
from lomara.leadership.health import HealthMonitor
from lomara.protocol.health import WorkerHealth
from lomara.protocol.link import Credits, Directory, ReportFrame, SumStored, WorkerInfo
from lomara.protocol.values import Blob

SUM_BYTES = 1000


def create_monitor(reports, site="", min_sum_size=1):
    infos = [WorkerInfo(f"{node}/0", node, "", "", "", 1, site=site) for node in reports]
    state = mock.Mock(copy_count=2, draining_nodes=[], gateway_sites={site: min_sum_size}, time=0.0)
    state.list_node_workers.return_value = infos
    monitor = HealthMonitor(state)
    for info in infos:
        monitor.record_health(info, reports[info.node])
    monitor.select_workers({info.name: mock.Mock(info=info) for info in infos})
    return monitor


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        ("ps-", "ab"),
        ("pp-", "ab"),
        ("pf-", "ab"),
        ("pss", ""),
        ("pps", ""),
        ("ppp", ""),
        ("ppf", "c"),
        ("p", ""),
        ("pss--", ""),
        ("pps--", "abc"),
    ],
)
def test_node_that_is_slow_without_work_is_no_sign_of_overload(states, expected):
    healths = {
        "p": WorkerHealth(slowness="slow", is_slow_without_work=True),
        "s": WorkerHealth(slowness="slow"),
        "f": WorkerHealth(failure="failing"),
        "-": WorkerHealth(),
    }

    monitor = create_monitor({node: healths[x] for node, x in zip("abcde", states, strict=False)})

    assert sorted(monitor.excluded_nodes) == list(expected)


def report_overdue_sums(leader, healths, nodes):
    """Make each node the only slow one in turn, and return the directory for the last."""
    for node in nodes:
        healths.clear()
        healths[node] = WorkerHealth(slowness="slow", overdue_sum_sizes=(SUM_BYTES,))
        directory = leader.collect_orders(Directory, 1)[-1]
        assert (directory.excluded_nodes, directory.has_alternative_node) == ((node,), True)
    return directory


@pytest.mark.parametrize(("nodes", "expected"), [("a", ()), ("ba", ()), ("cba", (SUM_BYTES,))])
def test_node_with_an_overdue_sum_is_no_alternative(nodes, expected):
    healths = report_health(leader := Leader())

    assert report_overdue_sums(leader, healths, nodes).overdue_sum_sizes == expected


@pytest.mark.parametrize(
    ("node", "size", "expected"),
    [("b", SUM_BYTES, ()), ("b", SUM_BYTES - 1, (SUM_BYTES,)), ("a", SUM_BYTES, (SUM_BYTES,))],
)
def test_one_sum_that_is_stored_in_time_makes_idle_nodes_alternatives_again(node, size, expected):
    healths = report_health(leader := Leader())
    report_overdue_sums(leader, healths, "cba")

    leader.report(node, SumStored(Blob("0-sum", "digest", size, [node, "c"]), []))
    healths.clear()
    leader.collect_orders(Directory, 1)

    assert report_overdue_sums(leader, healths, "a").overdue_sum_sizes == expected


@pytest.mark.parametrize("has_failed_over", [False, True])
def test_node_is_no_alternative_while_it_has_a_session_but_no_link(has_failed_over):
    healths = report_health(leader := Leader())
    leader.collect_orders(Directory, 1)
    if has_failed_over:
        leader.fail_over()
        leader.connect("a")
    else:
        for node in "bc":
            del leader.sessions[node]
            leader.controller.disconnect(leader.controller.state.workers[f"{node}/0"].info)
    healths["a"] = WorkerHealth(failure="it reaches no other node")

    directories = leader.collect_orders(Directory, 1)
    assert directories
    assert not any(directory.has_alternative_node for directory in directories)

    leader.connect("b")
    assert leader.collect_orders(Directory, 0.25)[-1].has_alternative_node


@pytest.mark.parametrize(("min_sum_size", "expected"), [(1, ["gateway"]), (2, [])])
def test_only_gateway_with_a_stalled_disk_is_excluded_unless_required(min_sum_size, expected):
    monitor = create_monitor({"gateway": WorkerHealth(failure="stalled")}, "north", min_sum_size)

    assert list(monitor.excluded_nodes) == expected


def test_leader_receives_only_the_failure_in_a_gateways_health():
    health = WorkerHealth("x" * 10_000, "slow", 0.0, (SUM_BYTES,))
    frame = ReportFrame(1, [], Credits(1.0, 1.0, 0, health=health))

    filtered = filter_frame(ClusterState(copy_count=2), "north", frame, lambda report: False)

    assert filtered.credits.health == WorkerHealth("x" * MAX_REJECTION_LENGTH)

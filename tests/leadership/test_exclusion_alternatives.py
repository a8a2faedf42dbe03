"""Work leaves an unhealthy node or gateway only if something else can take it."""

from unittest import mock

import pytest

from lomara.leadership.health import HealthMonitor
from lomara.protocol.health import WorkerHealth
from lomara.protocol.link import WorkerInfo


def create_monitor(reports, site="", min_sum_size=1):
    infos = [WorkerInfo(f"{node}/0", node, "", "", "", 1, site=site) for node in reports]
    state = mock.Mock(copy_count=2, draining_nodes=[], gateway_sites={site: min_sum_size}, time=0.0)
    state.list_node_workers.return_value = infos
    monitor = HealthMonitor(state)
    for info in infos:
        monitor.record_health(info, reports[info.node])
    monitor.select_workers({info.name: mock.Mock(info=info) for info in infos})
    return monitor


@pytest.mark.parametrize("has_overdue_sum", [False, True])
def test_node_with_an_overdue_sum_is_no_alternative(has_overdue_sum):
    slow = WorkerHealth(slowness="slow", has_overdue_sum=True)
    monitor = create_monitor({"a": slow, "b": WorkerHealth(has_overdue_sum=has_overdue_sum)})

    assert list(monitor.excluded_nodes) == ["a"]
    assert monitor.has_prompt_node() is not has_overdue_sum


@pytest.mark.parametrize(("min_sum_size", "expected"), [(1, ["gateway"]), (2, [])])
def test_only_gateway_with_a_stalled_disk_is_excluded_unless_required(min_sum_size, expected):
    monitor = create_monitor({"gateway": WorkerHealth(failure="stalled")}, "north", min_sum_size)

    assert list(monitor.excluded_nodes) == expected

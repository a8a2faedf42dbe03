"""Which coordinator a cell's leader yields to, and which process a busy machine prefers."""

import asyncio
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.coordinator.api.local_handlers import LocalHandlers, Probe
from lomara.coordinator.cells.leaders import is_handover_useful
from lomara.coordinator.replication import priority
from lomara.coordinator.replication.standby import FollowerReport
from lomara.testing.waiting import wait_until_async

CLUSTER = SimpleNamespace(coordinators=[SimpleNamespace(name=x) for x in "abc"], cell_count=3)
CONFIG = SimpleNamespace(name="b", cell=0, cluster=CLUSTER)


@pytest.mark.parametrize("is_lagging", [False, True])
def test_leader_yields_only_to_a_coordinator_that_has_caught_up(is_lagging):
    followers = {"a": is_lagging, "c": False}

    assert is_handover_useful(CONFIG, ["b", "b", "c"], followers) != is_lagging


@pytest.mark.parametrize("draining_node", ["a", "c"])
def test_leader_yields_no_cell_to_spread_the_load_over_a_draining_node(draining_node):
    followers = {"a": False, "c": False}

    assert not is_handover_useful(CONFIG, ["b", "b", "c"], followers, [draining_node])


@pytest.mark.parametrize("has_resigned", [False, True])
@pytest.mark.parametrize("is_draining", [False, True])
async def test_leader_yields_to_a_coordinator_that_is_passive_only_for_its_resignation(
    is_draining, has_resigned
):
    passive_report = FollowerReport((is_draining, has_resigned, 0), is_current=False)
    standby_report = FollowerReport((False, False, 2), is_current=True)
    probes = {
        "a": Probe("follower", "", 0.0, follower_report=passive_report, is_lagging=True),
        "c": Probe("follower", "", 0.0, follower_report=standby_report),
    }
    handlers = mock.Mock(_collect_probes=mock.AsyncMock(return_value=probes))

    followers = await LocalHandlers.list_followers(handlers)

    is_useful = is_handover_useful(CONFIG, ["b", "b", "c"], followers)
    assert is_useful == (has_resigned and not is_draining)


async def test_coordinator_has_a_lower_niceness_only_while_it_leads(monkeypatch):
    values, driver = [0], SimpleNamespace(is_leader=True)
    monkeypatch.setattr(priority, "CHECK_INTERVAL_SECONDS", 0.001)
    monkeypatch.setattr(os, "getpriority", lambda *_: values[-1])
    monkeypatch.setattr(os, "setpriority", lambda _, pid, value: values.append(value))
    task = asyncio.create_task(priority.prioritize_leader(driver, CONFIG))

    await wait_until_async(lambda: values[-1] == priority.LEADER_NICENESS, 30)
    driver.is_leader = False
    await wait_until_async(lambda: values[-1] == 0, 30)
    task.cancel()

import gc
import weakref

import pytest

from lomara.coordinator.replication import driver as driver_module
from lomara.testing.api_cluster import wait_until

pytestmark = pytest.mark.slow


async def test_deposed_leader_frees_its_state_before_it_loads_another(api_cluster, monkeypatch):
    # A captured log record would hold the exception, whose traceback refers to the state.
    monkeypatch.setattr(driver_module.logger, "disabled", True)
    leader = api_cluster.leader
    driver = api_cluster.drivers[leader]
    reference, observations = weakref.ref(driver.controller), []

    def collect_state():
        gc.collect()
        observations.append("kept" if reference() else "freed")

    monkeypatch.setattr(driver, "_on_state_discarded", collect_state)
    api_cluster.logs[leader].is_partitioned = True
    await wait_until(lambda: api_cluster.leader not in (None, leader))
    api_cluster.logs[leader].is_partitioned = False
    await wait_until(lambda: observations)

    assert observations[0] == "freed"

import math

import pytest

from lomara.coordinator.api import arrivals, local_handlers
from lomara.coordinator.replication import driver
from lomara.testing.api_cluster import start_api_cluster


@pytest.fixture
async def api_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(driver, "POLL_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(driver, "PROGRESS_POLL_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(local_handlers, "SAMPLE_INTERVAL_SECONDS", 0.0)
    # A stall of this process would make requests "unavailable", and ApiCluster retries none.
    monkeypatch.setattr(arrivals, "MIN_PAUSE_SECONDS", math.inf)
    async with start_api_cluster(tmp_path / "cluster") as cluster:
        yield cluster

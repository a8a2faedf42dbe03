import pytest

from api.cluster import start_api_cluster
from lomara.coordinator import driver


@pytest.fixture
async def api_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(driver, "POLL_INTERVAL_SECONDS", 0.02)
    async with start_api_cluster(tmp_path / "cluster") as cluster:
        yield cluster

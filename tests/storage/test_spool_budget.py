"""The spool that a node offers, by its configuration and its disk."""

import shutil
from types import SimpleNamespace

import pytest

from lomara.aggregator.worker import Worker
from lomara.config import NODE_FILE_NAME, load_node_config
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.storage.buffers import BufferPool
from lomara.storage.spool import Spool

DISK_BYTES = 4 * 10**12
WORKER_COUNT = 4


@pytest.mark.parametrize(
    ("settings", "expected_bytes"),
    [
        (None, 0.75 * DISK_BYTES),
        ("format_version = 1\nspool_budget_mb = 20000", 0.75 * DISK_BYTES),
        ("format_version = 1\nspool_budget_mb = 30000", 30e9),
        ("format_version = 2\nspool_budget_mb = 20000", 20e9),
        ("spool_budget_mb = 100000000", DISK_BYTES),
    ],
)
async def test_spool_follows_the_disk_unless_an_operator_set_a_budget(
    tmp_path, monkeypatch, settings, expected_bytes
):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=DISK_BYTES))
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(1, worker_count=WORKER_COUNT))
    directory = cluster.get_node_directory("node0")
    if settings is not None:
        (directory / NODE_FILE_NAME).write_text(f'name = "node0"\n{settings}\n')

    spool_bytes = Worker(load_node_config(directory), 0).get_info().spool_bytes

    assert 0.9 * expected_bytes < WORKER_COUNT * spool_bytes <= expected_bytes


async def test_uploads_that_have_written_nothing_do_not_raise_the_capacity(tmp_path, monkeypatch):
    """Their space is still free on the disk, and would be promised twice."""
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=DISK_BYTES))
    spool = Spool(tmp_path / "spool", BufferPool(0), 0, None)
    expected_bytes = spool.capacity_bytes

    assert all(spool.allocate(DISK_BYTES // 8) for _ in range(4))
    await spool.refresh_capacity()

    assert spool.capacity_bytes == expected_bytes
    await spool.close()

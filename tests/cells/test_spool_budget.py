"""The spools of a node's workers after `lomara cell add`."""

import pytest
from support.commands import run_lomara
from support.waiting import wait_until

from lomara.config import NODE_FILE_NAME
from lomara.deployment.local import LocalCluster

BUDGET_MB = 300


@pytest.mark.slow
def test_spools_fit_the_budget_after_a_cell_is_added(tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", coordinator_count=1)
    # A worker offers its upload memory as spool if that is larger than its disk budget.
    settings = f'name = "node0"\nspool_budget_mb = {BUDGET_MB}\nmemory_budget_mb = 200\n'
    (cluster.get_node_directory("node0") / NODE_FILE_NAME).write_text(settings)
    with cluster, cluster.create_client() as client:
        result = run_lomara("cell", "add", "--total", 2, "--directory", cluster.directory.path)
        result.check_returncode()
        wait_until(lambda: len(client.get_status().workers) == 2)

        def fits_budget():
            sizes = [worker.spool_bytes for worker in client.get_status().workers]
            return len(sizes) == 2 and sum(sizes) <= BUDGET_MB * 10**6

        wait_until(fits_budget)

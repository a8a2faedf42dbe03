"""A submission names the sites of every cell that will withhold a metric."""

import contextlib

import pytest
from support.agents import run_agent
from support.cell_clusters import submit_task
from support.policies import write_policy
from support.waiting import wait_until

from lomara.deployment.local import LocalCluster

pytestmark = pytest.mark.slow

# By site: its cell, and the scalars that its policy allows.
SITES = {"east": (0, ["loss"]), "north": (1, ["loss"]), "south": (1, ["loss", "dice"])}


def test_submission_names_the_sites_of_other_cells(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster.create(tmp_path / "cluster", 1, cell_count=2))
        client = stack.enter_context(cluster.create_client())
        for site, (cell, scalars) in SITES.items():
            token = client.admin.create_site_token(site).token
            client.admin.set_site_cell(site, cell)
            path = write_policy(tmp_path / site, "step_trainer", {"box": "a"}, scalars=scalars)
            stack.enter_context(run_agent(path, token))
        # Only the cell's report of its boxes ends the warning that the task has too few.
        names = (f"task{number}" for number in range(1000))
        wait_until(lambda: not submit_task(client, next(names)), interval=1)

        warnings = submit_task(client, "everywhere", scalars=("dice",))
        selected = submit_task(client, "selected", scalars=("dice",), sites=("!north",))

    assert "scalar 'dice' is withheld by the policy of east, north" in warnings
    assert "scalar 'dice' is withheld by the policy of east" in selected

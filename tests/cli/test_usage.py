"""Usage, tenants, weights and the sites' metrics, on a real cluster with real agents."""

import json
from datetime import UTC, datetime

import pytest
from support.commands import run_lomara
from support.three_sites import BOX_NAMES, ZERO_MODEL, create_spec, run_three_sites
from support.waiting import wait_until

from lomara.client import Client
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import PrivacySpec

pytestmark = pytest.mark.slow

USERS = {"maya": ("member", "tenant"), "omar": ("member", "other"), "sam": ("site_admin", "b")}


@pytest.fixture(scope="module")
def clients(cluster, tmp_path_factory):
    """Clients by user name, after the tasks `public` and `private` have finished."""
    directory = tmp_path_factory.mktemp("hospitals")
    with run_three_sites(cluster, directory) as operator:
        privacy = PrivacySpec(clip_norm=1.0, max_epsilon=8.0)
        operator.submit_task(create_spec("public", evaluation_box_count=3), ZERO_MODEL)
        operator.submit_task(create_spec("private", tenant="other", privacy=privacy), ZERO_MODEL)
        wait_until(lambda: all(task.status == "finished" for task in operator.list_tasks()))
        wait_until(lambda: operator.get_version("public").evaluation_count == 3)
        wait_until(lambda: operator.get_status().lease_count == 0)
        for name, (role, scope) in USERS.items():
            operator.admin.create_user(name, role, directory / name, scope)
        yield {"operator": operator} | {name: Client(directory / name) for name in USERS}


def run_command(client, command):
    result = run_lomara(*command.split(), "--profile", client.profile.credentials.directory)
    return result.stdout + result.stderr


def list_rows(client, group_by=("task", "site")):
    return client.get_usage("2000-01", "2999-12", group_by).rows


def test_each_role_sees_its_own_usage(clients):
    keys = {name: [(x.task, x.site) for x in list_rows(client)] for name, client in clients.items()}

    assert keys == {
        "operator": [(task, site) for task in ("private", "public") for site in BOX_NAMES],
        "maya": [("public", site) for site in BOX_NAMES],
        "omar": [("private", None)],
        "sam": [("private", "b"), ("public", "b")],
    }
    task = clients["maya"].get_task("public")
    for row in list_rows(clients["maya"]):
        assert row.task_id == task.id and 0 < row.device_seconds < 120
        assert row.upload_bytes == 2 * task.info.update_bytes
        # Two versions are trained, and three are evaluated.
        assert row.download_bytes == pytest.approx(5 * task.latest.size, rel=0.2)


def test_usage_command_selects_months_and_dimensions(clients):
    operator, month = clients["operator"], f"{datetime.now(UTC):%Y-%m}"
    header, *lines = run_command(
        operator, "usage --month 2000-1 --last-month 2999-12 --by site"
    ).splitlines()
    assert header.split()[:2] == ["SITE", "SLOT-HOURS"]
    assert [line.split()[0] for line in lines] == list(BOX_NAMES)
    assert json.loads(run_command(operator, "usage --json"))["month"] == month
    assert "No usage is recorded for 2001-02" in run_command(operator, "usage --month 2001-02")
    for keys, message in (
        ({"month": "January"}, "expected YYYY-MM"),
        ({"month": "2027-02", "last_month": "2027-01"}, "precedes"),
        ({"group_by": "box"}, "expected any of"),
    ):
        with pytest.raises(LomaraError, match=message):
            operator.get_usage(**keys)


def test_sites_have_metrics_unless_the_task_is_private(clients):
    maya = clients["maya"]
    sites = maya.list_site_metrics("public")
    assert [(x.site, x.update_count, x.training.version) for x in sites] == [
        (site, 2, 2) for site in BOX_NAMES
    ]
    assert sites[0].training.values == {"loss": 0.25}
    assert sites[0].evaluation.values == {"loss": pytest.approx(2.0)}
    assert maya.list_site_metrics("public", 1)[0].evaluation.values == {"loss": pytest.approx(1.0)}
    assert "v2 loss=0.25" in run_command(maya, "task sites public")
    private_sites = clients["omar"].list_site_metrics("private")
    assert [(site.training, site.evaluation) for site in private_sites] == [(None, None)] * 3


def test_member_sets_only_the_weights_of_its_own_tasks(clients):
    maya = clients["maya"]
    assert "has weight 3" in run_command(maya, "weight task public 3")
    assert "only tasks of tenant" in run_command(maya, "weight task private 3")
    assert "needs one of the roles" in run_command(maya, "weight tenant tenant 3")
    weights = clients["operator"].admin.list_weights()
    assert weights["task"] == {"public": 3.0, "private": 1.0}
    assert [tenant.name for tenant in maya.list_tenants()] == ["tenant"]
    lines = run_command(clients["operator"], "tenants").splitlines()
    assert [line.split()[0] for line in lines] == ["TENANT", "other", "tenant"]


def test_usage_survives_a_deletion_and_a_restart_of_every_node(cluster, clients):
    operator = clients["operator"]
    expected = list_rows(operator)
    operator.delete_task("private")

    cluster.kill_nodes(cluster.node_names)
    cluster.start()

    assert list_rows(operator) == expected

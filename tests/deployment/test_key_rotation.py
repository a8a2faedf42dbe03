"""A cluster replaces its authorities while real boxes train, and users make their own keys."""

import contextlib
import shutil

import pytest
from support import cell_clusters
from support.commands import run_lomara
from support.gateways import Gateway
from support.waiting import wait_until

from lomara.client import Client
from lomara.client.enrolment import enrol_user
from lomara.deployment.initialize import create_cluster
from lomara.deployment.local import LocalCluster
from lomara.deployment.maintenance import wait_until_safe
from lomara.protocol import api, routes
from lomara.protocol.enrolment import decode_user_token
from lomara.protocol.errors import LomaraError
from lomara.security.certificates import create_private_key, create_signing_request

pytestmark = pytest.mark.slow

# Agents and gateways check every second instead of every few minutes.
SITE_CUSTOMIZATION = """
import sys
if {"agent", "gateway"} & set(sys.orig_argv):
    from lomara.agent.site import identity
    from lomara.gateway import service
    identity._RENEWAL_CHECK_SECONDS = identity._COORDINATOR_CHECK_SECONDS = 1.0
    service.KEY_CHECK_SECONDS = 1.0
"""


def restart_nodes(cluster):
    with cluster.create_client() as client:
        for name in cluster.node_names:
            wait_until_safe(client, timeout=60)
            cluster.stop_nodes([name])
            cluster.start_node(name)
        wait_until_safe(client, timeout=60)
        cell_clusters.wait_for_versions(client, "task", 1)


def test_rotation_keeps_the_fleet_and_ends_the_old_keys(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster.create(tmp_path / "cluster"))
        client = stack.enter_context(cluster.create_client())
        gateway = Gateway(cluster, client, tmp_path / "relay", "north")
        gateway.start()
        stack.callback(gateway.kill)
        stack.enter_context(cell_clusters.run_agents(client, tmp_path))
        client.admin.create_user("maya", "monitor", maya := tmp_path / "maya")
        stolen_profile = shutil.copytree(maya, tmp_path / "stolen")
        cell_clusters.submit_task(client, "task", round_seconds=5)

        def rotate(step):
            return run_lomara("certificate", "rotate", step, "--directory", cluster.directory.path)

        assert "Wait 10 minutes" in rotate("start").stdout
        assert "node0, node1, node2: each does not trust" in rotate("switch").stderr
        restart_nodes(cluster)
        assert rotate("switch").returncode == 0
        assert "each does not have its new key" in rotate("finish").stderr
        restart_nodes(cluster)
        wait_until(lambda: rotate("status").stdout.splitlines()[1:] == ["Not renewed: users maya"])
        assert "users maya" in rotate("finish").stderr
        assert "lomara user renew" in run_lomara("status", "--profile", maya).stderr
        assert run_lomara("user", "renew", "--profile", maya).returncode == 0
        assert rotate("finish").returncode == 0
        cluster.kill_nodes(cluster.node_names)
        cluster.start()
        cluster.wait_until_ready()

        assert run_lomara("status", "--profile", maya).returncode == 0
        with pytest.raises(LomaraError), Client(stolen_profile, retry_seconds=0) as thief:
            thief.get_status()
        new_authority = cluster.directory.node_authority_path.read_bytes()
        paths = [*tmp_path.glob("*/*/identity/ca.crt")]
        wait_until(lambda: [path.read_bytes() for path in paths] == [new_authority] * 4)
        client = stack.enter_context(cluster.create_client())
        wait_until(lambda: client.list_gateways()[0].box_count == 2)
        cell_clusters.wait_for_versions(client, "task", 2)
        client.pause_task("task")
        cell_clusters.assert_versions_are_exact(client, "task")
        assert not {"forbidden", "unauthenticated"} & client.get_task("task").error_counts.keys()


def test_certificate_of_another_generation_gets_advice(cluster, tmp_path):
    ignore_data = shutil.ignore_patterns("data")
    copy = shutil.copytree(cluster.directory.path, tmp_path / "copy", ignore=ignore_data)
    for step in (["start"], ["switch", "--force"]):
        assert run_lomara("certificate", "rotate", *step, "--directory", copy).returncode == 0

    with (
        Client(copy / "operator", retry_seconds=0) as client,
        pytest.raises(LomaraError, match="authority"),
    ):
        client.get_status()


def test_members_names_a_refused_certificate(cluster, tmp_path):
    other = create_cluster(tmp_path / "other", cluster.config.nodes)

    result = run_lomara("cluster", "members", "--directory", other.path)

    assert "node0: unreachable: the server's certificate was refused" in result.stdout


def test_user_token_certifies_one_key(cluster, tmp_path):
    operator = ("--profile", cluster.directory.operator_directory)
    replaced_token, token = (
        run_lomara("user", "invite", "noor", "--tenant", "lab", *operator).stdout for _ in range(2)
    )
    with pytest.raises(LomaraError, match="was replaced"):
        enrol_user(replaced_token, tmp_path / "noor")
    with cluster.create_client() as client, pytest.raises(LomaraError, match="site token"):
        signing_request = create_signing_request(create_private_key())
        request = api.EnrolRequest(decode_user_token(token).secret, "box", signing_request)
        client.session.call(routes.ENROL_BOX, request)

    assert run_lomara("user", "enrol", "--token", token, "-o", tmp_path / "noor").returncode == 0

    with Client(tmp_path / "noor") as client:
        assert client.get_status().caller == api.Caller("noor", "member", "lab")
    with pytest.raises(LomaraError, match="already used with another key"):
        enrol_user(token, tmp_path / "other")
    with pytest.raises(LomaraError, match="is not empty"):
        enrol_user(token, tmp_path / "noor")
    (tmp_path / "noor/profile.toml").unlink()  # As after a crash.
    enrol_user(token, tmp_path / "noor")
    assert run_lomara("revocation", "add", "user", "noor", *operator).returncode == 0

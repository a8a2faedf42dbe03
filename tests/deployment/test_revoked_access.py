"""Neither a restore nor a removed node's certificate gives back access that was taken away."""

import shutil
import ssl
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from support.waiting import wait_until

from lomara.client import Client
from lomara.config import (
    CLUSTER_FILE_NAME,
    COORDINATOR_PORT,
    ETCD_CLIENT_PORT,
    ETCD_PEER_PORT,
    SUPERVISOR_PORT,
    get_control_offset,
    load_cluster_config,
)
from lomara.core.cluster.access_record import ACCESS_RECORD_FILE_NAME
from lomara.deployment.backup import create_backup, restore_backup
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator
from lomara.deployment.reissue import reissue_certificates
from lomara.protocol.errors import LomaraError
from lomara.protocol.link import LINK_PATH
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity
from lomara.simulation.faults.disks import wipe_disk

pytestmark = pytest.mark.slow


def test_restore_keeps_later_revocations_and_site_rules(tmp_path: Path) -> None:
    backup_directory = tmp_path / "backup"
    with LocalCluster.create(tmp_path / "cluster") as cluster, cluster.create_client() as client:
        directory = cluster.directory
        nodes = [cluster.get_node_directory(name) for name in cluster.node_names]
        directory.create_profile(tmp_path / "maya", Identity("member", "maya", "radiology"))
        for site in ("north", "south"):
            client.admin.create_site_token(site)
        create_backup(client, backup_directory)
        client.admin.delete_site_tokens("north")
        client.get_site("south").pause()
        client.admin.set_revocation("user", "maya", force=True)
        cluster.kill_nodes(cluster.node_names)
        for node_directory in nodes:
            wipe_disk(node_directory)
            (node_directory / ACCESS_RECORD_FILE_NAME).rename(node_directory / "on-its-machine")

        with pytest.raises(LomaraError, match=r"access\.json.*node0, node1, node2"):
            restore_backup(backup_directory, directory)
        for node_directory in nodes:
            (node_directory / "on-its-machine").rename(node_directory / ACCESS_RECORD_FILE_NAME)
        state = restore_backup(backup_directory, directory)

        assert [token.site for token in state.enrolment_tokens.values()] == ["south"]
        cluster.start()
        cluster.wait_until_ready()
        assert client.get_site("south").get_rules().is_paused
        with Client(tmp_path / "maya") as member, pytest.raises(LomaraError, match="revoked"):
            member.list_tasks()

        cluster.kill_nodes(cluster.node_names)
        for node_directory in nodes:
            wipe_disk(node_directory)
            (node_directory / ACCESS_RECORD_FILE_NAME).unlink()
        state = restore_backup(backup_directory, directory, accept_lost_revocations=True)
        assert not state.enrolment_tokens


def is_refused(url: str, context: ssl.SSLContext) -> bool:
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        opener.open(url, timeout=10).close()
    except urllib.error.HTTPError as error:
        return error.code in (401, 403)
    except OSError:
        return True
    return False


def list_node_urls(cluster: LocalCluster) -> list[str]:
    paths = {
        COORDINATOR_PORT: LINK_PATH,
        ETCD_CLIENT_PORT: "/version",
        ETCD_PEER_PORT: "/version",
        SUPERVISOR_PORT: "/v1/status",
        get_control_offset(0): "/v1/statistics",
    }
    return [
        f"https://{node.get_public_address(offset)}{path}"
        for node in cluster.config.coordinators
        for offset, path in paths.items()
    ]


async def test_removed_node_is_refused_on_every_port(tmp_path: Path) -> None:
    with LocalCluster.create(tmp_path / "cluster", aggregator_count=4) as cluster:
        node_directory = cluster.get_node_directory("node3")
        first_credentials = Credentials(shutil.copytree(node_directory, tmp_path / "first"))
        reissue_certificates(cluster.directory, [node_directory])
        contexts = [
            credentials.create_client_context()
            for credentials in (first_credentials, Credentials(node_directory))
        ]
        urls = list_node_urls(cluster)
        assert not any(is_refused(url, context) for url in urls for context in contexts)

        cluster.kill_nodes(["node3"])
        async with connect_operator(cluster.directory) as operator:
            await operator.remove_node("node3", drain_timeout=30)

        wait_until(lambda: all(is_refused(url, context) for url in urls for context in contexts))
        member_context = Credentials(cluster.get_node_directory("node0")).create_client_context()
        assert not any(is_refused(url, member_context) for url in urls)
        cluster.start_node("node3")
        wait_until(lambda: cluster.get_node_pid("node3") is None)
        assert "node3 was removed" in cluster.get_log_path("node3").read_text()


async def test_node_that_cannot_save_its_node_list_refuses_a_removed_node(tmp_path: Path) -> None:
    with LocalCluster.create(tmp_path / "cluster", 1, aggregator_count=2) as cluster:
        context = Credentials(cluster.get_node_directory("node1")).create_client_context()
        urls = list_node_urls(cluster)
        assert not any(is_refused(url, context) for url in urls)
        path = cluster.get_node_directory("node0") / CLUSTER_FILE_NAME
        path.unlink()
        path.mkdir()  # No file can replace it.

        cluster.kill_nodes(["node1"])
        async with connect_operator(cluster.directory) as operator:
            await operator.remove_node("node1", drain_timeout=30)

        wait_until(lambda: all(is_refused(url, context) for url in urls))
        wait_until(lambda: f"cannot save {path}" in cluster.get_log_path("node0").read_text())
        path.rmdir()
        wait_until(path.exists)
        assert load_cluster_config(path.parent) == cluster.config


async def test_status_names_the_nodes_that_cannot_save_their_node_list(tmp_path: Path) -> None:
    with (
        LocalCluster.create(tmp_path / "cluster", 1, 2, separate_aggregators=True) as cluster,
        cluster.create_client() as client,
    ):
        coordinator, aggregator, removed = cluster.node_names
        paths = [
            cluster.get_node_directory(x) / CLUSTER_FILE_NAME for x in (coordinator, aggregator)
        ]
        for path in paths:
            path.unlink()
            path.mkdir()  # No file can replace it.
        async with connect_operator(cluster.directory) as operator:
            await operator.remove_node(removed, drain_timeout=30)

        def list_reported_names() -> list[str]:
            return [x.name for x in client.get_status().nodes if CLUSTER_FILE_NAME in x.problem]

        wait_until(lambda: list_reported_names() == [coordinator, aggregator])
        for path in paths:
            path.rmdir()
        wait_until(lambda: list_reported_names() == [])

"""The operator's commands, run from a copy of the cluster directory that lacks later changes."""

import asyncio
import math
import shutil
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace
from support.etcd import EtcdCluster, run_etcd_cluster, wait_until

from lomara.cli import certificate
from lomara.config import CLUSTER_FILE_NAME, NodeSpec, load_node_config
from lomara.consensus.endpoints import create_etcd_client
from lomara.consensus.keys import CLUSTER_KEY
from lomara.consensus.peers import create_node_list
from lomara.consensus.serials import read_node_serials
from lomara.deployment.initialize import ClusterDirectory, create_cluster, plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.deployment.membership import connect_operator
from lomara.deployment.reissue import reissue_certificates
from lomara.deployment.serial_blocks import list_block_serials
from lomara.runtime.toml import save_toml
from lomara.security.credentials import Credentials

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def extend_status_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    """On an overloaded machine, a running supervisor must not count as a lost one."""
    monkeypatch.setattr("lomara.consensus.peers.STATUS_TIMEOUT_SECONDS", 30)


@pytest.fixture
def etcd(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[EtcdCluster]:
    with run_etcd_cluster(tmp_path / "cluster", getattr(request, "param", 3)) as cluster:
        yield cluster


def copy_directory(source: ClusterDirectory, path: Path, node_count: int) -> ClusterDirectory:
    """Return a copy that lists only the first node_count nodes."""
    cluster = source.load_config()
    shutil.copytree(source.authority_directory, path / source.authority_directory.name)
    shutil.copytree(source.operator_directory, path / source.operator_directory.name)
    save_toml(path / CLUSTER_FILE_NAME, replace(cluster, nodes=cluster.nodes[:node_count]))
    return ClusterDirectory(path)


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_recovery_includes_the_coordinators_that_the_copy_lacks(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    copy = copy_directory(etcd.local.directory, tmp_path / "copy", 3)
    etcd.kill("node2")
    await etcd.commit("node0", b"confirmed")
    # The commit may be on only one of node3 and node4, and either suffices.
    etcd.kill("node0", "node1", "node3", "node4")
    etcd.start("node2", "node3", "node4")

    async def have_started() -> bool:
        return len(await etcd.get_statuses()) == 3

    await wait_until(have_started)
    async with connect_operator(copy) as operator:
        assert await operator.recover_quorum() == ["node0", "node1"]
        assert await etcd.read("node2") == [b"confirmed"]

        async def lists_all_members() -> bool:
            return list(await operator.get_member_statuses()) == list(etcd.names)

        await wait_until(lists_all_members)


async def test_first_change_in_etcd_keeps_the_nodes_that_the_copy_lacks(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    """As after a restore, etcd has no node list."""
    copy = copy_directory(etcd.local.directory, tmp_path / "copy", 2)

    async with connect_operator(copy) as operator:
        await operator.replace_node("node1")

    assert copy.load_config() == etcd.local.directory.load_config()


async def test_copy_replaces_the_only_live_coordinator_that_it_lists(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    copy = copy_directory(etcd.local.directory, tmp_path / "copy", 2)
    etcd.kill("node1")
    await etcd.commit("node0", b"confirmed")  # Waits for any election.

    async with connect_operator(copy) as operator:
        await operator.replace_node("node0")

    assert copy.load_config() == etcd.local.directory.load_config()


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_removal_takes_the_roles_from_the_cluster(etcd: EtcdCluster, tmp_path: Path) -> None:
    copy = copy_directory(etcd.local.directory, tmp_path / "copy", 5)
    cluster = copy.load_config()
    nodes = (*cluster.nodes[:4], replace(cluster.nodes[4], roles=("aggregator",)))
    save_toml(copy.path / CLUSTER_FILE_NAME, replace(cluster, nodes=nodes))

    with mock.patch("lomara.deployment.membership.Client"):  # No coordinator could drain a node.
        async with connect_operator(copy) as operator:
            await operator.remove_node("node4", drain_timeout=0)

    members = (await etcd.read_membership("node0")).members
    assert "node4" not in [member.name for member in members]


async def test_removal_revokes_a_certificate_that_the_copy_lacks(tmp_path: Path) -> None:
    cluster = LocalCluster.create(tmp_path / "cluster", 1, aggregator_count=2)
    copy = copy_directory(cluster.directory, tmp_path / "copy", 2)
    node_directory = cluster.get_node_directory("node1")
    reissue_certificates(cluster.directory, [node_directory])
    serial = Credentials(node_directory).load_identity().serial
    with cluster:
        async with create_etcd_client(load_node_config(node_directory)) as client:

            async def is_serial_stored() -> bool:
                return serial in await read_node_serials(client, "node1")

            await wait_until(is_serial_stored)
        cluster.kill_nodes(["node1"])

        async with connect_operator(copy) as operator:
            await operator.remove_node("node1", drain_timeout=60)

    assert serial in copy.load_config().revoked_node_serials


def test_former_coordinator_has_no_authority_key_as_an_aggregator(tmp_path: Path) -> None:
    directory = create_cluster(tmp_path, plan_nodes())
    cluster = directory.load_config()
    nodes = (*cluster.nodes[:2], NodeSpec(name="node2", roles=("aggregator",)))
    save_toml(tmp_path / CLUSTER_FILE_NAME, replace(cluster, nodes=nodes))

    node_directory = directory.create_node_directory("node2")

    assert [path.name for path in node_directory.glob("*.key")] == ["identity.key"]


async def test_removal_revokes_a_node_that_never_started(etcd: EtcdCluster, tmp_path: Path) -> None:
    directory = etcd.local.directory
    copy = copy_directory(directory, tmp_path / "copy", 3)
    with (
        mock.patch("lomara.deployment.membership.Client"),
        mock.patch("lomara.deployment.membership.SERIAL_TIMEOUT_SECONDS", 60),
    ):
        async with connect_operator(directory) as operator:
            await operator.add_node(NodeSpec(name="added", roles=("aggregator",)), base_port=1)
        shutil.copy(directory.path / CLUSTER_FILE_NAME, copy.path)

        async with connect_operator(copy) as operator:
            await operator.remove_node("added", drain_timeout=0)

    [serial] = directory.list_node_serials("added")
    assert set(copy.load_config().revoked_node_serials) == set(list_block_serials(serial))


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_removal_without_a_known_certificate_raises_the_version(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    copy = copy_directory(etcd.local.directory, tmp_path / "copy", 5)
    (copy.authority_directory / "node4.serials").unlink()
    previous_version = create_node_list(copy.load_config()).version

    with mock.patch("lomara.deployment.membership.Client"):
        async with connect_operator(copy) as operator:
            await operator.remove_node("node4", drain_timeout=0)

    assert create_node_list(copy.load_config()).version > previous_version


@pytest.mark.parametrize("etcd", [5], indirect=True)
@pytest.mark.parametrize("is_offline", [False, True])
async def test_removal_revokes_a_reissued_certificate_that_no_node_has_used(
    etcd: EtcdCluster, tmp_path: Path, is_offline: bool
) -> None:
    directory, node_directory = etcd.local.directory, etcd.get_directory("node4")
    copy = copy_directory(directory, tmp_path / "copy", 5)
    if is_offline:
        etcd.kill(*etcd.names)
    with mock.patch("lomara.deployment.membership.SERIAL_TIMEOUT_SECONDS", 1 if is_offline else 60):
        await asyncio.to_thread(
            certificate.reissue_certificates, [node_directory], directory=directory.path
        )
    if is_offline:
        etcd.start(*etcd.names[:4])
        await etcd.wait_for_voters(*etcd.names[:4])

    with mock.patch("lomara.deployment.membership.Client"):
        async with connect_operator(copy) as operator:
            await operator.remove_node("node4", drain_timeout=0)

    serial = Credentials(node_directory).load_identity().serial
    assert serial in copy.load_config().revoked_node_serials


@pytest.mark.parametrize("etcd", [5], indirect=True)
async def test_recovery_finds_coordinators_that_no_listed_one_knows(
    etcd: EtcdCluster, tmp_path: Path
) -> None:
    copy = copy_directory(etcd.local.directory, tmp_path / "copy", 3)
    await etcd.commit("node2", b"earlier")
    etcd.kill("node2")
    await etcd.commit("node0", b"confirmed")
    etcd.kill("node0", "node1", "node3", "node4")
    shutil.copy(copy.path / CLUSTER_FILE_NAME, etcd.get_directory("node2"))
    etcd.start("node2", "node3", "node4")

    async with connect_operator(copy) as operator:

        async def are_survivors_listed() -> bool:
            return sum(map(bool, (await operator.get_member_statuses()).values())) == 3

        await wait_until(are_survivors_listed)
        assert await operator.recover_quorum() == ["node0", "node1"]

    assert await etcd.read("node3") == [b"earlier", b"confirmed"]


async def test_reissue_skips_a_node_to_which_another_copy_gave_a_new_key(
    etcd: EtcdCluster, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    """7.264"""
    directory = etcd.local.directory
    copy = copy_directory(directory, tmp_path / "copy", 3)
    for name in ("node0", "node2"):
        ignore = shutil.ignore_patterns("data")
        shutil.copytree(etcd.get_directory(name), copy.get_node_directory(name), ignore=ignore)
    outdated = Credentials(copy.get_node_directory("node2"))
    current = Credentials(copy.get_node_directory("node0"))
    serials = (outdated.load_identity().serial, current.load_identity().serial)
    etcd.kill("node2")
    cluster = replace(directory.load_config(), revoked_node_serials=serials[:1])
    save_toml(etcd.get_directory("node0") / CLUSTER_FILE_NAME, cluster)

    async def is_list_loaded() -> bool:
        async with connect_operator(copy) as operator:
            return (await operator._find_coordinators())[0].cluster == cluster

    await wait_until(is_list_loaded)
    await asyncio.to_thread(certificate.reissue_certificates, directory=copy.path)

    assert outdated.load_identity().serial == serials[0]
    assert current.load_identity().serial != serials[1]
    warnings = capsys.readouterr().err
    assert "node2/identity.crt is not reissued" in warnings
    assert "node1 is not reissued" in warnings


async def test_recovery_adopts_the_later_list_of_a_survivor_that_starts_late(
    etcd: EtcdCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """16.88: only node1's file has a revocation, which changed no coordinator."""
    copy = copy_directory(etcd.local.directory, tmp_path / "copy", 3)
    async with connect_operator(copy) as operator:
        membership = await operator._read_membership()
        await membership.commit([membership.put_value(CLUSTER_KEY, copy.load_config())])
    cluster = replace(copy.load_config(), revoked_node_serials=("ab",))
    etcd.kill(*etcd.names)
    save_toml(etcd.get_directory("node1") / CLUSTER_FILE_NAME, cluster)

    async def start_node(name: str) -> None:
        async def has_started() -> bool:
            return name in await etcd.get_statuses()

        etcd.start(name)
        await wait_until(has_started)

    await start_node("node0")
    monkeypatch.setattr("lomara.deployment.membership.MINORITY_PROBE_SECONDS", math.inf)
    async with connect_operator(copy) as operator:
        find_coordinators = operator._find_coordinators

        async def find_before_start():
            monkeypatch.setattr(operator, "_find_coordinators", find_coordinators)
            result = await find_coordinators()
            await start_node("node1")
            return result

        monkeypatch.setattr(operator, "_find_coordinators", find_before_start)
        assert await operator.recover_quorum() == ["node2"]

    async with etcd.open_log("node0") as log:
        assert await log.read_node_list() == cluster

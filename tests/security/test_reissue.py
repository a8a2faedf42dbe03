"""Offline reissue of certificates, and the warnings before they expire."""

import json
import shutil
from datetime import timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace
from support.certificates import set_lifetime
from support.commands import run_lomara

from lomara.config import CLUSTER_FILE_NAME
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.local import LocalCluster
from lomara.runtime.toml import save_toml
from lomara.security.certificates import load_certificate
from lomara.security.credentials import Credentials
from lomara.security.identity import Identity

EXPIRED = timedelta(hours=-1)


@pytest.mark.slow
def test_cluster_works_again_after_every_certificate_expired(tmp_path: Path) -> None:
    cluster = LocalCluster.create(tmp_path / "cluster", 1)
    directory, node = cluster.directory, cluster.directory.get_node_directory("node0")
    for owner in (directory.operator_directory, node):
        set_lifetime(directory, owner, EXPIRED)
    backup = ("backup", tmp_path / "backup", "--profile", directory.operator_directory)
    assert "lomara certificate reissue" in run_lomara(*backup).stderr
    assert "lomara certificate reissue" in run_lomara("node", node).stderr

    assert run_lomara("certificate", "reissue", "--directory", directory.path).returncode == 0

    with cluster:
        result = run_lomara(*backup)
    assert (result.returncode, "expire" in result.stderr) == (0, False)


def test_users_certificate_is_reissued_without_its_key(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(1))
    profile = cluster.create_profile(tmp_path / "maya", Identity("member", "maya", "radiology"))
    credentials = profile.credentials
    set_lifetime(cluster, credentials.directory, EXPIRED)
    sent_path = shutil.copy(credentials.certificate_path, tmp_path / "sent.crt")

    result = run_lomara("certificate", "reissue", sent_path, "--directory", cluster.path, "--json")

    assert [item["name"] for item in json.loads(result.stdout)] == ["maya"]
    shutil.copy(sent_path, credentials.certificate_path)
    credentials.create_client_context()
    assert (credentials.load_identity().role, credentials.load_identity().scope) == (
        "member",
        "radiology",
    )


@pytest.mark.slow
def test_lost_operator_profile_is_created(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, plan_nodes(1))
    shutil.rmtree(cluster.operator_directory)
    assert run_lomara("certificate", "reissue", "--directory", tmp_path).returncode == 0
    listing = run_lomara("certificate", "list", "--directory", tmp_path, "--json")
    roles = [item["role"] for item in json.loads(listing.stdout)]
    assert roles == ["operator", "node", "ca", "ca"]


@pytest.mark.parametrize(
    ("path", "expected_message"),
    [
        ("other/operator", "was not issued by"),
        ("cluster/authority/client-ca.crt", "expected the identity.crt"),
        ("cluster/cluster.toml", "cannot load the certificate"),
    ],
)
def test_refused_certificate_changes_nothing(
    tmp_path: Path, path: str, expected_message: str
) -> None:
    cluster = create_cluster(tmp_path / "cluster", plan_nodes(1))
    create_cluster(tmp_path / "other", plan_nodes(1))
    own_path = Credentials(cluster.operator_directory).certificate_path
    certificate = load_certificate(own_path)
    arguments = (own_path, tmp_path / path, "--directory", cluster.path)
    assert expected_message in run_lomara("certificate", "reissue", *arguments).stderr
    assert load_certificate(own_path) == certificate


@pytest.mark.slow
def test_revoked_copy_of_one_nodes_certificate_does_not_block_the_others(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, plan_nodes(3))
    credentials = Credentials(cluster.get_node_directory("node2"))
    serial = credentials.load_identity().serial
    config = replace(cluster.load_config(), revoked_node_serials=(serial,))
    save_toml(tmp_path / CLUSTER_FILE_NAME, config)

    result = run_lomara("certificate", "reissue", "--directory", tmp_path, "--json")

    assert [item["name"] for item in json.loads(result.stdout)] == ["operator", "node0", "node1"]
    assert "node2" in result.stderr
    assert credentials.load_identity().serial == serial

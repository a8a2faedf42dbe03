"""Releases can be told apart, and the next one replaces this one node by node."""

import shutil
from pathlib import Path

import pytest
from support import cell_clusters
from support.commands import run_lomara
from support.gateways import Gateway
from support.waiting import wait_until

import lomara
from lomara.deployment.local import LocalCluster
from lomara.deployment.maintenance import wait_until_safe
from lomara.leadership.format_headers import add_header
from lomara.leadership.formats import LaterFormatError, decode_batch
from lomara.protocol.errors import LomaraError
from lomara.protocol.versions import MAX_CLUSTER_VERSION, filter_version
from lomara.runtime.version import RELEASE, compute_version, get_version

NEXT_CLUSTER_VERSION = MAX_CLUSTER_VERSION + 1


def create_next_release(directory: Path) -> Path:
    """Return a copy of the package that implements one more cluster version."""
    package = shutil.copytree(Path(lomara.__file__).parent, directory / "lomara")
    path = package / "protocol/versions.py"
    old, new = (f"MAX_CLUSTER_VERSION = {x}" for x in (MAX_CLUSTER_VERSION, NEXT_CLUSTER_VERSION))
    path.write_text(path.read_text().replace(old, new))
    return package


def test_version_depends_only_on_the_source(tmp_path):
    (tmp_path / "module.py").write_bytes(b"x = 1\n")
    version = compute_version(tmp_path)
    assert version.startswith(f"{RELEASE}+") and filter_version(version) == version

    (tmp_path / "module.py").write_bytes(b"x = 1\r\n")
    (tmp_path / "module.pyc").touch()
    (tmp_path / "._module.py").touch()
    assert compute_version(tmp_path) == version
    (tmp_path / "module.py").write_bytes(b"x = 2\n")
    assert compute_version(tmp_path) != version


@pytest.mark.parametrize("text", ["patient Smith", "0.5.0+smith", "0.5.0\n", "1" * 50])
def test_reported_version_carries_no_text(text):
    assert filter_version(text) == ""


def test_only_an_intact_batch_counts_as_a_later_format():
    batch = add_header(NEXT_CLUSTER_VERSION, b"\x90")
    with pytest.raises(LaterFormatError):
        decode_batch(batch)
    with pytest.raises(LomaraError) as caught:
        decode_batch(batch + b"\0")
    assert not isinstance(caught.value, LaterFormatError)


@pytest.mark.slow
def test_upgrade_rolls_and_the_last_program_enables_the_next_format(tmp_path, monkeypatch):
    package = create_next_release(tmp_path / "next")
    version, next_version = get_version(), compute_version(package)
    with (
        LocalCluster.create(tmp_path / "cluster", cell_count=2) as cluster,
        cluster.create_client() as client,
        cell_clusters.run_agents(client, tmp_path),
    ):
        gateway = Gateway(cluster, client, tmp_path / "gateway", "north")
        gateway.start()
        cell_clusters.submit_task(client, "task")
        profile = ("--profile", cluster.directory.operator_directory)
        boxes = run_lomara("site", "boxes", "--site", "north", *profile).stdout
        assert f"Versions: 2 on {version}" in boxes

        monkeypatch.setenv("PYTHONPATH", str(package.parent))
        for name in cluster.node_names:
            assert client.get_status().cluster_version == MAX_CLUSTER_VERSION
            wait_until_safe(client, timeout=60)
            cluster.stop_nodes([name])
            cluster.start_node(name)
            cell_clusters.wait_for_versions(client, "task", 1)
        wait_until_safe(client, timeout=60)
        wait_until(lambda: gateway.count_workers() == 1)
        status = run_lomara("status", *profile)
        for expected in (f"3 on {next_version}", f"1 on {version}", f"3 on {version}"):
            assert expected in status.stdout
        assert f"version {NEXT_CLUSTER_VERSION} waits for gateway gateway." in status.stderr

        gateway.kill()
        gateway.start()
        wait_until(lambda: client.get_status().cluster_version == NEXT_CLUSTER_VERSION)

        monkeypatch.delenv("PYTHONPATH")
        cluster.stop_nodes(["node0"])
        cluster.start_node("node0")
        wait_until(lambda: "runs on node node0" in " ".join(client.get_status().advice))
        log_path = cluster.get_log_path("node0")
        wait_until(lambda: "Install the release that the cluster runs" in log_path.read_text())
        cell_clusters.wait_for_versions(client, "task", 1)
        client.pause_task("task")
        cell_clusters.assert_versions_are_exact(client, "task")
        gateway.kill()

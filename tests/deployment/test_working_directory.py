"""The servers import nothing from the directory in which they are started."""

import pytest

from lomara.deployment.local import LocalCluster

pytestmark = pytest.mark.slow


def test_project_files_do_not_replace_the_servers_modules(tmp_path, monkeypatch):
    marker_path = tmp_path / "was-imported"
    for name in ("secrets", "lomara", "numpy"):
        (tmp_path / f"{name}.py").write_text(f"open({str(marker_path)!r}, 'w').close()\n")
    monkeypatch.chdir(tmp_path)

    with LocalCluster.create(tmp_path / "cluster", 1) as cluster:
        assert cluster.get_status().workers

    assert not marker_path.exists()

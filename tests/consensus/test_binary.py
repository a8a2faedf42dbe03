"""Finding and installing etcd."""

import hashlib
import io
import shutil
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lomara.config import BOOTSTRAP_FILE_NAME, NodeSettings
from lomara.consensus import binary
from lomara.consensus.versions import EtcdVersion
from lomara.deployment.initialize import create_cluster, plan_nodes
from lomara.deployment.node import serve_node
from lomara.protocol.errors import LomaraError


def write_etcd(path: Path, version: str) -> Path:
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Go Version: go1.21.4'\n")
    path.chmod(0o755)
    return path


@pytest.fixture
def downloads(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> list[Path]:
    """Replace the download with a small package, and record each call."""
    package_path = tmp_path / "package.tar.bz2"
    with tarfile.open(package_path, "w:bz2") as archive:
        entry = tarfile.TarInfo("bin/etcd")
        entry.size = 4
        archive.addfile(entry, io.BytesIO(b"etcd"))
    paths: list[Path] = []
    monkeypatch.setattr(
        binary, "_download_package", lambda path: paths.append(shutil.copy(package_path, path))
    )
    monkeypatch.setattr(binary.platform, "machine", lambda: "x86_64")
    return paths


def test_concurrent_callers_install_once(
    downloads: list[Path], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    digest = hashlib.sha256((tmp_path / "package.tar.bz2").read_bytes()).hexdigest()
    monkeypatch.setattr(binary, "PINNED_SHA256", digest)
    with ThreadPoolExecutor(8) as executor:
        contents = executor.map(
            lambda _: binary.install_etcd(tmp_path / "cache").read_bytes(), range(8)
        )
        assert list(contents) == [b"etcd"] * 8
    assert len(downloads) == 1


def test_package_with_another_checksum_is_refused(downloads: list[Path], tmp_path: Path) -> None:
    with pytest.raises(LomaraError, match="SHA-256"):
        binary.install_etcd(tmp_path / "cache")
    assert not (tmp_path / "cache/etcd").exists()


def test_configured_path_precedes_path_and_has_no_fallback(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ("etcd", "other"):
        write_etcd(tmp_path / name, "3.5.30")
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv(binary.ETCD_ENVIRONMENT_VARIABLE, raising=False)
    assert binary.find_etcd().path == tmp_path / "etcd"
    assert binary.find_etcd(tmp_path / "other").path == tmp_path / "other"
    with pytest.raises(LomaraError, match="missing"):
        binary.find_etcd(tmp_path / "missing")


@pytest.mark.parametrize("version", ["3.3.25", "3.4.15", "3.5.0", "3.5.16", "3.5.19", "3.6.3"])
def test_unsafe_release_is_refused(tmp_path: Path, version: str) -> None:
    with pytest.raises(LomaraError, match=f"etcd {version} .* is unsafe"):
        binary.find_etcd(write_etcd(tmp_path / "etcd", version))


@pytest.mark.parametrize("version", ["3.6.4", "3.7.0-rc.0", "3.8.0", "4.0.0"])
def test_untested_series_is_refused(tmp_path: Path, version: str) -> None:
    with pytest.raises(LomaraError, match=r"no series after 3\.5 is tested.* Install 3\.4\.16"):
        binary.find_etcd(write_etcd(tmp_path / "etcd", version))


async def test_node_refuses_its_etcd_before_it_changes_any_data(tmp_path: Path) -> None:
    settings = NodeSettings(
        etcd_binary=str(write_etcd(tmp_path / "etcd", "3.8.0")),
        data_directory=str(tmp_path / "disk"),
    )
    directory = create_cluster(tmp_path / "cluster", plan_nodes(1), settings=settings)
    staged_path = directory.get_node_directory("node0") / "data" / "seed"
    staged_path.parent.mkdir()
    staged_path.write_bytes(b"restored")

    with pytest.raises(LomaraError, match=r"etcd 3\.8\.0"):
        await serve_node(directory.get_node_directory("node0"))

    assert staged_path.exists()
    assert [path.name for path in (tmp_path / "disk").iterdir()] == [BOOTSTRAP_FILE_NAME]


@pytest.mark.parametrize("version", ["3.5.16", "3.8.0"])
def test_unsafe_release_on_path_is_skipped(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, version: str
) -> None:
    write_etcd(tmp_path / "etcd", version)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv(binary.ETCD_ENVIRONMENT_VARIABLE, raising=False)
    monkeypatch.setattr(binary, "install_etcd", lambda _: write_etcd(tmp_path / "pinned", "3.4.16"))
    assert binary.find_etcd() == (tmp_path / "pinned", EtcdVersion(3, 4, 16))


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [("#!/bin/sh\necho 'no libc' >&2; exit 127", "status 127 .*no libc"), ("", "format error")],
)
def test_executable_that_is_not_etcd_is_named(
    tmp_path: Path, content: str, expected_message: str
) -> None:
    write_etcd(tmp_path / "etcd", "").write_text(content)
    with pytest.raises(LomaraError, match=expected_message):
        binary.find_etcd(tmp_path / "etcd")

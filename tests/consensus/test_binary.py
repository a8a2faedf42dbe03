"""Finding and installing etcd."""

import hashlib
import io
import shutil
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lomara.consensus import binary
from lomara.protocol.errors import LomaraError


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
        (tmp_path / name).touch(mode=0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv(binary.ETCD_ENVIRONMENT_VARIABLE, raising=False)
    assert binary.find_etcd() == tmp_path / "etcd"
    assert binary.find_etcd(tmp_path / "other") == tmp_path / "other"
    with pytest.raises(LomaraError, match="missing"):
        binary.find_etcd(tmp_path / "missing")

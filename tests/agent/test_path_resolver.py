"""Where a sandbox finds the datasets that it must hide, also while one of them hangs."""

import os
from pathlib import Path

import pytest
from support.hung_paths import hang_path

from lomara.agent.site import paths
from lomara.agent.site.paths import PathResolver, UnknownPathError


@pytest.fixture
def root(tmp_path):
    (tmp_path / "mount/rows").mkdir(parents=True)
    targets = {"mount/current": "rows", "link": tmp_path / "mount/current", "up": "link/../.."}
    for name, target in (targets | {"loop": "loop", "dangling": "absent/./x"}).items():
        (tmp_path / name).symlink_to(target)
    return tmp_path.resolve()


@pytest.mark.parametrize(
    "name", ["mount", "link", "link/x", "link/..", "up", "up/link", "loop", "dangling", "absent/.."]
)
def test_result_equals_realpath(root, name):
    path = root / name
    link_path = Path(os.path.realpath(path.parent), path.name) if path.is_symlink() else None

    assert PathResolver().resolve_path(str(path)) == (Path(os.path.realpath(path)), link_path)


async def test_only_hung_components_keep_their_last_answers(root, monkeypatch):
    resolver, link = PathResolver(), root / "link"
    expected = resolver.resolve_path(str(link))
    with hang_path(monkeypatch, root / "mount"):
        assert await resolver.resolve_paths([str(link)]) == [expected]
        with pytest.raises(UnknownPathError):
            resolver.resolve_path(str(root / "mount/other"))

        link.unlink()
        link.symlink_to("copy")
        assert await resolver.resolve_paths([str(link)]) == [(root / "copy", link)]


async def test_path_is_read_again_after_a_lazy_unmount(root, monkeypatch):
    resolver, path, read_link = PathResolver(), root / "mount", os.readlink
    mount_table = f"1 0 0:1 / / rw\n2 1 0:2 / {path} rw\n".encode()
    monkeypatch.setattr(paths, "_read_mount_table", lambda: mount_table)
    resolver.resolve_path(str(path))
    with hang_path(monkeypatch, path, ["readlink"]):
        await resolver.resolve_paths([str(path)])
        monkeypatch.setattr(os, "readlink", read_link)
        path.rename(root / "copy")
        path.symlink_to("copy")
        mount_table = mount_table.splitlines()[0]

        assert await resolver.resolve_paths([str(path)]) == [(root / "copy", path)]

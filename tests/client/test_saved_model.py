"""The file that a pulled model is saved to."""

import os

import pytest

from lomara.client.models import Model


@pytest.mark.parametrize(("umask", "expected_mode"), [(0o077, 0o600), (0o022, 0o644)])
def test_file_mode_follows_the_umask(tmp_path, umask, expected_mode):
    previous_umask = os.umask(umask)
    try:
        Model("task", 1, "", memoryview(b"content")).save(tmp_path / "model")
    finally:
        os.umask(previous_umask)

    (path,) = tmp_path.iterdir()
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"content", expected_mode)

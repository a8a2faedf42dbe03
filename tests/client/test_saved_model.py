"""The file that a pulled model is saved to."""

import contextlib
import os
from types import SimpleNamespace

import pytest

from lomara.cli import model as model_commands
from lomara.client.models import Model
from lomara.protocol.errors import LomaraError

MODEL = Model("task", 1, "", memoryview(b"content"))


@pytest.mark.parametrize(("umask", "expected_mode"), [(0o077, 0o600), (0o022, 0o644)])
def test_file_mode_follows_the_umask(tmp_path, umask, expected_mode):
    previous_umask = os.umask(umask)
    try:
        Model("task", 1, "", memoryview(b"content")).save(tmp_path / "model")
    finally:
        os.umask(previous_umask)

    (path,) = tmp_path.iterdir()
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"content", expected_mode)


def test_link_keeps_its_target_and_the_target_its_mode(tmp_path):
    (target := tmp_path / "target").touch(0o600)
    (link := tmp_path / "link").symlink_to("target")

    MODEL.save(link)

    assert link.is_symlink()
    assert (target.read_bytes(), target.stat().st_mode & 0o777) == (b"content", 0o600)


def test_pipe_receives_the_model(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        MODEL.save(path)

        assert (reader.read(), path.is_fifo()) == (b"content", True)


def test_trailing_slash_names_no_file(tmp_path):
    with pytest.raises(LomaraError, match="names a directory"):
        MODEL.save(f"{tmp_path}/new/")

    assert not list(tmp_path.iterdir())


def test_pull_to_standard_output_writes_only_the_model(monkeypatch, capsys):
    client = SimpleNamespace(pull_model=lambda task, version: MODEL)
    monkeypatch.setattr(model_commands, "create_client", lambda profile: client)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader:
        with open(write_descriptor, "w") as writer, contextlib.redirect_stdout(writer):
            model_commands.pull_model("task", output=f"/dev/fd/{write_descriptor}")

        assert reader.read() == b"content"
    assert "Wrote version 1" in capsys.readouterr().err

"""`lomara model pull` to a standard output that is a regular file."""

import contextlib
from types import SimpleNamespace

from lomara.cli import model as model_commands
from lomara.client.models import Model


def test_model_is_written_to_the_open_descriptor(monkeypatch, tmp_path):
    model = Model("task", 1, "", memoryview(b"content"))
    client = SimpleNamespace(pull_model=lambda task, version: model)
    monkeypatch.setattr(model_commands, "create_client", lambda profile: client)
    (path := tmp_path / "output").write_text("earlier ")
    with path.open("a+") as file:
        with contextlib.redirect_stdout(file):
            model_commands.pull_model("task", output=f"/dev/fd/{file.fileno()}")
        file.seek(0)

        assert file.read() == "earlier content"

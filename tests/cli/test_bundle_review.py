"""What a site's administrator reads before approving a bundle."""

import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from lomara.cli import bundle as bundle_commands
from lomara.client.bundles import Bundles

DIGEST = "0" * 64


@pytest.fixture
def files(monkeypatch):
    files = {}
    client = SimpleNamespace(bundles=Bundles(None, None))
    monkeypatch.setattr(client.bundles, "read_files", lambda digest: files)
    monkeypatch.setattr(bundle_commands, "create_client", lambda profile: client)
    return files


@pytest.mark.parametrize(
    ("source", "expected_value"),
    [
        (b"# coding: utf-7\n# comment +AAo-value = 1\n", 1),
        (b"\r# coding: utf-7\r# comment +AAo-value = 1\r", 1),
        (b"# -*- coding: unicode_escape -*-\r\n# comment \\nvalue = 1\r\n", 1),
        (b"# coding: latin-1\nvalue = '\xe9'\n", "é"),
        (b"\xef\xbb\xbfvalue = '\xc3\xa9'\n", "é"),
    ],
)
def test_source_is_shown_as_python_decodes_it(files, capsys, source, expected_value):
    files["trainer.py"], namespace = source, {}
    exec(compile(source, "trainer.py", "exec"), namespace)

    bundle_commands.show_bundle(DIGEST)

    assert namespace["value"] == expected_value
    lines = [line[6:] for line in capsys.readouterr().out.splitlines()]
    assert f"value = {expected_value!r}" in lines


@pytest.mark.parametrize("encoding", ["unknown", "rot13", "ascii"])
def test_undecodable_source_is_reported(files, capsys, encoding):
    files["trainer.py"] = f"# coding: {encoding}\nvalue = 'é'\n".encode()

    bundle_commands.show_bundle(DIGEST)

    assert "NOT SHOWN" in capsys.readouterr().out


@pytest.mark.parametrize("is_absolute", [False, True])
def test_pull_fills_the_working_directory(files, tmp_path, monkeypatch, is_absolute):
    files.update({"trainer.py": b"code", "package/module.py": b"module"})
    monkeypatch.chdir(tmp_path)

    bundle_commands.pull_bundle(DIGEST, tmp_path if is_absolute else Path())

    assert sorted(os.listdir()) == ["package", "trainer.py"]
    assert Path("package/module.py").read_bytes() == b"module"

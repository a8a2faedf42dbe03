"""A URL or a remote path is never taken for a local directory."""

import pytest
from typer.testing import CliRunner

from lomara.cli.main import app
from lomara.protocol.errors import LomaraError
from lomara.runtime.paths import expand_path

LOCAL_COMMANDS = (
    "init --directory",
    "verify",
    "model pull task --output",
    "bundle pull digest",
    "simulate missing.toml --report",
)


@pytest.mark.parametrize(
    ("command", "url"),
    [
        *((command, "gs://bucket/x") for command in ("backup", "restore", *LOCAL_COMMANDS)),
        *((command, "s3://bucket/x") for command in LOCAL_COMMANDS),
    ],
)
def test_command_refuses_a_url_and_writes_nothing(tmp_path, monkeypatch, command, url):
    monkeypatch.chdir(tmp_path)
    pattern = url.replace("//", "//?")  # pathlib reduces the two slashes to one.
    with pytest.raises(LomaraError, match=f"'{pattern}' is not a local path"):
        CliRunner().invoke(app, [*command.split(), url], catch_exceptions=False)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "path", ["gs://bucket", "s3:/bucket", "nas.example:/backups", "me@nas:backups", "$TARGET/x"]
)
def test_remote_path_is_refused(monkeypatch, path):
    monkeypatch.setenv("TARGET", "s3://bucket")
    with pytest.raises(LomaraError, match="is not a local path"):
        expand_path(path)


@pytest.mark.parametrize(
    "path", ["2027-01-09T12:30:00", "backup@12:30", "/mnt/s3:/x", "backups/a:/b"]
)
def test_local_path_may_have_a_colon(path):
    assert str(expand_path(path)) == path

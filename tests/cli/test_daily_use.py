"""The daily-use commands and the SDK against a real cluster without boxes."""

import json
import sys
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from lomara.cli.main import main
from lomara.cli.output import print_table
from lomara.client import Client, TaskSpec
from lomara.deployment.local import LocalCluster
from lomara.protocol.enrolment import decode_site_token
from lomara.protocol.errors import LomaraError

MODEL = {"trunk": np.arange(6, dtype=np.float32), "head": np.ones(2, np.float16)}
SPEC = TaskSpec(
    name="scripted",
    tenant="radiology",
    dataset="scans",
    trainer="cnn",
    train_seconds=1,
    round_seconds=60,
    min_updates=2,
)


class Shell:
    """Runs `lomara` in this process, in a temporary directory."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]) -> None:
        self._monkeypatch = monkeypatch
        self._capsys = capsys

    def _get_exit_code(self, command: str) -> object:
        self._monkeypatch.setattr(sys, "argv", ["lomara", *command.split()])
        with pytest.raises(SystemExit) as raised:
            main()
        return raised.value.code

    def get_output(self, command: str) -> str:
        assert self._get_exit_code(command) == 0
        return self._capsys.readouterr().out

    def get_json(self, command: str) -> Any:
        return json.loads(self.get_output(f"{command} --json"))

    def get_error(self, command: str) -> str:
        message = self._get_exit_code(command)
        assert isinstance(message, str) and message.startswith("error: ") and "\n" not in message
        return message


@pytest.fixture
def shell(
    cluster: LocalCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
) -> Shell:
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("LOMARA_PROFILE", raising=False)
    Path(".lomara").symlink_to(cluster.directory.path)
    save_file(MODEL, "model.safetensors")
    return Shell(monkeypatch, capsys)


def write_task(name: str, tenant: str = "radiology", addition: str = "") -> str:
    """Write a task file and return the arguments that submit it."""
    Path(f"{name}.toml").write_text(
        f'name = "{name}"\ntenant = "{tenant}"\ndataset = "scans"\ntrainer = "cnn"\n'
        f"train_seconds = 1\nround_seconds = 60\nmin_updates = 2\n{addition}"
    )
    return f"{name}.toml model.safetensors"


def test_task_lifecycle(shell: Shell) -> None:
    submitted = shell.get_json(f"task submit {write_task('lifecycle')}")
    assert shell.get_json("task submit lifecycle.toml model.safetensors") == submitted

    pulled = shell.get_json("model pull lifecycle")
    assert (pulled["version"], pulled["digest"]) == (0, submitted["digest"])
    np.testing.assert_equal(load_file(pulled["path"]), MODEL)

    for action, expected in (("pause", "paused"), ("resume", "running"), ("cancel", "cancelled")):
        shell.get_output(f"task {action} lifecycle")
        assert shell.get_json("task status lifecycle")["status"] == expected
    assert shell.get_output("task watch lifecycle") == ""
    shell.get_output("task delete lifecycle")
    assert "lifecycle" in shell.get_error("task status lifecycle")


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("status", "leader"),
        ("task list", "listed"),
        ("task status listed", "radiology"),
        ("model list listed", "0"),
        ("weight list", "listed"),
        ("audit", "submit_task"),
    ],
)
def test_listing_has_text_and_json(shell: Shell, command: str, expected: str) -> None:
    shell.get_output(f"task submit {write_task('listed')}")

    assert expected in shell.get_output(command)
    assert expected in json.dumps(shell.get_json(command))


def test_weights_are_set(shell: Shell) -> None:
    shell.get_output(f"task submit {write_task('weighted', 'cardiology')}")

    shell.get_output("weight task weighted 2.5")
    shell.get_output("weight tenant cardiology 3")

    weights = shell.get_json("weight list")
    assert (weights["task"]["weighted"], weights["tenant"]["cardiology"]) == (2.5, 3)
    assert "weight" in shell.get_error("weight task weighted 0")


def test_task_file_reports_the_weight_that_stays(shell: Shell) -> None:
    shell.get_output(f"task submit {write_task('heavy', addition='weight = 3')}")

    write_task("heavy", addition="weight = 1")
    (warning,) = shell.get_json("task update heavy --file heavy.toml")["warnings"]

    assert "weight stays 3" in warning


def test_word_does_not_replace_a_boolean(shell: Shell) -> None:
    addition = "config = {augment = true, precision = 'bf16', size = 8}"
    shell.get_output(f"task submit {write_task('typed', addition=addition)}")

    for assignment in ("config.augment=no", "config.'augment'=flase", "config.shuffle=Off"):
        assert "true or false" in shell.get_error(f"task update typed {assignment}")
    shell.get_output('task update typed config.precision=no config.size=auto config.augment="no"')

    config = shell.get_json("task status typed")["spec"]["config"]
    assert config == {"augment": "no", "precision": "no", "size": "auto"}


def test_family_is_submitted_together_and_split(shell: Shell) -> None:
    addition = 'merge_family = "chest"\nhead_tensors = ["head"]'
    pairs = " ".join(write_task(name, addition=addition) for name in "abc")
    shell.get_output(f"task submit {pairs}")
    assert shell.get_json("task status a")["spec"]["merge_size"] == 3
    assert "a,b,c" in shell.get_output("family list")

    shell.get_output("task split a,c b")

    assert sorted(shell.get_json("family matrix chest")["groups"]) == [["a", "c"], ["b"]]


def test_member_profile_is_confined_renewed_and_revoked(shell: Shell) -> None:
    shell.get_output(f"task submit {write_task('foreign')}")
    created = shell.get_json("user create ada --tenant pathology")

    shell.get_output(f"task submit {write_task('slides', 'pathology')} --profile ada")
    assert shell.get_json("user renew --profile ada")["serial"] != created["serial"]
    assert [task["name"] for task in shell.get_json("task list --profile ada")] == ["slides"]
    shell.get_error("model pull foreign --profile ada")
    assert "not empty" in shell.get_error("user create ada --tenant pathology")

    shell.get_output("revocation add user ada")
    assert shell.get_json("revocation list")["user"] == ["ada"]
    assert "revoked" in shell.get_error("task list --profile ada")
    shell.get_output("revocation remove user ada")
    assert "slides" in shell.get_output("task list --profile ada")


def test_token_is_the_only_output(shell: Shell) -> None:
    assert decode_site_token(shell.get_output("token create general --hours 1")).site == "general"


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("task submit absent.toml model.safetensors", "absent.toml: No such file"),
        ("task submit valid.toml valid.toml", "valid.toml: not a valid safetensors file"),
        ("task submit valid.toml", "expected a model file"),
        ("task submit model.safetensors valid.toml", "expected a task file before"),
        ("certificate list --directory absent", "--directory or LOMARA_DIRECTORY"),
        ("task submit valid.toml model.npz", "model.npz: the model is a ZIP archive"),
        ("task submit buffer.toml model.safetensors", "'norm.*' matches no tensor"),
        ("revocation add box absent", "nothing was revoked"),
        ("task status ../status", "../status"),
        ("task list --profile absent", "no client profile in absent"),
        ("user create grace", "requires --tenant"),
        ("init --directory new --coordinators 1 --host node.example", "--listen 0.0.0.0"),
    ],
)
def test_mistake_gets_a_one_line_message(shell: Shell, command: str, expected: str) -> None:
    write_task("valid")
    write_task("buffer", addition='optimizer.buffer_tensors = ["norm.*"]')
    np.savez("model.npz", **MODEL)

    assert expected in shell.get_error(command)


def test_watch_times_out_without_boxes(shell: Shell) -> None:
    shell.get_output(f"task submit {write_task('idle')}")

    with Client() as client, pytest.raises(TimeoutError, match="at version 0"):
        list(client.watch_task("idle", timeout_seconds=0))


def test_watch_explains_an_overdue_round_once(shell: Shell) -> None:
    spec = msgspec.structs.replace(SPEC, name="overdue", round_seconds=1e-6)
    warnings: list[str] = []

    with Client() as client, pytest.raises(TimeoutError):
        client.submit_task(spec, MODEL)
        list(client.watch_task("overdue", timeout_seconds=1, on_warning=warnings.append))

    (warning,) = warnings
    assert "overdue with 0 of min_updates=2 boxes" in warning


def test_spec_accepts_numpy_scalars_and_names_other_types(shell: Shell) -> None:
    with Client() as client:
        config = {"rate": np.float64(0.5), "epochs": np.int64(3)}
        client.submit_task(msgspec.structs.replace(SPEC, config=config), MODEL)
        assert client.get_task(SPEC.name).spec.config == {"rate": 0.5, "epochs": 3}
        with pytest.raises(LomaraError, match="contains a PosixPath"):
            client.submit_task(msgspec.structs.replace(SPEC, config={"path": Path()}), MODEL)
        with pytest.raises(LomaraError, match="the spec is a dict"):
            client.submit_task(MODEL, "task.toml")


def test_pull_writes_into_a_directory_and_names_a_missing_one(shell: Shell) -> None:
    shell.get_output(f"task submit {write_task('pulled')}")
    assert "cannot write models/x:" in shell.get_error("model pull pulled -o models/x")

    Path("models").mkdir()
    shell.get_output("model pull pulled -o models")

    assert load_file("models/pulled-0.safetensors").keys() == MODEL.keys()


def test_table_shows_markup_and_control_characters_as_text(
    capsys: pytest.CaptureFixture[str],
) -> None:
    print_table(("detail",), [("[red]\x1b[2J\nnext",)])

    assert capsys.readouterr().out == "DETAIL\n[red]\\x1b[2J\\nnext\n"

"""Changing, extending and evaluating tasks and keeping their versions, on real agents."""

import json

import pytest
import tomli_w
from support.commands import run_lomara
from support.events import read_events
from support.three_sites import ZERO_MODEL, create_spec, run_three_sites, wait_for_steps
from support.waiting import wait_until

from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import OptimizerSpec


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    with run_three_sites(cluster, tmp_path_factory.mktemp("boxes")) as operator:
        yield operator


@pytest.fixture
def run_command(client):
    def get_output(*arguments):
        result = run_lomara(*arguments, "--profile", client.profile.credentials.directory)
        assert result.returncode == 0, result.stderr
        return result.stdout

    return get_output


def submit_waiting_task(client, name, **fields):
    """The task needs a fourth box, until a change lowers min_updates."""
    client.submit_task(create_spec(name, min_updates=4, **fields), ZERO_MODEL)


@pytest.mark.slow
def test_changes_apply_from_their_versions(client, run_command):
    submit_waiting_task(client, "staged", max_versions=4)
    run_command("task", "update", "staged", "config.factors=[2, 1.5]", "--from-version", 2)
    client.update_task("staged", {"optimizer": {"learning_rate": 0.5}}, from_version=3)
    client.update_task("staged", {"config": {"factors": None}}, from_version=4)
    assert '"factors":[2,1.5]' in run_command("task", "status", "staged")
    client.update_task("staged", {"min_updates": 3})

    assert wait_for_steps(client, "staged") == pytest.approx([1, 3, 1.5, 0.5])
    detail = client.get_task("staged")
    assert [change.from_version for change in detail.changes] == [1, 2, 3, 4]
    assert (detail.pending_changes, detail.spec.config) == ([], {})


def test_change_of_a_bound_frees_a_stalled_task(client):
    client.submit_task(create_spec("bounded", max_update_norm=1.0), ZERO_MODEL)
    wait_until(lambda: client.get_task("bounded").error_counts.get("invalid"))
    client.update_task("bounded", {"max_update_norm": None})

    assert wait_for_steps(client, "bounded") == pytest.approx([1, 1])


@pytest.mark.slow
def test_extended_task_keeps_its_numbering_and_momentum(client, run_command, tmp_path):
    optimizer = OptimizerSpec("fedavgm", momentum=0.5)
    spec = create_spec("extended", optimizer=optimizer, evaluation_box_count=3)
    client.submit_task(spec, ZERO_MODEL)
    assert wait_for_steps(client, "extended") == pytest.approx([1, 1.5])
    wait_until(lambda: client.get_version("extended").evaluation_count == 3)
    with pytest.raises(LomaraError, match="task update extended max_versions="):
        client.resume_task("extended")

    table = {key: getattr(spec, key) for key in ("name", "tenant", "dataset", "trainer")}
    table |= {"train_seconds": 0.1, "round_seconds": 60, "min_updates": 3, "target_updates": 3}
    table |= {"max_versions": 4, "optimizer": {"name": "fedavgm", "momentum": 0.5}}
    (tmp_path / "task.toml").write_text(tomli_w.dumps(table | {"max_staleness": 0}))
    output = run_command("task", "update", "extended", "--file", tmp_path / "task.toml")

    assert output == "Changed extended from version 3 on.\n"
    assert wait_for_steps(client, "extended") == pytest.approx([1, 1.5, 1.75, 1.875])


def test_cancelled_task_resumes(client):
    submit_waiting_task(client, "resumed")
    client.cancel_task("resumed")
    assert "cancelled" in client.update_task("resumed", {"min_updates": 3}).warnings[-1]
    client.resume_task("resumed")

    assert wait_for_steps(client, "resumed") == pytest.approx([1, 1])


def test_pulled_model_is_evaluated_by_a_task_that_does_not_train(client):
    client.submit_task(create_spec("source"), ZERO_MODEL)
    wait_for_steps(client, "source")
    pulled = client.pull_model("source")
    spec = create_spec("judge", max_versions=0, evaluation_box_count=3, config={"optimum": 5})
    client.submit_task(spec, pulled)

    assert list(client.watch_task("judge", timeout_seconds=45)) == []
    detail = client.get_task("judge")
    assert (detail.status, detail.acknowledged_count) == ("finished", 0)
    assert (detail.latest.digest, detail.latest.evaluation_count) == (pulled.digest, 3)
    assert detail.latest.evaluation == {"loss": pytest.approx(3)}


@pytest.mark.slow
def test_pinned_and_best_versions_outlive_retention(client, run_command, tmp_path):
    fields = {"retain_versions": 1, "evaluation_box_count": 3, "best_metric": "loss"}
    submit_waiting_task(client, "kept", max_versions=6, config={"optimum": 2}, **fields)
    run_command("model", "pin", "kept", "--version", 0)
    client.update_task("kept", {"min_updates": 3})

    wait_until(lambda: [x.number for x in client.list_versions("kept") if x.retained] == [0, 2, 6])
    pulled = json.loads(
        run_command("model", "pull", "kept", "--version", "best", "-o", tmp_path, "--json")
    )
    assert pulled["version"] == client.get_task("kept").best_version == 2
    run_command("model", "unpin", "kept", "--version", 0)
    with pytest.raises(LomaraError, match="was deleted"):
        client.pin_version("kept", 0)

    client.export_tensorboard("kept", tmp_path)
    run_command("model", "tensorboard", "kept", "-o", tmp_path)
    (path,) = (tmp_path / "kept").iterdir()
    scalars = [(x.step, y.tag, y.simple_value) for x in read_events(path) for y in x.summary.value]
    assert {
        (1, "evaluation/loss", 1),
        (2, "evaluation/loss", 0),
        (6, "training/loss", 0.25),
    } <= set(scalars)


@pytest.mark.parametrize(
    ("changes", "from_version", "message"),
    [
        ({"dataset": "other"}, None, "`dataset` cannot change"),
        ({"max_version": None}, None, "expected `max_versions`"),
        ({"min_updates": None}, None, "missing key `min_updates`"),
        ({"optimizer": {"name": "adam"}}, None, "key `optimizer.name`"),
        ({"config": {"rate": float("nan")}}, None, "key `config.rate`: expected finite"),
        ({"config": {"nested": {"a": 1}}}, None, "key `config.nested`"),
        ({"weight": 9}, None, "lomara weight task"),
        ({"bundle": "0" * 64}, None, "has no bundle"),
        ({"privacy": {"clip_norm": 1, "max_epsilon": 1}}, None, "`privacy` cannot change"),
        ({"round_seconds": 5}, 4, "ends at version 2"),
        ({}, None, "is empty"),
    ],
)
def test_invalid_change_is_refused_with_its_cause(client, changes, from_version, message):
    submit_waiting_task(client, "unchanged")

    with pytest.raises(LomaraError, match=message):
        client.update_task("unchanged", changes, from_version)
    detail = client.get_task("unchanged")
    assert (detail.changes, detail.pending_changes) == ([], [])

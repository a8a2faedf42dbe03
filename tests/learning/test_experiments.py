"""Early stopping, forks, comparisons and the export to MLflow, on real agents."""

import json
from unittest import mock

import numpy as np
import pytest
from support.commands import run_lomara
from support.three_sites import ZERO_MODEL, create_spec, run_three_sites, wait_for_steps

from lomara.client import LomaraError, OptimizerSpec
from lomara.protocol.tasks import PrivacySpec

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    with run_three_sites(cluster, tmp_path_factory.mktemp("boxes")) as operator:
        yield operator


def run_command(client, *arguments):
    return run_lomara(*arguments, "--profile", client.profile.credentials.directory)


@pytest.fixture(scope="module")
def sweep(client):
    """Each version moves by 1, so the tasks come within 0.4, 0.1 and 0.3 of their optima."""
    keys = {"best_metric": "loss", "evaluation_box_count": 3, "early_stopping_versions": 2}
    for index, optimum in enumerate((2.4, 3.1, 0.7)):
        spec = create_spec(f"sweep-{index}", max_versions=500, config={"optimum": optimum}, **keys)
        client.submit_task(spec, ZERO_MODEL)
    return [client.wait_for_task(f"sweep-{index}", timeout_seconds=60) for index in range(3)]


def test_tasks_stop_after_their_best_version(sweep):
    assert [task.best_version for task in sweep] == [2, 3, 1]
    for task in sweep:
        assert task.best_version + 2 <= task.latest.number == task.stop_version < 50


@pytest.mark.usefixtures("sweep")
def test_comparison_ranks_the_best_versions(client):
    rows = json.loads(run_command(client, "task", "compare", "sweep-*", "--json").stdout)["tasks"]

    assert [(x["task"], x["version"]) for x in rows] == [
        ("sweep-1", 3),
        ("sweep-2", 1),
        ("sweep-0", 2),
    ]
    assert [x["value"] for x in rows] == pytest.approx([0.1, 0.3, 0.4], abs=1e-6)
    assert rows[0]["settings"] == {"config.optimum": 3.1}
    assert "EVALUATION/LOSS" in run_command(client, "task", "compare", "sweep-0", "sweep-1").stdout
    for arguments, expected in (
        (("swep-*",), "no task matches"),
        (("sweep-*", "dice"), "needs a mode"),
    ):
        with pytest.raises(LomaraError, match=expected):
            client.compare_tasks(*arguments)


@pytest.mark.usefixtures("sweep")
def test_comparison_of_best_versions_takes_one_request(client):
    with mock.patch.object(client.session, "call", wraps=client.session.call) as call:
        comparison = client.compare_tasks("sweep-?")

    assert (len(comparison.tasks), call.call_count) == (3, 1)


@pytest.mark.usefixtures("sweep")
def test_fork_evaluates_the_best_version_at_another_site(client):
    changes = "max_versions=0", 'evaluation_sites=["c"]', "evaluation_box_count=1"

    result = run_command(client, "task", "fork", "sweep-1", "--version", "best", *changes)

    assert result.stdout == "Forked sweep-1-v3 from version 3 of sweep-1.\n", result.stderr
    fork = client.wait_for_task("sweep-1-v3", timeout_seconds=60)
    assert fork.latest.evaluation["loss"] == pytest.approx(0.1, abs=1e-6)
    assert "version 3 of sweep-1" in run_command(client, "task", "status", fork.name).stdout
    assert "different sites" in client.compare_tasks("sweep-1*").warnings[0]


def test_fork_continues_the_momentum_of_its_version(client):
    model = ZERO_MODEL | {"base": np.ones(5, np.float32)}
    keys = {"optimizer": OptimizerSpec("fedavgm", momentum=0.5), "max_versions": 4}
    client.submit_task(create_spec("parent", **keys), model)
    assert wait_for_steps(client, "parent") == pytest.approx([1, 1.5, 1.75, 1.875])

    client.fork_task("parent", "same", {"max_versions": 2}, version=2)
    client.fork_task("parent", "reset", {"max_versions": 2}, version=2, reset_optimizer=True)

    assert wait_for_steps(client, "same") == pytest.approx([1.75, 1.875])
    assert wait_for_steps(client, "reset") == pytest.approx([1, 1.5])
    assert client.pull_model("same").digest == client.pull_model("parent").digest


def test_fork_cannot_overspend_the_privacy_budget(client):
    privacy = PrivacySpec(clip_norm=1.0, max_epsilon=3.0, noise_multiplier=7.0)
    client.submit_task(create_spec("private", privacy=privacy), ZERO_MODEL)
    before = client.wait_for_task("private", timeout_seconds=60).privacy
    free_count = before.last_version - 2

    refusal = run_command(client, "task", "fork", "private", f"max_versions={free_count + 1}")
    client.fork_task("private", "private-fork", {"max_versions": free_count}, version=1)

    assert f"has {free_count} free versions" in refusal.stderr
    fork = client.wait_for_task("private-fork", timeout_seconds=60)
    assert before.epsilon < fork.privacy.epsilon == client.get_task("private").privacy.epsilon <= 3
    assert client.get_version(fork.name, 1).epsilon == before.epsilon
    with pytest.raises(LomaraError, match="budget"):
        client.update_task("private", {"max_versions": 3})


@pytest.mark.usefixtures("sweep")
def test_export_replaces_the_earlier_mlflow_run(client, tmp_path):
    mlflow = pytest.importorskip("mlflow")
    uri = f"sqlite:///{tmp_path}/mlflow.db"
    tracking = mlflow.MlflowClient(uri)
    experiment_id = tracking.create_experiment("tenant", str(tmp_path))
    client.export_mlflow("sweep-0", uri)

    result = run_command(client, "model", "mlflow", "sweep-0", "--tracking-uri", uri)

    assert result.returncode == 0, result.stderr
    (run,) = tracking.search_runs([experiment_id])
    assert (run.info.run_name, run.info.status) == ("sweep-0", "FINISHED")
    assert (run.data.params["config.optimum"], run.data.tags["best_version"]) == ("2.4", "2")
    history = {
        x.step: x.value for x in tracking.get_metric_history(run.info.run_id, "evaluation/loss")
    }
    assert history[2] == pytest.approx(0.4)


def test_mlflow_run_has_the_best_versions_settings_and_recorded_times(client, tmp_path):
    mlflow = pytest.importorskip("mlflow")
    uri = f"sqlite:///{tmp_path}/mlflow.db"
    tracking = mlflow.MlflowClient(uri)
    tracking.create_experiment("tenant", str(tmp_path))
    keys = {"best_metric": "loss", "evaluation_box_count": 3, "config": {"optimum": 1.0}}
    client.submit_task(create_spec("changed", max_versions=1, **keys), ZERO_MODEL)
    client.wait_for_task("changed", timeout_seconds=60)
    client.update_task("changed", {"max_versions": 2, "config": {"optimum": 0.9}})
    task = client.wait_for_task("changed", timeout_seconds=60)

    run = tracking.get_run(client.export_mlflow("changed", uri))

    assert (run.data.tags["best_version"], run.data.params["config.optimum"]) == ("1", "1.0")
    assert json.loads(run.data.tags["changes"]) == [[2, task.changes[0].changes]]
    times = [round(1000 * x.publish_wall_time) for x in client.list_versions("changed")]
    history = tracking.get_metric_history(run.info.run_id, "round/update_count")
    assert [x.timestamp for x in history] == times[1:]
    assert (run.info.start_time, run.info.end_time) == (times[0], times[-1])

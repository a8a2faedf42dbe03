"""What the SDK reads from its caller, and what it writes for one."""

import errno
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from support.events import read_events

from lomara.client import Client, TaskSpec
from lomara.client.mlflow import _list_parameters
from lomara.client.models import Model, encode_model
from lomara.protocol.api import VersionInfo
from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors import compute_digest, view_tensors
from lomara.testing.api_cluster import create_spec

WALL_TIME = 1.7e9


def export_task(output_directory, task_id, metric):
    version = VersionInfo("study", 1, "", 1, True, 1, 5.0, 5.0, "", "", {metric: 1.0}, {}, 0)
    version.publish_wall_time = WALL_TIME
    client = Client.__new__(Client)
    client._get_root_task = lambda _: SimpleNamespace(id=task_id)
    client.list_versions = lambda _: [version]
    client.get_status = lambda: SimpleNamespace(time_scale=1.0, cluster_time=6.0)
    client.export_tensorboard("study", output_directory)


def list_scalars(run_directory):
    (path,) = run_directory.iterdir()
    return [(x.wall_time, y.tag) for x in read_events(path) for y in x.summary.value][:1]


def test_export_has_the_recorded_time_of_each_version(tmp_path):
    export_task(tmp_path, "a" * 32, "loss")

    assert list_scalars(tmp_path / "study") == [(WALL_TIME, "training/loss")]


def test_export_replaces_only_that_of_the_same_submission(tmp_path):
    for task_id, metric in (("a", "first"), ("b", "replaced"), ("b", "second")):
        export_task(tmp_path, task_id * 32, metric)

    tags = {path.name: list_scalars(path)[0][1] for path in tmp_path.iterdir()}
    assert tags == {"study": "training/second", "study (aaaaaaaa)": "training/first"}


def test_submission_of_several_tasks_reads_each_pair_when_it_is_yielded():
    def generate_submissions():
        weight, config = np.zeros(1, np.float32), {}
        keys = {"tenant": "t", "dataset": "d", "trainer": "t", "min_updates": 1, "config": config}
        for index in range(3):
            weight[:] = config["seed"] = index
            yield TaskSpec(name=f"t{index}", train_seconds=1, round_seconds=1, **keys), [weight]

    client = Client.__new__(Client)
    client.submit_task = mock.Mock()

    client.submit_tasks(generate_submissions())

    calls = [call.args for call in client.submit_task.call_args_list]
    actual = [(spec.config["seed"], view_tensors(model)["0"][0]) for spec, model in calls]
    assert actual == [(0, 0), (1, 1), (2, 2)]


def test_changing_a_pulled_models_arrays_does_not_change_its_file():
    content = memoryview(bytearray(encode_model({"weight": np.ones(3, np.float32)})))
    model = Model("task", 1, compute_digest(content), content)

    model.to_numpy()["weight"] *= 2

    assert compute_digest(model.content) == model.digest


def create_client_with_versions(numbers):
    client, spec = Client.__new__(Client), create_spec("study")
    versions = [
        VersionInfo("study", x, "", 1, True, 1, 5.0, 5.0, "", "", {"loss": x / 2}, {}, 0)
        for x in numbers
    ]
    detail = mock.Mock(id="a" * 32, tenant="t", status="finished", latest=versions[-1])
    detail.configure_mock(name="study", spec=spec, best_version=None, parent=None, changes=[])
    detail.configure_mock(is_evaluating=False, undecided_versions=[], running_count=0)
    client._get_root_task = client.get_task = lambda _: detail
    client.list_versions = lambda _, since=-1: [x for x in versions if x.number > since]
    client.get_status = lambda: SimpleNamespace(time_scale=1.0, cluster_time=6.0)
    return client


# The cluster keeps an old best version's record, and drops the others.
SUCCESSIVE_LISTINGS = ([0, 1, 2, 3], [1, 3, 4], [1, 4, 5])


def test_export_keeps_the_steps_that_the_cluster_has_dropped(tmp_path):
    for numbers in SUCCESSIVE_LISTINGS:
        create_client_with_versions(numbers).export_tensorboard("study", tmp_path)

    (path,) = (tmp_path / "study").iterdir()
    points = [
        (event.step, value.simple_value)
        for event in read_events(path)
        for value in event.summary.value
        if value.tag == "training/loss"
    ]
    assert points == [(number, number / 2) for number in range(6)]


@pytest.mark.slow
def test_mlflow_export_names_a_file_that_is_no_database(tmp_path, monkeypatch):
    pytest.importorskip("mlflow")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("time.sleep", lambda seconds: None)  # MLflow retries for minutes.
    (path := tmp_path / "notes.db").write_text("This file is no SQLite database.")

    with pytest.raises(LomaraError, match=r"MLflow: .*not a database"):
        create_client_with_versions([0]).export_mlflow("study", f"sqlite:///{path}")


@pytest.mark.slow
def test_mlflow_export_keeps_the_steps_that_the_cluster_has_dropped(tmp_path, monkeypatch):
    mlflow = pytest.importorskip("mlflow")
    monkeypatch.chdir(tmp_path)
    uri = f"sqlite:///{tmp_path}/mlflow.db"
    for numbers in SUCCESSIVE_LISTINGS:
        run_id = create_client_with_versions(numbers).export_mlflow("study", uri)

    history = mlflow.MlflowClient(uri).get_metric_history(run_id, "training/loss")
    assert sorted((x.step, x.value) for x in history) == [(x, x / 2) for x in range(6)]


def test_watcher_is_told_of_versions_that_the_cluster_has_dropped():
    warnings = []

    versions = create_client_with_versions([1, 4, 5]).watch_task(
        "study", on_warning=warnings.append
    )

    assert [version.number for version in versions] == [1, 4, 5]
    assert warnings == ["study: the cluster no longer has the records of versions 2 to 3"]


def test_mlflow_parameters_keep_config_keys_that_differ_only_in_refused_characters():
    config = {"a/b": 1, "a_b": 2, "a:b": 3, "a_x2f_b": 4, "c/d": 5}
    spec = create_spec("study", config=config)
    task = SimpleNamespace(spec=spec, changes=[], best_version=0)

    parameters = _list_parameters(task)

    assert {x: y for x, y in parameters.items() if x.startswith("config.")} == {
        "config.a_x2f_b_": "1",
        "config.a_b": "2",
        "config.a_x3a_b": "3",
        "config.a_x2f_b": "4",
        "config.c_d": "5",
    }


def test_export_to_a_full_disk_fails_and_keeps_the_earlier_one(tmp_path, monkeypatch):
    def fail_write(self, data):
        if b"training/loss" in data:
            raise OSError(errno.ENOSPC, "No space left on device")

    create_client_with_versions([0, 1]).export_tensorboard("study", tmp_path)
    (path,) = (tmp_path / "study").iterdir()
    content = path.read_bytes()
    monkeypatch.setattr("tensorboardX.record_writer.RecordWriter.write", fail_write)

    with pytest.raises(LomaraError, match="No space left"):
        create_client_with_versions([1, 2]).export_tensorboard("study", tmp_path)

    assert {x: x.read_bytes() for x in path.parent.iterdir()} == {path: content}

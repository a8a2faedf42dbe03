"""What the SDK reads from its caller, and what it writes for one."""

from types import SimpleNamespace
from unittest import mock

import numpy as np
from support.events import read_events

from lomara.client import Client, TaskSpec
from lomara.client.models import Model, encode_model
from lomara.protocol.api import VersionInfo
from lomara.protocol.tensors import compute_digest, view_tensors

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

"""A task's spec and metrics as an MLflow run. Requires the extra `lomara[mlflow]`."""

import re
from collections import Counter
from collections.abc import Callable, Sequence

import msgspec

from lomara.client.tensorboard import Point, list_points
from lomara.protocol.api import TaskDetail, VersionInfo
from lomara.protocol.comparison import list_settings
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import find_earlier_spec

_RUN_STATUSES = {"finished": "FINISHED", "cancelled": "KILLED"}
_MAX_PARAMETER_LENGTH = 6000  # MLflow's limit.
_REFUSED_CHARACTER = re.compile(r"[^\w. -]")


def write_run(
    tracking_uri: str | None,
    experiment: str,
    task: TaskDetail,
    versions: Sequence[VersionInfo],
    get_wall_time: Callable[[VersionInfo], float],
) -> str:
    """Replace the task's earlier export, whose metrics and parameters MLflow cannot change."""
    try:
        import mlflow
        from sqlalchemy.exc import DBAPIError
    except ImportError as error:
        message = "the export needs MLflow: install the extra `lomara[mlflow]`"
        raise LomaraError("invalid", message) from error

    def get_milliseconds(version: VersionInfo) -> int:
        return round(1000 * get_wall_time(version))

    parameters = [mlflow.entities.Param(*item) for item in _list_parameters(task).items()]
    try:
        client = mlflow.MlflowClient(tracking_uri)
        found = client.get_experiment_by_name(experiment)
        experiment_id = found.experiment_id if found else client.create_experiment(experiment)
        query = f"tags.lomara_task = '{_get_task_key(task)}'"
        earlier_runs = client.search_runs([experiment_id], query)
        exported_points = (
            Point(metric.step, tag, metric.value, metric.timestamp / 1000)
            for run in earlier_runs
            if len(versions) <= versions[-1].number  # Otherwise the cluster has every record.
            for tag in run.data.metrics
            for metric in client.get_metric_history(run.info.run_id, tag)
        )
        metrics = [
            mlflow.entities.Metric(x.tag, x.value, round(1000 * x.wall_time), x.step)
            for x in list_points(versions, get_wall_time, exported_points)
        ]
        start_time = min([get_milliseconds(versions[0]), *(x.timestamp for x in metrics)])
        run_id: str = client.create_run(
            experiment_id, start_time, _list_tags(task), task.name
        ).info.run_id
        client.log_batch(run_id, metrics, parameters, synchronous=True)
        if task.status in _RUN_STATUSES:
            end_time = get_milliseconds(task.latest)
            client.set_terminated(run_id, _RUN_STATUSES[task.status], end_time)
        for run in earlier_runs:
            client.delete_run(run.info.run_id)
    except mlflow.MlflowException as error:
        raise LomaraError("unavailable", f"MLflow: {error.message}") from error
    except DBAPIError as error:  # MLflow passes these on while it opens its database.
        raise LomaraError("unavailable", f"MLflow: {error.orig}") from error
    return run_id


def _get_task_key(task: TaskDetail) -> str:
    return f"{task.name}/{task.id}"


def _list_tags(task: TaskDetail) -> dict[str, str]:
    tags = {"lomara_task": _get_task_key(task)}
    if task.best_version is not None:
        tags["best_version"] = str(task.best_version)
    if task.parent:
        tags |= {"parent_task": task.parent.task, "parent_version": str(task.parent.version)}
    if task.changes:
        changes_text = msgspec.json.encode([(x.from_version, x.changes) for x in task.changes])
        tags["changes"] = changes_text.decode()[:_MAX_PARAMETER_LENGTH]
    return tags


def _list_parameters(task: TaskDetail) -> dict[str, str]:
    """Return the settings that trained the best version, or else the latest, as far as known."""
    number = task.latest.number if task.best_version is None else task.best_version
    spec, unknown_keys = find_earlier_spec(task.spec, task.changes, number)
    texts = {
        key: value if isinstance(value, str) else msgspec.json.encode(value).decode()
        for key, value in list_settings(spec).items()
        if value not in (None, ()) and key.partition(".")[0] not in unknown_keys
    }
    names = _create_parameter_names(list(texts))
    return {names[key]: text[:_MAX_PARAMETER_LENGTH] for key, text in texts.items()}


def _create_parameter_names(keys: list[str]) -> dict[str, str]:
    """Replace each character that MLflow refuses by `_`, or by its code if names would collide."""
    names = {key: _REFUSED_CHARACTER.sub("_", key) for key in keys}
    counts = Counter(names.values())
    for key in sorted(keys):
        if names[key] != key and counts[names[key]] > 1:
            name = _REFUSED_CHARACTER.sub(lambda match: f"_x{ord(match[0]):x}_", key)
            while name in names.values():
                name += "_"
            names[key] = name
    return names

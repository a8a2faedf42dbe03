"""Ranking tasks by one metric."""

import math
from collections.abc import Sequence
from fnmatch import fnmatchcase
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from lomara.client.specs import list_settings
from lomara.protocol.api import TaskDetail, VersionInfo
from lomara.protocol.errors import LomaraError

if TYPE_CHECKING:
    from lomara.client.client import Client

Mode = Literal["min", "max"]
_SOURCES = ("training", "evaluation", "auroc")


class ComparedTask(Struct):
    task: str
    status: str
    version: int
    metric: str  # With its source, as in `evaluation/loss`.
    value: float | None  # None: the version lacks the metric.
    settings: dict[str, object]  # The keys in which the compared tasks differ.


class Comparison(Struct):
    tasks: list[ComparedTask]  # The best first, and those without a value last.
    mode: Mode
    warnings: list[str]


def compare_tasks(
    client: "Client",
    patterns: Sequence[str],
    metric: str | None,
    mode: Mode | None,
    version: Literal["best", "latest"],
) -> Comparison:
    if mode not in (None, "min", "max") or version not in ("best", "latest"):
        raise LomaraError(
            "invalid", f"{mode=}, {version=}: expected min or max, and best or latest"
        )
    details = [client.get_task(name) for name in _match_tasks(client, patterns)]
    metric = metric or _find_common_metric(details)
    source, _, name = metric.rpartition("/")
    if source not in ("", *_SOURCES):
        raise LomaraError(
            "invalid",
            f"metric {metric!r}: expected NAME, training/NAME, evaluation/NAME or auroc/ARRAY",
        )
    mode = mode or _infer_mode(details, source, name)
    rows: list[ComparedTask] = []
    warnings: list[str] = []
    for detail, settings in zip(details, _list_differences(details), strict=True):
        own_source = source or ("evaluation" if detail.spec.evaluation_box_count else "training")
        info = _select_version(client, detail, own_source, version)
        value = _read_value(client, detail, info, own_source, name, warnings)
        rows.append(
            ComparedTask(
                detail.name, detail.status, info.number, f"{own_source}/{name}", value, settings
            )
        )
    if all(row.value is None for row in rows):
        raise LomaraError("not_found", f"no compared version has metric {metric!r}")
    sign = -1 if mode == "max" else 1
    rows.sort(key=lambda row: math.inf if row.value is None else sign * row.value)
    return Comparison(rows, mode, warnings + _list_warnings(details, rows, version))


def _match_tasks(client: "Client", patterns: Sequence[str]) -> list[str]:
    names, matches = [task.name for task in client.list_tasks()], []
    for pattern in patterns or ["*"]:
        if not (found := [name for name in names if fnmatchcase(name, pattern)]):
            raise LomaraError("not_found", f"no task matches {pattern!r}")
        matches += found
    return list(dict.fromkeys(matches))


def _find_common_metric(details: Sequence[TaskDetail]) -> str:
    metrics = {detail.spec.best_metric for detail in details}
    if len(metrics) > 1 or (metric := metrics.pop()) is None:
        raise LomaraError("invalid", "the tasks have no common best_metric; name a metric")
    return metric


def _infer_mode(details: Sequence[TaskDetail], source: str, name: str) -> Mode:
    if source == "auroc":
        return "max"
    is_maximal = {x.spec.is_best_maximal for x in details if x.spec.best_metric == name}
    if not is_maximal and name in ("loss", "accuracy"):
        is_maximal = {name == "accuracy"}
    if len(is_maximal) != 1:
        raise LomaraError("invalid", f"metric {name!r} needs a mode: min or max")
    return "max" if is_maximal.pop() else "min"


def _list_differences(details: Sequence[TaskDetail]) -> list[dict[str, object]]:
    tables = [list_settings(detail.spec) for detail in details]
    all_keys = dict.fromkeys(key for table in tables for key in table if key != "name")
    keys = [key for key in all_keys if len({repr(table.get(key)) for table in tables}) > 1]
    return [{key: table.get(key) for key in keys} for table in tables]


def _select_version(client: "Client", detail: TaskDetail, source: str, version: str) -> VersionInfo:
    """Without a best version, return the latest, or for an evaluation the latest complete one."""
    if version == "best" and detail.best_version is not None:
        return client.get_version(detail.name, detail.best_version)
    required_count = 0 if source == "training" else detail.spec.evaluation_box_count
    if detail.latest.evaluation_count >= required_count:
        return detail.latest
    versions = reversed(client.list_versions(detail.name))
    return max(versions, key=lambda item: min(item.evaluation_count, required_count))


def _read_value(
    client: "Client",
    detail: TaskDetail,
    info: VersionInfo,
    source: str,
    name: str,
    warnings: list[str],
) -> float | None:
    subject = f"version {info.number} of {detail.name}"
    if source == "auroc":
        from lomara.metrics import compute_auroc

        if name not in detail.spec.arrays or not info.retained:
            return None
        arrays = client.get_arrays(
            detail.name, info.number, by_site=False, on_warning=warnings.append
        )
        try:
            value = compute_auroc(arrays[name]).value if name in arrays else math.nan
        except ValueError as error:
            raise LomaraError("invalid", f"array {name!r} of {detail.name}: {error}") from error
        return None if math.isnan(value) else value
    required_count = detail.spec.evaluation_box_count
    if source == "evaluation" and info.evaluation_count < required_count:
        warnings.append(f"{subject} has {info.evaluation_count} of {required_count} evaluations")
    if count := info.non_finite_counts.get(f"{source}/{name}"):
        warnings.append(f"the {name} of {subject} omits {count} values that are not finite")
    return (info.metrics if source == "training" else info.evaluation).get(name)


def _list_warnings(
    details: Sequence[TaskDetail], rows: Sequence[ComparedTask], version: str
) -> list[str]:
    """Name what makes the values incomparable, or likely to change."""
    warnings, metrics = [], sorted({row.metric for row in rows if row.value is not None})
    if len(metrics) > 1:
        warnings.append(f"the ranking mixes {' and '.join(metrics)}; name one of them")
    if len({detail.spec.dataset for detail in details}) > 1:
        warnings.append("the tasks have different datasets")
    if not metrics[0].startswith("training/"):
        panels = {
            tuple(sorted(x.panel_site_counts.items())) for x in details if x.panel_site_counts
        }
        if len(panels) > 1:
            warnings.append("the tasks are evaluated by different sites or numbers of boxes")
    if names := [x.name for x in details if x.undecided_versions and version == "best"]:
        warnings.append(f"evaluations may yet change the best version of {', '.join(names)}")
    return warnings

"""Ranking tasks by one metric."""

import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from lomara.client.specs import list_settings
from lomara.protocol import routes
from lomara.protocol.api import VersionInfo
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import find_earlier_spec
from lomara.protocol.statistics_api import TaskResult

if TYPE_CHECKING:
    from lomara.client.client import Client

Mode = Literal["min", "max"]
Settings = dict[str, object]
_SOURCES = ("training", "evaluation", "auroc")
_MAX_CONCURRENT_REQUESTS = 16  # For the tasks' arrays and earlier versions.


class ComparedTask(Struct):
    task: str
    status: str
    version: int
    metric: str  # With its source, as in `evaluation/loss`.
    value: float | None  # None: the version lacks the metric.
    settings: Settings  # The keys in which the specs that trained these versions differ.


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
    results = _match_tasks(client.session.call(routes.LIST_RESULTS).tasks, patterns)
    metric = metric or _find_common_metric(results)
    source, _, name = metric.rpartition("/")
    if source not in ("", *_SOURCES):
        raise LomaraError(
            "invalid",
            f"metric {metric!r}: expected NAME, training/NAME, evaluation/NAME or auroc/ARRAY",
        )
    mode = mode or _infer_mode(results, source, name)

    def create_row(result: TaskResult) -> tuple[ComparedTask, list[str]]:
        own_source = source or ("evaluation" if result.spec.evaluation_box_count else "training")
        info = _select_version(client, result, own_source, version)
        own_warnings: list[str] = []
        value = _read_value(client, result, info, own_source, name, own_warnings)
        spec, unknown_keys = find_earlier_spec(result.spec, result.changes, info.number)
        if unknown_keys:
            own_warnings.append(
                f"{', '.join(unknown_keys)} of {result.name} changed after version {info.number}, "
                "so the listed settings may be later ones"
            )
        if result.has_mixed_settings:
            own_warnings.append(
                f"{result.name} was evaluated before and after a change, so its value is a mean "
                "over the listed settings and later ones"
            )
        own_metric, settings = f"{own_source}/{name}", list_settings(spec)
        row = ComparedTask(result.name, result.status, info.number, own_metric, value, settings)
        return row, own_warnings

    with ThreadPoolExecutor(_MAX_CONCURRENT_REQUESTS) as executor:
        outputs = list(executor.map(create_row, results))
    rows = [row for row, _ in outputs]
    _remove_common_settings(rows)
    warnings = [warning for _, own_warnings in outputs for warning in own_warnings]
    if all(row.value is None for row in rows):
        raise LomaraError("not_found", f"no compared version has metric {metric!r}")
    sign = -1 if mode == "max" else 1
    rows.sort(key=lambda row: math.inf if row.value is None else sign * row.value)
    return Comparison(rows, mode, warnings + _list_warnings(results, rows, version))


def _match_tasks(results: Sequence[TaskResult], patterns: Sequence[str]) -> list[TaskResult]:
    matches: dict[str, TaskResult] = {}
    for pattern in patterns or ["*"]:
        if not (found := {x.name: x for x in results if fnmatchcase(x.name, pattern)}):
            raise LomaraError("not_found", f"no task matches {pattern!r}")
        matches |= found
    return list(matches.values())


def _find_common_metric(results: Sequence[TaskResult]) -> str:
    metrics = {result.spec.best_metric for result in results}
    if len(metrics) > 1 or (metric := metrics.pop()) is None:
        raise LomaraError("invalid", "the tasks have no common best_metric; name a metric")
    return metric


def _infer_mode(results: Sequence[TaskResult], source: str, name: str) -> Mode:
    if source == "auroc":
        return "max"
    is_maximal = {x.spec.is_best_maximal for x in results if x.spec.best_metric == name}
    if not is_maximal and name in ("loss", "accuracy"):
        is_maximal = {name == "accuracy"}
    if len(is_maximal) != 1:
        advice = "; for a pooled AUROC, name its array, as in auroc/scores" * (name == "auroc")
        raise LomaraError("invalid", f"metric {name!r} needs a mode: min or max{advice}")
    return "max" if is_maximal.pop() else "min"


def _remove_common_settings(rows: Sequence[ComparedTask]) -> None:
    all_keys = dict.fromkeys(key for row in rows for key in row.settings if key != "name")
    keys = [key for key in all_keys if len({repr(row.settings.get(key)) for row in rows}) > 1]
    for row in rows:
        row.settings = {key: row.settings.get(key) for key in keys}


def _select_version(client: "Client", result: TaskResult, source: str, version: str) -> VersionInfo:
    """Without a best version, return the latest one whose metrics of `source` have arrived."""
    if version == "best" and result.best is not None:
        return result.best
    if source == "training" and result.latest.base_metrics:
        measured = (item for item in reversed(client.list_versions(result.name)) if item.metrics)
        return next(measured, result.latest)
    required_count = 0 if source == "training" else result.spec.evaluation_box_count
    if result.latest.evaluation_count >= required_count:
        return result.latest
    versions = reversed(client.list_versions(result.name))
    return max(versions, key=lambda item: min(item.evaluation_count, required_count))


def _read_value(
    client: "Client",
    result: TaskResult,
    info: VersionInfo,
    source: str,
    name: str,
    warnings: list[str],
) -> float | None:
    subject = f"version {info.number} of {result.name}"
    if source == "auroc":
        from lomara.metrics import compute_auroc

        if name not in result.spec.arrays or not info.retained:
            return None
        arrays = client.get_arrays(
            result.name, info.number, by_site=False, on_warning=warnings.append
        )
        try:
            value = compute_auroc(arrays[name]).value if name in arrays else math.nan
        except ValueError as error:
            raise LomaraError("invalid", f"array {name!r} of {result.name}: {error}") from error
        return None if math.isnan(value) else value
    required_count = result.spec.evaluation_box_count
    if source == "evaluation" and info.evaluation_count < required_count:
        warnings.append(f"{subject} has {info.evaluation_count} of {required_count} evaluations")
    if count := info.non_finite_counts.get(f"{source}/{name}"):
        warnings.append(f"the {name} of {subject} omits {count} values that are not finite")
    return (info.metrics if source == "training" else info.evaluation).get(name)


def _list_warnings(
    results: Sequence[TaskResult], rows: Sequence[ComparedTask], version: str
) -> list[str]:
    """Name what makes the values incomparable, or likely to change."""
    warnings, metrics = [], sorted({row.metric for row in rows if row.value is not None})
    if len(metrics) > 1:
        warnings.append(f"the ranking mixes {' and '.join(metrics)}; name one of them")
    if len({result.spec.dataset for result in results}) > 1:
        warnings.append("the tasks have different datasets")
    if not metrics[0].startswith("training/"):
        numbers = {row.task: row.version for row in rows}
        counts = (x.site_counts.get(numbers[x.name]) or x.panel_site_counts for x in results)
        panels = {tuple(sorted(item.items())) for item in counts if item}
        if len(panels) > 1:
            warnings.append("the tasks are evaluated by different sites or numbers of boxes")
    if names := [x.name for x in results if x.undecided_versions and version == "best"]:
        warnings.append(f"evaluations may yet change the best version of {', '.join(names)}")
    return warnings

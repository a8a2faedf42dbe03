"""Ranking tasks by one metric."""

import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from lomara.protocol import routes
from lomara.protocol.api import VersionInfo
from lomara.protocol.comparison import (
    ComparedTask,
    create_row,
    list_comparison_warnings,
    remove_common_settings,
)
from lomara.protocol.errors import LomaraError
from lomara.protocol.statistics_api import TaskResult

if TYPE_CHECKING:
    from lomara.client.client import Client

Mode = Literal["min", "max"]
_SOURCES = ("training", "evaluation", "auroc")
_MAX_CONCURRENT_REQUESTS = 16  # For the tasks' arrays and earlier versions.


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

    def describe_task(result: TaskResult) -> tuple[ComparedTask, list[str]]:
        row, info, own_warnings = create_row(
            result, source, name, version, lambda: reversed(client.list_versions(result.name))
        )
        if source == "auroc":
            row.value = _read_auroc(client, result, info, name, own_warnings)
        return row, own_warnings

    with ThreadPoolExecutor(_MAX_CONCURRENT_REQUESTS) as executor:
        outputs = list(executor.map(describe_task, results))
    rows = [row for row, _ in outputs]
    remove_common_settings(rows)
    warnings = [warning for _, own_warnings in outputs for warning in own_warnings]
    if all(row.value is None for row in rows):
        raise LomaraError("not_found", f"no compared version has metric {metric!r}")
    sign = -1 if mode == "max" else 1
    rows.sort(key=lambda row: math.inf if row.value is None else sign * row.value)
    return Comparison(rows, mode, warnings + list_comparison_warnings(results, rows, version))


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


def _read_auroc(
    client: "Client", result: TaskResult, info: VersionInfo, name: str, warnings: list[str]
) -> float | None:
    from lomara.metrics import compute_auroc

    if name not in result.spec.arrays or not info.retained:
        return None
    arrays = client.get_arrays(result.name, info.number, by_site=False, on_warning=warnings.append)
    try:
        value = compute_auroc(arrays[name]).value if name in arrays else math.nan
    except ValueError as error:
        raise LomaraError("invalid", f"array {name!r} of {result.name}: {error}") from error
    return None if math.isnan(value) else value

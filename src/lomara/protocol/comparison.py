"""The rows and warnings of a comparison of tasks, for the SDK and for the dashboard."""

from collections.abc import Callable, Iterable, Sequence
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from lomara.protocol.api import Request, VersionInfo
from lomara.protocol.merge_patches import find_earlier_spec
from lomara.protocol.statistics_api import TaskResult
from lomara.protocol.tasks import TaskSpec

Settings = dict[str, Any]
VersionLister = Callable[[], Iterable[VersionInfo]]  # The newest first.


class ComparedTask(Struct):
    task: str
    status: str
    version: int
    metric: str  # With its source, as in `evaluation/loss`.
    value: float | None  # None: the version lacks the metric.
    settings: Settings  # The keys in which the specs that trained these versions differ.
    # The latest measured version, if it reports a loss or this metric that is not finite.
    non_finite_version: int | None = None


class ComparisonQuery(Request):
    tasks: Annotated[str, Meta(pattern=r"^[^,]+(,[^,]+){0,15}\Z")]  # Names, separated by commas.
    metric: Annotated[str, Meta(pattern=r"^(training|evaluation)/[^/]+\Z")]


class ComparedTaskList(Struct):
    tasks: list[ComparedTask]  # In the order of the query.
    warnings: list[str]


def list_settings(spec: TaskSpec) -> dict[str, object]:
    """Return every key of the spec, with those of its tables as `table.key`."""
    settings: dict[str, object] = {}
    for key, value in msgspec.to_builtins(spec).items():
        if isinstance(value, dict):
            settings |= {f"{key}.{name}": item for name, item in value.items()}
        else:
            settings[key] = value
    return settings


def create_row(
    result: TaskResult, source: str, name: str, version: str, list_versions: VersionLister
) -> tuple[ComparedTask, VersionInfo, list[str]]:
    """Return the row of metric `name`, its version and its warnings. An AUROC gets no value.

    `version` is "best" or "latest". An empty `source` stands for the task's own.
    """
    required_count = result.spec.evaluation_box_count
    source = source or ("evaluation" if required_count else "training")
    best = result.best if version == "best" else None
    info = best or _find_measured_version(result, source, list_versions)
    subject, warnings = f"version {info.number} of {result.name}", []
    if source == "evaluation" and info.evaluation_count < required_count:
        warnings.append(f"{subject} has {info.evaluation_count} of {required_count} evaluations")
    if count := info.non_finite_counts.get(f"{source}/{name}"):
        warnings.append(f"the {name} of {subject} omits {count} values that are not finite")
    spec, unknown_keys = find_earlier_spec(result.spec, result.changes, info.number)
    if unknown_keys:
        warnings.append(
            f"{', '.join(unknown_keys)} of {result.name} changed after version {info.number}, "
            "so the listed settings may be later ones"
        )
    if result.has_mixed_settings:
        warnings.append(
            f"{result.name} was evaluated before and after a change, so its value is a mean "
            "over the listed settings and later ones"
        )
    value = {"training": info.metrics, "evaluation": info.evaluation}.get(source, {}).get(name)
    settings = list_settings(spec)
    row = ComparedTask(result.name, result.status, info.number, f"{source}/{name}", value, settings)
    latest = result.latest
    if not (latest.metrics or latest.evaluation or latest.non_finite_counts):
        latest = _find_measured_version(result, source, list_versions) if best else info
    if names := {key.partition("/")[2] for key in latest.non_finite_counts} & {name, "loss"}:
        row.non_finite_version = latest.number
        if latest.number > info.number:
            warnings.append(
                f"{result.name} may have diverged: version {latest.number} reports a "
                f"{min(names)} that is not finite"
            )
    return row, info, warnings


def _find_measured_version(
    result: TaskResult, source: str, list_versions: VersionLister
) -> VersionInfo:
    """Return the latest one whose metrics of `source` have arrived."""
    if source == "training" and result.latest.base_metrics:
        return next((item for item in list_versions() if item.metrics), result.latest)
    required_count = 0 if source == "training" else result.spec.evaluation_box_count
    selected = result.latest
    for item in list_versions() if selected.evaluation_count < required_count else ():
        if item.evaluation_count > selected.evaluation_count:
            selected = item
        if selected.evaluation_count >= required_count:
            break
    return selected


def remove_common_settings(rows: Sequence[ComparedTask]) -> None:
    all_keys = dict.fromkeys(key for row in rows for key in row.settings if key != "name")
    keys = [key for key in all_keys if len({repr(row.settings.get(key)) for row in rows}) > 1]
    for row in rows:
        row.settings = {key: row.settings.get(key) for key in keys}


def list_comparison_warnings(
    results: Sequence[TaskResult], rows: Sequence[ComparedTask], version: str
) -> list[str]:
    """Name what makes the values incomparable, or likely to change."""
    warnings, metrics = [], sorted({row.metric for row in rows if row.value is not None})
    if len(metrics) > 1:
        warnings.append(f"the ranking mixes {' and '.join(metrics)}; name one of them")
    if len({result.spec.dataset for result in results}) > 1:
        warnings.append("the tasks have different datasets")
    if metrics and not metrics[0].startswith("training/"):
        numbers = {row.task: row.version for row in rows}
        counts = (x.site_counts.get(numbers[x.name]) or x.panel_site_counts for x in results)
        panels = {tuple(sorted(item.items())) for item in counts if item}
        if len(panels) > 1:
            warnings.append("the tasks are evaluated by different sites or numbers of boxes")
    if names := [x.name for x in results if x.undecided_versions and version == "best"]:
        warnings.append(f"evaluations may yet change the best version of {', '.join(names)}")
    if names := [x.name for x in results if x.incomparable_versions and version == "best"]:
        warnings.append(f"the best version of {', '.join(names)} is an estimate; see its status")
    return warnings

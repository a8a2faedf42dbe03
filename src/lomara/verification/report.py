"""The verdict on each promise and the metrics of one run."""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice
from typing import Literal

import numpy as np
from msgspec import Struct

from lomara.verification import safety
from lomara.verification.bound import compute_throughput_bound
from lomara.verification.box_limits import check_capacity, check_contributions
from lomara.verification.eligibility import compute_eligibility
from lomara.verification.history import Event
from lomara.verification.lease_columns import LeaseColumns, create_lease_columns
from lomara.verification.lease_gap import compute_lease_gap
from lomara.verification.lease_table import tabulate_leases
from lomara.verification.misses import MissKind, classify_miss
from lomara.verification.outliers import describe_unchecked_outliers
from lomara.verification.recomputation import check_models
from lomara.verification.rounds import check_manifests, check_overdue_rounds
from lomara.verification.run import Run, index_history
from lomara.verification.share import (
    PROMISED_SHARE,
    Entitlements,
    TaskShare,
    WindowShare,
    compute_entitlements,
    compute_shares,
)
from lomara.verification.throughput import compute_mean_rate, compute_throughput
from lomara.verification.traffic import measure_traffic

MAX_LISTED_VIOLATIONS = 10

Verdict = Literal["kept", "broken", "not evaluated"]
PromiseName = Literal["exactly_once", "versions", "capacity", "share", "minimum", "minority"]

# Takes each task's entitlements, and returns its worst share with the fleet to itself.
SoloSimulator = Callable[[dict[str, Entitlements]], Iterable[float | None]]


class PromiseResult(Struct):
    verdict: Verdict
    violation_count: int
    violations: list[str]  # The first MAX_LISTED_VIOLATIONS.
    reason: str = ""  # Why it was not evaluated.


class Percentiles(Struct):
    p50: float
    p99: float
    max: float


class TaskReport(Struct):
    version_count: int
    update_count: int
    updates_per_hour: float | None
    slow_box_participation: float | None
    worst_share: float | None
    worst_useful_share: float | None
    worst_window: WindowShare | None
    exclusion: (
        str | None
    )  # Why it is unsatisfiable, and so left out of the shares and the mean rate.
    quality: list[float]  # On held-out data, by version from 0. Only real runs train.
    # Only a simulation classifies a miss. It runs the task again with the fleet to itself.
    miss: MissKind | None = None
    solo_share: float | None = None


class ServerUsage(Struct):
    """All server processes of all nodes."""

    cpu_seconds: float
    peak_rss_mb: float


class Report(Struct, kw_only=True):
    """A metric is None if the run is too short, or lacks the events, to define it."""

    format_version: int = 1
    is_broken: bool  # The metrics of a run that breaks a promise serve only for diagnosis.
    promises: dict[PromiseName, PromiseResult]
    fleet_scale: float
    size_scale: float
    time_scale: float
    clock_skew_seconds: float = 0.0  # The allowance with which exactly_once was judged.
    duration_seconds: float
    box_count: int
    gateway_count: int = 0
    lease_count: int
    suspension_count: int = 0
    worst_useful_share: float | None
    worst_share: float | None
    updates_per_hour: float | None
    updates_per_hour_bound: float | None
    slow_box_participation: float | None
    publish_lag_seconds: Percentiles | None
    lease_gap_seconds: float
    ack_latency_seconds: Percentiles | None
    online_ack_latency_seconds: Percentiles | None
    updates_per_second: float
    ingest_mb_per_second: float
    box_upload_mb_per_second: float | None = None  # Complete uploads.
    box_download_mb_per_second: float | None = None  # Models and patches.
    first_download_mb_per_second: float | None = None  # In each box's first lease of a task.
    # The bytes for each update, over update_mb. The second omits the first downloads.
    upload_fraction: float | None = None
    download_fraction: float | None = None
    mean_work_fraction: float | None = None  # Of the elastic leases that reported their work.
    central_ingress_mb_per_second: float | None = None
    central_egress_mb_per_second: float | None = None
    cpu_ms_per_update: float | None = None
    cpu_seconds_per_gb: float | None
    peak_rss_mb: float | None
    # Of all gateways, which the server figures above leave out.
    gateway_cpu_seconds_per_gb: float | None = None
    gateway_peak_rss_mb: float | None = None
    recomputed_version_count: int
    tasks: dict[str, TaskReport]


def create_report(
    events: Iterable[Event],
    *,
    include_bound: bool = True,
    usage: ServerUsage | None = None,
    gateway_usage: ServerUsage | None = None,
    clock_skew_seconds: float = 0.0,
    simulate_alone: SoloSimulator | None = None,
) -> Report:
    """Check a history whose events are ordered by time. `simulate_alone` classifies misses."""
    run = index_history(events)
    eligibility = compute_eligibility(run)
    with ThreadPoolExecutor(1) as executor:  # The solver releases the interpreter's lock.
        pending_entitlements = executor.submit(compute_entitlements, run, eligibility)
        leases = create_lease_columns(run)
        table = tabulate_leases(run, eligibility, leases)
        throughput = compute_throughput(run, eligibility)
        entitlements = pending_entitlements.result()
        shares = compute_shares(run, eligibility, table, entitlements)
        bound = None
        if include_bound:
            bound = executor.submit(compute_throughput_bound, run, eligibility, shares, throughput)
        promises = _evaluate_promises(run, leases, shares, clock_skew_seconds)
    tasks = {
        name: TaskReport(
            throughput[name].version_count,
            throughput[name].update_count,
            throughput[name].updates_per_hour,
            throughput[name].slow_box_participation,
            share.worst.share if share.worst else None,
            share.worst_useful.share if share.worst_useful else None,
            share.worst,
            share.exclusion,
            _list_qualities(run, name),
        )
        for name, share in shares.items()
    }
    if simulate_alone is not None:
        _classify_misses(tasks, entitlements, simulate_alone)
    # A merged update is listed by each member task but was sent once.
    update_sizes: dict[str, float] = {}
    for version in run.versions:
        update_sizes.update(dict.fromkeys(version.leases, run.tasks[version.task].mean_upload_mb))
    published_mb = sum(update_sizes.values())
    ack_latencies = np.maximum(0.0, leases.ack_times - leases.end_times)
    duration = run.end.time
    traffic = measure_traffic(run)
    return Report(
        is_broken=any(result.verdict == "broken" for result in promises.values()),
        promises=promises,
        fleet_scale=run.end.fleet_scale,
        size_scale=run.end.size_scale,
        time_scale=run.end.time_scale,
        clock_skew_seconds=clock_skew_seconds,
        duration_seconds=duration,
        box_count=len({box.box for box in run.declarations}),
        gateway_count=run.end.gateway_count,
        lease_count=len(run.leases),
        suspension_count=int(leases.is_suspended.sum()),
        worst_useful_share=_find_least(task.worst_useful_share for task in tasks.values()),
        worst_share=_find_least(task.worst_share for task in tasks.values()),
        updates_per_hour=compute_mean_rate(
            throughput[name] for name in tasks if not tasks[name].exclusion
        ),
        updates_per_hour_bound=bound.result() if bound else None,
        slow_box_participation=_find_least(task.slow_box_participation for task in tasks.values()),
        publish_lag_seconds=compute_percentiles([v.time - v.due_time for v in run.versions]),
        lease_gap_seconds=compute_lease_gap(run, eligibility, table),
        ack_latency_seconds=compute_percentiles(ack_latencies[~np.isnan(ack_latencies)].tolist()),
        online_ack_latency_seconds=compute_percentiles(
            ack_latencies[leases.ack_times <= leases.offline_times].tolist()
        ),
        updates_per_second=len(update_sizes) / duration if duration > 0 else 0.0,
        ingest_mb_per_second=published_mb / duration if duration > 0 else 0.0,
        cpu_ms_per_update=usage.cpu_seconds * 1e3 / len(update_sizes)
        if usage and update_sizes
        else None,
        box_upload_mb_per_second=_compute_mb_rate(traffic.upload_mb * 1e6, duration),
        box_download_mb_per_second=_compute_mb_rate(traffic.download_mb * 1e6, duration),
        first_download_mb_per_second=_compute_mb_rate(traffic.first_download_mb * 1e6, duration),
        upload_fraction=traffic.upload_fraction,
        download_fraction=traffic.download_fraction,
        mean_work_fraction=_compute_mean_work(run),
        central_ingress_mb_per_second=_compute_mb_rate(run.end.central_ingress_bytes, duration),
        central_egress_mb_per_second=_compute_mb_rate(run.end.central_egress_bytes, duration),
        cpu_seconds_per_gb=_compute_cpu_per_gb(usage, published_mb),
        gateway_cpu_seconds_per_gb=_compute_cpu_per_gb(gateway_usage, published_mb),
        gateway_peak_rss_mb=gateway_usage.peak_rss_mb if gateway_usage else None,
        peak_rss_mb=usage.peak_rss_mb if usage else None,
        recomputed_version_count=sum(version.sketch is not None for version in run.versions),
        tasks=tasks,
    )


def _compute_mb_rate(byte_count: float | None, seconds: float) -> float | None:
    return float(byte_count) / 1e6 / seconds if byte_count is not None and seconds > 0 else None


def _compute_cpu_per_gb(usage: ServerUsage | None, published_mb: float) -> float | None:
    return usage.cpu_seconds * 1e3 / published_mb if usage and published_mb else None


def _classify_misses(
    tasks: dict[str, TaskReport], entitlements: Entitlements, simulate_alone: SoloSimulator
) -> None:
    misses = {
        name: entitlements._replace(slots=entitlements.slots[:, [index]])
        for index, (name, task) in enumerate(tasks.items())
        if task.worst_share is not None and task.worst_share < PROMISED_SHARE
    }
    for name, solo_share in zip(misses, simulate_alone(misses), strict=True):
        task = tasks[name]
        task.miss, task.solo_share = classify_miss(task.worst_share or 0.0, solo_share), solo_share


def compute_percentiles(values: list[float]) -> Percentiles | None:
    return Percentiles(*np.percentile(values, [50, 99, 100]).tolist()) if values else None


def _list_qualities(run: Run, task: str) -> list[float]:
    qualities = [run.tasks[task].quality, *(v.quality for v in run.versions if v.task == task)]
    return [quality for quality in qualities if quality is not None]


def _compute_mean_work(run: Run) -> float | None:
    fractions = [lease.work_fraction for lease in run.leases.values() if lease.work_fraction]
    return sum(fractions) / len(fractions) if fractions else None


def _find_least(values: Iterable[float | None]) -> float | None:
    return min((value for value in values if value is not None), default=None)


def _evaluate_promises(
    run: Run, leases: LeaseColumns, shares: dict[str, TaskShare], clock_skew_seconds: float
) -> dict[PromiseName, PromiseResult]:
    has_window = any(share.worst for share in shares.values())
    return {
        "exactly_once": _evaluate_promise(
            chain(
                safety.check_exactly_once(run, clock_skew_seconds),
                check_manifests(run, clock_skew_seconds),
                check_overdue_rounds(run),
                check_models(run),
            ),
            describe_unchecked_outliers(run)
            if run.is_complete
            else "the history has no end line, so it may lack the last rounds",
        ),
        "versions": _evaluate_promise(safety.check_versions(run)),
        "capacity": _evaluate_promise(check_capacity(run, leases)),
        "share": _evaluate_promise(
            _check_shares(shares), "" if has_window else "no task has a complete 600 s window"
        ),
        "minimum": _evaluate_promise(
            chain(safety.check_minimum(run), check_contributions(run, leases))
        ),
        "minority": _evaluate_promise(
            safety.check_minority(run, clock_skew_seconds),
            "" if safety.list_partitions(run) else "no node was cut off",
        ),
    }


def _evaluate_promise(violations: Iterator[str], missing_evidence: str = "") -> PromiseResult:
    listed = list(islice(violations, MAX_LISTED_VIOLATIONS))
    if listed:
        return PromiseResult("broken", len(listed) + sum(1 for _ in violations), listed)
    return PromiseResult("not evaluated" if missing_evidence else "kept", 0, [], missing_evidence)


def _check_shares(shares: dict[str, TaskShare]) -> Iterator[str]:
    for name, share in shares.items():
        if (window := share.worst) and window.share < PROMISED_SHARE:
            yield (
                f"{name} got {window.device_seconds:.0f} of {window.entitled_seconds:.0f} entitled "
                f"slot-seconds in the {window.window_seconds:.0f} s from {window.start_time:.1f} s"
            )

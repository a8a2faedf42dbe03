"""Published updates: their rate per task, and the part that slow boxes contribute."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from lomara.verification.eligibility import Eligibility
from lomara.verification.run import Run

WARM_UP_SECONDS = 600.0


@dataclass
class TaskThroughput:
    version_count: int = 0
    update_count: int = 0
    measured_seconds: float = 0.0  # Its pending time after the warm-up.
    effective_weight: float = 0.0  # The mean over measured_seconds.
    updates_per_hour: float | None = None
    slow_box_participation: float | None = None


def compute_throughput(run: Run, eligibility: Eligibility) -> dict[str, TaskThroughput]:
    results = {name: TaskThroughput() for name in run.tasks}
    for phase in run.phases:
        seconds = max(0.0, phase.end_time - max(phase.start_time, WARM_UP_SECONDS))
        for name, weight in phase.effective_weights.items():
            results[name].measured_seconds += seconds
            results[name].effective_weight += weight * seconds
    is_slow = eligibility.is_slow.tolist()
    slow_counts = dict.fromkeys(run.tasks, 0)
    measured_counts = dict.fromkeys(run.tasks, 0)
    for version, manifest in zip(run.versions, run.manifests, strict=True):
        results[version.task].version_count += 1
        results[version.task].update_count += len(version.leases)
        if WARM_UP_SECONDS < version.time <= run.end.time:
            measured_counts[version.task] += len(version.leases)
        slow_counts[version.task] += sum(
            is_slow[lease.session.declaration_index]
            for lease in manifest
            if lease is not None and lease.session is not None
        )
    for index, (name, result) in enumerate(results.items()):
        if result.measured_seconds > 0:
            result.effective_weight /= result.measured_seconds
            result.updates_per_hour = measured_counts[name] * 3600 / result.measured_seconds
        eligible_is_slow = eligibility.is_slow[eligibility.is_eligible[:, index]]
        if result.update_count and eligible_is_slow.any():
            slow_fraction = slow_counts[name] / result.update_count
            result.slow_box_participation = slow_fraction / float(eligible_is_slow.mean())
    return results


def compute_mean_rate(results: Iterable[TaskThroughput]) -> float | None:
    """Return the geometric mean of updates_per_hour, weighted by effective weight."""
    terms = [
        (result.effective_weight, result.updates_per_hour)
        for result in results
        if result.updates_per_hour is not None
    ]
    if not terms:
        return None
    if any(rate == 0 for _, rate in terms):
        return 0.0
    total_weight = sum(weight for weight, _ in terms)
    return math.exp(sum(weight * math.log(rate) for weight, rate in terms) / total_weight)

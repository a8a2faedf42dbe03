"""Compares a run's record with the reference."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise

import numpy as np
import pytest

from differential.record import Json, RunRecord, VersionRecord
from differential.reference import (
    TaskReference,
    compute_work_scale,
    describe_update,
    get_rounding_steps,
    is_statistic,
    limit_sample_count,
    list_updates,
)
from differential.workload import (
    BOX_NAMES,
    HELD_OUT_EVALUATORS,
    SCALAR_NAMES,
    SITES,
    compute_arrays,
    compute_scalars,
    create_model,
    get_sample_count,
)

# Bounds on float32 rounding, for values under 10.
TENSOR_TOLERANCE = 5e-6
QUANTIZED_TOLERANCE = 5e-3  # The noise of updates at 16 bits, with momentum.
INTEGER_TOLERANCE = 0.5 + 1e-9
SCALAR_TOLERANCE = 1e-9  # Relative.


def list_differences(record: RunRecord) -> list[str]:
    differences = [*compare_receipts(record), *compare_local_values(record)]
    for task in record.tasks:
        for compare in TASK_COMPARISONS:
            differences += (f"{task}: {text}" for text in compare(record, task))
    return differences


def compare_receipts(record: RunRecord) -> Iterator[str]:
    for lease in sorted(record.acknowledged_leases):
        if not record.list_lease_tasks(lease):
            yield f"acknowledged lease {lease} is neither published nor pending"


def compare_local_values(record: RunRecord) -> Iterator[str]:
    """A lease gets its box's last result, also in a fork, unless that lease was stopped first."""
    for box, leases in record.local_values.items():
        expected = [create_model(record.seed, "first")["personal"].tolist()]
        for task, received, trained in leases:
            if received not in expected:
                yield f"{box} has {received} in a lease of {task}; expected one of {expected}"
            expected = [received, trained]
        if len({tuple(received) for _, received, _ in leases}) < len(leases) / 2:
            yield f"{box} has lost most of its results"


def compare_manifests(record: RunRecord, task: str) -> Iterator[str]:
    max_staleness = record.tasks[task].spec["max_staleness"]
    counts: Counter[tuple[str, int]] = Counter()
    for number, version in enumerate(record.tasks[task].versions):
        for entry in version.manifest["updates"]:
            update = describe_update(record, task, number, entry)
            counts[update.box, update.base_version] += 1
            expected = (pytest.approx(update.own_count * update.discount), update.base_version)
            if (entry["weight"], entry.get("base_version")) != expected:
                yield f"manifest {number} has {entry}; expected weight and base {expected}"
            if update.box not in BOX_NAMES:
                yield f"manifest {number} has {entry}, of a held-out site"
            if not 0 <= entry["staleness"] <= max_staleness:
                yield f"manifest {number} has {entry}, with {max_staleness=}"
        if updates := list_updates(record, task, number):
            manifest = version.manifest
            scale = (
                manifest["work_scale"],
                manifest.get("trunk_work_scale") or manifest["work_scale"],
            )
            expected_scale = compute_work_scale(updates, True), compute_work_scale(updates, False)
            if scale != pytest.approx(expected_scale):
                yield f"manifest {number} has work_scale {scale}; expected {expected_scale}"
    for (box, base_version), count in counts.items():
        if count > 1:
            yield f"the manifests have {count} updates of {box} on version {base_version}"


def get_tolerance(spec: Json, version: VersionRecord, name: str) -> float:
    if version.tensors[name].dtype.kind == "i":
        return INTEGER_TOLERANCE
    if spec.get("encoding") != "quantized" or is_statistic(spec, name):
        return TENSOR_TOLERANCE
    is_final = version.info["number"] == spec["max_versions"]
    return QUANTIZED_TOLERANCE + (0 if is_final else get_rounding_steps(version).get(name, 0))


def compare_tensors(record: RunRecord, task: str) -> Iterator[str]:
    models = [create_model(record.seed, task), *TaskReference(record, task).compute_versions()]
    if parent := record.tasks[task].parent:
        models[0] = record.tasks[parent[0]].versions[parent[1]].tensors
    for number, version in enumerate(record.tasks[task].versions):
        for name, initial in models[0].items():
            actual = version.tensors[name]
            error = np.abs(actual - models[number][name]).max()
            tolerance = get_tolerance(record.tasks[task].spec, version, name)
            if actual.dtype != initial.dtype or not error <= tolerance:
                yield f"tensor {name} ({actual.dtype}) of version {number} differs by {error:.3g}"


def average_scalars(scalars: Sequence[dict[str, float]], weights: Sequence[int]) -> object:
    """Return an object that equals the dictionary of the weighted means."""
    means = {
        name: np.average([item[name] for item in scalars], weights=weights) for name in SCALAR_NAMES
    }
    return pytest.approx(means, rel=SCALAR_TOLERANCE)


def compare_metrics(record: RunRecord, task: str) -> Iterator[str]:
    versions = record.tasks[task].versions
    for number, version in enumerate(versions[1:], 1):
        updates = list_updates(record, task, number)
        scalars = [
            compute_scalars(record.seed, task, x.box, "train", versions[x.base_version].tensors)
            for x in updates
        ]
        expected = average_scalars(scalars, [update.own_count for update in updates])
        if version.info["metrics"] != expected:
            yield f"version {number} has metrics {version.info['metrics']}; expected {expected}"


def find_evaluators(record: RunRecord, task: str, number: int) -> tuple[str, ...] | None:
    """Return the distinct boxes whose results on the version give its published evaluation."""
    spec, version = record.tasks[task].spec, record.tasks[task].versions[number]
    if version.info["evaluation_count"] == 0:
        return None if version.info["evaluation"] else ()
    candidates = HELD_OUT_EVALUATORS if spec.get("evaluation_sites") else BOX_NAMES
    for boxes in combinations(candidates, version.info["evaluation_count"]):
        keys = [(record.seed, task, box, "held-out") for box in boxes]
        scalars = [compute_scalars(*key, version.tensors) for key in keys]
        weights = [limit_sample_count(spec, get_sample_count(*key)) for key in keys]
        if version.info["evaluation"] == average_scalars(scalars, weights):
            return boxes
    return None


def compare_evaluations(record: RunRecord, task: str) -> Iterator[str]:
    for number, version in enumerate(record.tasks[task].versions):
        if find_evaluators(record, task, number) is None:
            count, evaluation = version.info["evaluation_count"], version.info["evaluation"]
            yield f"version {number} has evaluation {evaluation}, the mean of no {count} boxes"


def compare_arrays(record: RunRecord, task: str) -> Iterator[str]:
    """They are the sums over exactly the boxes of the version's evaluation."""
    for number, version in enumerate(record.tasks[task].versions):
        boxes = find_evaluators(record, task, number) or ()
        for site in {"", *(box.partition("-")[0] for box in boxes)}:
            members = [box for box in boxes if box.startswith(site)]
            terms = [compute_arrays(record.seed, task, box, version.tensors) for box in members]
            for name in record.tasks[task].spec.get("arrays", ()):
                actual = version.arrays.get(site, {}).get(name, 0)
                if not np.allclose(actual, sum(x[name] for x in terms), rtol=SCALAR_TOLERANCE):
                    yield f"array {name} of version {number} at {site or 'all sites'} differs"


def compute_site_losses(record: RunRecord, task: str, number: int) -> dict[str, tuple[float, int]]:
    """Return the mean training loss and the sample count of each site that trained the version."""
    versions, results = record.tasks[task].versions, {}
    for site, boxes in SITES.items():
        if updates := [x for x in list_updates(record, task, number) if x.box in boxes]:
            scalars = [
                compute_scalars(record.seed, task, x.box, "train", versions[x.base_version].tensors)
                for x in updates
            ]
            weights = [update.own_count for update in updates]
            results[site] = np.average([x["loss"] for x in scalars], weights=weights), sum(weights)
    return results


def select_best_training_version(record: RunRecord, task: str) -> int:
    """Compare each version with the best earlier one on their common sites, or else by means."""
    versions, best = record.tasks[task].versions, 1
    for number in range(2, len(versions)):
        later, earlier = (compute_site_losses(record, task, x) for x in (number, best))
        terms = [
            min(later[site][1], earlier[site][1]) * (later[site][0] - earlier[site][0])
            for site in later.keys() & earlier.keys()
        ]
        mean, best_mean = (versions[x].info["metrics"]["loss"] for x in (number, best))
        if (sum(terms) if terms else mean - best_mean) < 0:
            best = number
    return best


def compare_best_version(record: RunRecord, task: str) -> Iterator[str]:
    """The means of two versions are comparable only if the same boxes reported them."""
    versions, best = record.tasks[task].versions, record.tasks[task].best_version
    if record.tasks[task].spec.get("evaluation_box_count"):
        evaluators = [find_evaluators(record, task, number) for number in range(len(versions))]
        losses = {
            number: versions[number].info["evaluation"]["loss"]
            for number, boxes in enumerate(evaluators)
            if boxes and boxes == evaluators[best]
        }
    else:
        losses = {x.info["number"]: x.info["metrics"]["loss"] for x in versions[1:]}
        if best != (expected := select_best_training_version(record, task)):
            yield f"the best version is {best}, for the losses {losses}; expected {expected}"
        return
    if losses.get(best) != min(losses.values(), default=np.nan):
        yield f"the best version is {best}, for the losses {losses}"


def compare_last_version(record: RunRecord, task: str) -> Iterator[str]:
    """With early_stopping_versions = 1, the first version that is no better ends the task.

    The open round may still publish, and evaluations may lag by any number of versions.
    """
    spec, versions = record.tasks[task].spec, record.tasks[task].versions
    earliest = latest = spec["max_versions"]
    if spec.get("early_stopping_versions"):
        key = "evaluation" if spec.get("evaluation_box_count") else "metrics"
        losses = [(x.info["number"], x.info[key]["loss"]) for x in versions if x.info[key]]
        worse = (number for (_, loss), (number, later) in pairwise(losses) if later >= loss)
        earliest = next(worse, earliest)
        latest = min(latest, earliest + 1) if key == "metrics" else latest
    if not earliest <= len(versions) - 1 <= latest:
        yield f"the last version is {len(versions) - 1}; expected {earliest} to {latest}"


TASK_COMPARISONS = (
    compare_last_version,
    compare_manifests,
    compare_tensors,
    compare_metrics,
    compare_evaluations,
    compare_arrays,
    compare_best_version,
)

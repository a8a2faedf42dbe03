"""The formulas of docs/aggregation.md and docs/merging.md. Nothing here imports the product.

A manifest supplies only each update's box and staleness. The deltas and weights are derived again,
and each version from the published earlier ones, so that rounding errors do not accumulate.
"""

import math
from collections.abc import Iterator
from fnmatch import fnmatchcase
from itertools import islice
from statistics import fmean
from typing import NamedTuple

import numpy as np

from differential.record import Json, RunRecord, VersionRecord
from differential.workload import Tensors, get_sample_count, get_work_fraction, train_tensor

INT8_GROUP_SIZE = 1024


class Update(NamedTuple):
    box: str
    base_version: int
    discount: float
    tasks: list[str]  # Those that its lease trained.
    own_count: float  # The task's sample count, up to max_sample_count.
    trunk_count: float
    work_fraction: float


def limit_sample_count(spec: Json, sample_count: float) -> float:
    return min(sample_count, spec.get("max_sample_count", sample_count))


def describe_update(record: RunRecord, task: str, number: int, entry: Json) -> Update:
    box, tasks = entry["lease"].partition(":")[0], record.list_lease_tasks(entry["lease"])
    spec, staleness = record.tasks[task].spec, entry["staleness"]
    counts = {x: limit_sample_count(spec, get_sample_count(record.seed, x, box)) for x in tasks}
    discount = 1 / math.sqrt(1 + staleness)
    base_version, work_fraction = number - 1 - staleness, 1.0
    if (max_fraction := spec.get("max_work_fraction", 1)) > 1:
        # The nominal work of a merged lease is that of one task, divided among its members.
        reports = [get_work_fraction(record.seed, x, box, base_version) for x in tasks]
        work_fraction = fmean(min(report * len(tasks), max_fraction) for report in reports)
    trunk_count = max(counts.values())
    return Update(box, base_version, discount, tasks, counts[task], trunk_count, work_fraction)


def list_weights(updates: list[Update], is_head: bool) -> list[float]:
    return [(x.own_count if is_head else x.trunk_count) * x.discount for x in updates]


def compute_work_scale(updates: list[Update], is_head: bool) -> float:
    return fmean([update.work_fraction for update in updates], list_weights(updates, is_head))


def list_updates(record: RunRecord, task: str, number: int) -> list[Update]:
    """Return a version's updates, with those of one box in the order in which it sent them."""
    entries = record.tasks[task].versions[number].manifest["updates"]
    return sorted(describe_update(record, task, number, entry) for entry in entries)


def round_to_bfloat16(delta: np.ndarray) -> np.ndarray:
    """It has 8 significant bits."""
    mantissa, exponent = np.frexp(delta.astype(np.float32))
    return np.ldexp(np.rint(mantissa * 256) / 256, exponent).astype(delta.dtype)


def round_to_int8(delta: np.ndarray) -> np.ndarray:
    groups = np.split(delta.ravel(), range(INT8_GROUP_SIZE, delta.size, INT8_GROUP_SIZE))
    scales = [np.float32(np.abs(group).max() / 127) or np.float32(1) for group in groups]
    rounded = [np.rint(group / scale) * scale for group, scale in zip(groups, scales, strict=True)]
    return np.concatenate(rounded).reshape(delta.shape)


# `quantized` rounds at random, so comparison.py allows for its noise.
ROUNDINGS = {
    "native": np.copy,
    "quantized": np.copy,
    "bfloat16": round_to_bfloat16,
    "int8": round_to_int8,
}


def get_rounding_steps(version: VersionRecord) -> dict[str, float]:
    return (version.manifest.get("rounding") or {}).get("steps", {})


def get_keyframe_steps(version: VersionRecord) -> dict[str, float]:
    return (version.manifest.get("rounding") or {}).get("keyframe_steps") or {}


def is_statistic(spec: Json, name: str) -> bool:
    patterns = ("*running_mean", "*running_var", *spec["optimizer"]["buffer_tensors"])
    return any(fnmatchcase(name, pattern) for pattern in patterns)


class TaskReference:
    """Holds what passes from one version of a task to the next: residuals and moments."""

    def __init__(self, record: RunRecord, task: str) -> None:
        self._record, self._task = record, task
        self._spec, self._versions = record.tasks[task].spec, record.tasks[task].versions
        self._residuals: dict[tuple[str, str], np.ndarray] = {}  # By box and tensor.
        self._moments: dict[str, tuple[np.ndarray, np.ndarray]] = {}
        self._recent_staleness = {False: 0.0, True: 0.0}  # Of the trunk and of the head.
        self._version_residuals: Tensors = {}
        if record.tasks[task].has_parent_state:
            name, number = record.tasks[task].parent
            parent = TaskReference(record, name)
            list(islice(parent.compute_versions(), number))
            self._moments = parent._moments
            staleness = max(parent._recent_staleness.values())
            self._recent_staleness = dict.fromkeys(self._recent_staleness, staleness)
            self._version_residuals = parent._version_residuals

    def compute_versions(self) -> Iterator[Tensors]:
        """Yield versions 1 and later, in float64, before integers or patches are rounded."""
        for number, previous in enumerate(self._versions[:-1], 1):
            updates = list_updates(self._record, self._task, number)
            stalenesses = [number - 1 - update.base_version for update in updates]
            self._recent_staleness = {
                is_head: max(fmean(stalenesses, list_weights(updates, is_head)), 0.9 * previous)
                for is_head, previous in self._recent_staleness.items()
            }
            exact = {
                name: self._compute_tensor(name, tensor, updates)
                + self._version_residuals.get(name, 0)
                for name, tensor in previous.tensors.items()
            }
            version = self._versions[number]
            self._version_residuals = {
                x: exact[x] - version.tensors[x] for x in get_rounding_steps(version)
            }
            yield exact

    def _is_head(self, name: str) -> bool:
        return any(fnmatchcase(name, x) for x in self._spec.get("head_tensors", ()))

    def _get_base(self, name: str, update: Update) -> np.ndarray:
        """A lease of version 0 trains the keyframe, if version 1 has `keyframe_steps`."""
        base = self._versions[update.base_version].tensors[name]
        step = get_keyframe_steps(self._versions[1]).get(name)
        if update.base_version > 0 or step is None:
            return base
        return (step * np.rint(base / step)).astype(base.dtype)

    def _compute_tensor(self, name: str, previous: np.ndarray, updates: list[Update]) -> np.ndarray:
        if name in (*self._spec.get("frozen_tensors", ()), *self._spec.get("local_tensors", ())):
            return previous
        counts = np.array([x.own_count if self._is_head(name) else x.trunk_count for x in updates])
        weights = counts * [update.discount for update in updates]
        deltas = np.array([self._compute_sent_delta(name, x) for x in updates], np.float64)
        if is_statistic(self._spec, name):
            bases = np.array([self._get_base(name, update) for update in updates])
            mean = np.average(bases + deltas, axis=0, weights=weights)
            return np.maximum(mean, 0) if name.endswith("running_var") else mean
        mean_delta = np.tensordot(weights, deltas, 1) / counts.sum()
        if previous.dtype.kind == "i":
            return previous + mean_delta
        work_scale = compute_work_scale(updates, self._is_head(name))
        return previous + self._compute_step(name, work_scale * mean_delta)

    def _compute_sent_delta(self, name: str, update: Update) -> np.ndarray:
        """Use the tensor's own precision, as a box does: its last bit can decide a rounding."""
        base, key = self._get_base(name, update), (update.box, update.base_version, name)
        tasks = [self._task] if self._is_head(name) else update.tasks
        deltas = [train_tensor(self._record.seed, task, *key, base) - base for task in tasks]
        if base.dtype.kind == "i":
            return np.rint(np.mean(deltas, axis=0))
        delta = deltas[0] if len(deltas) == 1 else (base + np.mean(deltas, axis=0)) - base
        if not is_statistic(self._spec, name):
            delta = delta / update.work_fraction
        delta = delta + self._residuals.get((update.box, name), 0)
        encoding = self._spec.get("encoding", "native")
        if self._record.has_small_sums and encoding in ("bfloat16", "int8"):
            encoding = "native"
        if encoding == "int8" and is_statistic(self._spec, name):
            encoding = "native"
        sent = ROUNDINGS[encoding](delta)
        if not is_statistic(self._spec, name):
            self._residuals[update.box, name] = delta - sent
        return sent

    def _compute_step(self, name: str, delta: np.ndarray) -> np.ndarray:
        optimizer = self._spec["optimizer"]
        first, second = self._moments.get(name, (np.zeros_like(delta), np.zeros_like(delta)))
        learning_rate = 1.0
        if optimizer.get("name") == "fedavgm":
            delta = first = 0.9 * first + delta
            learning_rate = 1 / (1 + 9 * self._recent_staleness[self._is_head(name)])
        elif optimizer.get("name") == "fedadam":
            first, second = 0.9 * first + 0.1 * delta, 0.99 * second + 0.01 * delta**2
            learning_rate, delta = 0.01, first / (np.sqrt(second) + 1e-3)
        self._moments[name] = (first, second)
        return optimizer.get("learning_rate", learning_rate) * delta

"""Recomputes versions in float64, as docs/aggregation.md and docs/privacy.md define them."""

import math
from collections import Counter
from collections.abc import Iterator

import numpy as np
from safetensors.numpy import load

from independent.record import Json, Record, Tensors

FLOAT_TOLERANCE = 1e-5
FLOAT32_EPSILON = 2.0**-23
# A statistic of correct noise is further from its mean with a probability of 2e-9.
MAX_DEVIATION_COUNT = 6.0
OPTIMIZER_DEFAULTS = {"name": "fedavg", "momentum": 0.9, "second_moment_decay": 0.99}


class Optimizer:
    def __init__(self) -> None:
        self._name = ""
        self._recent_staleness = 0.0
        self._moments: dict[str, tuple[np.ndarray | float, np.ndarray | float]] = {}

    def start_round(self, spec: Json, entries: list[Json]) -> None:
        options = OPTIMIZER_DEFAULTS | spec.get("optimizer", {})
        total_weight = sum(entry["weight"] for entry in entries)
        staleness = sum(entry["staleness"] * entry["weight"] / total_weight for entry in entries)
        recent_staleness = max(staleness, options["momentum"] * self._recent_staleness)
        self._recent_staleness = recent_staleness if options["name"] == "fedavgm" else 0.0

    def compute_step(self, spec: Json, tensor_name: str, delta: np.ndarray) -> np.ndarray:
        options = OPTIMIZER_DEFAULTS | spec.get("optimizer", {})
        name, momentum, decay = (options[key] for key in OPTIMIZER_DEFAULTS)
        if name != self._name:
            self._name, self._moments = name, {}
        first, second = self._moments.get(tensor_name, (0.0, 0.0))
        if name == "fedavgm":
            delta = first = momentum * first + delta
        elif name == "fedadam":
            first = momentum * first + (1 - momentum) * delta
            second = decay * second + (1 - decay) * delta**2
            delta = first / (np.sqrt(second) + options.get("epsilon", 1e-3))
        self._moments[tensor_name] = (first, second)
        default_rate = 1 / (1 + self._recent_staleness * momentum / (1 - momentum))
        return options.get("learning_rate", 0.01 if name == "fedadam" else default_rate) * delta


def _sum_updates(record: Record, task: str, number: int) -> tuple[Tensors, int, list[str]]:
    """Return the weighted sum of a version's updates, its divisor, and the manifest's errors."""
    spec, version = record.get_spec(task, number), record.versions[task][number]
    base = load(record.versions[task][number - 1].model)
    totals = {name: np.zeros(tensor.shape) for name, tensor in base.items()}
    divisor, errors = 0, []
    for entry in version.manifest["updates"]:
        lease = record.leases.get(entry["lease"])
        if lease is None or not lease.update or task not in lease.tasks:
            continue  # check_exactly_once reports it.
        staleness = number - 1 - lease.base_version
        sample_count = min(lease.sample_count, spec.get("max_sample_count", math.inf))
        weight = sample_count / math.sqrt(1 + max(staleness, 0))
        if not 0 <= staleness <= spec["max_staleness"]:
            errors.append(f"{entry['lease']} is in version {number} with {staleness=}")
        if lease.is_faulty:
            errors.append(f"{task} {number} has {entry}, whose norm is beyond the default limit")
        if not math.isclose(weight, entry["weight"]):
            errors.append(f"{entry} should have {weight=}")
        divisor += sample_count
        deltas = lease.update.generate_deltas()
        for name, total in totals.items():
            delta = deltas[name if name in deltas else f"{spec['name']}/{name}"]
            total += weight * delta.astype(np.float64)
    return totals, max(divisor, 1), errors


def _average_statistic(
    record: Record, task: str, number: int, name: str, total: np.ndarray
) -> np.ndarray:
    """Return the mean of the boxes' values, from the weighted sum `total` of their deltas."""
    versions = record.versions[task]
    entries = versions[number].manifest["updates"]
    for staleness in {entry["staleness"] for entry in entries}:
        base = load(versions[number - 1 - staleness].model)[name].astype(np.float64)
        total = total + base * sum(x["weight"] for x in entries if x["staleness"] == staleness)
    return total / sum(entry["weight"] for entry in entries)


def check_tensors(record: Record) -> Iterator[str]:
    """Recompute each version from its predecessor and the bytes that the boxes sent."""
    for task, versions in record.versions.items():
        if versions[0].model != record.initial_models[task]:
            yield f"version 0 of {task} is not the initial model"
        optimizer = Optimizer()
        for number, version in enumerate(versions[1:], 1):
            spec = record.get_spec(task, number)
            base, tensors = load(versions[number - 1].model), load(version.model)
            totals, divisor, errors = _sum_updates(record, task, number)
            yield from errors
            optimizer.start_round(spec, version.manifest["updates"])
            if tensors.keys() != base.keys():
                yield f"version {number} of {task} has the tensors {sorted(tensors)}"
                continue
            for name, tensor in tensors.items():
                step, is_integer = totals[name] / divisor, tensor.dtype.kind == "i"
                if "privacy" in spec and not is_integer:
                    continue  # check_noise judges it.
                if name.endswith("running_mean"):
                    step = _average_statistic(record, task, number, name, totals[name]) - base[name]
                elif not is_integer:
                    step = optimizer.compute_step(spec, name, step)
                error = np.abs(tensor - (base[name] + step)).max()
                rounding_error = FLOAT32_EPSILON * np.abs(tensor).max()
                tolerance = 0.5 + 1e-6 if is_integer else max(FLOAT_TOLERANCE, rounding_error)
                if tensor.dtype != base[name].dtype or not error <= tolerance:
                    yield f"{name} in version {number} of {task} is off by {error}"


def check_noise(record: Record) -> Iterator[str]:
    """A private version is the sum of its updates and of one new draw of noise."""
    for task, versions in record.versions.items():
        privacy = record.specs[task].get("privacy")
        if not privacy:
            continue
        earlier_noise: list[np.ndarray] = []
        for number, version in enumerate(versions[1:], 1):
            totals, divisor, _ = _sum_updates(record, task, number)
            box_weights: Counter[str] = Counter()
            for entry in version.manifest["updates"]:
                box_weights[entry["lease"].rpartition(":")[0]] += entry["weight"]
            multiplier = privacy["noise_multiplier"]
            deviation = multiplier * privacy["clip_norm"] * max(box_weights.values())
            before, after = (load(item.model)["weight"] for item in versions[number - 1 :][:2])
            noise = ((after.astype(np.float64) - before) * divisor - totals["weight"]) / deviation
            # For correct noise, each is a standard normal variable.
            statistics = {
                "variance": (np.mean(noise**2) - 1) * math.sqrt(noise.size / 2),
                "mean": noise.sum() / math.sqrt(noise.size),
                "signal": noise @ totals["weight"] / np.linalg.norm(totals["weight"]),
            } | {
                f"correlation with version {index}": noise @ other / np.linalg.norm(other)
                for index, other in enumerate(earlier_noise, 1)
            }
            earlier_noise.append(noise)
            for name, value in statistics.items():
                if not abs(value) < MAX_DEVIATION_COUNT:
                    yield f"the noise of {task} {number} has a {name} of {value:.1f} deviations"
            # Bun and Steinke's conversion from zero-concentrated privacy is an upper bound.
            rho, epsilon = number * 2 / multiplier**2, version.info["epsilon"]
            bound = 1.02 * (rho + 2 * math.sqrt(rho * -math.log(privacy["delta"])))
            if not rho < epsilon <= min(bound, privacy["max_epsilon"]):
                yield f"version {number} of {task} has {epsilon=} for {rho=}"
        for restore in record.restores:
            if len(versions) - 1 > restore.version_numbers.get(task, math.inf):
                yield f"{task} published version {len(versions) - 1} after a restore"

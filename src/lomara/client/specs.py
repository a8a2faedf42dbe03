"""Task specs, and changes to them, as the SDK accepts them."""

import json
import os
from collections.abc import Mapping
from decimal import Decimal

import msgspec

from lomara.protocol.api import TaskDetail
from lomara.protocol.errors import LomaraError
from lomara.protocol.merge_patches import Patch, apply_change, create_patch
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.validation import convert_table
from lomara.runtime.paths import expand_path
from lomara.runtime.toml import load_toml

SpecSource = TaskSpec | str | os.PathLike[str]


def load_spec(source: SpecSource) -> TaskSpec:
    if isinstance(source, TaskSpec):
        # A struct's constructor checks no type.
        spec = convert_table(_convert_to_builtins(source), TaskSpec, f"task {source.name!r}")
    elif isinstance(source, str | os.PathLike):
        spec = load_toml(expand_path(source), TaskSpec)
    else:
        raise LomaraError(
            "invalid", f"the spec is a {type(source).__name__}; expected a TaskSpec or a task file"
        )
    check_finite(spec.config, "config.")
    return spec


def convert_changes(changes: Mapping[str, object]) -> Patch:
    patch = _convert_to_builtins(dict(changes))
    check_finite(patch)
    return patch


def compare_specs(detail: TaskDetail, target: TaskSpec, from_version: int | None) -> Patch:
    """Return the changes that give the task the spec `target`. A weight of 1 is left alone."""
    current = detail.spec
    open_version = detail.latest.number + 1 + detail.open_round.merging
    for change in detail.pending_changes:
        if change.from_version <= (from_version or open_version):
            current = apply_change(current, change)
    if target.weight == 1:
        target = msgspec.structs.replace(target, weight=current.weight)
    # Client.submit_tasks may have raised merge_size.
    target = msgspec.structs.replace(target, merge_size=current.merge_size)
    patch = create_patch(_convert_to_builtins(current), _convert_to_builtins(target))
    if patch.get("best_metric"):  # Without the key, loss and accuracy would get their own mode.
        patch["best_mode"] = target.best_mode
    return patch


def check_finite(table: Mapping[str, object], prefix: str = "") -> None:
    """JSON would turn NaN and infinity into null, which stands for a default."""
    for key, value in table.items():
        if isinstance(value, dict):
            check_finite(value, f"{prefix}{key}.")
            continue
        try:
            json.dumps(value, allow_nan=False)
        except ValueError:
            message = f"key `{prefix}{key}`: expected finite numbers, got {value!r}"
            raise LomaraError("invalid", message) from None


def _convert_to_builtins(value: object) -> Patch:
    refused_types = (bytes, bytearray, memoryview, Decimal)  # msgspec would make them strings.
    table: Patch = msgspec.to_builtins(
        value, enc_hook=convert_numpy_value, builtin_types=refused_types
    )
    json.dumps(table, default=convert_numpy_value, skipkeys=True)  # It raises for those types.
    return table


def convert_numpy_value(value: object) -> object:
    """Accept NumPy scalars and arrays, which hyperparameter sweeps produce."""
    import numpy as np

    if not isinstance(value, np.number | np.bool_ | np.str_ | np.ndarray):
        raise LomaraError(
            "invalid",
            f"an argument or the spec contains a {type(value).__name__}; "
            "expected a number, a string, a Boolean or a list of them",
        )
    return value.tolist()

"""Changes to a task's spec, as JSON merge patches (RFC 7396): null restores a key's default."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from lomara.protocol.api import TaskChange
from lomara.protocol.errors import LomaraError
from lomara.protocol.key_effects import Effect, list_keys
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.validation import convert_table

Patch = dict[str, Any]

MAX_APPLIED_CHANGE_COUNT = 100  # That a task records.


def apply_patch(
    spec: TaskSpec, patch: Mapping[str, Any], free_keys: Collection[str] = ()
) -> TaskSpec:
    """Return the changed spec, or raise LomaraError with the key that is wrong.

    The patch may also change free_keys, which are otherwise fixed.
    """
    table = msgspec.to_builtins(replace(spec, config={}))  # Its present values may be large.
    if patch.get("trainer") or patch.get("bundle"):
        table["trainer"] = table["bundle"] = None
    source = f"task {spec.name!r}"
    # A misspelled key whose value is null would vanish when the patch is applied.
    unknown = {key: 0 for key in patch if key not in TaskSpec.__struct_fields__}
    changed = convert_table(_patch_table(table, patch) | unknown, TaskSpec, source)
    fixed_keys = [
        key
        for key in list_keys(Effect.FIXED)
        if key not in free_keys and getattr(changed, key) != getattr(spec, key)
    ]
    if changed.optimizer.buffer_tensors != spec.optimizer.buffer_tensors:
        fixed_keys.append("optimizer.buffer_tensors")
    if fixed_keys:
        raise LomaraError(
            "invalid",
            f"{source}: key `{fixed_keys[0]}` cannot change; submit the pulled model as a new task",
        )
    if changed.weight != spec.weight and "weight" not in free_keys:
        raise LomaraError("invalid", f"{source}: set key `weight` with `lomara weight task`")
    config_patch = patch.get("config", {})
    if config_patch is None:
        return changed
    config = spec.config | changed.config
    for key in config_patch.keys() - changed.config.keys():
        config.pop(key, None)
    return replace(changed, config=config)


def apply_change(spec: TaskSpec, change: TaskChange) -> TaskSpec:
    """Apply an accepted change. It may repeat a `weight` that SetWeight has replaced since."""
    return apply_patch(spec, change.changes | {"weight": spec.weight})


def find_earlier_spec(
    spec: TaskSpec, changes: Sequence[TaskChange], number: int
) -> tuple[TaskSpec, list[str]]:
    """Return the spec that trained version `number`, from the present one and its applied changes.

    Also return the keys that have changed since then, but whose earlier values are not recorded.
    """
    unknown_keys: set[str] = set()
    for change in reversed(changes):
        if change.from_version <= number:
            break
        if change.previous is None:
            unknown_keys.update(change.changes)
        else:
            spec = apply_patch(spec, change.previous)
    else:
        if len(changes) == MAX_APPLIED_CHANGE_COUNT:  # Earlier ones may have been dropped.
            unknown_keys.update(changes[0].changes)
    return spec, sorted(unknown_keys)


def create_reverse_patch(previous: TaskSpec, spec: TaskSpec) -> Patch:
    """Its arrays are lists, as they are once it has been stored."""
    return create_patch(*msgspec.json.decode(msgspec.json.encode((spec, previous))))


def create_patch(current: Mapping[str, Any], target: Mapping[str, Any]) -> Patch:
    """Return the patch that turns one table into another."""
    patch: Patch = dict.fromkeys(current.keys() - target.keys())
    for key, value in target.items():
        previous = current.get(key)
        if isinstance(value, dict) and isinstance(previous, dict):
            if nested := create_patch(previous, value):
                patch[key] = nested
        elif repr(value) != repr(previous):  # A trainer can tell 1 from 1.0 and True.
            patch[key] = value
    return patch


def is_same_spec(first: TaskSpec, second: TaskSpec) -> bool:
    """Unlike ==, this tells 1 from 1.0 and True in `config`."""
    return first == second and not create_patch(first.config, second.config)


def _patch_table(table: Mapping[str, Any], patch: Mapping[str, Any]) -> dict[str, Any]:
    patched = dict(table)
    for key, value in patch.items():
        if value is None:
            patched.pop(key, None)
        elif isinstance(value, dict) and isinstance(patched.get(key), dict):
            patched[key] = _patch_table(patched[key], value)
        else:
            patched[key] = value
    return patched

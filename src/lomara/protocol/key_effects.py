"""What a change of each key of a task affects. Every list of such keys is derived from this.

A repeated submission or fork must have all keys equal, and a quota is computed from whole specs.
"""

from enum import Flag, auto

import msgspec

from lomara.protocol.tasks import TaskSpec


class Effect(Flag):
    NONE = 0  # It is read where it applies: by a later grant, round or retention.
    # It decides the task's identity, the format of its stored updates, or what sites agreed to.
    FIXED = auto()
    UPDATE = auto()  # The content of a lease's update, or whether it is accepted.
    EVALUATION = auto()  # The result of an evaluation.
    REPORT = auto()  # Which values a box reports.
    SITES = auto()  # Which boxes may train or evaluate.
    STOPPING = auto()  # It continues a task that has stopped early, and restarts its count.


_CODE = Effect.UPDATE | Effect.EVALUATION

KEY_EFFECTS = {
    key: effect
    for effect, keys in (
        (
            Effect.FIXED,
            "name tenant dataset encoding privacy merge_family merge_size head_tensors "
            "merge_tenants variance_tensors frozen_tensors local_tensors state_from arrays",
        ),
        (_CODE, "config trainer bundle max_sample_count tensor_order"),
        (Effect.UPDATE, "max_update_norm max_norm_ratio"),
        (Effect.REPORT, "scalars"),
        (Effect.SITES, "sites evaluation_sites"),
        (Effect.STOPPING, "max_versions early_stopping_versions best_metric best_mode"),
        (
            Effect.NONE,
            "train_seconds round_seconds min_updates min_sites weight compute_units uplink_mbps "
            "memory_mb gpus max_staleness max_leases target_updates abort_seconds retain_versions "
            "min_work_fraction max_work_fraction evaluation_box_count optimizer bits_per_parameter",
        ),
    )
    for key in keys.split()
}


def list_keys(effect: Effect) -> tuple[str, ...]:
    return tuple(key for key, effects in KEY_EFFECTS.items() if effect & effects)


def is_changed(previous: TaskSpec, spec: TaskSpec, effect: Effect) -> bool:
    """Whether a key with that effect differs."""
    return any(
        _encode_value(previous, key) != _encode_value(spec, key) for key in list_keys(effect)
    )


def _encode_value(spec: TaskSpec, key: str) -> object:
    """A trainer can tell 1 from 1.0 and True, and the order of `scalars` means nothing."""
    if key == "config":
        return msgspec.json.encode(spec.config, order="sorted")
    return set(spec.scalars) if key == "scalars" else getattr(spec, key)

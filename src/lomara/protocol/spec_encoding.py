"""A TaskSpec as it is sent to a client or a coordinator, which may be of an earlier release.

Those refuse a key that they do not know, so a later key is sent only if the task sets it.
"""

from functools import cache
from typing import Any

import msgspec

from lomara.protocol.tasks import TaskSpec

# What every release knows, and every response has. Never add to it.
_ORIGINAL_KEYS = frozenset(
    """name tenant dataset trainer train_seconds round_seconds min_updates weight compute_units
    uplink_mbps max_staleness max_leases target_updates abort_seconds max_versions retain_versions
    min_work_fraction evaluation_box_count optimizer encoding max_update_norm max_sample_count
    scalars config merge_family merge_size head_tensors merge_tenants
    learning_rate momentum second_moment_decay epsilon buffer_tensors""".split()  # noqa: SIM905
)


def convert_to_table(spec: TaskSpec) -> Any:
    """Return a value that encodes as `spec` does, without the later keys that have defaults."""
    return _select_fields(spec) | {"optimizer": _select_fields(spec.optimizer)}


def _select_fields(struct: msgspec.Struct) -> dict[str, object]:
    defaults = _get_defaults(type(struct))
    return {
        key: value
        for key, value in msgspec.structs.asdict(struct).items()
        if key in _ORIGINAL_KEYS or value != defaults[key]
    }


@cache
def _get_defaults(struct_type: type[msgspec.Struct]) -> dict[str, object]:
    return {
        field.name: field.default_factory() if callable(field.default_factory) else field.default
        for field in msgspec.structs.fields(struct_type)
    }

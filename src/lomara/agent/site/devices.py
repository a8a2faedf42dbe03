"""The slot index and the GPUs of each lease on a box."""

import itertools
import os
from collections import Counter
from collections.abc import Hashable, Sequence
from typing import NamedTuple

from lomara.agent.work import WorkError

DEVICES_VARIABLE = "CUDA_VISIBLE_DEVICES"
_MAX_REMEMBERED_JOB_COUNT = 1024


def list_inherited_devices() -> list[str] | None:
    """Return the GPUs that the agent's environment makes visible, or None if it names none."""
    if (value := os.environ.get(DEVICES_VARIABLE)) is None:
        return None
    names = (name.strip() for name in value.split(","))
    # CUDA ignores the list from its first invalid entry on, which is -1 by convention.
    return list(itertools.takewhile(lambda name: name and not name.startswith("-"), names))


def exceeds_devices(visible: Sequence[str] | None, declared: Sequence[str] | None) -> bool:
    """For both, None means all GPUs of the agent."""
    return declared is not None and (visible is None or not set(visible).issubset(declared))


class DeviceAssignment(NamedTuple):
    slot_index: int = 0
    # The trainer's CUDA_VISIBLE_DEVICES. None: it inherits the agent's environment.
    visible_devices: tuple[str, ...] | None = None
    is_exclusive: bool = False  # No other lease sees those devices.

    @property
    def used_devices(self) -> tuple[str, ...]:
        """Of shared devices, a trainer uses the first by default."""
        devices = self.visible_devices or ()
        return devices if self.is_exclusive else devices[:1]


class DeviceAllocator:
    """A suspended lease keeps its assignment."""

    def __init__(self) -> None:
        self._assignments: dict[str, DeviceAssignment] = {}  # By lease ID.
        # By job: the same devices again let a lease reuse its predecessor's trainer process.
        self._last_devices: dict[Hashable, tuple[str, ...]] = {}

    def assign_devices(
        self, lease_id: str, job_key: Hashable, gpu_count: int, declared: Sequence[str] | None
    ) -> DeviceAssignment:
        """`declared` has the policy's GPUs. Without any, the leases share the inherited ones."""
        held = self._assignments.values()
        slot_index = min(set(range(len(held) + 1)) - {item.slot_index for item in held})
        use_counts = Counter(device for item in held for device in item.used_devices)
        previous = self._last_devices.pop(job_key, ())
        other_counts = Counter(itertools.chain.from_iterable(self._last_devices.values()))

        def rank_device(device: str) -> tuple[int, bool, int]:
            return use_counts[device], device not in previous, other_counts[device]

        if declared is not None:
            reserved = {x for item in held if item.is_exclusive for x in item.used_devices}
            free = [device for device in declared if device not in reserved]
            if len(free) < gpu_count:
                raise WorkError("gpus")
            chosen = sorted(sorted(free, key=rank_device)[:gpu_count], key=free.index)
            assignment = DeviceAssignment(slot_index, tuple(chosen), is_exclusive=True)
        elif len(inherited := list_inherited_devices() or []) > 1:
            index = inherited.index(min(inherited, key=rank_device))
            assignment = DeviceAssignment(slot_index, (*inherited[index:], *inherited[:index]))
        else:
            assignment = DeviceAssignment(slot_index)
        self._assignments[lease_id] = assignment
        if assignment.used_devices:
            self._last_devices[job_key] = assignment.used_devices
        if len(self._last_devices) > _MAX_REMEMBERED_JOB_COUNT:
            del self._last_devices[next(iter(self._last_devices))]
        return assignment

    def sees_other_devices(self, lease_id: str, declared: Sequence[str] | None) -> bool:
        """Return whether the lease's trainer may see a GPU that is not in `declared`."""
        assignment = self._assignments.get(lease_id)
        return assignment is not None and exceeds_devices(assignment.visible_devices, declared)

    def release_devices(self, lease_id: str) -> None:
        self._assignments.pop(lease_id, None)

"""The site's policy file: what a box offers, what it runs and what may leave it."""

import hashlib
import json
import os
import sys
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, field, to_builtins
from msgspec.structs import replace

from lomara.agent.site.devices import DEVICES_VARIABLE, list_inherited_devices
from lomara.protocol.arrays import DEFAULT_MIN_COUNT, Shape
from lomara.protocol.box import (
    ARRAYS_FEATURE,
    CLIPPING_FEATURE,
    CONFIG_LISTS_FEATURE,
    ELASTIC_FEATURE,
    EXTENSION_FEATURE,
    FROZEN_TENSORS_FEATURE,
    HEAD_STATISTICS_FEATURE,
    INLINE_FEATURE,
    LOCAL_TENSORS_FEATURE,
    QUANTIZED_FEATURE,
    QUEUED_GRANTS_FEATURE,
    TENSOR_ORDER_FEATURE,
    Capacity,
    Grant,
    Names,
    PrivacyRules,
    SlotCount,
    SuspendedCount,
)
from lomara.protocol.bundles import Entry
from lomara.protocol.eligibility import get_bundle_key
from lomara.protocol.resources import GpuCount, MemoryMb
from lomara.protocol.tasks import STANDARD_SCALARS, TrainerConfig
from lomara.protocol.values import BundleDigest, Name, NonNegativeInt, PositiveFloat, PositiveInt
from lomara.runtime.paths import expand_key_path
from lomara.runtime.toml import load_toml
from lomara.transport.proxies import parse_proxy

# Entries of `scalars` that stand for a merged job's affinity matrix and for a lease's durations.
AFFINITY_SCALAR = "affinity"
TIMINGS_SCALAR = "timings"

_GpuId = Annotated[
    str,
    Meta(
        pattern=r"^(0|[1-9][0-9]*|(GPU|MIG)-[0-9A-Za-z/-]+)\Z",
        description="a GPU's index, or its UUID as `nvidia-smi -L` prints it",
    ),
]


class _Table(Struct, kw_only=True, forbid_unknown_fields=True):
    """A table of the policy file. load_policy makes every path absolute."""


class CapacityPolicy(_Table):
    slot_count: SlotCount
    compute_units: PositiveFloat  # CPU cores.
    uplink_mbps: PositiveFloat
    downlink_mbps: PositiveFloat
    # A suspended lease's trainer is stopped, and keeps its memory. None: slot_count.
    max_suspended_leases: SuspendedCount | None = None
    # An upload may use the uplink that other leases' slices leave idle, which gives about a tenth
    # more updates an hour. It is off because a site may count on fixed slices. Turn it on if the
    # network can carry uplink_mbps all the time. See journal/suspension.md.
    borrow_uplink: bool = False
    memory_mb: MemoryMb = 0  # For the leases of tasks that set memory_mb.
    # Their number, or their indexes or UUIDs. None: every lease sees the agent's GPUs.
    gpus: GpuCount | Annotated[tuple[NonNegativeInt | _GpuId, ...], Meta(max_length=64)] | None = (
        None
    )

    def __post_init__(self) -> None:
        devices = self.list_gpus() or ()
        if len(set(devices)) < len(devices):
            raise ValueError(f"key `capacity.gpus`: expected each GPU once, got {list(devices)}")

    def list_gpus(self) -> tuple[str, ...] | None:
        """Return the declared GPUs as entries of CUDA_VISIBLE_DEVICES."""
        if self.gpus is None:
            return None
        inherited = list_inherited_devices()
        if not isinstance(self.gpus, int):
            devices = tuple(map(str, self.gpus))
            if inherited is not None and any(x.isdigit() and x not in inherited for x in devices):
                raise ValueError(
                    f"key `capacity.gpus`: it is [{', '.join(devices)}], but the agent's "
                    f"{DEVICES_VARIABLE} is {','.join(inherited)!r}; list its entries, or give "
                    "their number"
                )
            return devices
        if inherited is None:
            return tuple(map(str, range(self.gpus)))
        if len(inherited) < self.gpus:
            raise ValueError(
                f"key `capacity.gpus`: it is {self.gpus}, but the agent's {DEVICES_VARIABLE} "
                f"lists {len(inherited)}"
            )
        return tuple(inherited[: self.gpus])


class DatasetPolicy(_Table):
    path: str | None = None
    options: TrainerConfig = {}


class TrainerPolicy(_Table):
    entry: Entry
    directory: str = "."  # The working directory, and the first entry of the import path.
    python: str = sys.executable  # An interpreter that has lomara and the trainer's packages.


class BundlePolicy(_Table):
    """Its presence lets the box run the bundles that the site's administrator approves."""

    python: str = sys.executable
    # Only these, even if the cluster says that others are approved. None: every approved one.
    digests: Annotated[tuple[BundleDigest, ...], Meta(min_length=1, max_length=256)] | None = None
    sandbox: bool = True
    network: bool = False
    read_paths: tuple[str, ...] = ()
    devices: tuple[str, ...] = ()
    hidden_paths: tuple[str, ...] = ()  # load_policy adds the policy file.

    def list_keys(self) -> tuple[str, ...] | None:
        return None if self.digests is None else tuple(map(get_bundle_key, self.digests))


class ArrayPolicy(_Table):
    # Any trainer may send these. An approved bundle may also send those of its bundle.toml.
    shapes: Annotated[dict[Name, Shape], Meta(max_length=256)] = {}
    min_count: PositiveInt = DEFAULT_MIN_COUNT  # An evaluation of fewer samples sends no array.


class Policy(_Table):
    tenants: Names | Literal["all"]
    capacity: CapacityPolicy
    datasets: Annotated[dict[Name, DatasetPolicy], Meta(min_length=1, max_length=256)]
    trainers: Annotated[dict[Name, TrainerPolicy], Meta(max_length=256)] = {}
    bundles: BundlePolicy | None = None
    scalars: Names = (*STANDARD_SCALARS, AFFINITY_SCALAR, TIMINGS_SCALAR)
    arrays: ArrayPolicy = field(default_factory=ArrayPolicy)
    privacy: PrivacyRules | None = None
    state_directory: str = "lomara-agent"
    cache_mb: NonNegativeInt = 10_000  # Of the models that are kept to save later downloads.
    proxy: str | None = None
    require_gateway: bool = False  # Without a live gateway of its site, the box stays idle.
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        if not self.trainers and self.bundles is None:
            raise ValueError("missing key `trainers`: expected a trainer, or the table `bundles`")
        # Guessing either meaning would admit or exclude tenants against the author's intent.
        if self.tenants != "all" and "all" in map(str.lower, self.tenants):
            raise ValueError(
                'key `tenants`: "all" in an array is ambiguous; write tenants = "all" for every '
                "tenant, or list the tenants' names"
            )
        if "all" in map(str.lower, self.scalars):
            raise ValueError('key `scalars`: "all" is no wildcard; list the scalars\' names')
        # Misplaced in a dataset's options, these restrictions would silently not apply.
        for name, dataset in self.datasets.items():
            for key, value_type in (("scalars", list), ("require_gateway", bool)):
                if isinstance(dataset.options.get(key), value_type):
                    raise ValueError(
                        f"key `datasets.{name}.options.{key}`: `{key}` is a key of the policy; "
                        "move it above the first table, or rename the option"
                    )

    def is_bundle_allowed(self, digest: str) -> bool:
        return self.bundles is not None and digest in (self.bundles.digests or [digest])

    def select_rules(self, grant: Grant) -> object:
        """Return what the policy says about one lease, for comparison with another policy."""
        is_allowed = self.tenants == "all" or set(grant.tenants).issubset(self.tenants)
        violation = self.privacy and self.privacy.find_violation(grant.privacy, grant.min_updates)
        scalars = {*grant.scalars, *([AFFINITY_SCALAR] if grant.measure_affinity else [])}
        return (
            is_allowed,
            violation,
            scalars.intersection(self.scalars),
            self.require_gateway,
            encode_settings(self.datasets.get(grant.dataset)),
            self._select_bundle_rules(grant) if grant.bundle else self.trainers.get(grant.trainer),
            *([self.arrays] if grant.arrays else []),
            *([False] if grant.work_bounds and TIMINGS_SCALAR not in self.scalars else []),
        )

    def compute_rules_digest(self, grant: Grant) -> str:
        """Like select_rules, for another process. A sandbox may have shown a path that is added."""
        rules = (self.select_rules(grant), self.list_dataset_paths() if grant.bundle else None)
        encoded = encode_settings(to_builtins(rules, order="deterministic"))
        return hashlib.sha256(encoded.encode()).hexdigest()

    def _select_bundle_rules(self, grant: Grant) -> object:
        rules, dataset = self.bundles, self.datasets.get(grant.dataset)
        if not (rules and dataset and grant.bundle and self.is_bundle_allowed(grant.bundle)):
            return None
        return replace(rules, digests=None) if rules.sandbox else rules.python

    def list_dataset_paths(self) -> set[str]:
        return {dataset.path for dataset in self.datasets.values() if dataset.path}

    def list_exposing_datasets(self, paths: Iterable[str]) -> set[str]:
        """Return the datasets whose sandboxes show one of `paths`. This reads the disk."""
        real_paths = [Path(os.path.realpath(path)) for path in paths]
        read_paths = self.bundles.read_paths if self.bundles else ()
        return {
            name
            for name, dataset in self.datasets.items()
            for root in map(os.path.realpath, filter(None, (dataset.path, *read_paths)))
            if any(path.is_relative_to(root) for path in real_paths)
        }

    def get_capacity(self) -> Capacity:
        suspended_count = self.capacity.max_suspended_leases
        scalars = tuple(x for x in self.scalars if x not in (AFFINITY_SCALAR, TIMINGS_SCALAR))
        return Capacity(
            slot_count=self.capacity.slot_count,
            compute_units=self.capacity.compute_units,
            uplink_mbps=self.capacity.uplink_mbps,
            downlink_mbps=self.capacity.downlink_mbps,
            datasets=tuple(self.datasets),
            trainers=tuple(self.trainers),
            tenants=None if self.tenants == "all" else self.tenants,
            max_suspended_leases=(
                self.capacity.slot_count if suspended_count is None else suspended_count
            ),
            borrows_uplink=self.capacity.borrow_uplink,
            memory_mb=self.capacity.memory_mb,
            gpus=len(self.capacity.list_gpus() or ()),
            scalars=None if scalars == STANDARD_SCALARS else scalars,
            arrays=tuple(self.arrays.shapes.items()),
            min_array_count=self.arrays.min_count,
            features=(
                ARRAYS_FEATURE,
                LOCAL_TENSORS_FEATURE,
                CONFIG_LISTS_FEATURE,
                CLIPPING_FEATURE,
                TENSOR_ORDER_FEATURE,
                QUANTIZED_FEATURE,
                FROZEN_TENSORS_FEATURE,
                QUEUED_GRANTS_FEATURE,
                EXTENSION_FEATURE,
                ELASTIC_FEATURE,
                HEAD_STATISTICS_FEATURE,
                INLINE_FEATURE,
            ),
            privacy=self.privacy,
            bundles=self.bundles.list_keys() if self.bundles else (),
        )


def encode_settings(settings: object) -> str:
    """Return a form to compare. With `==`, nan differs from itself, and 1 equals 1.0 and true."""
    return json.dumps(to_builtins(settings), sort_keys=True)


def load_policy(path: Path) -> Policy:
    """Read and check a policy file. Its relative paths start at the file's directory."""
    policy = load_toml(path, Policy)
    resolve_path = partial(expand_key_path, path)
    policy.state_directory = resolve_path("state_directory", policy.state_directory)
    for name, dataset in policy.datasets.items():
        if dataset.path is not None:
            dataset.path = resolve_path(f"datasets.{name}.path", dataset.path)
    for name, trainer in policy.trainers.items():
        trainer.directory = resolve_path(f"trainers.{name}.directory", trainer.directory)
        trainer.python = resolve_path(f"trainers.{name}.python", trainer.python)
    if (rules := policy.bundles) is not None:
        rules.python = resolve_path("bundles.python", rules.python)
        rules.hidden_paths += (str(path.absolute()),)
        for key in ("read_paths", "devices", "hidden_paths"):
            paths = tuple(resolve_path(f"bundles.{key}", item) for item in getattr(rules, key))
            setattr(rules, key, paths)
    if policy.proxy is not None:
        parse_proxy(policy.proxy, f"{path}: key `proxy`")
    return policy

"""A trial's inputs, and the policy that each of its boxes gets from them."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from lomara.agent.site.devices import DEVICES_VARIABLE, list_inherited_devices
from lomara.agent.site.policy import (
    ArrayPolicy,
    BundlePolicy,
    CapacityPolicy,
    DatasetPolicy,
    Policy,
    TrainerPolicy,
)
from lomara.protocol.bundles import SETTINGS_FILE_NAME, BundleSettings
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import STANDARD_SCALARS, TaskSpec, TrainerConfig
from lomara.protocol.validation import convert_table
from lomara.runtime.toml import load_toml

TRAINER_NAME = "trial"
_LINK_MBPS = 1e6


@dataclass(frozen=True, kw_only=True)
class TrialSettings:
    code_directory: Path
    data_paths: Sequence[Path] = ()  # One for each box that trains.
    held_out_paths: Sequence[Path] = ()  # If there are any, only these boxes evaluate.
    entry: str | None = None
    options: TrainerConfig = field(default_factory=dict)  # context.data_options.
    site_policy: Policy | None = None  # Supplies the defaults, and decides what is withheld.
    is_sandboxed: bool = False
    version_count: int = 3

    def find_trainer(self, spec: TaskSpec) -> TrainerPolicy:
        """Prefer `entry`, then the site's trainer of that name, then the code's bundle.toml."""
        installed = self.site_policy.trainers if self.site_policy else {}
        if self.entry is None and spec.trainer in installed:
            return installed[spec.trainer]
        if self.entry is None and spec.trainer == TRAINER_NAME and len(installed) == 1:
            return next(iter(installed.values()))  # The task file names no trainer.
        if not self.code_directory.is_dir():
            raise LomaraError("invalid", f"{self.code_directory} is not a directory")
        bundle = self._load_bundle_settings()
        table = {
            "entry": self.entry or bundle.entry,
            "directory": str(self.code_directory.resolve()),
        }
        return convert_table(table, TrainerPolicy, "--entry")

    def _load_bundle_settings(self) -> BundleSettings:
        path = self.code_directory / SETTINGS_FILE_NAME
        return load_toml(path, BundleSettings) if path.exists() else BundleSettings()

    def get_array_policy(self) -> ArrayPolicy:
        return self.site_policy.arrays if self.site_policy else ArrayPolicy()

    def create_box_policy(self, spec: TaskSpec, data_path: Path | None, directory: Path) -> Policy:
        """It allows everything that the task declares."""
        dataset = DatasetPolicy()
        if self.site_policy and spec.dataset in self.site_policy.datasets:
            dataset = self.site_policy.datasets[spec.dataset]
        dataset = replace(dataset, options=dataset.options | self.options)
        if data_path is not None:
            dataset.path = os.path.abspath(data_path)
        policy = Policy(
            tenants="all",
            capacity=CapacityPolicy(
                slot_count=1,
                compute_units=spec.compute_units,
                uplink_mbps=_LINK_MBPS,
                downlink_mbps=_LINK_MBPS,
                memory_mb=spec.memory_mb,
                gpus=self._select_gpus(spec),
            ),
            datasets={spec.dataset: dataset},
            trainers={TRAINER_NAME: self.find_trainer(spec)},
            scalars=(*STANDARD_SCALARS, *spec.scalars),
            arrays=ArrayPolicy(shapes=spec.arrays, min_count=1),
            state_directory=str(directory),
        )
        if not self.is_sandboxed:
            return policy
        rules = (self.site_policy and self.site_policy.bundles) or BundlePolicy()
        return replace(policy, trainers={}, bundles=replace(rules, digests=None, sandbox=True))

    def _select_gpus(self, spec: TaskSpec) -> int | tuple[int | str, ...] | None:
        """Return capacity.gpus: that of site_policy if it suffices, or else the task's number."""
        capacity = self.site_policy and self.site_policy.capacity
        if capacity and len(capacity.list_gpus() or ()) >= spec.gpus:
            return capacity.gpus
        if (devices := list_inherited_devices()) is not None and len(devices) < spec.gpus:
            raise LomaraError(
                "invalid",
                f"the task has gpus={spec.gpus}, but {DEVICES_VARIABLE} lists {len(devices)}",
            )
        return spec.gpus or None

    def list_withheld_names(self, spec: TaskSpec) -> list[str]:
        """Return the task's metrics that site_policy, or else a default policy, would withhold."""
        allowed_names = self.site_policy.scalars if self.site_policy else STANDARD_SCALARS
        approved = [*self.get_array_policy().shapes.items()]
        if not (self.site_policy and spec.trainer in self.site_policy.trainers):
            approved += self._load_bundle_settings().arrays.items()
        names = [name for name in (*STANDARD_SCALARS, *spec.scalars) if name not in allowed_names]
        return names + [
            name for name, shape in spec.arrays.items() if (name, shape) not in approved
        ]

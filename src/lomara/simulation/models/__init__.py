"""Tiny models that really train on synthetic data, padded to a workload's update sizes."""

from lomara.simulation.models.catalog import JobModel, ModelCatalog, SimulatedUpdate
from lomara.simulation.models.checker import Contribution, check_version
from lomara.simulation.models.network import Quality

__all__ = [
    "Contribution",
    "JobModel",
    "ModelCatalog",
    "Quality",
    "SimulatedUpdate",
    "check_version",
]

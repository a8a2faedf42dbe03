"""Tiny models that really train on synthetic data, padded to a workload's update sizes."""

from lomara.simulation.models.catalog import JobModel, ModelCatalog, SimulatedUpdate
from lomara.simulation.models.checker import PaddingChecker, compute_model_sketch
from lomara.simulation.models.network import Quality

__all__ = [
    "JobModel",
    "ModelCatalog",
    "PaddingChecker",
    "Quality",
    "SimulatedUpdate",
    "compute_model_sketch",
]

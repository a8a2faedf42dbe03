"""The Python SDK. `Client.pull_model` returns a `lomara.client.models.Model`."""

from lomara.client.client import Client
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import OptimizerSpec, TaskSpec

__all__ = ["Client", "LomaraError", "OptimizerSpec", "TaskSpec"]

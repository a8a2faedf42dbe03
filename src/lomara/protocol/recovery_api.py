"""The HTTP API's types for continuing a task whose blobs are lost."""

from msgspec import Struct

from lomara.protocol.api import Request


class RecoveryRequest(Request):
    accept_data_loss: bool = False  # Must be true.


class TaskLoss(Struct):
    task: str
    model_version: int  # The version from whose model the task continues.
    # If that is not the latest: the number under which its model is published again.
    restored_version: int | None
    lost_versions: list[int]  # Those after model_version. Their training is lost.
    lost_leases: list[str]  # The acknowledged updates that enter no version.
    kept_update_count: int  # The acknowledged updates that enter the next version.
    is_optimizer_state_lost: bool  # It restarts at zero.
    lost_earlier_versions: list[int] = []  # Those before model_version. They cannot be pulled.
    lost_manifests: list[int] = []  # The versions that keep only their model.


class TaskRecovery(Struct):
    task: str
    losses: list[TaskLoss]  # One for each merged task that continues. Empty if nothing is lost.
    warnings: list[str] = []

"""The HTTP API's types for forking a task."""

from typing import Annotated, Any, Literal

from msgspec import Meta, field

from lomara.protocol.api import Request
from lomara.protocol.values import Name


class ForkRequest(Request):
    name: Name  # Of the new task.
    version: Annotated[int, Meta(ge=0, le=10**15)] | Literal["latest", "best"] = "latest"
    changes: dict[str, Any] = field(default_factory=dict)  # A merge patch of the parent's spec.
    reset_optimizer: bool = False  # Start with an optimizer state of zero.

"""Request and response bodies of the coordinator's HTTP API. `protocol.routes` lists the routes.

Fields named `*_time` are cluster seconds, and fields named `*_wall_time` are Unix seconds.
"""

from typing import Any, Literal

from msgspec import Struct

RevocationKind = Literal["serial", "box", "site", "user"]


# Cluster.


# Tasks.


class ErrorSource(Struct):
    box: str
    site: str
    time: float


class TaskChange(Struct):
    from_version: int  # The first version that the changed spec makes.
    changes: dict[str, Any]  # A JSON merge patch of the spec.
    request_time: float


class Split(Struct):
    """A decision on a merged job. With one group, the job stays merged."""

    groups: list[list[str]]
    last_version: int  # The last one that the job's tasks trained together.
    wall_time: float | None
    reason: str


# Versions.


# Credentials.

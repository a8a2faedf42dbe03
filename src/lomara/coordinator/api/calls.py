"""The input and output of the operations that the leader runs.

An operation is a synchronous function of a Call. A query returns its response, and an action
returns a Change. Neither modifies the state. A query passes each part of its response that grows
with the state to Call.builder, so that the leader can compute it in steps.
"""

import base64
import hmac
import secrets
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

import msgspec

from lomara.config import NodeConfig
from lomara.coordinator.api.access import can_access_site, can_access_tenant
from lomara.coordinator.api.deferral import ResponseBuilder
from lomara.core.commands import Command
from lomara.core.state import ClusterState, Task
from lomara.core.tasks.administration import get_task
from lomara.leadership.controller import Controller
from lomara.protocol import api
from lomara.protocol.errors import LomaraError
from lomara.security.identity import Identity

_Body = TypeVar("_Body")


class TimeBounds(NamedTuple):
    earliest: float
    latest: float


class Envelope(msgspec.Struct, frozen=True):
    """What a coordinator forwards to the leader, after it has checked the caller's role."""

    operation: str
    identity: Identity | None
    parameters: dict[str, str] = {}  # From the path, and api.TASK_ID_PARAMETER.
    body: bytes = b"null"  # JSON, already validated.
    request_id: str | None = None  # Equal in every attempt of one request.
    start_time: TimeBounds | None = None  # The cluster time at which an action's request began.
    cell_answers: tuple[bytes, ...] = ()  # JSON, of the other cells that the operation concerns.
    root_operation: str = ""  # In a query of another cell: the operation that needs the answer.


class ArchivesNotLoadedError(Exception):
    """The operation is run again once these blobs are loaded."""

    def __init__(self, blob_ids: list[str]) -> None:
        self.blob_ids = blob_ids


@dataclass(frozen=True)
class Call:
    controller: Controller
    node: NodeConfig
    envelope: Envelope
    archived_records: Mapping[str, list[api.VersionInfo]] = field(default_factory=dict)  # By blob.
    builder: ResponseBuilder = field(default_factory=ResponseBuilder)

    @property
    def state(self) -> ClusterState:
        return self.controller.state

    @property
    def identity(self) -> Identity:
        assert self.envelope.identity is not None, "the route admits anonymous callers"
        return self.envelope.identity

    @property
    def parameters(self) -> dict[str, str]:
        return self.envelope.parameters

    def decode_body(self, body_type: type[_Body]) -> _Body:
        return msgspec.json.decode(self.envelope.body, type=body_type)

    def decode_cell_answers(self, answer_type: type[_Body]) -> list[_Body]:
        """The other cells gave them before this call, so none is ahead of the root's state."""
        return [msgspec.json.decode(x, type=answer_type) for x in self.envelope.cell_answers]

    def derive_secret(self) -> str:
        """Return a token's secret. It is equal in every attempt, and only nodes can compute it."""
        request_id = self.envelope.request_id or secrets.token_hex(16)
        digest = hmac.digest(self.node.ticket_secret, f"token {request_id}".encode(), "sha256")
        return base64.urlsafe_b64encode(digest).decode().rstrip("=")

    def check_tenant(self, tenant: str) -> None:
        if not can_access_tenant(self.identity, tenant):
            raise LomaraError(
                "forbidden",
                f"{self.identity.name!r} may access only tasks of tenant {self.identity.scope!r}",
            )

    def check_site(self, site: str) -> None:
        if not can_access_site(self.identity, site):
            raise LomaraError(
                "forbidden",
                f"{self.identity.name!r} may administer only site {self.identity.scope!r}",
            )

    def get_task(self, name: str | None = None) -> Task:
        """Return the named task, by default the path's, if the caller may access it."""
        task = get_task(self.state, name or self.parameters["task"])
        self.check_tenant(task.spec.tenant)
        if name is None and self.parameters.get(api.TASK_ID_PARAMETER, task.id) != task.id:
            message = f"task {task.spec.name!r} was deleted, and its name was reused"
            raise LomaraError("not_found", message)
        return task

    def list_tasks(self) -> list[Task]:
        return list_accessible_tasks(self.state, self.identity)

    def iterate_tasks(self) -> Iterator[Task]:
        """Like list_tasks, for the builder. Without an identity, it has every task."""
        tasks = self.list_tasks() if self.envelope.identity else self.state.tasks.values()
        return skip_deleted_tasks(self.state, tasks)


@dataclass(frozen=True)
class Change:
    """Commands to commit with their audit entry, and the response to send after the commit."""

    commands: list[Command]
    target: str
    detail: str = ""
    response: msgspec.Struct = field(default_factory=api.Empty)
    # False keeps routine actions of boxes from displacing the bounded audit log's other entries.
    # They still appear in the leader's process log.
    is_audited: bool = True
    # Whether the audit entry keeps a response with content, for a repetition of the request.
    # Without that the repetition is executed, so it must be harmless.
    is_response_stored: bool = False
    # The response has Call.derive_secret, which is never stored. A repetition only computes it.
    has_secret: bool = False
    task_names: tuple[str, ...] = ()  # Those that the request names outside its path.
    # If set, `commands` only prepare the other cells. The action runs again once this returns True.
    is_prepared: Callable[[], bool] | None = None


Query = Callable[[Call], msgspec.Struct]
Action = Callable[[Call], Change]


def skip_deleted_tasks(state: ClusterState, tasks: Iterable[Task]) -> Iterator[Task]:
    """Yield each of `tasks` in its form at that time, unless it has been deleted by then."""
    keys = [(task.spec.name, task.id) for task in tasks]
    return (task for key in keys for task in state.find_tasks([key]))


def list_accessible_tasks(state: ClusterState, identity: Identity) -> list[Task]:
    return [task for task in state.tasks.values() if can_access_tenant(identity, task.spec.tenant)]

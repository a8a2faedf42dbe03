"""Refuses a mistyped name, with which an action would only seem to succeed."""

import difflib
from collections.abc import Collection

from lomara.core.cluster.access_record import list_user_names
from lomara.core.cluster.users import extract_member_tenants, find_audit_start
from lomara.core.compatibility import has_user_record
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError
from lomara.security.identity import FLEET, OPERATOR, Identity


def describe_user(identity: Identity) -> str:
    """Return the start of the audit detail of create_user, from which a tenant is recorded."""
    return f"role={identity.role} scope={identity.scope} "


def check_tenant_exists(state: ClusterState, tenant: str) -> None:
    tenants = {task.spec.tenant for task in state.tasks.values()} | state.tenant_weights.keys()
    tenants |= state.member_tenants | extract_member_tenants(state.audit_log)
    _check_name(tenant, tenants, f"tenant {tenant!r} has no task and no member; nothing was set")


def check_user_exists(state: ClusterState, user: str) -> None:
    if state.user_record_start if has_user_record(state) else find_audit_start(state):
        return  # The entry that created the user may have been dropped.
    users = {OPERATOR.name, FLEET.name, *state.revoked["user"], *list_user_names(state)}
    users.update(token.user.name for token in state.enrolment_tokens.values() if token.user)
    cause = ", but a forced recovery may have lost it" if state.recovered_positions else ""
    problem = f"the cluster has no record of user {user!r}{cause}; nothing was revoked"
    _check_name(user, users, problem)


def describe_revocation(kind: str, is_revoked: bool) -> str:
    """Return the audit detail of set_revocation."""
    return f"kind={kind} revoked={is_revoked}"


def check_was_revoked(state: ClusterState, kind: str, name: str) -> None:
    """A reinstatement may be repeated, as it must be if access.json was not saved."""
    detail = describe_revocation(kind, False)
    if name not in state.revoked[kind] and not any(
        entry.target == name and entry.detail == detail for entry in state.audit_log
    ):
        raise LomaraError(
            "not_found",
            f"{kind} {name!r} is not revoked; nothing was reinstated. Check the kind and the name",
        )


def _check_name(name: str, known_names: Collection[str], problem: str) -> None:
    if name not in known_names:
        matches = difflib.get_close_matches(name, known_names, n=1)
        suggestion = f" (the closest is {matches[0]!r})" if matches else ""
        raise LomaraError("not_found", f"{problem}. Check the name{suggestion}, or pass --force")

"""Users' certificates and tenants. The audit log has them too, but drops its oldest entries."""

import re
from collections.abc import Iterable

from lomara.core.context import Context
from lomara.core.state import AuditEntry, ClusterState

CERTIFYING_ACTIONS = ("create_user", "enrol_user", "renew_certificate")  # In the audit log.
MAX_AUDIT_ENTRY_COUNT = 10_000
MAX_PROFILE_COUNT = 100  # Of one user. Only the latest are recorded.

UserSerials = dict[str, dict[str, str]]  # As ClusterState.user_serials.


def add_user_serials(serials: UserSerials, entries: Iterable[AuditEntry]) -> UserSerials:
    """Update and return `serials`. A user has one for each profile, which its renewal replaces."""
    for entry in entries:
        is_user = entry.action in CERTIFYING_ACTIONS and not entry.actor.startswith("gateway:")
        if is_user and (match := re.search(r"\bserial=(\w+)", entry.detail)):
            own = serials.setdefault(entry.target, {})
            if previous := re.search(r"\bprevious_serial=(\w+)", entry.detail):
                own.pop(previous[1], None)
            own[match[1]] = entry.wall_time
            if len(own) > MAX_PROFILE_COUNT:
                del own[next(iter(own))]
    return serials


def extract_member_tenants(entries: Iterable[AuditEntry]) -> set[str]:
    matches = (re.match(r"role=member scope=(\S+)", entry.detail) for entry in entries)
    return {match[1] for match in matches if match}


def find_audit_start(state: ClusterState) -> str:
    """Return the time of the first entry if earlier ones may have been dropped, or else ""."""
    is_full = len(state.audit_log) >= MAX_AUDIT_ENTRY_COUNT
    return state.audit_log[0].wall_time if is_full else ""


def start_user_record(context: Context) -> None:
    state = context.state
    state.user_serials = add_user_serials({}, state.audit_log)
    state.member_tenants = extract_member_tenants(state.audit_log)
    state.user_record_start = find_audit_start(state)

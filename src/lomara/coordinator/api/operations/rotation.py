"""Who has no certificate of the newest client CA yet."""

from collections import Counter
from datetime import datetime

from msgspec import Struct

from lomara.coordinator.api.calls import Call, Query
from lomara.core.cluster.users import add_user_serials, find_audit_start
from lomara.core.compatibility import has_user_record
from lomara.core.state import ClusterState
from lomara.protocol import api
from lomara.security.certificates import USER_LIFETIME
from lomara.security.identity import FLEET, OPERATOR, Identity


class CellCertificates(Struct):
    outdated_box_counts: dict[str, int]  # By site.
    renewed_gateways: list[str]
    box_names: list[str] = []  # All that have a record in this cell.


def count_cell_certificates(call: Call) -> CellCertificates:
    """A box counts with the certificate of its last connection."""
    state, prefix = call.state, call.decode_body(api.CertificateQuery).serial_prefix
    revoked = {kind: set(names) for kind, names in state.revoked.items()}
    counts = Counter(
        box.site
        for box in state.boxes.values()
        if box.serial and not box.serial.startswith(prefix)  # A simulated box has none.
        if box.name not in revoked["box"] and box.site not in revoked["site"]
    )
    infos = (worker.info for worker in state.workers.values())
    names = [info.node.rpartition("/")[2] for info in infos if info.serial.startswith(prefix)]
    return CellCertificates(counts, names, list(state.boxes))


def _find_outdated_users(state: ClusterState, prefix: str) -> dict[str, list[str]]:
    """Return each one's outdated serials if another of its profiles has renewed, or else none.

    A restore keeps later users' names without serials. The directory renews its own profiles.
    """
    serials = state.user_serials
    if not has_user_record(state):
        serials = add_user_serials({}, state.audit_log)
    min_time = (state.find_wall_time() or 0.0) - USER_LIFETIME.total_seconds()
    skipped_names = {OPERATOR.name, FLEET.name, *state.revoked["user"]}
    revoked_serials, users = set(state.revoked["serial"]), {}
    for name in sorted({*serials, *state.restored_user_names} - skipped_names):
        own = serials.get(name, {})
        outdated = [
            serial
            for serial, wall_time in own.items()
            if not serial.startswith(prefix) and serial not in revoked_serials
            if datetime.fromisoformat(wall_time).timestamp() > min_time
        ]
        if outdated or not own:
            users[name] = outdated if any(serial.startswith(prefix) for serial in own) else []
    return users


def list_outdated_certificates(call: Call) -> api.OutdatedCertificates:
    state, prefix = call.state, call.decode_body(api.CertificateQuery).serial_prefix
    cells = [count_cell_certificates(call), *call.decode_cell_answers(CellCertificates)]
    renewed_names = {name for cell in cells for name in cell.renewed_gateways}
    seen_names = {name for cell in cells for name in cell.box_names}
    revoked_boxes, revoked_sites = set(state.revoked["box"]), set(state.revoked["site"])
    record_start = state.user_record_start if has_user_record(state) else find_audit_start(state)
    users = _find_outdated_users(state, prefix)
    return api.OutdatedCertificates(
        box_counts=sum((Counter(cell.outdated_box_counts) for cell in cells), Counter()),
        gateways=sorted(
            name
            for name, site in state.enrolled_gateways.items()
            if name not in renewed_names
            and not Identity("gateway", name, site).is_revoked(state.revoked)
        ),
        users=list(users),
        unseen_boxes=sorted(
            name
            for name, site in state.enrolled_boxes.items()
            if name not in seen_names and name not in revoked_boxes and site not in revoked_sites
        ),
        user_record_start=record_start or None,
        other_profile_serials={name: serials for name, serials in users.items() if serials},
    )


QUERIES: tuple[Query, ...] = (list_outdated_certificates,)

"""Who has no certificate of the newest client CA yet."""

import re
from collections import Counter

from msgspec import Struct

from lomara.coordinator.api.calls import Call, Query
from lomara.core.cluster.access_record import CERTIFYING_ACTIONS
from lomara.core.state import ClusterState
from lomara.protocol import api
from lomara.security.identity import FLEET, OPERATOR, Identity


class CellCertificates(Struct):
    outdated_box_counts: dict[str, int]  # By site.
    renewed_gateways: list[str]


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
    return CellCertificates(counts, names)


def _list_outdated_users(state: ClusterState, prefix: str) -> list[str]:
    """The audit log is the only record of users. The cluster directory renews its own profiles."""
    serials = {}
    for entry in state.audit_log:
        is_user = entry.action in CERTIFYING_ACTIONS and not entry.actor.startswith("gateway:")
        if is_user and (match := re.search(r"\bserial=(\w+)", entry.detail)):
            serials[entry.target] = match[1]
    skipped = {OPERATOR.name, FLEET.name, *state.revoked["user"]}
    return sorted(x for x in serials.keys() - skipped if not serials[x].startswith(prefix))


def list_outdated_certificates(call: Call) -> api.OutdatedCertificates:
    state, prefix = call.state, call.decode_body(api.CertificateQuery).serial_prefix
    cells = [count_cell_certificates(call), *call.decode_cell_answers(CellCertificates)]
    renewed_names = {name for cell in cells for name in cell.renewed_gateways}
    return api.OutdatedCertificates(
        box_counts=sum((Counter(cell.outdated_box_counts) for cell in cells), Counter()),
        gateways=sorted(
            name
            for name, site in state.enrolled_gateways.items()
            if name not in renewed_names
            and not Identity("gateway", name, site).is_revoked(state.revoked)
        ),
        users=_list_outdated_users(state, prefix),
    )


QUERIES: tuple[Query, ...] = (list_outdated_certificates,)

"""The decisions on access that a restore must not undo.

Each coordinator keeps them in a file outside its data, which outlives the history that made them.
"""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from lomara.core.state import ClusterState
from lomara.protocol.site_api import SiteRules

ACCESS_RECORD_FILE_NAME = "access.json"


class AccessRules(Struct):
    revoked: dict[str, list[str]]
    site_rules: dict[str, SiteRules]
    gateway_sites: dict[str, int]
    token_digests: list[str]  # Of the site tokens that are not deleted.


class AccessRecord(Struct):
    format_version: Literal[1]
    wall_time: float  # Of the state that had these rules, which orders the records.
    rules: AccessRules


def copy_access_rules(state: ClusterState) -> AccessRules:
    return AccessRules(
        {kind: list(names) for kind, names in state.revoked.items()},
        dict(state.site_rules),
        dict(state.gateway_sites),
        [digest for digest, token in state.enrolment_tokens.items() if token.expiry_wall_time],
    )


def apply_access_records(state: ClusterState, records: Sequence[AccessRecord]) -> None:
    """Bring a backup's state up to date, while none of its boxes is connected.

    Whatever any of them revokes is revoked. Tokens and site rules follow the later records.
    """
    valid_digests = set(state.enrolment_tokens if records else ())
    for record in sorted(records, key=lambda record: record.wall_time):
        rules = record.rules
        for kind, names in rules.revoked.items():
            state.revoked[kind] = list(dict.fromkeys([*state.revoked[kind], *names]))
        if record.wall_time < state.wall_time:
            continue
        for site, site_rules in rules.site_rules.items():
            # A bundle that the backup lacks must be pushed and approved again.
            approvals = {
                digest: approval
                for digest, approval in site_rules.approvals.items()
                if digest in state.bundles
            }
            state.site_rules[site] = replace(site_rules, approvals=approvals)
        state.gateway_sites |= rules.gateway_sites
        valid_digests = set(rules.token_digests)
    state.enrolment_tokens = {
        digest: token for digest, token in state.enrolment_tokens.items() if digest in valid_digests
    }

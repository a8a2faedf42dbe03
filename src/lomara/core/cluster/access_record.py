"""The decisions on access that a restore must not undo.

Each coordinator keeps them in a file outside its data, which outlives the history that made them.
"""

from collections.abc import Collection
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from lomara.core.cluster.users import CERTIFYING_ACTIONS
from lomara.core.state import ClusterState, EnrolmentToken
from lomara.protocol.site_api import SiteRules

ACCESS_RECORD_FILE_NAME = "access.json"


class LogPosition(NamedTuple):
    """Orders the states of one cluster. Its epochs also increase at a restore or a recovery."""

    epoch: int = 0
    time: float = 0.0  # Cluster time.
    update_count: int = 0  # Of the leader, which can change the rules twice at one time.


class AccessRules(Struct):
    revoked: dict[str, list[str]]
    site_rules: dict[str, SiteRules]  # A site may approve a bundle that a restore has lost.
    gateway_sites: dict[str, int]
    token_digests: list[str]  # Of the site tokens that are not deleted.
    # A record of an earlier release lacks these.
    tokens: dict[str, EnrolmentToken] = {}
    enrolled_boxes: dict[str, str] = {}
    enrolled_gateways: dict[str, str] = {}
    bundle_digests: list[str] = []
    user_names: list[str] = []


class AccessRecord(Struct):
    format_version: Literal[1]
    wall_time: float  # Orders only the records that have no position.
    rules: AccessRules
    # A record of an earlier release lacks these.
    cluster_id: str = ""
    position: LogPosition = LogPosition()
    revoked_node_serials: tuple[str, ...] = ()
    recovered_positions: list[tuple[int, float]] = []  # As in ClusterState.
    node_names: tuple[str, ...] = ()


def copy_access_rules(state: ClusterState) -> AccessRules:
    tokens = {key: token for key, token in state.enrolment_tokens.items() if token.expiry_wall_time}
    return AccessRules(
        {kind: list(names) for kind, names in state.revoked.items()},
        dict(state.site_rules),
        dict(state.gateway_sites),
        list(tokens),
        tokens,
        dict(state.enrolled_boxes),
        dict(state.enrolled_gateways),
        list(state.bundles),
        list_user_names(state),
    )


def list_user_names(state: ClusterState) -> list[str]:
    actions = ("create_user_token", *CERTIFYING_ACTIONS)
    entries = (entry for entry in state.audit_log if entry.action in actions)
    names = {entry.target for entry in entries if not entry.actor.startswith("gateway:")}
    return sorted(names.union(state.restored_user_names, state.user_serials))


def apply_access_rules(state: ClusterState, rules: AccessRules) -> None:
    """Bring a backup's state up to date, while none of its boxes is connected.

    Whatever the backup revokes stays revoked.
    """
    rules = merge_earlier_rules(rules, copy_access_rules(state))
    state.revoked, state.site_rules = rules.revoked, rules.site_rules
    state.gateway_sites, state.restored_user_names = rules.gateway_sites, rules.user_names
    state.enrolled_boxes, state.enrolled_gateways = rules.enrolled_boxes, rules.enrolled_gateways
    state.enrolment_tokens = {x: rules.tokens[x] for x in rules.token_digests if x in rules.tokens}


def merge_earlier_rules(rules: AccessRules, earlier: AccessRules) -> AccessRules:
    """Return `rules` with the revocations, sites and enrolments that only `earlier` has."""
    site_rules = earlier.site_rules | rules.site_rules
    for site, earlier_site in earlier.site_rules.items():
        # The site may reinstate these again.
        names = [x for x in earlier_site.revoked_boxes if x not in rules.revoked.get("box", ())]
        names = list(dict.fromkeys([*site_rules[site].revoked_boxes, *names]))
        site_rules[site] = replace(site_rules[site], revoked_boxes=tuple(names))
    boxes = {x: s for x, s in earlier.enrolled_boxes.items() if x not in rules.enrolled_gateways}
    gateways = {x: s for x, s in earlier.enrolled_gateways.items() if x not in rules.enrolled_boxes}
    return replace(
        rules,
        revoked={
            kind: list(dict.fromkeys(earlier.revoked.get(kind, []) + rules.revoked.get(kind, [])))
            for kind in earlier.revoked | rules.revoked
        },
        site_rules=site_rules,
        gateway_sites=earlier.gateway_sites | rules.gateway_sites,
        tokens=earlier.tokens | rules.tokens,
        enrolled_boxes=boxes | rules.enrolled_boxes,
        enrolled_gateways=gateways | rules.enrolled_gateways,
        user_names=sorted({*earlier.user_names, *rules.user_names}),
    )


def merge_concurrent_rules(
    rules: AccessRules, other: AccessRules, base: AccessRules
) -> AccessRules:
    """Return `rules` with the restrictions of `other`. Both have diverged from `base`."""
    merged = merge_earlier_rules(rules, other)
    for site in rules.site_rules.keys() & other.site_rules.keys():
        own_site, other_site = merged.site_rules[site], other.site_rules[site]
        base_site = base.site_rules.get(site, SiteRules())
        if site in base.site_rules and other_site == base_site:
            continue
        revoked_digests = _list_unapproved(own_site, [*rules.bundle_digests, *base_site.approvals])
        revoked_digests |= _list_unapproved(
            other_site, [*other.bundle_digests, *base_site.approvals]
        )
        approvals = other_site.approvals | own_site.approvals
        has_own_hours = own_site.hours.windows and own_site.hours != base_site.hours
        hours_site = own_site if has_own_hours or not other_site.hours.windows else other_site
        merged.site_rules[site] = replace(
            hours_site,
            is_paused=own_site.is_paused or other_site.is_paused,
            withdrawals=tuple(sorted({*own_site.withdrawals, *other_site.withdrawals})),
            approvals={key: x for key, x in approvals.items() if key not in revoked_digests},
            revoked_boxes=own_site.revoked_boxes,
        )
    deleted_digests = set(base.token_digests) - set(other.token_digests)
    merged.token_digests = [x for x in rules.token_digests if x not in deleted_digests]
    return merged


def _list_unapproved(rules: SiteRules, digests: Collection[str]) -> set[str]:
    return set(digests) - rules.approvals.keys()

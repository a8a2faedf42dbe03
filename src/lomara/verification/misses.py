"""Why a task missed its share: its own limits, or a conflict with other tasks."""

from collections.abc import Iterable
from typing import Literal

from lomara.verification.eligibility import compute_eligibility
from lomara.verification.history import Event
from lomara.verification.lease_columns import create_lease_columns
from lomara.verification.lease_table import tabulate_leases
from lomara.verification.run import index_history
from lomara.verification.share import PROMISED_SHARE, Entitlements, compute_shares

MissKind = Literal["self-limited", "conflict"]
MAX_SHARING_LOSS = 0.05  # Of a self-limited task's worst share.


def compute_solo_share(events: Iterable[Event], entitlements: Entitlements) -> float | None:
    """Return the worst share in the history of one task, against its entitlement among all."""
    run = index_history(events)
    eligibility = compute_eligibility(run)
    table = tabulate_leases(run, eligibility, create_lease_columns(run))
    (share,) = compute_shares(run, eligibility, table, entitlements).values()
    return share.worst.share if share.worst else None


def classify_miss(worst_share: float, solo_share: float | None) -> MissKind:
    is_self_limited = (
        solo_share is not None
        and solo_share < PROMISED_SHARE
        and solo_share - worst_share <= MAX_SHARING_LOSS
    )
    return "self-limited" if is_self_limited else "conflict"

"""The API's bodies for a site's controls and for bundles. Times are Unix seconds."""

from typing import Annotated

from msgspec import Meta, Struct

_ShortText = Annotated[str, Meta(max_length=100)]


class AllowedHours(Struct, frozen=True, forbid_unknown_fields=True):
    """When a site's boxes may train. Without windows, they always may."""

    # Each like "Mon-Fri 18:00-06:00", "Sat,Sun" or "22:00-06:00".
    windows: Annotated[tuple[_ShortText, ...], Meta(max_length=50)] = ()
    time_zone: _ShortText | None = None  # An IANA name such as "Europe/Zurich".


class Approval(Struct, frozen=True):
    actor: str
    wall_time: float


class SiteRules(Struct, frozen=True):
    """What a site's administrators have decided. It applies to all of the site's boxes."""

    is_paused: bool = False
    hours: AllowedHours = AllowedHours()
    is_outside_hours: bool = False  # Kept current by the leader.
    withdrawals: tuple[str, ...] = ()  # Each is tenant/task.
    approvals: dict[str, Approval] = {}  # By bundle digest.
    revoked_boxes: tuple[str, ...] = ()  # Those that the site revoked itself, and may reinstate.

"""A site's allowed hours, and the commands that tell the state machine the wall-clock time."""

import re
import zoneinfo
from collections.abc import Iterator
from datetime import datetime

from msgspec.structs import replace

from lomara.core.commands import Command, SetSiteRules, SetWallTime
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import AllowedHours, SiteRules

MAX_CLOCK_ERROR_SECONDS = 2.0
CHECK_INTERVAL_SECONDS = 1.0  # Real seconds.

_DAY_NAMES = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
_MINUTES_PER_DAY = 24 * 60
_MINUTES_PER_WEEK = 7 * _MINUTES_PER_DAY
_WINDOW_PATTERN = re.compile(
    r"(?P<days>[a-z,-]*) ?(?:(?P<start>[0-9]{1,2}:[0-5][0-9])-(?P<end>[0-9]{1,2}:[0-5][0-9]))?"
)


def is_outside_hours(hours: AllowedHours, wall_time: float) -> bool:
    """Raise LomaraError if `hours` is malformed."""
    if not hours.windows:
        return False
    intervals = [interval for text in hours.windows for interval in _parse_window(text)]
    local = datetime.fromtimestamp(wall_time, _load_time_zone(hours.time_zone))
    minute = local.weekday() * _MINUTES_PER_DAY + local.hour * 60 + local.minute
    return not any((minute - start) % _MINUTES_PER_WEEK < length for start, length in intervals)


def list_clock_commands(state: ClusterState, wall_time: float) -> list[Command]:
    commands: list[Command] = []
    if abs(state.wall_time - wall_time) > MAX_CLOCK_ERROR_SECONDS:
        commands.append(SetWallTime(wall_time))
    for site, rules in state.site_rules.items():
        # The root serves every site's rules. Another cell keeps its sites' hours without the root.
        if not state.is_root and state.get_site_cell(site) != state.cell:
            continue
        try:
            is_outside = is_outside_hours(rules.hours, wall_time)
        except LomaraError:
            is_outside = True  # This node's time zone database lacks the site's zone.
        if is_outside != rules.is_outside_hours:
            commands.append(SetSiteRules(site, replace(rules, is_outside_hours=is_outside)))
    return commands


class ClockSchedule:
    """When a leader applies list_clock_commands."""

    def __init__(self) -> None:
        self._next_time = 0.0
        self._site_rules: dict[str, SiteRules] = {}
        self._site_cells: dict[str, int] = {}

    def start_check(self, state: ClusterState, monotonic_time: float) -> bool:
        """Return whether one is due. Rules that the root has sent may be outdated on arrival."""
        if monotonic_time < self._next_time and (
            state.is_root
            or (state.site_cells is self._site_cells and state.site_rules == self._site_rules)
        ):
            return False
        self._next_time = monotonic_time + CHECK_INTERVAL_SECONDS
        self._site_rules, self._site_cells = dict(state.site_rules), state.site_cells
        return True


def _load_time_zone(name: str | None) -> zoneinfo.ZoneInfo:
    # Abbreviations such as EST ignore daylight saving time, and `localtime` depends on the node.
    if name and (name == "UTC" or "/" in name):
        try:
            return zoneinfo.ZoneInfo(name)
        except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
            pass
    raise LomaraError(
        "invalid", f"time_zone is {name!r}; expected 'UTC' or an IANA name such as 'Europe/Zurich'"
    )


def _parse_window(text: str) -> Iterator[tuple[int, int]]:
    """Yield (minute of the week, length). A window past midnight starts on each of its days."""
    normalized = re.sub(r" ?([,-]) ?", r"\1", " ".join(text.lower().replace("\u2013", "-").split()))
    match = _WINDOW_PATTERN.fullmatch(normalized)
    try:
        if not normalized or match is None:
            raise ValueError
        start, end = _parse_time(match["start"] or "00:00"), _parse_time(match["end"] or "24:00")
        if start in (end, _MINUTES_PER_DAY):
            raise ValueError
        days = [
            day for part in (match["days"] or "mon-sun").split(",") for day in _parse_days(part)
        ]
    except ValueError:
        raise LomaraError(
            "invalid",
            f"the window is {text!r}; expected days, two different 24-hour times or both, as in "
            "'Mon-Fri 18:00-06:00', 'Sat,Sun' or '22:00-06:00'",
        ) from None
    for day in days:
        yield day * _MINUTES_PER_DAY + start, (end - start - 1) % _MINUTES_PER_DAY + 1


def _parse_time(text: str) -> int:
    hour, minute = map(int, text.split(":"))
    if hour * 60 + minute > _MINUTES_PER_DAY:
        raise ValueError
    return hour * 60 + minute


def _parse_days(text: str) -> list[int]:
    first_name, separator, last_name = text.partition("-")
    first, last = _parse_day(first_name), _parse_day(last_name if separator else first_name)
    return [(first + offset) % 7 for offset in range((last - first) % 7 + 1)]


def _parse_day(text: str) -> int:
    return [len(text) >= 3 and name.startswith(text) for name in _DAY_NAMES].index(True)

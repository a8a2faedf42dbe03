from datetime import datetime

import pytest

from lomara.coordinator.site_hours import ClockSchedule, is_outside_hours, list_clock_commands
from lomara.core.commands import SetSiteRules, SetWallTime
from lomara.core.state import ClusterState
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import AllowedHours, SiteRules

NIGHTS = AllowedHours(("Mon-Fri 18:00-06:00", "sunday"), "Europe/Zurich")


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


@pytest.mark.parametrize(
    ("time", "is_allowed"),
    [
        ("2026-01-05T16:59Z", False),  # A Monday in winter, at UTC+1.
        ("2026-01-05T17:00Z", True),
        ("2026-01-05T03:00Z", False),  # Sunday's window ended at midnight.
        ("2026-01-10T04:59Z", True),  # Friday's window reaches into Saturday.
        ("2026-01-10T05:00Z", False),
        ("2026-01-11T22:59Z", True),
        ("2026-07-06T16:00Z", True),  # A Monday in summer, at UTC+2.
    ],
)
def test_windows_follow_the_local_time(time, is_allowed):
    assert is_outside_hours(NIGHTS, parse_time(time)) != is_allowed


@pytest.mark.parametrize(
    "text", ["Sun-Tue 22:00 \u2013 6:00", "sat, SUN 22:00-06:00", "22:00-06:00"]
)
def test_window_wraps_around_the_week(text):
    hours = AllowedHours((text,), "UTC")

    assert not is_outside_hours(hours, parse_time("2026-01-05T05:59Z"))
    assert is_outside_hours(hours, parse_time("2026-01-05T06:00Z"))


@pytest.mark.parametrize("text", ["", "6-18", "6pm-6am", "08:00-08:00", "25:00-01:00", "Mon-", "T"])
def test_ambiguous_window_is_refused(text):
    with pytest.raises(LomaraError, match="24-hour"):
        is_outside_hours(AllowedHours((text,), "UTC"), 0)


@pytest.mark.parametrize("time_zone", [None, "EST", "Europe/Zürich", "../UTC", "Europe/"])
def test_unknown_time_zone_is_refused(time_zone):
    with pytest.raises(LomaraError, match="IANA"):
        is_outside_hours(AllowedHours(("Mon",), time_zone), 0)


def test_leader_closes_a_site_when_its_window_ends():
    state = ClusterState(copy_count=1, site_rules={"north": SiteRules(hours=NIGHTS)})
    state.wall_time_origin = end_time = parse_time("2026-01-06T05:00Z")

    assert list_clock_commands(state, end_time - 1) == []
    assert list_clock_commands(state, end_time + 60) == [
        SetWallTime(end_time + 60),
        SetSiteRules("north", SiteRules(hours=NIGHTS, is_outside_hours=True)),
    ]


def test_leader_of_another_cell_keeps_the_hours_of_its_own_sites():
    rules = dict.fromkeys(("north", "south"), SiteRules(hours=NIGHTS))
    state = ClusterState(copy_count=1, cell=1, site_rules=rules, site_cells={"north": 1})
    state.wall_time_origin = wall_time = parse_time("2026-01-06T05:01Z")

    assert list_clock_commands(state, wall_time) == [
        SetSiteRules("north", SiteRules(hours=NIGHTS, is_outside_hours=True))
    ]


def test_delayed_rules_and_sites_from_the_root_are_checked_before_the_next_grant():
    state, schedule = ClusterState(copy_count=1, cell=1), ClockSchedule()
    assert [schedule.start_check(state, time) for time in (5, 5.5, 6)] == [True, False, True]

    state.site_rules["north"] = SiteRules(hours=NIGHTS)
    assert [schedule.start_check(state, 6) for _ in range(2)] == [True, False]
    state.site_cells = {"north": 1}
    assert [schedule.start_check(state, 6) for _ in range(2)] == [True, False]

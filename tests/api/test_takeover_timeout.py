"""A follower's timeout follows the leader's measured speed."""

from lomara.coordinator.replication.takeover import (
    INTERVAL_HISTORY_SECONDS,
    MAX_TAKEOVER_SECONDS,
    MIN_TAKEOVER_SECONDS,
    TakeoverTimeout,
)


def test_slowing_leader_is_awaited_longer_until_it_recovers():
    timeout = TakeoverTimeout()

    for seconds in (0.1, 0.4, 0.8, 1.6, 2.9):
        assert seconds < timeout.get_seconds(0.0) <= MAX_TAKEOVER_SECONDS
        timeout.record_interval(seconds, 0.0)

    assert timeout.get_seconds(INTERVAL_HISTORY_SECONDS) == MIN_TAKEOVER_SECONDS


def test_outage_does_not_delay_the_next_failover():
    timeout = TakeoverTimeout()

    timeout.record_interval(2.0, 0.0)

    assert timeout.get_seconds(0.0) == MIN_TAKEOVER_SECONDS


def test_large_state_is_awaited_longer():
    timeout = TakeoverTimeout()

    timeout.snapshot_cpu_seconds = 0.5

    assert timeout.get_seconds(0.0) > 1.0

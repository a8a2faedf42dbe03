import pytest

from lomara.aggregator.input_interval import InputInterval
from lomara.protocol.clock import REAL_TIME_CLOCK, ClusterClock


@pytest.mark.parametrize(
    ("time_scale", "train_seconds", "expected_seconds"),
    [(1, 0.0, 0.05), (1, 5.0, 0.1), (1, 60.0, 0.2), (4, 3600.0, 0.15), (20, 3600.0, 0.05)],
)
def test_interval_follows_the_training_time(time_scale, train_seconds, expected_seconds) -> None:
    interval = InputInterval(ClusterClock(time_scale))

    assert interval.record_grant(train_seconds, 0.0) == pytest.approx(expected_seconds)


def test_shortest_recent_lease_decides() -> None:
    interval = InputInterval(REAL_TIME_CLOCK)
    grants = [(60.0, 0.0), (1.0, 10.0), (60.0, 20.0), (1.0, 100.0), (60.0, 200.0), (60.0, 221.0)]

    assert [interval.record_grant(*x) for x in grants] == [0.2, 0.05, 0.05, 0.05, 0.05, 0.2]

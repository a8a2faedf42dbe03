import pytest

from lomara.aggregator.control import get_heartbeat_seconds


@pytest.mark.parametrize(
    ("box_count", "worker_count", "time_scale", "expected"),
    [
        (2000, 6, 1.0, 4.0),
        (2000, 45, 1.0, 8.0),
        (2000, 45, 2.0, 4.0),
        (10, 3, 100.0, 0.5),
        (2000, 3, 100.0, 1.0),
    ],
)
def test_heartbeats_are_rarer_in_a_large_fleet_and_limited_in_an_accelerated_one(
    box_count: int, worker_count: int, time_scale: float, expected: float
) -> None:
    assert get_heartbeat_seconds(box_count, worker_count, time_scale) == expected

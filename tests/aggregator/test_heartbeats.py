import pytest

from lomara.aggregator.heartbeats import get_heartbeat_seconds
from lomara.protocol.clock import ClusterClock


@pytest.mark.parametrize(
    ("box_count", "time_scale", "expected"),
    [(2000, 1.0, 10.0), (2000, 2.0, 5.0), (10, 100.0, 0.5), (2000, 100.0, 1.0)],
)
def test_heartbeats_are_limited_in_an_accelerated_cluster(
    box_count: int, time_scale: float, expected: float
) -> None:
    assert get_heartbeat_seconds(box_count, ClusterClock(time_scale)) == expected

import pytest

from lomara.aggregator.heartbeats import get_heartbeat_seconds, get_probe_seconds
from lomara.protocol.clock import ClusterClock


@pytest.mark.parametrize(
    ("box_count", "time_scale", "expected"),
    [(2000, 1.0, 10.0), (2000, 2.0, 5.0), (10, 100.0, 0.5), (2000, 100.0, 1.0)],
)
def test_heartbeats_are_limited_in_an_accelerated_cluster(
    box_count: int, time_scale: float, expected: float
) -> None:
    assert get_heartbeat_seconds(box_count, ClusterClock(time_scale)) == expected


def test_shorter_intervals_add_few_heartbeats_to_a_full_worker() -> None:
    intervals = [get_probe_seconds(count, 10.0) for count in range(1, 5001)]

    assert (intervals[0], intervals[-1], get_probe_seconds(1, 0.5)) == (2.0, 10.0, 0.5)
    assert sum(1 / seconds - 1 / 10 for seconds in intervals) < 50

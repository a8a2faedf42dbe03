from types import SimpleNamespace

import pytest

from lomara.aggregator.forecast import ArrivalForecast

KEY = ("model", ("task",))


def create_ticket(lease: str, size: int, upload_seconds: float) -> SimpleNamespace:
    return SimpleNamespace(
        sum_key=KEY,
        lease=lease,
        model=SimpleNamespace(size=size),
        uplink_mbps=8e-6 * size / upload_seconds,
        deadline=100.0,
        train_seconds=30.0,
    )


def start_upload(
    forecast: ArrivalForecast, lease: str, size: int, seconds: float
) -> SimpleNamespace:
    slot = SimpleNamespace(size=size, received_bytes=0, progress_time=0.0)
    forecast.record_upload(create_ticket(lease, size, seconds), 0.0, slot)
    return slot


def test_slow_upload_is_expected_between_its_reads_and_not_once_it_has_stalled() -> None:
    forecast = ArrivalForecast(time_scale=1.0)
    slot = start_upload(forecast, "box:1", 4_000_000, seconds=4.0)
    slot.received_bytes, slot.progress_time = 3_000_000, 3.0

    expected = [forecast.should_wait(KEY, now, now + 0.6) for now in (3.1, 3.7, 4.2, 5.0)]

    assert expected == [False, True, True, False]


@pytest.mark.parametrize(
    ("upload_seconds", "now", "expected"),
    [
        ([], 0.0, False),
        ([3.9, 20.0], 0.0, True),
        ([3.9, 20.0], 4.0, False),
        ([4.1, 20.0], 0.0, False),
        ([4.1, 6.9], 0.0, True),
        ([4.1, 6.9], 6.8, True),
        ([4.1, 7.1], 0.0, False),
    ],
)
def test_large_update_waits_4_seconds_for_any_other_and_7_for_all(
    upload_seconds: list[float], now: float, expected: bool
) -> None:
    forecast = ArrivalForecast(time_scale=1.0)
    for index, seconds in enumerate(upload_seconds):
        start_upload(forecast, f"box:{index}", 200_000_000, seconds)
    flush_time = forecast.get_max_wait_seconds(create_ticket("complete:1", 200_000_000, 1.0), 0.0)

    assert forecast.should_wait(KEY, now, flush_time) == expected


def test_wait_ends_well_before_the_deadline() -> None:
    forecast = ArrivalForecast(time_scale=1.0)
    ticket = create_ticket("box:1", 200_000_000, 1.0)

    waits = [forecast.get_max_wait_seconds(ticket, now) for now in (0.0, 94.0, 96.0)]

    assert waits == [7.0, 2.0, 0.0]


def test_light_update_waits_a_tenth_of_its_training_while_any_other_is_in_progress() -> None:
    forecast = ArrivalForecast(time_scale=1.0)
    flush_time = forecast.get_max_wait_seconds(create_ticket("complete:1", 10_000, 1.0), 0.0)
    assert flush_time == pytest.approx(3.0)
    assert not forecast.should_wait(KEY, 0.0, flush_time)

    start_upload(forecast, "box:1", 10_000, seconds=60.0)

    assert forecast.should_wait(KEY, 2.9, flush_time)

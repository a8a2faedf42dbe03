from types import SimpleNamespace

from lomara.aggregator.forecast import ArrivalForecast

KEY = ("model", ("task",))


def test_slow_upload_is_expected_between_its_reads_and_not_once_it_has_stalled() -> None:
    forecast = ArrivalForecast(time_scale=1.0)
    slot = SimpleNamespace(size=4_000_000, received_bytes=0, progress_time=0.0)
    forecast.record_upload(SimpleNamespace(sum_key=KEY, lease="box:1", uplink_mbps=8.0), 0.0, slot)
    slot.received_bytes, slot.progress_time = 3_000_000, 3.0

    expected = [forecast.is_update_expected(KEY, now, now + 0.6) for now in (3.1, 3.7, 4.2, 5.0)]

    assert expected == [False, True, True, False]

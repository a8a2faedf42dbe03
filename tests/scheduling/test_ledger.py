import pytest

from lomara.scheduling.lag import compute_spread_seconds
from lomara.scheduling.ledger import SAMPLE_SECONDS, Ledger


def create_ledger(held_slot_count, until):
    """Return a ledger that is owed 10 slots from time 0."""
    ledger = Ledger(0.0)
    ledger.set_entitlement(10, 0.0)
    ledger.add_slots(held_slot_count, 0.0)
    for time in range(int(SAMPLE_SECONDS), until + 1, int(SAMPLE_SECONDS)):
        ledger.record_sample(time)
    return ledger


def test_revocation_erases_device_time_from_every_window():
    ledger = create_ledger(10, 700)
    ledger.add_slots(-5, 700)
    ledger.erase(5 * 650, 50, 700)
    assert ledger.get_window_totals(700) == pytest.approx((3000, 6000))


def test_saved_ledger_has_the_same_windows():
    ledger, loaded = create_ledger(7, 900), Ledger(900)
    loaded.add_slots(7, 900)
    loaded.load(ledger.save(900))
    assert loaded.get_window_totals(900) == pytest.approx(ledger.get_window_totals(900))


@pytest.mark.parametrize("round_seconds", [10, 60, 120, 300, 600])
def test_rounds_that_divide_the_window_are_not_paced(round_seconds):
    assert compute_spread_seconds(round_seconds) == 0


@pytest.mark.parametrize("round_seconds", [240, 450, 900])
def test_other_rounds_are_spread_over_most_of_their_time(round_seconds):
    assert 0.85 * round_seconds < compute_spread_seconds(round_seconds) <= round_seconds


def test_worst_share_covers_the_windows_that_have_closed():
    ledger = Ledger(0.0)
    ledger.set_entitlement(10, 0.0)
    ledger.add_slots(10, 0.0)
    for time in range(10, 901, 10):
        ledger.add_slots(10 * (time == 700), time)  # A surplus hides a loss in the last window.
        ledger.record_sample(time)
    assert ledger.get_worst_share(0, 300, 900) == pytest.approx(1)
    assert ledger.get_worst_share(600, 300, 900) == pytest.approx(1 - 400 / 6000)


@pytest.mark.parametrize(("pause_time", "expected"), [(150, 1.0), (600, 0.9 - 500 / 6000)])
def test_paused_job_has_only_the_windows_that_were_complete(pause_time, expected):
    ledger = create_ledger(9, pause_time)
    ledger.set_entitlement(0, pause_time)
    now = pause_time + 20
    share = ledger.get_worst_share(now - 100, 100, now, is_pending=False)
    assert share == pytest.approx(expected)

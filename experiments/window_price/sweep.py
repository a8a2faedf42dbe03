"""benchmarks/share_sweep.py, with each job's lag taken from its worst open window.

PYTHONPATH=benchmarks python experiments/window_price/sweep.py --extreme --seeds 0-39

It keeps the share no more often than the production policy. See journal/window-price.md.
"""

from unittest.mock import patch

import share_sweep

from lomara.scheduling import lag, policy
from lomara.scheduling.jobs import JobState
from lomara.scheduling.ledger import SAMPLE_SECONDS, WINDOW_SECONDS, Ledger

WINDOW_SHARE = 0.98
MAX_LAG_SECONDS = 120.0
OPEN_WINDOW_COUNT = int(WINDOW_SECONDS / SAMPLE_SECONDS) + 1  # One starts at each sample.


def compute_window_lag(ledger: Ledger, now: float) -> float:
    """Return the open windows' greatest shortfall, in seconds of that window's mean entitlement."""
    times, received, entitled = ledger._samples[:, -OPEN_WINDOW_COUNT:]
    total_received, total_entitled = ledger.get_totals(now)
    owed = total_entitled - entitled
    future = (times + WINDOW_SECONDS - now).clip(0) * ledger.entitled_slot_count
    fractions = (WINDOW_SHARE * owed - total_received + received) / (owed + future + 1e-6)
    return float(fractions.max()) * WINDOW_SECONDS


def update_lag(job: JobState, elapsed: float, now: float) -> None:
    """Replace the running balance and its corrections by the window's lag."""
    ledger, lease_slot_count = job.ledger, job.supply.slots_per_lease
    unit = job.unit_slot_count = max(ledger.entitled_slot_count, 1e-6)
    if job.is_synchronous:
        lag._update_quota(job, now)
    credit = lease_slot_count * max(job.lease_seconds, policy.HORIZON_SECONDS) / unit / 2
    min_lag = -credit / max(unit / lease_slot_count, 1.0)
    job.lag_seconds = min(max(compute_window_lag(ledger, now), min_lag), MAX_LAG_SECONDS)
    job.contended_lag = job.lag_seconds + policy.CONTENDED_MARGIN_SECONDS
    if elapsed and job.elasticity.is_adjustable:
        job.elastic_lag = lag._compute_elastic_lag(job, now)
    share = max(lag.get_target_share(job), lag._compute_round_share(job, now))
    job.target_slot_count = share * ledger.entitled_slot_count


# At import, so that the sweep's worker processes have them with any start method.
patch("lomara.scheduling.lag.update_lag", update_lag).start()
patch("lomara.scheduling.observer.update_lag", update_lag).start()

if __name__ == "__main__":
    share_sweep.main()

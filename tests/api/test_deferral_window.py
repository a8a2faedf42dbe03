"""The part of a leader's time that evaluations get, in a model of its CPU (16.81)."""

from statistics import fmean

import pytest

from lomara.coordinator.replication.deferral_window import (
    MAX_CPU_FRACTION,
    MAX_WAIT_SECONDS,
    MIN_DEFERRED_FRACTION,
    DeferralWindow,
)

BATCH_SECONDS = 0.05
LINK_COUNT = 3
REPORT_SECONDS = 0.001


class LeaderModel:
    def __init__(self):
        self.now = self.cpu_time = 0.0
        self.window = DeferralWindow(self.now, self.cpu_time)

    def run_batches(self, other_fraction, report_bytes, max_count=10**6, core_fraction=1.0):
        """Return the fraction of the time that deferred reports take, once the window has adapted.

        Each link fills its window in each batch, with at most max_count reports.
        """
        fractions = []
        for _ in range(400):
            count = min(-(-self.window.byte_count // report_bytes), max_count)
            work_seconds, size = count * REPORT_SECONDS, count * report_bytes
            seconds = max(BATCH_SECONDS, LINK_COUNT * work_seconds / (1.001 - other_fraction))
            seconds = min(seconds, BATCH_SECONDS + LINK_COUNT * work_seconds)
            for _ in range(LINK_COUNT):
                self.window.record_frame(size + 1, size, seconds - BATCH_SECONDS, work_seconds)
            fractions.append(LINK_COUNT * work_seconds / seconds)
            self.now += seconds
            self.cpu_time += seconds * min(1.0, other_fraction + fractions[-1]) * core_fraction
            self.window.finish_batch(self.now, self.cpu_time)
        return fmean(fractions[200:])


@pytest.mark.parametrize("report_bytes", [100, 4200, 37_000])
@pytest.mark.parametrize("other_fraction", [0.0, 0.5])
def test_flood_gets_the_time_that_other_work_leaves(report_bytes, other_fraction):
    fraction = LeaderModel().run_batches(other_fraction, report_bytes)

    assert other_fraction + fraction == pytest.approx(MAX_CPU_FRACTION, abs=0.12)


def test_saturated_leader_starves_no_evaluations():
    assert LeaderModel().run_batches(1.0, 4200) == pytest.approx(MIN_DEFERRED_FRACTION, rel=0.3)


def test_leader_without_a_whole_core_keeps_its_queue_short():
    fraction = LeaderModel().run_batches(0.9, 4200, core_fraction=0.4)

    assert fraction < MAX_WAIT_SECONDS / (MAX_WAIT_SECONDS + BATCH_SECONDS)


def test_few_evaluations_get_the_whole_window_again_on_a_saturated_leader():
    leader = LeaderModel()
    leader.run_batches(0.5, 4200)
    assert leader.window.is_reduced

    leader.run_batches(1.0, 4200, max_count=1)

    assert not leader.window.is_reduced

"""The root's division of max_leases, for cells whose leases start and end at once."""

import random

import numpy as np
import pytest
from support.scenario import Scenario

from lomara.core.cells.state import RoundCount
from lomara.leadership.cells.frames import JobReport
from lomara.leadership.cells.lease_limits import LeaseDivider, fill_parts

STEP_SECONDS = 0.25


class Division:
    def __init__(self, max_leases, weights):
        scenario = Scenario()
        scenario.submit(max_leases=max_leases)
        self.state, self.max_leases, self.weights = scenario.state, max_leases, np.array(weights)
        self.divider = LeaseDivider(self.state, scenario.get_job(), len(weights))
        self.limits = np.zeros(len(weights), dtype=int)

    def step(self, running_counts, usable_counts, evaluation_counts=None):
        self.state.time += STEP_SECONDS
        evaluation_counts = evaluation_counts or [0] * len(self.limits)
        rows = zip(self.limits, usable_counts, running_counts, evaluation_counts, strict=True)
        reports = [
            JobReport(RoundCount(), None, max(limit, running), usable, running, evaluation)
            for limit, usable, running, evaluation in rows
        ]
        self.limits = np.array(self.divider.divide(self.max_leases, self.weights, reports))

    def run(self, seconds, usable_counts, max_running_counts=None, evaluation_counts=None):
        """Return each cell's mean number of running leases."""
        rows = []
        for _ in range(round(seconds / STEP_SECONDS)):
            rows.append(np.minimum(self.limits, max_running_counts or usable_counts))
            self.step(rows[-1], usable_counts, evaluation_counts)
        return np.mean(rows, axis=0)


def test_every_cell_gets_its_part_of_a_small_limit_over_time():
    means = Division(2, [0.5, 0.3, 0.1, 0.1]).run(200, [50] * 4)

    # Only the second lease moves, and each handover idles it for one step.
    assert means == pytest.approx([1.0, 0.6, 0.2, 0.2], rel=0.15)
    assert means[0] == pytest.approx(1.0, rel=0.01)
    assert means[1:].sum() > 0.88
    assert means[1:] / means[1:].sum() == pytest.approx([0.6, 0.2, 0.2], rel=0.05)


@pytest.mark.parametrize(
    ("usable_counts", "expected"),
    [([1, 20, 0], [1, 9, 0]), ([2, 1, 1], [5, 4, 1]), ([2, 1, 2], [4, 4, 2])],
)
def test_limit_goes_to_the_cells_that_can_use_it(usable_counts, expected):
    division = Division(10, [0.5, 0.5, 0.0])

    division.run(1, usable_counts)

    assert division.limits.tolist() == expected


def test_limit_leaves_a_cell_that_does_not_use_it():
    means = Division(4, [0.9, 0.1]).run(200, [50, 50], max_running_counts=[1, 50])

    assert means == pytest.approx([1, 3], abs=0.2)


def test_blocked_cell_gets_its_part_again():
    division = Division(4, [0.5, 0.5])
    division.run(200, [50, 50], max_running_counts=[0, 50])

    division.run(45, [50, 50])

    assert division.limits.tolist() == [2, 2]


def test_limit_that_no_cell_reaches_stays_the_same():
    division, generator = Division(100, [0.7, 0.3]), random.Random(0)
    division.run(5, [500, 500], max_running_counts=[10, 10])

    for _ in range(400):
        division.step([generator.randrange(20), generator.randrange(20)], [500, 500])
        assert division.limits.tolist() == [70, 30]


def test_evaluations_precede_training():
    division = Division(4, [1.0, 0.0])

    division.run(1, [50, 3], evaluation_counts=[0, 3])

    assert division.limits.tolist() == [1, 3]


def test_evaluations_of_a_training_cell_leave_turns_for_the_others():
    means = Division(1, [0.5, 0.5]).run(100, [50, 50], evaluation_counts=[3, 0])

    assert means[1] > 0.35


def test_cells_of_the_previous_release_share_the_limit():
    division = Division(4, [0.75, 0.25])

    for _ in range(40):
        division.state.time += STEP_SECONDS
        reports = [JobReport(RoundCount(), None, limit, 50) for limit in division.limits]
        division.limits = division.divider.divide(4, division.weights, reports)

    assert division.limits == [3, 1]


@pytest.mark.parametrize("seed", range(20))
def test_leases_never_exceed_the_limit(seed):
    generator = np.random.default_rng(seed)
    max_leases, cell_count = int(generator.integers(1, 20)), int(generator.integers(2, 9))
    division = Division(max_leases, generator.dirichlet([0.3] * cell_count).round(1))
    running_counts = np.zeros(cell_count, dtype=int)

    for _ in range(100):
        running_counts = generator.integers(np.maximum(running_counts, division.limits) + 1)
        division.step(running_counts, running_counts + generator.integers(3, size=cell_count))

        assert np.maximum(division.limits, running_counts).sum() <= max_leases


def test_parts_follow_the_weights_within_their_bounds():
    weights, lower, upper = np.array([[6.0, 2.0, 1.0, 0.0], [0, 0, 0, 1], [3, 9, 9, 9]])

    assert fill_parts(10, weights, lower, upper) == pytest.approx([3, 4, 2, 1])

"""Contended synchronous tasks with equal round_seconds stay in phase."""

import pytest
from support.scheduling import create_synchronous_consortium

from lomara.simulation.virtual.simulator import Simulator
from lomara.verification.report import create_report


@pytest.mark.slow
@pytest.mark.parametrize("seed", [103, 106, 110])
def test_synchronous_consortium_keeps_no_task_far_behind(seed):
    """If its round is extended, a task with long leases can get half of its share."""
    events = Simulator(create_synchronous_consortium(seed, 1800)).run()
    assert create_report(events, include_bound=False).worst_share >= 0.7

"""The root's, the source's or the target's leader fails at every step of a site's move."""

import pytest

from deterministic.step_faults import ROOT, list_step_faults, run_step_faults

pytestmark = pytest.mark.slow


SOURCE, TARGET = 1, 2


@pytest.mark.parametrize(
    ("step", "step_cell"),
    [
        ("move started", ROOT),
        ("move applied", SOURCE),
        ("site exported", SOURCE),
        ("site relayed", ROOT),
        ("site imported", TARGET),
    ],
)
def test_promises_hold_if_any_side_fails_at_the_step(step, step_cell):
    faults = list_step_faults(step, step_cell, (ROOT, SOURCE, TARGET), route=(SOURCE, TARGET))

    assert run_step_faults(faults) == faults

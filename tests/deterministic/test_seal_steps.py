"""The root's or a cell's leader is killed, paused or cut off at every step of a seal."""

import pytest

from deterministic.step_faults import ROOT, list_step_faults, run_step_faults

pytestmark = pytest.mark.slow

CELL = 1


@pytest.mark.parametrize(
    ("step", "step_cell"),
    [
        ("count logged", ROOT),
        ("sealed", ROOT),
        ("seal applied", CELL),
        ("part sent", CELL),
        ("part added", ROOT),
        ("last part added", ROOT),
        ("published", ROOT),
        ("version applied", CELL),
        ("model released", ROOT),
    ],
)
def test_promises_hold_if_either_side_fails_at_the_step(step, step_cell):
    faults = list_step_faults(step, step_cell, failed_cells=(ROOT, CELL))

    assert run_step_faults(faults) == faults

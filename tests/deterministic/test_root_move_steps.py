"""Either side's leader fails at every step of a site's move from or to the root."""

import pytest

from deterministic.step_faults import ROOT, list_step_faults, run_step_faults

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("source", "target", "step", "step_cell"),
    [
        (ROOT, 1, "move started", ROOT),
        (ROOT, 1, "site relayed", ROOT),  # The root exports and relays in one command.
        (ROOT, 1, "site imported", 1),
        (1, ROOT, "move started", ROOT),
        (1, ROOT, "move applied", 1),
        (1, ROOT, "site exported", 1),
        (1, ROOT, "site imported", ROOT),
    ],
)
def test_promises_hold_if_either_side_fails_at_the_step(source, target, step, step_cell):
    faults = list_step_faults(step, step_cell, (source, target), route=(source, target))

    assert run_step_faults(faults) == faults

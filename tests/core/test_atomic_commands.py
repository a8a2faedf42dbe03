"""A command applies whole or not at all, and a loaded snapshot equals the state that was saved."""

import pytest
from core.test_state_machine import Scenario

from lomara.core import commands
from lomara.protocol.errors import LomaraError


@pytest.mark.parametrize("from_version", [None, 2])
def test_pending_change_that_repeats_the_weight_survives_a_weight_change(from_version):
    scenario = Scenario()
    scenario.submit(weight=2.0)
    scenario.upload(scenario.grant("a"))
    scenario.advance(60)
    scenario.apply(commands.UpdateTask("task", {"weight": 2.0, "config": {"x": 1}}, from_version))
    scenario.apply(commands.SetWeight("task", "task", 3.0))
    scenario.apply(commands.UpdateTask("task", {"config": {"y": 2}}))
    with pytest.raises(LomaraError, match="lomara weight task"):
        scenario.apply(commands.UpdateTask("task", {"weight": 2.0}))

    scenario.report(scenario.create_aggregation_report())

    spec = scenario.state.tasks["task"].spec
    assert (spec.weight, spec.config) == (3.0, {"x": 1, "y": 2})

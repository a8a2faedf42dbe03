"""A schedule of changes costs neither the other cells nor each further change its whole size."""

import msgspec
import pytest
from support.cells import Cells
from support.scenario import Scenario

from lomara.core import commands
from lomara.core.tasks.spec_limits import measure_job_settings
from lomara.protocol.merge_patches import apply_patch

ARRAY = [index / 7 for index in range(5000)]


def test_definition_omits_the_pending_configs_and_keeps_the_limits():
    cells = Cells()
    cells.root.submit()
    for number in range(2, 22):
        changes = {"config": {"array": ARRAY}, "max_staleness": 1}
        cells.root.apply(commands.UpdateTask("task", changes, number))

    assert max(map(len, cells.root.state.peers[1].outbox)) < 8 * len(ARRAY)
    cells.exchange()
    replica = cells.first.state.tasks["task"]
    assert [x.changes for x in replica.pending_changes] == [{"max_staleness": 1}] * 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="16.128: both specs have the config")
def test_definition_has_the_config_once():
    cells = Cells()
    cells.root.submit(config={"array": ARRAY})

    config_bytes = len(msgspec.msgpack.encode(ARRAY))
    assert round(sum(map(len, cells.root.state.peers[1].outbox)) / config_bytes) == 1


def test_change_copies_no_value_that_it_keeps():
    scenario = Scenario()
    scenario.submit(config={"first": 1, "array": ARRAY, "removed": 2, "last": 3})
    spec = scenario.state.tasks["task"].spec

    config = apply_patch(spec, {"config": {"first": (1.0,), "removed": None, "new": 0}}).config

    assert list(config.items()) == [("first", [1.0]), ("array", ARRAY), ("last", 3), ("new", 0)]
    assert config["array"] is spec.config["array"]
    assert apply_patch(spec, {"config": None}).config == {}


def test_size_of_a_schedule_encodes_each_value_once(monkeypatch):
    scenario, encoded_sizes, encode = Scenario(), [], msgspec.json.encode
    scenario.submit(config={"array": ARRAY})
    for number in range(2, 22):
        scenario.apply(commands.UpdateTask("task", {"config": {"rate": 10 * number}}, number))

    def record_size(value):
        encoded_sizes.append(len(data := encode(value)))
        return data

    monkeypatch.setattr(msgspec.json, "encode", record_size)
    size = measure_job_settings(scenario.state, scenario.get_job())

    patterns = [[[], []], [[], []]]
    assert size == len(encode({"array": ARRAY, "rate": 210})) + len(encode(patterns))
    assert sum(encoded_sizes) < 2 * size

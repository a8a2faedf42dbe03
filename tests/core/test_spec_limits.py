"""The API refuses a spec that the log cannot store or that a box cannot read."""

import msgspec
import pytest
from msgspec.structs import replace
from support.api_calls import create_call
from support.grants import create_box_grant
from support.scenario import FAMILY, Scenario

from lomara.agent.control import _MAX_MESSAGE_BYTES
from lomara.coordinator.api.operations import blobs as blob_operations
from lomara.coordinator.api.operations import tasks as task_operations
from lomara.core.commands import SubmitTask
from lomara.core.leases.lifecycle import find_lease
from lomara.core.tasks.spec_limits import MAX_SETTINGS_BYTES, measure_job_settings
from lomara.leadership.grants import GrantWriter
from lomara.protocol.api import UpdateRequest
from lomara.protocol.errors import LomaraError

MEGABYTE_TEXT = "x" * 10**6


@pytest.fixture
def scenario():
    scenario = Scenario()
    for name in "xyz":
        scenario.submit(name, config={"first": MEGABYTE_TEXT}, **FAMILY)
    return scenario


def run_action(scenario, action, task, body=None):
    for command in action(create_call(scenario, task, body)).commands:
        scenario.apply(command)


def submit_task(scenario, **keys):
    task = scenario.state.tasks["x"]
    command = SubmitTask(replace(task.spec, name="new", **keys), task.info, scenario.create_blob())
    run_action(scenario, blob_operations.submit_task, "new", command)


def update_task(scenario, task="x", from_version=None, **keys):
    run_action(scenario, task_operations.update_task, task, UpdateRequest(keys, from_version))


@pytest.mark.parametrize("send_request", [submit_task, update_task])
@pytest.mark.parametrize("value", [2**64, -(2**63) - 1, [1, [2**127]]], ids=str)
def test_integer_beyond_64_bits_is_refused_by_its_key(scenario, send_request, value):
    with pytest.raises(LomaraError, match=r"key `config\.seed`: expected an integer from"):
        send_request(scenario, config={"seed": value})
    send_request(scenario, config={"seed": [2**64 - 1, -(2**63)]})


def test_member_that_makes_the_grant_too_large_is_refused(scenario):
    with pytest.raises(LomaraError, match="the limit is 3500000"):
        submit_task(scenario)
    with pytest.raises(LomaraError, match="the limit is 3500000"):
        submit_task(scenario, config={}, head_tensors=(MEGABYTE_TEXT,))
    submit_task(scenario, merge_family=None)


@pytest.mark.parametrize("character", ["x", "é", '"', "\x01"])
def test_agent_can_read_the_grant_of_the_largest_accepted_family(scenario, character):
    """1.6. The characters take 1, 2, 2 and 6 bytes in JSON."""
    submit_task(scenario, config={"first": ""})
    job = scenario.get_job("x")
    spare_bytes = MAX_SETTINGS_BYTES - measure_job_settings(scenario.state, job)
    text = character * (spare_bytes // (len(msgspec.json.encode(character)) - 2))
    with pytest.raises(LomaraError, match="the limit is"):
        update_task(scenario, "new", config={"first": text + character})
    update_task(scenario, "new", config={"first": text})
    scenario.compose("x")

    lease = find_lease(scenario.state, scenario.grant("a", "x"))
    ((_, order),) = GrantWriter(scenario.state).create_orders([lease])

    assert (
        MAX_SETTINGS_BYTES < len(msgspec.json.encode(create_box_grant(order))) < _MAX_MESSAGE_BYTES
    )


def test_pending_changes_of_every_member_count_toward_the_grant(scenario):
    config = {"second": "x" * 300_000}
    update_task(scenario, "x", from_version=5, config=config)
    with pytest.raises(LomaraError, match="the limit is 3500000"):
        update_task(scenario, "y", from_version=9, config=config)

"""When the SDK takes a cancelled task to have ended."""

from types import SimpleNamespace

import msgspec
import pytest
from support.families import create_family, upload_update
from support.lease_states import LEASE_STATES, WORKING, apply_actions, create_lease
from support.scenario import Scenario

from lomara.client.client import _has_ended
from lomara.coordinator.api.operations.tasks import get_task
from lomara.protocol.api import ShareStatus, TaskDetail


def get_detail(scenario):
    call = SimpleNamespace(
        state=scenario.state,
        envelope=SimpleNamespace(operation="get_task", root_operation=""),
        get_task=lambda: scenario.state.tasks["task"],
        decode_cell_answers=lambda _: [],
        controller=SimpleNamespace(
            state=scenario.state,
            explain_share=lambda _: ShareStatus(1, 1, 1.0, 3),
            get_aggregation_failure=lambda _: "",
        ),
    )
    return msgspec.json.decode(msgspec.json.encode(get_task(call)), type=TaskDetail)


@pytest.mark.parametrize("lease_state", LEASE_STATES)
def test_cancelled_task_ends_with_its_last_version(lease_state):
    scenario = Scenario()
    scenario.submit()
    lease = create_lease(scenario, lease_state)
    apply_actions(scenario, "cancel")
    if lease_state not in WORKING:
        assert not _has_ended(get_detail(scenario))
        scenario.upload(lease)
        scenario.publish()

    assert _has_ended(get_detail(scenario))


def test_cancelled_member_ends_if_too_few_boxes_had_its_samples():
    scenario = create_family(["other", "task"])
    upload_update(scenario, scenario.grant("a"), task=0)
    apply_actions(scenario, "cancel")

    assert _has_ended(get_detail(scenario))

"""Which leases find the files that a trainer left in its state directory."""

import os
from types import SimpleNamespace

import pytest

from lomara.agent.site.storage import StateDirectory
from lomara.protocol.tasks import Member

RECORD_WALL_TIME = 1000
EARLIER_ID, LATER_ID = "999000-a", "1001000-b"
RESTORED_HISTORY_ID = 10**6


def create_grant(tenants="ab", version=5, task_id=None, history_id=0):
    return SimpleNamespace(
        members=[Member("task")],
        tenants=list(tenants),
        base_versions=[version],
        task_ids=() if task_id is None else (task_id,),
        history_id=history_id,
    )


@pytest.mark.parametrize(
    ("first_id", "later_leases", "expected_to_remain"),
    [
        (EARLIER_ID, [("a", 6, EARLIER_ID)], True),
        (EARLIER_ID, [("ab", 0, EARLIER_ID, RESTORED_HISTORY_ID)], True),
        (EARLIER_ID, [("ab", 5, LATER_ID)], False),
        (LATER_ID, [("ab", 9, EARLIER_ID, RESTORED_HISTORY_ID)], False),
        ("", [("ab", 0, "", RESTORED_HISTORY_ID)], True),
        ("", [("ab", 9, EARLIER_ID)], False),
        # One lease comes through a node that is not upgraded yet.
        (EARLIER_ID, [("ab", 6), ("ab", 7, EARLIER_ID)], True),
        (EARLIER_ID, [("ab", 6), ("ab", 7, LATER_ID)], False),
        # The record is from before an upgrade.
        (None, [("ab", 5, "")], True),
        (None, [("ab", 5, EARLIER_ID)], True),
        (None, [("ab", 0, "", RESTORED_HISTORY_ID)], True),
        (None, [("ab", 5, LATER_ID)], False),
        (None, [("ab", 0, "")], False),
        # The cluster has no task IDs.
        (None, [("a", 5), ("a", 6)], True),  # A split leaves tenant a's task on its own.
        (None, [("ab", 0)], False),
        (None, [("c", 9)], False),
        (None, [("a", 5), ("b", 9)], False),
    ],
)
def test_task_state_is_not_inherited_through_a_name(
    tmp_path, first_id, later_leases, expected_to_remain
):
    state = StateDirectory(tmp_path)
    [directory] = state.prepare_task_directories(create_grant(task_id=first_id))
    (directory / "checkpoint").touch()
    os.utime(directory / ".lomara-task.json", (RECORD_WALL_TIME, RECORD_WALL_TIME))

    for fields in later_leases:
        assert state.prepare_task_directories(create_grant(*fields)) == [directory]

    assert (directory / "checkpoint").exists() == expected_to_remain
